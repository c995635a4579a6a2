"""Runs a model over the patients of a round: in vectorized batches where possible, and otherwise one at a time."""

import math
import secrets
import sys
import time
import timeit
from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from functools import partial
from itertools import cycle, takewhile
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils.data import Dataset

from pomona._planning import BatchPlan, BatchPlanner, VectorizationError
from pomona._preflight import (
    DEFAULT_ROW_COUNTS,
    check_repeatability,
    find_synthetic_rows,
    generate_weights,
    measure_activation_bytes,
    profile_dataset,
)
from pomona._processes import WorkerPool, use_one_thread
from pomona._randomness import (
    derive_seed,
    preserve_global_generators,
)
from pomona._replica import LossFunction
from pomona._rows import Rows, RowSource, concatenate_rows
from pomona._sequential import PatientResult, SequentialRunner
from pomona._study import Patient, _logger
from pomona._time_limit import PatientLimit
from pomona._totals import Total
from pomona._vectorized import BatchRunner
from pomona._weights import Tensors
from pomona._worker import Outcome, RoundWorker, TableRows

_Task = Callable[[RoundWorker], Outcome]

_PROBE_PATIENT_COUNT = 64
_MIN_VALIDATED_PATIENT_COUNT = 16
# One patient may use these shares of the training window and this much memory, or _MIN_PATIENT_SCALE times what a
# typical patient needs if that is more.
_PATIENT_LOAD_SHARE = 0.015
_PATIENT_COMPUTE_SHARE = 0.07
_MAX_PATIENT_BYTES = 4 << 30
_MIN_PATIENT_SCALE = 4
# A timed synthetic round grows until it lasts this long.
_MIN_TIMING_SECONDS = 0.25
# A process is started only for this much work in each round.
_MIN_PROCESS_SECONDS = 0.25
_PROCESS_START_TIMEOUT_SECONDS = 30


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


class RoundResult(NamedTuple):
    # The values of each worker's total.
    totals: list[NDArray[Any]]
    outcome: Outcome


