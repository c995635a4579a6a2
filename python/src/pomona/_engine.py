"""Computes a hospital's part of each round. It knows nothing of the agent.

A patient's result is that of a plain call, on that patient alone. Patients who have the layout of a fictitious one are
computed in batches instead if that call consists of operations that are known to give the same result.
"""

import math
import mmap
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from pomona import _preflight
from pomona._clipping import get_max_patient_count
from pomona._isolation import PatientFunction, PatientRunner
from pomona._metrics import collect_metrics
from pomona._patients import Indexes, Layout, PatientList, PatientTable, Strides, apply_strides, find_layout
from pomona._planning import BatchPlan, BatchPlanner, BatchSizes, count_values
from pomona._processes import Channel, WorkerPool, fork_lock
from pomona._scheduler import Assignment, Report, RoundScheduler
from pomona._unsharing import unshare_memory
from pomona._weights import split_tensors
from pomona._worker import Task, Worker, add_failure_rows

DEFAULT_MAX_BATCH_BYTES = 128 << 20


class Examples(NamedTuple):
    """Fictitious patients."""

    # The functions must accept these.
    checked: Sequence[Any]
    # The gradient must not be zero for all of these, which `description` names in an error message.
    informative: Sequence[Any]
    description: str
    # Real patients with the layout of one of these can be batched.
    traced: Sequence[Any]


class Cohort(NamedTuple):
    patients: PatientTable
    # It runs in the template process, with a runner that has random weights. It may raise ValueError.
    select_examples: Callable[[PatientRunner], Examples]
    # The examples that the caller has supplied. Their classes and functions can reach state.
    declared_examples: Sequence[Any] = ()


class Trainer(NamedTuple):
    """Everything that a program declares. See `train_study`."""

    model: torch.nn.Module
    compute_loss: PatientFunction
    # These two are None unless the study evaluates.
    evaluation_task: str | None
    compute_metrics: PatientFunction | None
    # By is_evaluation.
    cohorts: dict[bool, Cohort]
    # The caller's containers of the patients' data. The functions may reference them, but they are not state.
    records: Sequence[object]
    vectorize: bool
    max_batch_bytes: int


class CohortSummary(NamedTuple):
    # For each patient, an index in `batch_sizes`, or -1 for one who is computed alone.
    plan_indexes: Indexes
    batch_sizes: list[BatchSizes]
    # Why a patient is computed alone, or None if nobody is.
    sequential_reason: str | None


class Participants(NamedTuple):
    """The patients of one round. Each array has one value for each of them."""

    patient_indexes: Indexes
    # A number that identifies the patient, whoever else is in the cohort.
    stream_ids: NDArray[np.uint32]
    # Every patient is computed, and only the sampled ones are added to the sum.
    is_sampled: NDArray[np.bool_]


class Engine:
    """It uses up to `torch.get_num_threads()` cores. Call `close` before the thread that created it exits."""

    def __init__(self, trainer: Trainer, clip_norm: float) -> None:
        """Check the model and the functions on the fictitious patients, and raise ValueError if they are refused."""
        with fork_lock:
            parameters, frozen = split_tensors(trainer.model)
            max_count = get_max_patient_count(sum(tensor.numel() for tensor in parameters.values()))
            for cohort in trainer.cohorts.values():
                if len(cohort.patients) > max_count:
                    raise ValueError(f"there are {len(cohort.patients)} patients, expected at most {max_count}")
            for name, tensor in (parameters | frozen).items():
                if not tensor.is_cpu:
                    raise ValueError(f"{name!r} is on device {tensor.device}, expected the CPU: call model.cpu()")
            # The order of the tensors in a Report's sum.
            self.shapes = {name: tuple(parameter.shape) for name, parameter in parameters.items()}
            self._core_count = torch.get_num_threads()
        sizes = [math.prod(shape) for shape in self.shapes.values()]
        self._total_length = sum(sizes)
        parts = np.split(np.frombuffer(mmap.mmap(-1, 4 * sum(sizes)), np.float32), np.cumsum(sizes[:-1], dtype=int))
        self._weights = {name: part.reshape(self.shapes[name]) for name, part in zip(self.shapes, parts, strict=True)}
        self._pool = WorkerPool(partial(_prepare_worker, trainer, self._weights, clip_norm), self._total_length)
        # By is_evaluation.
        self.summaries: dict[bool, CohortSummary] = self._pool.preparation_result
        self._round_count = 0
        self._pool.start_worker()

    def close(self) -> None:
        self._pool.close()

    def stop_workers(self) -> None:
        """Free the workers' memory until the next round, which then forks new ones."""
        for worker in list(self._pool.workers):
            self._pool.stop_worker(worker)

    def run_round(
        self,
        weights: Mapping[str, NDArray[np.float32]],
        participants: Participants,
        key: bytes,
        is_evaluation: bool = False,
        deadline: float = math.inf,
        has_ended: Callable[[], bool] = lambda: False,
    ) -> Iterator[Report]:
        """Report each patient who finishes before `deadline`, a value of `time.monotonic`, exactly once.

        The round also ends soon after `has_ended` returns True.

        There is one report unless a call is slow. `key` determines each patient's random streams. The caller must
        exhaust or close the iterator before the next round.
        """
        for name, destination in self._weights.items():
            np.copyto(destination, weights[name])
        self._round_count += 1
        assignments = list(self._create_assignments(participants, key, is_evaluation))
        scheduler = RoundScheduler(self._pool, self._core_count, self._total_length, assignments)
        try:
            for report in scheduler.run_tasks(deadline, has_ended):
                yield report._replace(outcome=add_failure_rows(report.outcome)) if is_evaluation else report
        finally:
            scheduler.stop_tasks()

    def _create_assignments(self, participants: Participants, key: bytes, is_evaluation: bool) -> Iterator[Assignment]:
        """The single patients come first, so that a slow one has the most time. `is_sampled` affects nothing here."""
        summary = self.summaries[is_evaluation]
        plan_indexes = summary.plan_indexes[participants.patient_indexes]

        def create_assignment(round_indexes: Indexes, plan_index: int, batch_size: int) -> Assignment:
            indexes, stream_ids, is_sampled = (column[round_indexes] for column in participants)
            # An evaluation needs only the norm of each gradient.
            columns: Any = indexes, stream_ids, is_sampled & (not is_evaluation)
            task = Task(self._round_count, key, is_evaluation, plan_index, batch_size, *columns)
            return Assignment(task, round_indexes)

        for round_indexes in np.flatnonzero(plan_indexes < 0)[:, None]:
            yield create_assignment(round_indexes, -1, 0)
        for plan_index, batch_sizes in enumerate(summary.batch_sizes):
            remaining = np.flatnonzero(plan_indexes == plan_index)
            for size in batch_sizes.split_patients(len(remaining)):
                yield create_assignment(remaining[:size], plan_index, size)
                remaining = remaining[size:]


