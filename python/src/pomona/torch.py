"""Train a PyTorch model in a study, or simulate the study first."""

import os
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence, Sized
from contextlib import closing
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypedDict, TypeVar, Unpack, cast

import numpy as np
import torch
from torch.utils.data import Dataset

from pomona._adapter import LossFunction, Options, Rows, create_trainer
from pomona._engine import DEFAULT_MAX_BATCH_BYTES, Cohort, Engine, Participants, Trainer, create_cohort
from pomona._metrics import Metrics
from pomona._session import Groups, Session, check_tensors, encode_groups
from pomona._simulation import Simulation, run_simulation
from pomona._study import Grouping, StudyResult, list_tokens, open_study
from pomona._weights import get_frozen_tensors, get_trainable_parameters, load_weights

__all__ = [
    "Metrics",
    "RoundMeasurement",
    "Simulation",
    "get_frozen_tensors",
    "get_trainable_parameters",
    "load_weights",
    "measure_round",
    "simulate",
    "train_model",
    "train_study",
]

_Model = TypeVar("_Model", bound=torch.nn.Module)
_Patient = TypeVar("_Patient")


class _StudyOptions(TypedDict, total=False):
    """The keywords of `pomona.open_study`."""

    training_seconds: float | None
    skip_unsampled: bool
    socket_path: str | os.PathLike[str] | None
    reconnect_timeout_seconds: float


def train_study(
    study_name: str,
    model: _Model,
    patients: Mapping[str, _Patient],
    compute_loss: Callable[[_Model, _Patient], torch.Tensor],
    *,
    examples: Sequence[_Patient],
    metrics: Callable[[_Model, _Patient], Metrics] | None = None,
    evaluation_patients: Mapping[str, _Patient] | None = None,
    groups: Groups | None = None,
    vectorize: bool = True,
    max_batch_bytes: int = DEFAULT_MAX_BATCH_BYTES,
    frozen_sha256: str | None = None,
    **study_options: Unpack[_StudyOptions],
) -> StudyResult:
    """Take part in every round of an approved study, and return when it ends or the approved rounds are used.

    A round's result is that of a plain loop that calls `compute_loss(model, patient).backward()` for each patient
    alone, and adds the clipped gradients. The functions run only in forked processes, on up to
    `torch.get_num_threads()` cores, and every call starts from the same state.

    Args:
        study_name: The study's name.
        model: Its trainable parameters must have the study's names and shapes, and its frozen tensors the researcher's
            values. It is left unchanged: each round supplies the weights, and 'pomona model download' gives the result.
            A module on which eval() was called stays in that mode.
        patients: All of each patient's data, by token. A patient is any value, usually a dictionary of tensors.
        compute_loss: Returns one patient's loss, as a tensor with one value.
        examples: Fictitious patients, on which the functions are checked before joining. A real patient is computed in
            a batch, which is much faster, only if an example has the same containers, key order, shapes and dtypes.
        metrics: Returns one patient's Metrics, with the model in eval() mode. A study that evaluates requires it.
        evaluation_patients: The patients of evaluation rounds. The default is `patients`.
        groups: By token, the patient's value of each attribute of the study's `evaluation.group_by`.
        vectorize: False computes every patient alone.
        max_batch_bytes: The approximate bound on the activations and gradients of each core's batch.
        frozen_sha256: The digest of the researcher's frozen tensors, for a study whose initial weights lack it.
        study_options: `training_seconds`, `skip_unsampled`, `socket_path` and `reconnect_timeout_seconds`, as in
            `pomona.open_study`.

    Raises:
        TypeError, ValueError: The arguments do not fit each other or the study. No round has been joined.
        pomona.AgentError: The agent refused, for example because the hospital has been too slow for several rounds.
    """
    if not isinstance(examples, Sequence) or isinstance(examples, str) or not examples:
        raise ValueError(f"examples is a {type(examples).__name__} or empty, expected a list of fictitious patients")
    tokens = _list_keys("patients", patients)
    evaluated = patients if evaluation_patients is None else evaluation_patients
    evaluation_tokens = _list_keys("evaluation_patients", evaluated)
    distinct_tokens = None if evaluation_patients is None else evaluation_tokens
    with open_study(study_name, tokens, evaluation_tokens=distinct_tokens, **study_options) as study:
        check_tensors(study, model, frozen_sha256)
        if (task := study.evaluation_task) and metrics is None:
            raise ValueError(f"study {study_name!r} has evaluation.task {task}: pass metrics")
        encoded_groups = encode_groups(study, evaluation_tokens, groups)
        cohorts = {False: _load_cohort("patients", patients, tokens, study._groupings[False], examples)}
        if task:
            arguments = "evaluation_patients", evaluated, evaluation_tokens, study._groupings[True], examples
            cohorts[True] = cohorts[False] if evaluation_patients is None else _load_cohort(*arguments)
        records = patients, evaluated
        trainer = Trainer(model, compute_loss, task, metrics, cohorts, records, vectorize, max_batch_bytes)
        return Session(study, trainer, encoded_groups).run_rounds()


