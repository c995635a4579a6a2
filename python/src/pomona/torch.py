"""Train a PyTorch model in a study."""

import logging
import math
import operator
import os
import threading
import time
from collections.abc import Collection, Mapping, Sequence, Sized
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial, reduce
from typing import Any, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils.data import Dataset

from pomona._clipping import MAX_PATIENT_COUNT
from pomona._engine import Engine, Options
from pomona._predictions import LossConvention
from pomona._randomness import global_generator_lock
from pomona._replica import LossFunction
from pomona._rows import find_table
from pomona._study import Round, Study, StudyResult, _Cohort, _logger, check_token_order, open_study
from pomona._totals import EvaluationTotal, GradientTotal
from pomona._weights import (
    DIGEST_PREFIX,
    check_digest,
    find_digest,
    find_frozen_tensors,
    get_frozen_tensors,
    get_trainable_parameters,
    load_weights,
    split_tensors,
)

__all__ = [
    "RoundMeasurement",
    "get_frozen_tensors",
    "get_trainable_parameters",
    "load_weights",
    "measure_round",
    "train_model",
]

_DEFAULT_MAX_BATCH_BYTES = 128 << 20
_DEFAULT_MAX_BATCH_ROW_COUNT = 1024
_MAX_LOG_THREAD_COUNT = 16
_MIN_REPORTED_RESTORATION_SECONDS = 0.005


def train_model(
    study_name: str,
    model: torch.nn.Module,
    dataset: Dataset[Any],
    tokens: Collection[str],
    loss_function: LossFunction,
    *,
    evaluation_dataset: Dataset[Any] | None = None,
    evaluation_tokens: Collection[str] | None = None,
    socket_path: str | os.PathLike[str] | None = None,
    reconnect_timeout_seconds: float = 300,
    max_batch_bytes: int = _DEFAULT_MAX_BATCH_BYTES,
    max_batch_row_count: int = _DEFAULT_MAX_BATCH_ROW_COUNT,
    vectorize: bool = True,
    example_item: Any = None,
    row_counts: Sequence[int] | None = None,
    load_seconds_per_patient: float | None = None,
    has_uniform_shapes: bool = False,
    returns_probabilities: bool | None = None,
    frozen_sha256: str | None = None,
) -> StudyResult:
    """Take part in every round of an approved study, and return when it ends or the approved rounds are used.

    It uses up to `torch.get_num_threads()` cores.

    Args:
        study_name: The study's name.
        model: Its trainable parameters must have the study's names and shapes, and its frozen tensors the researcher's
            values. It is left unchanged: each round supplies the weights, and 'pomona model download' gives the result.
            A module on which eval() was called stays in that mode. If a parameter has a hook, or a closure or global
            variable references the model, no other code may use the model until this function returns.
        dataset: Each item is a pair (input, target) of tensors, numbers, or dictionaries or tuples of them.
        tokens: The patient token of each item, as text.
        loss_function: Maps the outputs and targets of all of one patient's rows to a loss. The mean is taken of a
            result that is not a scalar.
        evaluation_dataset: The items for evaluation rounds. The default is `dataset`.
        evaluation_tokens: The patient token of each item of `evaluation_dataset`.
        socket_path: The agent's socket. The default is $POMONA_AGENT_SOCKET.
        reconnect_timeout_seconds: How long to wait for an agent that stops during the study.
        max_batch_bytes: The approximate bound on the activations and gradients of each core's batch.
        max_batch_row_count: The bound on one batch's rows.
        vectorize: False computes one patient at a time, as is done anyway for a model that cannot be vectorized.
        example_item: A fictitious item with the largest shapes. It is required for a dataset other than a
            TensorDataset, and for a model that rejects random values.
        row_counts: The row counts that patients typically have, with which the model is checked and timed. By default
            it must accept 1, 2 and 3 rows and, if the sampling rate is below 1, each patient contributes only as many
            rows as a round would have time for if every patient had them.
        load_seconds_per_patient: The mean time to read one patient's items. It is required for a dataset other than a
            TensorDataset if the sampling rate is below 1.
        has_uniform_shapes: Whether every item has the shapes and dtypes of `example_item`. If not, and the sampling
            rate is below 1, a dataset other than a TensorDataset is timed and computed one patient at a time.
        returns_probabilities: Whether the outputs are probabilities (True) or logits (False). Binary evaluation
            requires it if neither the model's last operations nor `loss_function` show that.
        frozen_sha256: The digest of the researcher's frozen tensors, for a study whose initial weights lack it.

    Raises:
        ValueError: The model does not fit the study or the dataset. No round has been joined.
        pomona.AgentError: The agent refused, for example because a round would take longer than the study allows.
    """
    _check_row_count("tokens", tokens, dataset)
    if (evaluation_dataset is None) != (evaluation_tokens is None):
        raise ValueError("pass both evaluation_dataset and evaluation_tokens, or neither")
    if evaluation_dataset is None or evaluation_tokens is None:
        evaluation_dataset = dataset
    else:
        _check_row_count("evaluation_tokens", evaluation_tokens, evaluation_dataset)

    with open_study(
        study_name,
        tokens,
        evaluation_tokens=evaluation_tokens,
        socket_path=socket_path,
        reconnect_timeout_seconds=reconnect_timeout_seconds,
    ) as study:
        with global_generator_lock:  # Another thread's trainer may be using the same model.
            _check_tensors(study, model, frozen_sha256)
        declarations = example_item, row_counts, load_seconds_per_patient, has_uniform_shapes, returns_probabilities
        options = max_batch_bytes, max_batch_row_count, vectorize, *declarations
        settings = study.max_training_seconds, study.min_training_seconds, study.sampling_rate
        datasets = dataset, evaluation_dataset
        with closing(_Trainer(study, model, loss_function, *options, *settings, datasets=datasets)) as trainer:
            study.training_seconds = trainer.estimate_seconds(dataset, is_evaluation=False)
            if study.evaluation_task is not None:
                evaluation_seconds = trainer.estimate_seconds(evaluation_dataset, is_evaluation=True)
                study.training_seconds = max(study.training_seconds, evaluation_seconds)
            for current in study:
                if current.is_evaluation:
                    trainer.evaluate_round(current, evaluation_dataset)
                else:
                    trainer.train_round(current, dataset)
    return cast(StudyResult, study.result)


