"""Runs a model over the patients of a round: in vectorized batches where possible, and otherwise one at a time."""

import math
import sys
import time
import timeit
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, cycle, starmap, takewhile
from typing import Any, NamedTuple, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import tree_unflatten
from torch.utils.data import Dataset

from pomona._allowlist import VectorizationError
from pomona._constants import ConstantTracker
from pomona._conventions import find_loss_convention
from pomona._key_order import has_key_order, reads_key_order, reorder_keys
from pomona._planning import MAX_BATCHED_ROW_COUNT, BatchPlan, BatchPlanner
from pomona._predictions import PredictionReader
from pomona._preflight import (
    DEFAULT_ROW_COUNTS,
    check_repeatability,
    find_synthetic_rows,
    generate_weights,
    measure_activation_bytes,
    refuse_outside_parameters,
)
from pomona._processes import WorkerPool, use_one_thread
from pomona._randomness import (
    derive_seed,
    preserve_global_generators,
)
from pomona._replica import LossFunction, Replica, RestorationError
from pomona._rows import Layout, Rows, RowSource, collate_items, concatenate_rows
from pomona._sequential import PatientResult, SequentialRunner
from pomona._study import Patient, _logger
from pomona._time_limit import PatientLimit
from pomona._totals import EvaluationTotal, Total
from pomona._tracing import CallTracer
from pomona._vectorized import BatchFormat, BatchRunner
from pomona._weights import Tensors
from pomona._worker import Outcome, RoundWorker, TableRows, create_exit_outcome, is_patient_failure

_Task = Callable[[RoundWorker], Outcome]

# Covers the error of a round's estimated duration.
_DURATION_MARGIN = 1.25
# With a secret sample, a round is planned for this share of the shortest window. The rest is for the admission.
_PLANNED_WINDOW_SHARE = 0.8
# Above this row count, a patient's time is extrapolated linearly.
_MAX_TIMED_ROW_COUNT = 16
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
    load_seconds_per_patient: float | None = None
    has_uniform_shapes: bool = False
    returns_probabilities: bool | None = None
    # The longest and the shortest time that a round allows for training. The default is the longest upload_timeout.
    window_seconds: float = 3600
    min_window_seconds: float = 3600
    sampling_rate: float = 1

    def __post_init__(self) -> None:
        if not 0 <= (seconds := self.load_seconds_per_patient or 0) < math.inf:
            raise ValueError(f"load_seconds_per_patient is {seconds}, expected a finite value of at least 0")
        if min(self.row_counts or [1]) < 1:
            raise ValueError(f"row_counts is {self.row_counts}, expected values of at least 1")


class RoundDuration(NamedTuple):
    # What the agent decides from. It is a function of synthetic rows, the options and the number of patients.
    required_seconds: float
    # For the hospital's log only, because it uses the real row counts.
    expected_seconds: float


class RoundResult(NamedTuple):
    # The values of each worker's total.
    totals: list[NDArray[Any]]
    outcome: Outcome