def simulate(
    study_file: str | os.PathLike[str],
    model: _Model,
    patients: Mapping[str, _Patient],
    compute_loss: Callable[[_Model, _Patient], torch.Tensor],
    *,
    metrics: Callable[[_Model, _Patient], Metrics],
    cohort_size: int,
    evaluation_cohort_size: int | None = None,
    hospital_count: int | None = None,
    task: Literal["binary", "multiclass", "regression"] | None = None,
    seed: int | None = None,
    config_path: str | os.PathLike[str] | None = None,
    **options: Any,
) -> Simulation:
    """Run a study file on public or synthetic patients. It needs the `pomona` command, but no cluster or allowance.

    This is `train_study`, with a simulated consortium in place of the agent. The rounds start from the file's
    `initial_weights`, and have its clipping, sampling, noise and optimizer. The last version is always evaluated.
    The result is not private, and `model` is left unchanged.

    Args:
        study_file: The path of a study file.
        patients: By any distinct keys. Their sum is scaled to that of `cohort_size` patients before it gets its noise.
        cohort_size: The number of patients in a training round of the real study, over all hospitals.
        evaluation_cohort_size: The same for an evaluation round. The default keeps the proportion of
            `evaluation_patients` to `patients`.
        hospital_count: The number of hospitals that share the clients. The default is the file's `client_count`.
        task: The task of the last evaluation. It is required if the file has no `[evaluation]`.
        seed: It determines the noise and the sampling. The default is random.
        config_path: As in `pomona.Client`. Only a file with `allowance_share` needs it, to read the cluster's policies.
        options: The other keywords of `train_study`, such as `examples`, `evaluation_patients` and `groups`.

    Raises:
        pomona.CommandError: The file or a keyword is invalid, or the real study would pause for too much noise.
        TypeError, ValueError: As in `train_study`.
    """

    def train_patients(socket_path: Path) -> None:
        connection: _StudyOptions = {"socket_path": socket_path, "reconnect_timeout_seconds": 0}
        train_study(Path(study_file).stem, model, patients, compute_loss, metrics=metrics, **connection, **options)

    sizes = {"cohort_size": cohort_size, "evaluation_cohort_size": evaluation_cohort_size, "hospitals": hospital_count}
    return run_simulation(study_file, train_patients, task=task, seed=seed, config=config_path, **sizes)


def _list_keys(argument_name: str, patients: Mapping[str, Any]) -> list[str]:
    if not isinstance(patients, Mapping):
        raise TypeError(f"{argument_name} is a {type(patients).__name__}, expected a mapping from token to patient")
    return list_tokens(f"list({argument_name})", list(patients))


def _load_cohort(
    argument_name: str, patients: Mapping[str, Any], tokens: list[str], grouping: Grouping, examples: Sequence[Any]
) -> Cohort:
    if len(shared := np.flatnonzero(np.diff(grouping.offsets) > 1)):
        first, second = grouping.row_indexes[grouping.offsets[shared[0]] :][:2]
        raise ValueError(
            f"the keys at positions {first} and {second} of {argument_name} are two spellings of one token: give all "
            "of that patient's data under one key"
        )
    return create_cohort([patients[tokens[row]] for row in grouping.row_indexes.tolist()], examples)


