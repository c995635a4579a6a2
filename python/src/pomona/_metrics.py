"""What an evaluated patient supplies, and its conversion to the rows that the agent receives."""

from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from pomona._isolation import PatientFunction, convert_loss
from pomona._study import EVALUATED_ROW
from pomona._weights import Tensors

VALID_VALUES = {
    "binary": "it needs a loss that is not NaN, scores that are probabilities from 0 to 1, and labels of 0 or 1",
    "multiclass": "it needs a loss that is not NaN, and scores and labels that are class indexes",
    "regression": "it needs a loss that is not NaN",
}


class Metrics(NamedTuple):
    """One patient's result in an evaluation round. `scores`, `labels` and `is_labeled` have the same shape.

    Attributes:
        loss: The patient's loss, as a tensor with one value. It may be negative.
        scores: In a binary task the probabilities of class 1, and in a multiclass task the predicted class indexes. A
            regression task does not need them.
        labels: The true class indexes. A regression task does not need them.
        is_labeled: False for the entries to leave out. The default is all True. A patient with no labeled entry is left
            out of every figure, the loss included.
    """

    loss: torch.Tensor
    scores: torch.Tensor | None = None
    labels: torch.Tensor | None = None
    is_labeled: torch.Tensor | None = None


class EncodedMetrics(NamedTuple):
    # One value for each patient.
    row_counts: NDArray[np.intp]
    # The labeled entries of all patients, in order.
    rows: NDArray[np.void]


def collect_metrics(compute_metrics: PatientFunction, task: str, model: Any, patient: Any) -> Tensors:
    """Return the fields of the patient's Metrics that `task` uses. Only their types and shapes can make this raise."""
    if not isinstance(metrics := compute_metrics(model, patient), Metrics):
        raise TypeError(f"the result of metrics is a {type(metrics).__name__}, expected a pomona.torch.Metrics")
    fields: dict[str, Any] = {} if task == "regression" else {"scores": metrics.scores, "labels": metrics.labels}
    if metrics.is_labeled is not None:
        fields["is_labeled"] = metrics.is_labeled
    for name, value in fields.items():
        if not isinstance(value, torch.Tensor):
            raise TypeError(f"Metrics.{name} is a {type(value).__name__}, expected a tensor for evaluation.task {task}")
    if len({value.shape for value in fields.values()}) > 1:
        shapes = {name: tuple(value.shape) for name, value in fields.items()}
        raise ValueError(f"the fields of Metrics have shapes {shapes}, expected the same shape")
    if metrics.is_labeled is not None and metrics.is_labeled.dtype != torch.bool:
        raise TypeError(f"Metrics.is_labeled has dtype {metrics.is_labeled.dtype}, expected torch.bool")
    return {"loss": convert_loss("Metrics.loss", metrics.loss), **fields}


def encode_metrics(task: str, fields: Tensors, has_result: NDArray[np.bool_] | None = None) -> EncodedMetrics:
    """`fields` is a result of `collect_metrics`: a batch's if `has_result` has a value for each of its patients.

    No value removes a row: the agent decides how a NaN or an invalid label counts.
    """
    if has_result is None:
        fields, has_result = {name: value[None] for name, value in fields.items()}, np.ones(1, np.bool_)
    count = len(has_result)
    values = {name: tensor[:count, None].float().flatten(1).numpy() for name, tensor in fields.items()}
    if task == "regression":
        rows = np.zeros((count, 1), EVALUATED_ROW)
        is_labeled = values["is_labeled"].any(axis=1, keepdims=True) if "is_labeled" in values else np.True_
    else:
        rows = np.zeros(values["scores"].shape, EVALUATED_ROW)
        rows["prediction"], rows["label"] = values["scores"], values["labels"]
        is_labeled = values["is_labeled"] != 0 if "is_labeled" in values else np.True_
    rows["loss"] = values["loss"]
    is_included = np.broadcast_to(is_labeled & has_result[:, None], rows.shape)
    return EncodedMetrics(is_included.sum(axis=1), rows[is_included])


def are_rows_valid(task: str, rows: NDArray[np.void]) -> bool:
    """Return whether every row has the values of VALID_VALUES."""
    scores, labels, max_class = rows["prediction"], rows["label"], 1 if task == "binary" else 1 << 24
    is_valid_row = ~np.isnan(rows["loss"]) & (scores >= 0) & (scores <= max_class) & _is_class(labels, max_class)
    if task == "multiclass":
        is_valid_row &= _is_class(scores, max_class)
    return bool(is_valid_row.all())


def _is_class(values: NDArray[np.float32], max_class: int) -> NDArray[np.bool_]:
    is_class: NDArray[np.bool_] = (values >= 0) & (values <= max_class) & (values == np.floor(values))
    return is_class