def create_cohort(patients: Sequence[Any], examples: Sequence[Any]) -> Cohort:
    """Return a cohort whose fictitious patients the caller has declared."""
    selected = Examples(examples, examples, "every patient of examples", examples)
    return Cohort(PatientList(patients), lambda _: selected, examples)


def _prepare_worker(
    trainer: Trainer, round_weights: Mapping[str, NDArray[np.float32]], clip_norm: float
) -> tuple[dict[bool, CohortSummary], Callable[[Channel], None]]:
    """Run every check, and plan the batches. This runs in the template process."""
    task = trainer.evaluation_task or ""
    compute_metrics = trainer.compute_metrics and partial(collect_metrics, trainer.compute_metrics, task)
    declared = [example for cohort in trainer.cohorts.values() for example in cohort.declared_examples]
    runner = PatientRunner(trainer.model, trainer.compute_loss, compute_metrics, trainer.records, declared)
    unshare_memory(runner.find_objects().objects.values())
    own_weights = {name: parameter.detach().clone() for name, parameter in runner.parameters.items()}
    weights, summaries, planned = _preflight.generate_weights(runner.parameters), {}, {}
    loss_plans: list[tuple[tuple[Layout, tuple[Strides, ...]], BatchPlan]] = []
    for is_evaluation, cohort in trainer.cohorts.items():
        runner.set_weights(weights, is_evaluation)
        examples = cohort.select_examples(runner)
        _preflight.check_examples(runner, examples.checked, task if is_evaluation else None)
        if not is_evaluation:
            _preflight.check_gradient(runner, examples.informative, examples.description, weights, own_weights)
            runner.set_weights(weights, is_evaluation)
        plans, summaries[is_evaluation] = _plan_cohort(trainer, runner, cohort.patients, examples.traced, loss_plans)
        planned[is_evaluation] = cohort.patients, plans
    if runner.has_lost_cache:  # No worker would have its entries.
        raise ValueError(
            "a fictitious patient adds an entry to a filled functools.lru_cache, which cannot be undone: use "
            "functools.cache, or call the function's cache_clear() before training"
        )
    shared_weights = {name: torch.from_numpy(values) for name, values in round_weights.items()}
    return summaries, Worker(runner, planned, shared_weights, clip_norm, task).serve_tasks


def _plan_cohort(
    trainer: Trainer,
    runner: PatientRunner,
    patients: PatientTable,
    examples: Sequence[Any],
    loss_plans: list[tuple[tuple[Layout, tuple[Strides, ...]], BatchPlan]],
) -> tuple[list[BatchPlan], CohortSummary]:
    """Plan for evaluation if `runner` is prepared for it. `loss_plans` caches the plans of the loss.

    A layout that no patient has is skipped, which changes no patient's result.
    """
    layouts: list[Layout] = []
    distinct_examples, reasons = [], []
    for example in examples if trainer.vectorize else ():
        if (layout := find_layout(example)) and layout not in layouts:
            layouts.append(layout)
            distinct_examples.append(example)
    layout_indexes, plan_indexes = patients.match_layouts(layouts), np.full(len(patients), -1)
    plans, planner = [], None
    for layout_index in np.unique(layout_indexes[layout_indexes >= 0]).tolist():
        for strides, indexes in patients.group_by_strides(np.flatnonzero(layout_indexes == layout_index)).items():
            key, example = (layouts[layout_index], strides), apply_strides(distinct_examples[layout_index], strides)
            try:
                min_value_count = min(map(count_values, distinct_examples))
                planner = planner or BatchPlanner(runner, trainer.max_batch_bytes, min_value_count)
                if (plan := next((plan for known, plan in loss_plans if known == key), None)) is None:
                    loss_plans.append((key, plan := planner.plan_training(example)))
                plans.append(planner.plan_evaluation(example, plan) if False in runner.modes else plan)
                plan_indexes[indexes] = len(plans) - 1
            except Exception as error:
                reasons.append(str(error).partition("\n")[0] or type(error).__name__)
    if (layout_indexes < 0).any():
        reason = "no example consists of tensors with their containers, key order, shapes and dtypes"
        reasons.append(reason if trainer.vectorize else "vectorize is False")
    return plans, CohortSummary(plan_indexes, [plan.batch_sizes for plan in plans], next(iter(reasons), None))
