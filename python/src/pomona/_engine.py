"""Runs a model over the patients of a round: in vectorized batches where possible, and otherwise one at a time."""

import math
import secrets
import threading
import time
import timeit
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

import numpy as np
import torch
from torch.utils.data import Dataset

from pomona._planning import BatchPlan, BatchPlanner, VectorizationError
from pomona._preflight import (
    DEFAULT_ROW_COUNTS,
    find_synthetic_rows,
    generate_weights,
    measure_activation_bytes,
    profile_dataset,
)
from pomona._randomness import (
    BatchStreams,
    derive_seed,
    preserve_global_generators,
)
from pomona._replica import LossFunction
from pomona._rows import Rows, RowSource, concatenate_rows
from pomona._sequential import PatientResult, SequentialRunner
from pomona._study import Patient
from pomona._time_limit import PatientLimit
from pomona._totals import Total
from pomona._vectorized import BatchFormat, BatchRunner
from pomona._weights import Tensors

_Total = TypeVar("_Total", bound=Total)

_PROBE_PATIENT_COUNT = 64
_MIN_VALIDATED_PATIENT_COUNT = 16
# One patient may use this share of the training window and this much memory, or _MIN_PATIENT_SCALE times what a typical
# patient needs if that is more.
_PATIENT_TIME_SHARE = 0.1
_MAX_PATIENT_BYTES = 4 << 30
_MIN_PATIENT_SCALE = 4
# A timed synthetic round grows until it lasts this long.
_MIN_TIMING_SECONDS = 0.25


@dataclass(frozen=True)
class Options:
    """See `train_model`."""

    max_batch_bytes: int
    max_batch_row_count: int
    vectorize: bool
    example_item: Any = None
    row_counts: Sequence[int] | None = None
    # The time that a round allows for training. The default is the longest upload_timeout.
    window_seconds: float = 3600


@dataclass
class RoundResult(Generic[_Total]):
    # By thread. Each thread writes only to its own.
    totals: dict[int, _Total]
    # The number of patients who count as zero, by cause. An exception's message could quote a record, so the cause is
    # only its type.
    zeroed_counts: Counter[str] = field(default_factory=Counter)
    truncated_count: int = 0


class WorkerPool(ThreadPoolExecutor):
    """One thread for each of PyTorch's intra-op threads. Each runs whole batches with single-threaded kernels."""

    def __init__(self) -> None:
        self.worker_count = torch.get_num_threads()
        super().__init__(self.worker_count, "pomona")
        barrier = threading.Barrier(self.worker_count)

        def initialize_worker(_: int) -> None:
            torch.get_num_threads()  # This runs PyTorch's lazy initialization, which would undo the next line.
            torch.set_num_threads(1)
            barrier.wait()

        list(self.map(initialize_worker, range(self.worker_count)))
        # The count is thread-local, but the last one set is also the default for new threads.
        torch.set_num_threads(self.worker_count)