class Engine:
    """Computes the training rounds or the evaluation rounds of one dataset.

    Only the calling process reads a dataset that is not a table in memory, because forked processes would share its
    file offsets and connections.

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
        other_datasets: Sequence[object] = (),
    ) -> None:
        self._source, self._create_total, self._options = RowSource(dataset), create_total, options
        self._sequential = SequentialRunner(
            replica := Replica(model, loss_function, is_training, [dataset, *other_datasets])
        )
        self._synthetic_weights = generate_weights(replica.parameters)
        self._load_seconds = (options.load_seconds_per_patient or 0.0) * self._source.generators.max_read_count
        # With a secret sample a late round is charged, so the timing must hold for any shapes up to the example's.
        is_uniform = self._source.table is not None or options.has_uniform_shapes
        self._assumes_varying_shapes = options.sampling_rate < 1 and not is_uniform
        self.plan, vectorized = BatchPlan({}), None
        mean_count = len(patients) * options.sampling_rate
        # The size of the largest likely sample.
        self.sample_size = min(math.ceil(mean_count + 5 * math.sqrt(mean_count)) + 5, len(patients))
        # Each patient contributes at most this many rows. `prepare_rounds` may lower it.
        self.max_row_count = sys.maxsize
        self._can_fork = self._sequential.device.type == "cpu" and sys.platform == "linux"
        # Why the plan is empty.
        self.sequential_reason: str | None = None
        self._reader: PredictionReader | None = None
        with preserve_global_generators(), use_one_thread():
            replica.set_weights(self._synthetic_weights)
            self._run_preflight()
            try:
                self._check_vectorization()
                vectorized = BatchRunner({}, is_training)
                self.plan = self._create_plan(vectorized)
            except Exception as error:
                self.sequential_reason = str(error).partition("\n")[0] or type(error).__name__
            replica.release_weights()
        self._synthetic_rows = self._synthetic.generate(self.patient_limit.typical_row_count)
        self._synthetic_source = self._source.substitute_rows(self._synthetic_rows, False)
        tables = {id(source.table): source.table for source in (self._source, self._synthetic_source) if source.table}
        self._sequential.reader = self._reader
        worker = RoundWorker(self._sequential, vectorized, self.patient_limit, self._create_total, tables)
        total_length = sum(parameter.numel() for parameter in replica.parameters.values()) if is_training else 0
        self.pool = WorkerPool(worker, worker.watchdog, replica.iterate_objects, total_length)

    def _run_synthetic_patient(self, rows: Rows) -> PatientResult:
        result = self._sequential.run_patient([rows])
        self._synthetic_total.add_patient(0, result)
        return result

    def _run_preflight(self) -> None:
        options, replica, self._synthetic_total = self._options, self._sequential.replica, self._create_total()
        layout = self._get_declared_layout()
        row_counts = sorted(set(options.row_counts or DEFAULT_ROW_COUNTS))
        with refuse_outside_parameters(self._sequential):
            self._synthetic = find_synthetic_rows(self._run_synthetic_patient, layout, options.example_item, row_counts)
        if self._source.table is None:
            self._record_joiner_calls(row_counts)
        self._sequential.joiner.is_recording = False
        if isinstance(total := self._synthetic_total, EvaluationTotal):
            patients = map(self._synthetic.generate, row_counts)
            convention = find_loss_convention(total.task, replica, patients, options.returns_probabilities)
            self._create_total = partial(EvaluationTotal, total.task, convention)
            self._reader = PredictionReader(total.task, convention)
        self._reorders_keys = has_key_order(layout.structure)
        rows = self._synthetic.generate(row_counts[-1])
        check_repeatability(self._sequential, rows)
        seconds = min(timeit.repeat(lambda: self._run_synthetic_patient(rows), repeat=2, number=1))
        self.restoration_seconds = min(timeit.repeat(replica.run_empty_call, repeat=2, number=1))
        self._bytes_per_row = measure_activation_bytes(self._sequential, rows) / rows.row_count
        self.patient_limit = PatientLimit(
            load_seconds=max(_PATIENT_LOAD_SHARE * options.window_seconds, _MIN_PATIENT_SCALE * self._load_seconds),
            compute_seconds=max(_PATIENT_COMPUTE_SHARE * options.window_seconds, _MIN_PATIENT_SCALE * seconds),
            max_size=max(_MAX_PATIENT_BYTES / self._bytes_per_row, _MIN_PATIENT_SCALE * rows.row_count),
            typical_layout=layout,
            typical_row_count=rows.row_count,
            typical_seconds=seconds,
            has_secret_sample=options.sampling_rate < 1,
        )

    def _record_joiner_calls(self, row_counts: Sequence[int]) -> None:
        """Show the joiner the constants and two row counts above 1. The model need not accept these calls."""
        joiner, missing_count = self._sequential.joiner, 2 - sum(count > 1 for count in row_counts)
        for row_count in range(row_counts[-1] + 1, row_counts[-1] + 1 + missing_count):
            if not self._try_synthetic_call(row_count) and row_count == 2:
                joiner.calls.pop(row_count, None)  # The model takes only one row.
                break
        self._try_synthetic_call(max(joiner.calls), ConstantTracker(self._sequential.replica.tensors))

    def _try_synthetic_call(self, row_count: int, tracker: ConstantTracker | None = None) -> bool:
        try:
            self._sequential.run_patient([self._synthetic.generate(row_count)], mode=tracker)
        except RestorationError:
            raise
        except Exception:
            _logger.debug("the model or loss_function fails for %d synthetic rows", row_count)
            return False
        return True

    def _get_declared_layout(self) -> Layout:
        """Return the layout of the synthetic rows. Reading an item instead would let it decide whether to join."""
        options, declarations = self._options, []
        if self._source.table is not None:
            return self._source.table.layout
        if options.example_item is None:
            declarations.append("a fictitious item with the largest shapes as example_item")
        # Without a secret sample a late round charges nobody, so the timing need not be an upper bound.
        if options.sampling_rate < 1 and options.load_seconds_per_patient is None:
            declarations.append("the mean time to read one patient's items as load_seconds_per_patient")
        if declarations:
            raise ValueError(
                "the dataset is not a TensorDataset, and no item may be read before a round: pass "
                f"{' and '.join(declarations)}, and has_uniform_shapes=True if all items have the same shapes"
            )
        return collate_items([options.example_item]).layout

    def _check_vectorization(self) -> None:
        for is_unsupported, reason in (
            (not self._options.vectorize, "vectorize is False"),
            (self._assumes_varying_shapes, "pass has_uniform_shapes=True if all items have the shapes of example_item"),
            (self._sequential.device.type != "cpu", "the model is not on the CPU"),
            (torch.is_anomaly_enabled(), "anomaly detection would fail a whole batch for one patient's NaN"),
            (not self._synthetic.is_varied, "the model gives no finite result for random rows"),
        ):
            if is_unsupported:
                raise VectorizationError(reason)

    def _create_plan(self, vectorized: BatchRunner) -> BatchPlan:
        options = self._options
        planner = BatchPlanner(
            CallTracer(self._sequential.replica),
            vectorized,
            self._synthetic_weights,
            self._synthetic.generate,
            self._bytes_per_row,
            options.max_batch_bytes,
            options.max_batch_row_count,
            self._check_batched_rows,
        )
        plan = planner.create_plan(options.row_counts)
        if self._reader is None or options.sampling_rate == 1:
            return plan
        # A slot cannot omit its unlabeled rows, and with a secret sample the timing must cover every patient.
        formats = {count: item for count, item in plan.formats.items() if item.rows_per_slot == 1}
        if not formats:
            raise VectorizationError("sampling_rate is below 1, and the evaluated model combines a patient's rows")
        return BatchPlan(formats)

    def _check_batched_rows(self, rows: Rows) -> None:
        replica = self._sequential.replica
        if not replica.is_training:
            self._run_synthetic_patient(rows)  # An EvaluationError in a batch would end the round.
        if self._reorders_keys and reads_key_order(replica, rows):
            # Patients with another key order need the loop, and with a secret sample the timing must cover them.
            if self._options.sampling_rate < 1:
                raise VectorizationError(
                    "the model or loss_function iterates over an item's dictionary: index it by key"
                )
            self._reorders_keys = False

    def prepare_rounds(self, row_counts: NDArray[np.intp]) -> RoundDuration:
        """Start the processes that a round can use, and set `max_row_count`. `row_counts` has each patient's."""
        options = self._options
        if self._can_fork and self.pool.process_count == 0:
            self.start_processes(1)  # Only in another process can a call that blocks be ended.
        planned_seconds = seconds = self._scale_and_time_round(options.row_counts or [1])
        if not options.row_counts:
            if options.sampling_rate < 1:
                self.max_row_count, planned_seconds = self._find_max_row_count(seconds)
            mean_row_count = float(np.minimum(row_counts, self.max_row_count).mean())
            if (timed_row_count := min(round(mean_row_count), self._get_max_timed_row_count())) > 1:
                seconds = self._scale_and_time_round([timed_row_count])
            seconds *= mean_row_count / timed_row_count
        return RoundDuration(self._add_margins(planned_seconds), seconds + self.sample_size * self._load_seconds)

    def _add_margins(self, compute_seconds: float) -> float:
        seconds = compute_seconds + self.sample_size * self._load_seconds
        return _DURATION_MARGIN * seconds + self.patient_limit.max_seconds

    def _get_max_timed_row_count(self) -> int:
        return max(min(_MAX_TIMED_ROW_COUNT, int(self._options.max_batch_bytes / self._bytes_per_row)), 2)

    def _find_max_row_count(self, seconds: float) -> tuple[int, float]:
        """Return a row count that fits the window if every patient has it, and its time. One row takes `seconds`."""
        window_seconds = _PLANNED_WINDOW_SHARE * self._options.min_window_seconds
        max_seconds, row_count = (window_seconds - self._add_margins(0)) / _DURATION_MARGIN, 1
        # Batches of single rows take a time proportional to the rows. Further timing would only delay the first join.
        is_linear = MAX_BATCHED_ROW_COUNT in self.plan.formats
        while not is_linear and seconds < max_seconds and 2 * row_count <= self._get_max_timed_row_count():
            if (doubled_seconds := self._estimate_compute_seconds([2 * row_count])) > max_seconds:
                return row_count, seconds
            row_count, seconds = 2 * row_count, max(seconds, doubled_seconds)
        if not 0 < seconds < max_seconds:
            return row_count, seconds
        seconds_per_row = seconds / row_count
        # A patient with many rows has separate calls, which a timing of batches does not include.
        call_count = self.sample_size / max(self.pool.process_count, 1) if row_count in self.plan.formats else 0
        call_seconds = call_count * self.patient_limit.typical_seconds
        max_timed_count = MAX_BATCHED_ROW_COUNT if is_linear else row_count
        if (row_count := int((max_seconds - call_seconds) / seconds_per_row)) > max_timed_count:
            return row_count, row_count * seconds_per_row + call_seconds
        row_count = min(int(max_seconds / seconds_per_row), max_timed_count)
        return row_count, row_count * seconds_per_row

    def _scale_and_time_round(self, row_counts: Sequence[int]) -> float:
        """Start as many processes as a synthetic round with `row_counts` can use, and return its time."""
        process_count = max(self.pool.process_count, 1)
        with use_one_thread():
            seconds = self._estimate_compute_seconds(row_counts)
        usable_count = min(torch.get_num_threads(), int(process_count * seconds / _MIN_PROCESS_SECONDS))
        if usable_count <= process_count:
            return seconds
        if self._can_fork:
            self.start_processes(usable_count)
        return self._estimate_compute_seconds(row_counts)

    def start_processes(self, count: int) -> None:
        """Continue in this process if a forked one cannot compute, as when it inherits a lock from another thread."""
        patient, source = self._create_synthetic_patients(1, self._options.row_counts or [1])[0], self._synthetic_source
        tasks: list[Callable[[RoundWorker], object]] = [
            self._create_start_task(self._synthetic_weights, b""),
            *self._create_batch_tasks(source, [patient], b"", Outcome()),
            *self._create_patient_tasks(source, [patient], b"", Outcome()),
        ]
        try:
            self.pool.stop_processes()
            self.pool.start_processes(count)
            for task in tasks:
                for result in self.pool.broadcast_task(
                    task, _PROCESS_START_TIMEOUT_SECONDS + self.patient_limit.typical_seconds
                ):
                    if isinstance(result, Outcome) and result.has_exception:
                        raise ChildProcessError("a worker process fails for a synthetic patient")
        except Exception as error:
            self.pool.stop_processes()
            self._can_fork = False
            _logger.warning("training in one process: %s", error)

    def _create_synthetic_patients(self, count: int, row_counts: Sequence[int]) -> list[Patient]:
        table_size = self.patient_limit.typical_row_count
        row_indexes = cycle([np.arange(row_count) % table_size for row_count in row_counts])
        return [Patient(next(row_indexes), ledger_index) for ledger_index in range(count)]

    def _estimate_compute_seconds(self, row_counts: Sequence[int]) -> float:
        sources = [self._synthetic_source]
        if self._assumes_varying_shapes and max(row_counts) > 1:
            sources.append(self._source.substitute_rows(self._synthetic_rows, True))
        return max(self._time_synthetic_round(source, row_counts) for source in sources)

    def _time_synthetic_round(self, source: RowSource, row_counts: Sequence[int]) -> float:
        patient_count = self.sample_size

        def measure_seconds(count: int) -> float:
            start_time, patients = time.monotonic(), self._create_synthetic_patients(count, row_counts)
            self._run_round(source, self._synthetic_weights, patients, b"", lambda: False)
            return time.monotonic() - start_time

        # Fewer patients would leave slots or processes idle.
        timed_count = 2 * max(self.pool.process_count, 1)
        if batch_format := self.plan.formats.get(row_counts[0]):
            batch_row_count = batch_format.batch_size * batch_format.rows_per_slot
            timed_count *= max(int(batch_row_count / np.mean(row_counts)), 1)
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
        limit = self.max_row_count
        if truncated_count := sum(len(patient.row_indexes) > limit for patient in patients):
            patients = [Patient(patient.row_indexes[:limit], patient._ledger_index) for patient in patients]
        result = self._run_round(self._source, weights, patients, key, is_expired)
        result.outcome.truncated_count += truncated_count
        return result

    def _run_round(
        self,
        source: RowSource,
        weights: Tensors,
        patients: Sequence[Patient],
        key: bytes,
        is_expired: Callable[[], bool],
    ) -> RoundResult:
        outcome, start_task = Outcome(), self._create_start_task(weights, key)

        def run_tasks(tasks: Iterator[_Task]) -> None:
            tasks = takewhile(lambda _: not is_expired(), tasks)
            for task_outcome in self.pool.run_tasks(tasks, start_task, create_exit_outcome):
                outcome.add_outcome(task_outcome)

        with preserve_global_generators():
            list(self.pool.broadcast_task(start_task))
            run_tasks(self._create_batch_tasks(source, patients, key, outcome))
            remaining = [patient for patient in patients if len(patient.row_indexes) not in self.plan.formats]
            run_tasks(self._create_patient_tasks(source, remaining, key, outcome))
        totals = [*outcome.partial_totals, *self.pool.broadcast_task(RoundWorker.finish_round)]
        # An evaluation has an array for each task, and the timing must include their concatenation.
        return RoundResult(totals if self._reader is None else [np.concatenate(totals)], outcome)

    def _create_start_task(self, weights: Tensors, key: bytes) -> Callable[[RoundWorker], None]:
        arrays = {name: weights[name].cpu().numpy() for name in self._synthetic_weights}
        return partial(RoundWorker.start_round, weights=arrays, key=key)

    def _create_batch_tasks(
        self, source: RowSource, patients: Sequence[Patient], key: bytes, outcome: Outcome
    ) -> Iterator[_Task]:
        """Yield the tasks for the patients whose row counts are in the plan."""
        for batch_format, batch in self.plan.pack_batches(
            [item for item in patients if len(item.row_indexes) in self.plan.formats]
        ):
            rows: Rows | TableRows
            if source.table is not None:
                rows = TableRows(id(source.table), np.concatenate([patient.row_indexes for patient in batch]))
            else:
                typical: dict[Patient, Rows] = {}
                for patient, parts, load_seconds in self._load_patients(source, batch, key, outcome):
                    layout = self.patient_limit.typical_layout
                    first_part = reorder_keys(parts[0], layout.structure) if self._reorders_keys else parts[0]
                    is_typical = len(parts) == 1 and first_part.layout == layout
                    if is_typical and first_part.row_count == len(patient.row_indexes):
                        typical[patient] = first_part
                    else:
                        outcome.atypical_count += not is_typical
                        yield _create_patient_task(patient, parts, load_seconds)
                if not typical:
                    continue
                batch, rows = list(typical), concatenate_rows(list(typical.values()))
            if self._reader is None:
                yield _create_batch_task(batch_format, batch, rows)
            else:
                yield from self._create_evaluation_tasks(self._reader, source, batch_format, batch, rows)

    def _create_evaluation_tasks(
        self,
        reader: PredictionReader,
        source: RowSource,
        batch_format: BatchFormat,
        batch: list[Patient],
        rows: Rows | TableRows,
    ) -> Iterator[_Task]:
        """Yield tasks for `batch` that mark the rows without a label.

        A slot cannot omit some of its rows, so such a patient is computed alone.
        """
        values = (
            rows if isinstance(rows, Rows) else cast(Rows, source.table).select_rows(torch.from_numpy(rows.row_indexes))
        )
        targets = tree_unflatten(values.columns, values.structure)[1]
        is_omitted = reader.find_omitted_rows(targets, values.row_count).numpy()
        is_row_wise = batch_format.rows_per_slot == 1
        if not is_omitted.any():
            yield _create_batch_task(batch_format, batch, rows)
            return
        patients_by_count: dict[tuple[int, int], list[Patient]] = defaultdict(list)
        end = 0
        for patient in batch:
            positions = np.arange(end, end := end + len(patient.row_indexes))
            labeled_count = np.count_nonzero(~is_omitted[positions])
            if labeled_count == len(positions) or (is_row_wise and labeled_count in batch_format.loss_group_sizes):
                patients_by_count[len(positions), int(labeled_count)].append(Patient(positions, patient._ledger_index))
            elif labeled_count > 0:
                yield _create_patient_task(patient, [values.select_rows(torch.from_numpy(positions))])
        if batch := list(chain.from_iterable(patients_by_count.values())):
            order = np.concatenate([patient.row_indexes for patient in batch])
            task = _create_batch_task(batch_format, batch, values.select_rows(torch.from_numpy(order)))
            is_excluded = reader.find_excluded_rows(targets, values.row_count).numpy()
            yield partial(task, is_omitted=is_omitted[order], is_excluded=is_excluded[order]) if is_row_wise else task

    def _create_patient_tasks(
        self, source: RowSource, patients: Sequence[Patient], key: bytes, outcome: Outcome
    ) -> Iterator[_Task]:
        if source.table is None:
            return starmap(_create_patient_task, self._load_patients(source, patients, key, outcome))
        select_indexes = self.patient_limit.select_row_indexes
        return (_create_patient_task(item, [TableRows(id(source.table), select_indexes(item))]) for item in patients)

    def _load_patients(
        self, source: RowSource, patients: Sequence[Patient], key: bytes, outcome: Outcome
    ) -> Iterator[tuple[Patient, list[Rows], float]]:
        """Yield each patient, their rows and the seconds spent reading. Count in `outcome` those that fail to load."""
        for patient in patients:
            limit, seed = self.patient_limit, derive_seed(key, patient._ledger_index)
            start_time, timeout_seconds = time.monotonic(), limit.get_load_timeout(len(patient.row_indexes))
            try:
                parts = source.load_rows(limit.select_row_indexes(patient), seed, timeout_seconds)
            except BaseException as error:
                if not is_patient_failure(error, False):
                    raise
                outcome.zeroed_counts[type(error).__name__] += 1
            else:
                yield patient, parts, time.monotonic() - start_time


def _create_patient_task(patient: Patient, parts: Sequence[Rows | TableRows], load_seconds: float = 0) -> _Task:
    row_count = len(patient.row_indexes)
    return partial(
        RoundWorker.add_patient,
        ledger_index=patient._ledger_index,
        row_count=row_count,
        parts=parts,
        load_seconds=load_seconds,
    )


def _create_batch_task(
    batch_format: BatchFormat, batch: Sequence[Patient], rows: Rows | TableRows
) -> Callable[..., Outcome]:
    return partial(
        RoundWorker.add_batch,
        batch_format=batch_format,
        ledger_indexes=[patient._ledger_index for patient in batch],
        slot_counts=[len(patient.row_indexes) // batch_format.rows_per_slot for patient in batch],
        rows=rows,
    )