@dataclass(frozen=True)
class RoundMeasurement:
    """The result of `measure_round`. It depends on the records without noise, so it must not leave the hospital."""

    seconds: float
    patient_count: int
    # The number of patients who count as zero, by the type of their exception or "non-finite gradient".
    zeroed_counts: Mapping[str, int]
    # Why the model runs one patient at a time, or None if it is vectorized.
    sequential_reason: str | None


def measure_round(
    model: torch.nn.Module,
    dataset: Dataset[Any],
    tokens: Collection[str],
    loss_function: LossFunction,
    *,
    max_batch_bytes: int = _DEFAULT_MAX_BATCH_BYTES,
    max_batch_row_count: int = _DEFAULT_MAX_BATCH_ROW_COUNT,
    vectorize: bool = True,
    example_item: Any = None,
    row_counts: Sequence[int] | None = None,
) -> RoundMeasurement:
    """Compute and discard one training round over all patients, at the model's own weights.

    It needs no agent or study, and charges nobody. The arguments are those of `train_model`, except that the first
    item is the default `example_item`.
    """
    _check_row_count("tokens", tokens, dataset)
    if len(tokens) == 0:
        raise ValueError("tokens is empty, expected at least one patient")
    weights = get_trainable_parameters(model)
    cohort = _Cohort(np.unique(list(tokens), return_inverse=True)[1].astype(np.uint32))
    patients = cohort.find_patients(cohort.ledger_indexes)
    if example_item is None and find_table(dataset) is None:
        example_item = dataset[0]
    options = Options(max_batch_bytes, max_batch_row_count, vectorize, example_item, row_counts)
    create_total = partial(GradientTotal, [parameter.shape for parameter in split_tensors(model)[0].values()], 1)
    engine = Engine(model, loss_function, dataset, patients, create_total, True, options)
    try:
        engine.prepare_rounds(cohort.count_rows())
        start_time = time.monotonic()
        outcome = engine.run_round(weights, patients, b"", lambda: False).outcome
        seconds = time.monotonic() - start_time
    finally:
        engine.pool.stop_processes()
    return RoundMeasurement(seconds, len(patients), dict(outcome.zeroed_counts), engine.sequential_reason)