class Engine(Generic[_Total]):
    """Computes the training rounds or the evaluation rounds of one dataset.

    The calling thread reads the dataset and computes the patients who cannot be vectorized. Each worker thread has its
    own BatchRunner and its own total. The threads share only the weights and the plan, which none modifies in a round.

    The constructor raises ValueError if the model cannot run on the dataset. `patients` must not be empty.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        loss_function: LossFunction,
        dataset: Dataset[Any],
        patients: Sequence[Patient],
        create_total: Callable[[], _Total],
        is_training: bool,
        options: Options,
        pool: WorkerPool,
    ) -> None:
        self._source, self._create_total, self._options, self._pool = RowSource(dataset), create_total, options, pool
        self._sequential = SequentialRunner(model, loss_function, is_training)
        self._runners: dict[int, BatchRunner] = defaultdict(lambda: BatchRunner(model, loss_function, is_training))
        self._synthetic_weights = generate_weights(self._sequential.replica.parameters)
        self._sequential.set_weights(self._synthetic_weights)
        self.plan = BatchPlan({})
        # Why the plan is empty.
        self.sequential_reason: str | None = None
        with preserve_global_generators():
            self._run_preflight(patients)

    def _run_preflight(self, patients: Sequence[Patient]) -> None:
        options, total = self._options, self._create_total()

        def run_synthetic_patient(rows: Rows) -> PatientResult:
            result = self._sequential.run_patient([rows])
            total.add_patient(Patient(np.arange(rows.row_count), 0), result)
            return result

        probe_patients = patients[:: math.ceil(len(patients) / _PROBE_PATIENT_COUNT)]
        self._profile = profile_dataset(
            self._source, patients, probe_patients, options.example_item, options.row_counts
        )
        layout = self._profile.layout
        row_counts = sorted(set(options.row_counts or (*DEFAULT_ROW_COUNTS, math.ceil(self._profile.mean_row_count))))
        self._synthetic = find_synthetic_rows(run_synthetic_patient, layout, options.example_item, row_counts)
        rows = self._synthetic.generate(row_counts[-1])
        seconds = min(timeit.repeat(lambda: run_synthetic_patient(rows), repeat=2, number=1))
        bytes_per_row = measure_activation_bytes(self._sequential, rows) / rows.row_count
        self.patient_limit = PatientLimit(
            max_seconds=max(_PATIENT_TIME_SHARE * options.window_seconds, _MIN_PATIENT_SCALE * seconds),
            max_size=max(_MAX_PATIENT_BYTES / bytes_per_row, _MIN_PATIENT_SCALE * rows.row_count),
            typical_layout=layout,
            typical_row_count=rows.row_count,
            typical_seconds=seconds,
        )
        self._check_failure_share(probe_patients)
        try:
            if torch.is_autocast_enabled("cpu"):  # Worker threads do not inherit it.
                raise VectorizationError("autocast is enabled")
            self.plan = self._pool.submit(self._create_plan, bytes_per_row).result()
        except Exception as error:
            self.sequential_reason = str(error).partition("\n")[0]

    def _check_failure_share(self, patients: Sequence[Patient]) -> None:
        """Raise if most patients fail, which points to an error in the program, such as the labels' encoding.

        The threshold is random and at least a half. So one patient cannot affect the outcome unless half of the others
        fail, and then changes its probability by at most 2 / len(patients).
        """
        if len(patients) < _MIN_VALIDATED_PATIENT_COUNT:
            return
        missing_success_count, errors = 1 + secrets.randbelow(len(patients) // 2), []
        for patient in patients:
            try:
                self.patient_limit.run_patient(self._sequential, self._source, patient, 0)
            except Exception as error:
                errors.append(error)
                del errors[1:]  # A traceback keeps the patient's activations in memory.
            else:
                if (missing_success_count := missing_success_count - 1) == 0:
                    return
        raise ValueError(
            f"most patients' rows raise {type(errors[0]).__name__}, although synthetic rows do not: "
            "check the range of the labels and of the embedding indexes"
        ) from errors[0]

    def _create_plan(self, bytes_per_row: float) -> BatchPlan:
        options, sequential = self._options, self._sequential
        for is_unsupported, reason in (
            (not options.vectorize, "vectorize is False"),
            (sequential.device.type != "cpu", "the model is not on the CPU"),
            (self._profile.layout_share == 0, "the rows have no common shape"),
            (not self._synthetic.is_varied, "the model gives no finite result for random rows"),
            (sequential.has_modified_parameters, "the model modifies its parameters"),
            (sequential.replica.loss_references_model, "loss_function references the model"),
            (bool(sequential.generators), "the model has its own random generator"),
            (
                any(isinstance(module, torch.jit.ScriptModule) for module in sequential.replica.modules),
                "the model has a TorchScript module",
            ),
        ):
            if is_unsupported:
                raise VectorizationError(reason)
        planner = BatchPlanner(
            sequential,
            self._runners[threading.get_ident()],
            self._synthetic_weights,
            self._synthetic.generate,
            bytes_per_row,
            options.max_batch_bytes,
            options.max_batch_row_count,
        )
        return planner.create_plan(options.row_counts)

    def estimate_seconds(self, patient_count: int) -> float:
        """Return the duration of a round with `patient_count` typical patients, from timed synthetic rounds."""
        profile = self._profile
        vectorized_count = round(patient_count * profile.layout_share)
        load_seconds = patient_count * profile.mean_row_count * profile.load_seconds_per_row
        vectorized_seconds = self._time_synthetic_round(self.plan, vectorized_count)
        sequential_seconds = self._time_synthetic_round(BatchPlan({}), patient_count - vectorized_count)
        return load_seconds + vectorized_seconds + sequential_seconds

    def _time_synthetic_round(self, plan: BatchPlan, patient_count: int) -> float:
        if patient_count == 0:
            return 0
        mean_row_count = self._profile.mean_row_count
        row_counts = self._options.row_counts or np.diff((np.arange(17) * mean_row_count).round()).astype(int).tolist()
        source, row_indexes = RowSource(self._synthetic.generate(max(row_counts))), np.arange(max(row_counts))
        timed_count = 2
        if batch_format := plan.formats.get(row_counts[0]):
            # Fewer patients would leave slots or workers idle.
            batch_row_count = batch_format.batch_size * batch_format.rows_per_slot
            timed_count = int(2 * self._pool.worker_count * batch_row_count / np.mean(row_counts)) + 1

        def measure_seconds(count: int) -> float:
            patients = [Patient(row_indexes[: row_counts[index % len(row_counts)]], index) for index in range(count)]
            start_time = time.monotonic()
            self._run_round(source, plan, self._synthetic_weights, patients, b"", lambda: False)
            return time.monotonic() - start_time

        while True:
            timed_count = min(timed_count, patient_count)
            seconds = measure_seconds(timed_count)
            if seconds >= _MIN_TIMING_SECONDS:
                return min(seconds, measure_seconds(timed_count)) * patient_count / timed_count
            if timed_count == patient_count:
                return seconds
            timed_count *= 4

    def run_round(
        self, weights: Tensors, patients: Sequence[Patient], key: bytes, is_expired: Callable[[], bool]
    ) -> RoundResult[_Total]:
        """The result is incomplete if `is_expired` returned True. `key` determines each patient's random stream."""
        # The copies have the order and the memory alignment of the weights that the plan was checked with.
        copies = {name: weights[name].to("cpu", copy=True) for name in self._synthetic_weights}
        return self._run_round(self._source, self.plan, copies, patients, key, is_expired)

    def _run_round(
        self,
        source: RowSource,
        plan: BatchPlan,
        weights: Tensors,
        patients: Sequence[Patient],
        key: bytes,
        is_expired: Callable[[], bool],
    ) -> RoundResult[_Total]:
        result: RoundResult[_Total] = RoundResult(defaultdict(self._create_total))
        remaining = [patient for patient in patients if len(patient.row_indexes) not in plan.formats]
        batches = plan.pack_batches([patient for patient in patients if len(patient.row_indexes) in plan.formats])
        futures: deque[Future[tuple[list[Patient], int]]] = deque()
        non_finite_count = 0

        def collect_batches(max_pending_count: int) -> None:
            nonlocal non_finite_count
            while len(futures) > max_pending_count:
                failed_patients, count = futures.popleft().result()
                remaining.extend(failed_patients)
                non_finite_count += count

        with preserve_global_generators():
            for batch_format, batch in batches:
                if is_expired():
                    break
                batch, rows = self._load_batch(source, batch, key, remaining)
                if rows is not None:
                    futures.append(self._pool.submit(self._add_batch, result, batch_format, weights, key, batch, rows))
                collect_batches(2 * self._pool.worker_count)
            collect_batches(0)
            if remaining:
                self._sequential.set_weights(weights)
            for patient in remaining:
                if is_expired():
                    break
                seed = derive_seed(key, patient._ledger_index)
                try:
                    patient_result, is_complete = self.patient_limit.run_patient(
                        self._sequential, source, patient, seed
                    )
                    non_finite_count += result.totals[threading.get_ident()].add_patient(patient, patient_result)
                    result.truncated_count += not is_complete
                except Exception as error:
                    # Ending the round would show the operator, without noise, that such a patient was sampled.
                    result.zeroed_counts[type(error).__name__] += 1
        result.zeroed_counts += Counter({"non-finite gradient": non_finite_count})
        return result

    def _load_batch(
        self, source: RowSource, patients: list[Patient], key: bytes, rejected: list[Patient]
    ) -> tuple[list[Patient], Rows | None]:
        """Return the patients whose rows have the plan's layout, and those rows. Append the others to `rejected`."""
        if source.table is not None:
            row_indexes = np.concatenate([patient.row_indexes for patient in patients])
            return patients, source.table.select_rows(torch.from_numpy(row_indexes))
        accepted, accepted_rows = [], []
        for patient in patients:
            seed = derive_seed(key, patient._ledger_index)
            try:
                rows = source.load_rows(patient.row_indexes, seed, self.patient_limit.max_seconds / 2)[0]
            except Exception:
                rows = None
            if rows is not None and rows.row_count == len(patient.row_indexes) and rows.layout == self._profile.layout:
                accepted.append(patient)
                accepted_rows.append(rows)
            else:
                rejected.append(patient)
        return accepted, concatenate_rows(accepted_rows) if accepted else None

    def _add_batch(
        self,
        result: RoundResult[_Total],
        batch_format: BatchFormat,
        weights: Tensors,
        key: bytes,
        patients: list[Patient],
        rows: Rows,
    ) -> tuple[list[Patient], int]:
        """Return the patients who raised an exception, and the number of gradients that are not finite.

        Bisection finds a patient who makes the model raise in log2(len(patients)) further batches.
        """
        runner, total = self._runners[threading.get_ident()], result.totals[threading.get_ident()]
        failed_patients: list[Patient] = []
        non_finite_count, pending = 0, [(patients, rows)]
        while pending:
            patients, rows = pending.pop()
            slot_counts = [len(patient.row_indexes) // batch_format.rows_per_slot for patient in patients]
            streams = BatchStreams(key, [patient._ledger_index for patient in patients], slot_counts)
            try:
                batch = runner.run_batch(batch_format, weights, rows, slot_counts, streams)
            except Exception:
                if half := len(patients) // 2:
                    row_count = sum(slot_counts[:half]) * batch_format.rows_per_slot
                    pending.append((patients[:half], rows.select_rows(slice(row_count))))
                    pending.append((patients[half:], rows.select_rows(slice(row_count, None))))
                else:
                    failed_patients += patients
            else:
                non_finite_count += total.add_batch(patients, batch)
                failed_patients += [patients[index] for index in (~batch.is_included).nonzero().flatten().tolist()]
        return failed_patients, non_finite_count