def train_model(
    study_name: str,
    model: torch.nn.Module,
    dataset: Dataset[Any],
    tokens: Collection[str],
    loss_function: LossFunction,
    *,
    evaluation_dataset: Dataset[Any] | None = None,
    evaluation_tokens: Collection[str] | None = None,
    groups: Groups | None = None,
    example_item: Any = None,
    row_counts: Sequence[int] | None = None,
    vectorize: bool = True,
    max_batch_bytes: int = DEFAULT_MAX_BATCH_BYTES,
    frozen_sha256: str | None = None,
    **study_options: Unpack[_StudyOptions],
) -> StudyResult:
    """Do what `train_study` does, for a table of rows. It reads every item once, before the first round.

    A patient is the pair (inputs, targets) of their collated rows, and their loss is
    `loss_function(model(inputs), targets).mean()`. What does not fit that is refused, with the code for `train_study`.

    Args:
        dataset: Each item is a pair (input, target) of tensors, numbers, or dictionaries or tuples of them. All items
            of one patient have the same shapes.
        tokens: The patient token of each item, as text.
        loss_function: In a study that evaluates, it must be one of PyTorch's own losses for the task.
        evaluation_dataset: The items for evaluation rounds. The default is `dataset`.
        evaluation_tokens: The patient token of each item of `evaluation_dataset`.
        example_item: A fictitious item. It is required if items differ in shape, or the model rejects random values.
        row_counts: The row counts that the model is checked with. The default is 1, 2 and 3.

    `train_study` describes the other arguments and the exceptions.
    """
    tokens = _list_row_tokens("tokens", tokens, dataset)
    if (evaluation_dataset is None) != (evaluation_tokens is None):
        raise ValueError("pass both evaluation_dataset and evaluation_tokens, or neither")
    if evaluation_dataset is not None and evaluation_tokens is not None:
        evaluation_tokens = _list_row_tokens("evaluation_tokens", evaluation_tokens, evaluation_dataset)
    with open_study(study_name, tokens, evaluation_tokens=evaluation_tokens, **study_options) as study:
        check_tensors(study, model, frozen_sha256)
        encoded_groups = encode_groups(study, list(tokens if evaluation_tokens is None else evaluation_tokens), groups)
        rows = [Rows("dataset", dataset, study._groupings[False])]
        if evaluation_dataset is not None:
            rows.append(Rows("evaluation_dataset", evaluation_dataset, study._groupings[True]))
        options = Options(example_item, row_counts, vectorize, max_batch_bytes)
        trainer = create_trainer(model, loss_function, study.evaluation_task, rows, options)
        return Session(study, trainer, encoded_groups).run_rounds()


def _list_row_tokens(argument_name: str, tokens: Collection[str], dataset: Dataset[Any]) -> list[str]:
    values = list_tokens(argument_name, tokens)
    if len(values) != (row_count := len(cast(Sized, dataset))):
        raise ValueError(f"{argument_name} has {len(values)} values, expected one for each of {row_count} rows")
    return values


class RoundMeasurement(NamedTuple):
    """The result of `measure_round`. It depends on the records without noise, so it must not leave the hospital."""

    seconds: float
    patient_count: int
    # The number of patients who count as zero, by the type of their exception or "non-finite gradient".
    zeroed_counts: Mapping[str, int]
    # Why some patients are computed one at a time, or None if all are batched.
    sequential_reason: str | None


def measure_round(
    model: torch.nn.Module, dataset: Dataset[Any], tokens: Collection[str], loss_function: LossFunction, **options: Any
) -> RoundMeasurement:
    """Compute and discard one training round over all patients, at the model's own weights.

    It needs no agent or study, and charges nobody. The arguments are those of `train_model`, whose `example_item`,
    `row_counts`, `vectorize` and `max_batch_bytes` are the `options`.
    """
    if not (tokens := _list_row_tokens("tokens", tokens, dataset)):
        raise ValueError("tokens is empty, expected at least one patient")
    weights = {name: tensor.cpu().numpy() for name, tensor in get_trainable_parameters(model).items()}
    grouping = Grouping(np.unique(tokens, return_inverse=True)[1].astype(np.uint32))
    count = len(grouping.ledger_indexes)
    trainer = create_trainer(model, loss_function, None, [Rows("dataset", dataset, grouping)], Options(**options))
    with closing(Engine(trainer, clip_norm=1)) as engine:
        participants = Participants(np.arange(count), grouping.ledger_indexes, np.ones(count, np.bool_))
        start_time, reports = time.monotonic(), list(engine.run_round(weights, participants, b""))
        seconds = time.monotonic() - start_time
    causes = Counter(cause for report in reports for cause in report.outcome.causes if cause)
    return RoundMeasurement(seconds, count, dict(causes), engine.summaries[False].sequential_reason)