def _check_row_count(argument_name: str, tokens: Collection[str], dataset: Dataset[Any]) -> None:
    check_token_order(argument_name, tokens)
    if len(tokens) != (row_count := len(cast(Sized, dataset))):
        raise ValueError(f"{argument_name} has {len(tokens)} values, expected one for each of {row_count} rows")


def _check_tensors(study: Study, model: torch.nn.Module, frozen_sha256: str | None) -> None:
    """Raise ValueError unless the model's trainable and frozen tensors are those of the study."""
    model_digest, study_digest = find_digest(get_trainable_parameters(model)), find_digest(study.shapes)
    trainable, frozen = split_tensors(model)[0], find_frozen_tensors(model)
    placeholders = {name: shape for name, shape in study.shapes.items() if name.startswith(DIGEST_PREFIX)}
    study.check_shapes({name: tuple(parameter.shape) for name, parameter in trainable.items()} | placeholders)
    if expected_digest := study_digest or frozen_sha256:
        check_digest(model, frozen, expected_digest)
    elif frozen:
        raise ValueError(
            f"study {study.name!r} does not cover the model's frozen parameters and buffers {sorted(frozen)[:10]}: "
            f"confirm with the researcher that theirs have SHA-256 {model_digest}, and pass it as frozen_sha256"
        )