class Engine:
    """Computes the training rounds or the evaluation rounds of one dataset.

    Only the calling process reads a dataset that is not a table in memory, because forked processes would share its
    file offsets and connections. Batches always run with one intra-op thread, as they did when the plan was checked.

    The constructor raises ValueError if the model cannot run on the dataset. `patients` must not be empty.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        loss_function: LossFunction,
        dataset: Dataset[Any],
        patients: Sequence[Patient],
        create_total: Callable[[], Total],
        is_training: bool,
        options: Options,
    ) -> None:
        self._source, self._create_total, self._options = RowSource(dataset), create_total, options
        self._sequential = SequentialRunner(model, loss_function, is_training)
        self._synthetic_weights = generate_weights(self._sequential.replica.parameters)
        self._sequential.set_weights(self._synthetic_weights)
        self.plan, vectorized = BatchPlan({}), None
        # Why the plan is empty.
        self.sequential_reason: str | None = None
        with preserve_global_generators(), use_one_thread():
            self._run_preflight(patients)
            try:
                self._check_vectorization()
                vectorized = BatchRunner(model, loss_function, is_training)
                self.plan = self._create_plan(vectorized)
            except Exception as error:
                self.sequential_reason = str(error).partition("\n")[0] or type(error).__name__
        # These 16 integers have the profile's mean.
        spread_counts = np.diff((np.arange(17) * self._profile.mean_row_count).round()).astype(int).tolist()
        self._synthetic_row_counts = options.row_counts or spread_counts
        self._synthetic_source = RowSource(self._synthetic.generate(max(self._synthetic_row_counts)))
        tables = {id(source.table): source.table for source in (self._source, self._synthetic_source) if source.table}
        self.pool = WorkerPool(RoundWorker(self._sequential, vectorized, self.patient_limit, create_total, tables))

    def _run_preflight(self, patients: Sequence[Patient]) -> None:
        options, total = self._options, self._create_total()

        def run_synthetic_patient(rows: Rows) -> PatientResult:
            result = self._sequential.run_patient([rows])
            total.add_patient(0, result)
            return result

        probe_patients = patients[:: math.ceil(len(patients) / _PROBE_PATIENT_COUNT)]
        self._profile = profile_dataset(
            self._source, patients, probe_patients, options.example_item, options.row_counts
        )
        layout = self._profile.layout
        row_counts = sorted(set(options.row_counts or (*DEFAULT_ROW_COUNTS, math.ceil(self._profile.mean_row_count))))
        self._synthetic = find_synthetic_rows(run_synthetic_patient, layout, options.example_item, row_counts)
        rows = self._synthetic.generate(row_counts[-1])
        check_repeatability(self._sequential, rows)
        seconds = min(timeit.repeat(lambda: run_synthetic_patient(rows), repeat=2, number=1))
        self._bytes_per_row = measure_activation_bytes(self._sequential, rows) / rows.row_count
        load_seconds = rows.row_count * self._profile.load_seconds_per_row
        self.patient_limit = PatientLimit(
            load_seconds=max(_PATIENT_LOAD_SHARE * options.window_seconds, _MIN_PATIENT_SCALE * load_seconds),
            compute_seconds=max(_PATIENT_COMPUTE_SHARE * options.window_seconds, _MIN_PATIENT_SCALE * seconds),
            max_size=max(_MAX_PATIENT_BYTES / self._bytes_per_row, _MIN_PATIENT_SCALE * rows.row_count),
            typical_layout=layout,
            typical_row_count=rows.row_count,
            typical_seconds=seconds,
        )
        self._check_failure_share(probe_patients)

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
                self.patient_limit.run_patient(self._sequential, self._load_rows(self._source, patient, b""), 0)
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

    def _check_vectorization(self) -> None:
        options, sequential = self._options, self._sequential
        for is_unsupported, reason in (
            (not options.vectorize, "vectorize is False"),
            (torch.is_autocast_enabled("cpu"), "autocast is enabled"),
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

    def _create_plan(self, vectorized: BatchRunner) -> BatchPlan:
        options = self._options
        planner = BatchPlanner(
            self._sequential,
            vectorized,
            self._synthetic_weights,
            self._synthetic.generate,
            self._bytes_per_row,
            options.max_batch_bytes,
            options.max_batch_row_count,
        )
        return planner.create_plan(options.row_counts)

    def prepare_rounds(self, patient_count: int) -> float:
        """Start as many processes as rounds of `patient_count` typical patients can use, and return their duration."""
        with use_one_thread():
            self._batch_seconds = min(self._time_synthetic_round(self.plan, 1) for _ in range(2))
            seconds = self._estimate_compute_seconds(patient_count)
        process_count = min(torch.get_num_threads(), int(seconds / _MIN_PROCESS_SECONDS))
        if process_count > 1 and self._sequential.device.type == "cpu" and sys.platform == "linux":
            self.start_processes(process_count)
        if process_count > 1:
            seconds = self._estimate_compute_seconds(patient_count)
        return seconds + patient_count * self._profile.mean_row_count * self._profile.load_seconds_per_row

    def estimate_worst_patient_seconds(self, patient_count: int) -> float:
        """Return the most that one patient adds to a round, by size or by an exception. Needs `prepare_rounds`."""
        if not self.plan.formats:
            return self.patient_limit.max_seconds
        batch_size = min(max(item.batch_size for item in self.plan.formats.values()), patient_count)
        # At each level of the bisection, one half succeeds and the other fails in the forward pass.
        bisection_seconds = 1.5 * math.log2(batch_size) * self._batch_seconds
        return max(bisection_seconds, self.patient_limit.max_seconds)

    def start_processes(self, count: int) -> None:
        """Continue in this process if a forked one cannot compute, as when it inherits a lock from another thread."""
        patient, source = self._create_synthetic_patients(1)[0], self._synthetic_source
        tasks: list[Callable[[RoundWorker], object]] = [
            self._create_start_task(self._synthetic_weights, b""),
            *self._create_batch_tasks(source, self.plan, [patient], b"", []),
            *self._create_patient_tasks(source, [patient], b"", Outcome()),
        ]
        try:
            self.pool.start_processes(count)
            for task in tasks:
                for result in self.pool.broadcast_task(
                    task, _PROCESS_START_TIMEOUT_SECONDS + self.patient_limit.typical_seconds
                ):
                    if isinstance(result, Outcome) and result.has_exception:
                        raise ChildProcessError("a worker process fails for a synthetic patient")
        except Exception as error:
            self.pool.stop_processes()
            _logger.warning("training in one process: %s", error)

    def _estimate_compute_seconds(self, patient_count: int) -> float:
        vectorized_count = round(patient_count * self._profile.layout_share)
        vectorized_seconds = self._time_synthetic_round(self.plan, vectorized_count)
        return vectorized_seconds + self._time_synthetic_round(BatchPlan({}), patient_count - vectorized_count)

    def _create_synthetic_patients(self, count: int) -> list[Patient]:
        row_indexes = cycle([np.arange(row_count) for row_count in self._synthetic_row_counts])
        return [Patient(next(row_indexes), ledger_index) for ledger_index in range(count)]

    def _time_synthetic_round(self, plan: BatchPlan, patient_count: int) -> float:
        def measure_seconds(count: int) -> float:
            start_time, patients = time.monotonic(), self._create_synthetic_patients(count)
            self._run_round(self._synthetic_source, plan, self._synthetic_weights, patients, b"", lambda: False)
            return time.monotonic() - start_time

        if patient_count == 0:
            return 0
        # Fewer patients would leave slots or processes idle.
        timed_count = 2 * max(self.pool.process_count, 1)
        if batch_format := plan.formats.get(self._synthetic_row_counts[0]):
            batch_row_count = batch_format.batch_size * batch_format.rows_per_slot
            timed_count *= max(int(batch_row_count / self._profile.mean_row_count), 1)
        fixed_seconds = min(measure_seconds(0), measure_seconds(0))
        while True:
            timed_count = min(timed_count, patient_count)
            seconds = measure_seconds(timed_count)
            if seconds >= _MIN_TIMING_SECONDS + 2 * fixed_seconds:
                seconds = min(seconds, measure_seconds(timed_count))
                return fixed_seconds + max(seconds - fixed_seconds, 0) * patient_count / timed_count
            if timed_count == patient_count:
                return seconds
            timed_count *= 4

    def run_round(
        self, weights: Tensors, patients: Sequence[Patient], key: bytes, is_expired: Callable[[], bool]
    ) -> RoundResult:
        """The result is incomplete if `is_expired` returned True. `key` determines each patient's random stream."""
        return self._run_round(self._source, self.plan, weights, patients, key, is_expired)

    def _run_round(
        self,
        source: RowSource,
        plan: BatchPlan,
        weights: Tensors,
        patients: Sequence[Patient],
        key: bytes,
        is_expired: Callable[[], bool],
    ) -> RoundResult:
        outcome = Outcome()
        remaining: list[Patient] = []

        def run_tasks(tasks: Iterator[_Task]) -> None:
            for task_outcome in self.pool.run_tasks(takewhile(lambda _: not is_expired(), tasks)):
                outcome.add_outcome(task_outcome)

        with preserve_global_generators():
            with use_one_thread():
                list(self.pool.broadcast_task(self._create_start_task(weights, key)))
                run_tasks(self._create_batch_tasks(source, plan, patients, key, remaining))
            if retry_indexes := set(outcome.retry_indexes):
                remaining += [patient for patient in patients if patient._ledger_index in retry_indexes]
            with use_one_thread() if self.pool.process_count else nullcontext():
                run_tasks(self._create_patient_tasks(source, remaining, key, outcome))
        return RoundResult(list(self.pool.broadcast_task(RoundWorker.finish_round)), outcome)

    def _create_start_task(self, weights: Tensors, key: bytes) -> Callable[[RoundWorker], None]:
        arrays = {name: weights[name].cpu().numpy() for name in self._synthetic_weights}
        return partial(RoundWorker.start_round, weights=arrays, key=key)

    def _create_batch_tasks(
        self, source: RowSource, plan: BatchPlan, patients: Sequence[Patient], key: bytes, rejected: list[Patient]
    ) -> Iterator[_Task]:
        """Append to `rejected` the patients who do not fit `plan`."""
        rejected += [patient for patient in patients if len(patient.row_indexes) not in plan.formats]
        for batch_format, batch in plan.pack_batches(
            [item for item in patients if len(item.row_indexes) in plan.formats]
        ):
            rows: Rows | TableRows
            if source.table is not None:
                rows = TableRows(id(source.table), np.concatenate([patient.row_indexes for patient in batch]))
            else:
                loaded = {item: part for item in batch if (part := self._load_typical_rows(source, item, key))}
                rejected += [patient for patient in batch if patient not in loaded]
                if not loaded:
                    continue
                batch, rows = list(loaded), concatenate_rows(list(loaded.values()))
            yield partial(
                RoundWorker.add_batch,
                batch_format=batch_format,
                ledger_indexes=[patient._ledger_index for patient in batch],
                slot_counts=[len(patient.row_indexes) // batch_format.rows_per_slot for patient in batch],
                rows=rows,
            )

    def _create_patient_tasks(
        self, source: RowSource, patients: Sequence[Patient], key: bytes, outcome: Outcome
    ) -> Iterator[_Task]:
        """Count in `outcome` the patients whose rows fail to load."""
        for patient in patients:
            parts: Sequence[Rows | TableRows] = [
                TableRows(id(source.table), self.patient_limit.select_row_indexes(patient))
            ]
            if source.table is None:
                try:
                    parts = self._load_rows(source, patient, key)
                except Exception as error:
                    outcome.zeroed_counts[type(error).__name__] += 1
                    continue
            yield partial(
                RoundWorker.add_patient,
                ledger_index=patient._ledger_index,
                row_count=len(patient.row_indexes),
                parts=parts,
            )

    def _load_rows(self, source: RowSource, patient: Patient, key: bytes) -> list[Rows]:
        limit, seed = self.patient_limit, derive_seed(key, patient._ledger_index)
        return source.load_rows(limit.select_row_indexes(patient), seed, limit.load_seconds)

    def _load_typical_rows(self, source: RowSource, patient: Patient, key: bytes) -> Rows | None:
        """Return None unless all of the patient's rows load, and have the plan's layout."""
        try:
            rows = self._load_rows(source, patient, key)[0]
        except Exception:
            return None
        return rows if rows.row_count == len(patient.row_indexes) and rows.layout == self._profile.layout else None
