"""One worker process's part of a round: batches of patients, and single patients."""

import math
import sys
from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import ArrayLike, NDArray

from pomona._clipping import ClippedSum
from pomona._isolation import PatientRunner, RestorationError
from pomona._metrics import encode_metrics
from pomona._patients import Indexes, PatientTable
from pomona._planning import BatchPlan
from pomona._processes import Channel
from pomona._randomness import BatchStreams, derive_seed
from pomona._references import is_program_module
from pomona._study import EVALUATED_ROW
from pomona._vectorized import Failure, run_batch
from pomona._weights import Tensors

NON_FINITE_CAUSE = "non-finite gradient"


class Task(NamedTuple):
    """Patients who share a plan, or else one patient. Each array has one value for each of them."""

    round_number: int
    # It determines the random streams, together with `stream_ids`.
    key: bytes
    is_evaluation: bool
    # For one patient who is computed alone, these are -1 and 0.
    plan_index: int
    batch_size: int
    patient_indexes: Indexes
    stream_ids: NDArray[np.uint32]
    is_sampled: NDArray[np.bool_]


class Outcome(NamedTuple):
    """The result of a task, apart from the gradients. Each array but `rows` has one value for each patient."""

    # Why the patient has no result, or "". An exception's message could quote a record, so only its type is a cause.
    causes: NDArray[np.object_]
    # Before clipping. NaN if the patient has no finite gradient.
    gradient_norms: NDArray[np.float64]
    # In evaluation, each patient's number of labeled entries, and all of those entries.
    row_counts: NDArray[np.intp]
    rows: NDArray[np.void]


def create_outcome(causes: Any, norms: ArrayLike) -> Outcome:
    """Return an outcome without evaluated rows."""
    row_counts, rows = np.zeros(len(causes), np.intp), np.empty(0, EVALUATED_ROW)
    return Outcome(np.asarray(causes, object), np.asarray(norms, np.float64), row_counts, rows)


def add_failure_rows(outcome: Outcome) -> Outcome:
    """Give each failed patient of an evaluation the one row of NaNs that reports a failure to the agent."""
    has_failed = outcome.causes != ""
    failure_row = np.array((math.nan,) * 3, EVALUATED_ROW)
    rows = np.insert(outcome.rows, np.cumsum(outcome.row_counts)[has_failed], failure_row)
    return outcome._replace(row_counts=outcome.row_counts + has_failed, rows=rows)


class Worker(NamedTuple):
    """Everything that a worker process inherits."""

    runner: PatientRunner
    # By is_evaluation.
    cohorts: dict[bool, tuple[PatientTable, list[BatchPlan]]]
    # Shared memory, which the parent changes only between rounds.
    round_weights: Tensors
    clip_norm: float
    evaluation_task: str

    def serve_tasks(self, channel: Channel) -> None:
        """Return once the process must compute no further patient."""
        shapes = [weight.shape for weight in self.round_weights.values()]
        total = ClippedSum(shapes, self.clip_norm, torch.from_numpy(channel.total))
        weights: Tensors = {}
        weights_round = runner_round = 0
        while True:
            task: Task = channel.connection.recv()
            if task.batch_size:
                if task.round_number != weights_round:
                    # The copies have the memory alignment of the weights that the plans were checked with.
                    weights = {name: item.clone() for name, item in self.round_weights.items()}
                    weights_round = task.round_number
                self._add_batch(task, weights, total, channel)
                continue
            if task.round_number != runner_round:
                self.runner.set_weights(self.round_weights, task.is_evaluation)
                runner_round = task.round_number
            try:
                if not self._add_patient(task, total, channel):
                    return
            except RestorationError:
                channel.send_result(create_outcome([RestorationError.__name__], [math.nan]), is_last=True)
                return

    def _add_batch(self, task: Task, weights: Tensors, total: ClippedSum, channel: Channel) -> None:
        """A batch runs none of the caller's code, so no record makes it raise, block or take more steps."""
        patients, plans = self.cohorts[task.is_evaluation]
        plan, count = plans[task.plan_index], len(task.patient_indexes)
        # The padding repeats the last patient, because zeros could be an invalid input.
        columns = patients.stack_patients(task.patient_indexes.take(np.arange(task.batch_size), mode="clip"))
        result = run_batch(plan.loss, True, weights, columns, BatchStreams(task.key, task.stream_ids.tolist()))
        causes = _find_causes(result.failures, count)
        with channel.write_total():
            is_valid, is_sampled = torch.from_numpy(causes == ""), torch.from_numpy(task.is_sampled)
            norms = total.add_batch(result.gradients, is_valid, is_sampled).numpy()
            if plan.metrics is None:
                causes[(causes == "") & ~np.isfinite(norms)] = NON_FINITE_CAUSE
                channel.send_result(create_outcome(causes, norms))
                return
        result = run_batch(plan.metrics, False, weights, columns, BatchStreams(task.key, task.stream_ids.tolist()))
        causes = _find_causes(result.failures, count)
        metrics = encode_metrics(self.evaluation_task, result.outputs, causes == "")
        channel.send_result(Outcome(causes, norms, metrics.row_counts, metrics.rows))

    def _add_patient(self, task: Task, total: ClippedSum, channel: Channel) -> bool:
        """Return whether the process may compute another patient.

        A call that raises is that patient's failure. Ending the round would reveal such a record without noise.
        """
        module_count = len(sys.modules)
        patient = self.cohorts[task.is_evaluation][0].get_patient(int(task.patient_indexes[0]))
        seed, norm = derive_seed(task.key, int(task.stream_ids[0])), math.nan
        result, cause = _call_function(self.runner.compute_gradient, patient, seed)
        with channel.write_total():
            if not cause:
                norm = total.add_gradient(result.gradients, bool(task.is_sampled[0]))
            if not task.is_evaluation:
                cause = cause or ("" if math.isfinite(norm) else NON_FINITE_CAUSE)
                channel.send_result(create_outcome([cause], [norm]), is_last := self._has_changed(module_count))
                return not is_last
        fields, cause = _call_function(self.runner.compute_metrics, patient, seed)
        outcome = create_outcome([cause], [norm])
        if not cause:
            metrics = encode_metrics(self.evaluation_task, fields)
            outcome = outcome._replace(row_counts=metrics.row_counts, rows=metrics.rows)
        channel.send_result(outcome, is_last := self._has_changed(module_count))
        return not is_last

    def _has_changed(self, module_count: int) -> bool:
        """Return whether only a new process would have the state that the latest call started from."""
        return self.runner.has_lost_cache or _has_new_module(module_count)


def _has_new_module(module_count: int) -> bool:
    """Return whether a call has imported a module of the program, whose state no snapshot has."""
    new_modules = islice(list(sys.modules.values()), module_count, None) if len(sys.modules) > module_count else ()
    return any(map(is_program_module, new_modules))


def _call_function(function: Callable[[Any, int], Any], patient: Any, seed: int) -> tuple[Any, str]:
    """Return the result and "", or None and the type of the exception. SystemExit and the like count too."""
    try:
        return function(patient, seed), ""
    except RestorationError:
        raise
    except BaseException as error:
        return None, type(error).__name__


def _find_causes(failures: Sequence[Failure], patient_count: int) -> NDArray[np.object_]:
    """Return the cause of each patient's first failure."""
    causes = np.full(patient_count, "", object)
    for cause, has_failed in reversed(failures):
        causes[has_failed[:patient_count].numpy()] = cause
    return causes