class _Trainer:
    """Connects a study's rounds to one Engine for training and one for evaluation."""

    def __init__(
        self,
        study: Study,
        model: torch.nn.Module,
        loss_function: LossFunction,
        *options: Any,
        datasets: Sequence[object] = (),
    ) -> None:
        self._datasets = datasets
        self._study, self._model, self._loss_function, self._options = study, model, loss_function, Options(*options)
        with global_generator_lock:
            self._shapes = {name: parameter.shape for name, parameter in split_tensors(model)[0].items()}
        self._engines: dict[bool, Engine] = {}
        self._key_generator = np.random.default_rng(torch.initial_seed())
        self._log_threads: list[threading.Thread] = []

    def _queue_warning(self, message: str, *arguments: object) -> None:
        """A record decides whether a round warns, so this neither blocks nor raises."""
        self._log_threads = [thread for thread in self._log_threads if thread.is_alive()]
        if len(self._log_threads) < _MAX_LOG_THREAD_COUNT:
            with suppress(RuntimeError):  # No thread can start.
                (thread := threading.Thread(target=_logger.warning, args=(message, *arguments))).start()
                self._log_threads.append(thread)

    def wait_for_warnings(self) -> None:
        for thread in self._log_threads:
            thread.join()

    def close(self) -> None:
        for engine in self._engines.values():
            engine.pool.stop_processes()
        self.wait_for_warnings()

    def get_engine(self, dataset: Dataset[Any], is_evaluation: bool) -> Engine:
        if is_evaluation not in self._engines:
            cohort = self._get_cohort(is_evaluation)
            if (patient_count := len(cohort.ledger_indexes)) > MAX_PATIENT_COUNT:
                raise ValueError(f"tokens has {patient_count} patients, expected at most {MAX_PATIENT_COUNT}")
            create_total: Any = partial(GradientTotal, list(self._shapes.values()), self._study.clip_norm)
            if is_evaluation:
                create_total = partial(EvaluationTotal, str(self._study.evaluation_task), LossConvention())
            arguments = self._model, self._loss_function, dataset, cohort.find_patients(cohort.ledger_indexes)
            self._engines[is_evaluation] = Engine(
                *arguments, create_total, not is_evaluation, self._options, self._datasets
            )
        return self._engines[is_evaluation]

    def estimate_seconds(self, dataset: Dataset[Any], is_evaluation: bool) -> float:
        """Check the model, and return the time to allow for a round. It depends on no record and no sample."""
        study, row_counts = self._study, self._get_cohort(is_evaluation).count_rows()
        if len(row_counts) == 0:
            return 0
        engine = self.get_engine(dataset, is_evaluation)
        duration = engine.prepare_rounds(row_counts)
        _logger.log(
            logging.INFO if duration.expected_seconds < study.max_training_seconds else logging.WARNING,
            "%s: %s round with %d patients will take about %.2f s of the %.1f s allowed, with process count %d, %s",
            study.name,
            "an evaluation" if is_evaluation else "a training",
            engine.sample_size,
            duration.expected_seconds,
            study.max_training_seconds,
            max(engine.pool.process_count, 1),
            f"one patient at a time: {engine.sequential_reason}"
            if engine.sequential_reason
            else f"vectorized for patients with up to {max(engine.plan.formats)} rows",
        )
        if engine.restoration_seconds > max(
            engine.patient_limit.typical_seconds / 2, _MIN_REPORTED_RESTORATION_SECONDS
        ):
            _logger.warning(
                "%s: restoring the objects that the model and loss_function reference takes %.3f s for each patient "
                "who is computed alone: keep records in a Dataset, and clear flags.writeable of large NumPy arrays",
                study.name,
                engine.restoration_seconds,
            )
        if truncated_count := np.count_nonzero(row_counts > engine.max_row_count):
            _logger.warning(
                "%s: so that no round is late, %d patients contribute only their first %d rows: pass the typical "
                "row_counts to lift that limit; this count must not leave the hospital",
                study.name,
                truncated_count,
                engine.max_row_count,
            )
        return duration.required_seconds

    def train_round(self, current: Round, dataset: Dataset[Any]) -> None:
        totals, zeroed_count = self._run_round(current, dataset)
        if not totals:
            return
        total = reduce(operator.iadd, totals)
        offsets = np.cumsum([shape.numel() for shape in self._shapes.values()])
        sums = dict(zip(self._shapes, np.split(total, offsets[:-1]), strict=True))
        # Only the placeholder tensor is not among the model's parameters.
        vector = np.concatenate(
            [sums[name] if name in sums else np.zeros(math.prod(shape)) for name, shape in self._study.shapes.items()]
        )
        if not current.is_expired:
            current._add_clipped_sum(vector, len(current.patients) - zeroed_count)

    def evaluate_round(self, current: Round, dataset: Dataset[Any]) -> None:
        totals, zeroed_count = self._run_round(current, dataset)
        if not totals:
            return
        rows = np.concatenate(totals)
        if (rows["loss"] < 0).any():
            self._queue_warning("%s: a negative loss counts as 0: add a constant to loss_function", self._study.name)
        if not current.is_expired:
            current._add_encoded_evaluations(rows)
            # The other patients are unlabeled or have failed. Both add nothing, so only their numbers matter.
            others = np.setdiff1d([patient._ledger_index for patient in current.patients], rows["patient"])
            if len(others) > zeroed_count:
                current._add_unlabeled_patients(others[zeroed_count:])

    def _get_cohort(self, is_evaluation: bool) -> _Cohort:
        return self._study._evaluation_cohort if is_evaluation else self._study._training_cohort

    def _run_round(self, current: Round, dataset: Dataset[Any]) -> tuple[list[NDArray[Any]], int]:
        """Return each worker's total, and the number of patients who count as zero."""
        # An empty sample uses a key too, or the masks of every later round would depend on the secret sample.
        key = self._key_generator.bytes(16)
        if not current.patients:
            return [], 0
        weights = {name: torch.from_numpy(values) for name, values in current.weights.items()}
        engine = self.get_engine(dataset, current.is_evaluation)
        totals, outcome = engine.run_round(weights, current.patients, key, lambda: current.is_expired)
        if outcome.zeroed_counts or outcome.truncated_count:
            self._queue_warning(
                "%s: %d patients count as zero %s, and %d exceeded the time or memory limit and contribute only their "
                "first rows; these counts must not leave the hospital",
                self._study.name,
                outcome.zeroed_counts.total(),
                dict(outcome.zeroed_counts),
                outcome.truncated_count,
            )
        if outcome.split_loss_count:
            self._queue_warning(
                "%s: loss_function received the rows of %d patients one at a time, because it needs an output or a "
                "target that cannot be concatenated: pad the rows if it weighs, sums or compares them; this count "
                "must not leave the hospital",
                self._study.name,
                outcome.split_loss_count,
            )
        if outcome.atypical_count and self._options.has_uniform_shapes:
            self._queue_warning(
                "%s: has_uniform_shapes is True, but %d patients differ from example_item in structure, shapes or "
                "dtypes, and are computed one at a time, which can make rounds late; this count must not leave the "
                "hospital",
                self._study.name,
                outcome.atypical_count,
            )
        return totals, outcome.zeroed_counts.total()
