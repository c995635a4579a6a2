"""Reads each row's label and prediction from a model's outputs and targets, or refuses if they are ambiguous."""

import math
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves

from pomona._placeholders import Placeholder

# The most by which a row's class probabilities may differ from 1 in sum.
_PROBABILITY_TOLERANCE = 0.01


class EvaluationError(ValueError):
    """The outputs or the targets do not determine a prediction and a label for each row."""


class Predictions(NamedTuple):
    """Each has dimensions (patient, row)."""

    labels: torch.Tensor
    values: torch.Tensor
    # A row without a label is left out, and so is a patient with a label that is not valid for the task.
    is_labeled: torch.Tensor
    is_valid: torch.Tensor


class LossConvention(NamedTuple):
    ignore_index: int = -100
    # Whether the outputs are probabilities instead of logits, and whether the labels are -1 and 1.
    has_probabilities: bool = False
    has_signed_labels: bool = False
    # Whether the loss function itself masks `ignore_index`, and whether it returns a value for each row.
    applies_ignore_index: bool = False
    has_row_losses: bool = False
    # The labels of unlabeled rows that the loss function counts as a class, or as a zero in its mean.
    counted_markers: tuple[float, ...] = ()


class PredictionReader:
    def __init__(self, task: str, convention: LossConvention) -> None:
        self._task = task
        self._ignore_index, self._has_probabilities, self._has_signed_labels = convention[:3]
        self._applies_ignore_index, self._has_row_losses, self._counted_markers = convention[3:]

    def read_predictions(
        self, outputs: Any, targets: Any, row_count: int, select_slots: Callable[[torch.Tensor], torch.Tensor]
    ) -> Predictions:
        """`select_slots` gives a tensor the first dimensions (patient, slot). Each slot has `row_count` rows.

        Raises:
            EvaluationError: The structure or the shapes, but never the values, do not fit the task.
        """
        if self._task == "regression":
            zeros = torch.zeros(len(select_slots(tree_leaves((targets, outputs))[0])), 1)
            values, is_labeled = _select_regression_labels(targets), zeros == 0
            if values is not None:
                is_labeled = ~_find_nan_rows(select_slots(values))[:, None]
            return Predictions(zeros, zeros, is_labeled, zeros == 0)
        logits, labels = (
            _flatten_rows(select_slots(select_tensor(value, name, key).detach()), name, row_count)
            for value, name, key in ((outputs, "outputs", "logits"), (targets, "targets", "labels"))
        )
        logit_count, label_count = logits.shape[2], labels.shape[2]
        if label_count not in (1, logit_count) or (logit_count > 2 if self._task == "binary" else logit_count < 2):
            raise EvaluationError(
                f"a row has {logit_count} outputs and {label_count} targets, "
                f"which does not fit evaluation.task {self._task}"
            )
        classes, is_labeled, is_valid = self._read_labels(labels, logit_count)
        return Predictions(classes, self._read_logits(logits), is_labeled, is_valid)

    def find_omitted_rows(self, targets: Any, row_count: int) -> torch.Tensor:
        """Return whether each row has no label."""
        if self._task == "regression":
            values = _select_regression_labels(targets)
            return torch.zeros(row_count, dtype=torch.bool) if values is None else _find_nan_rows(values)
        labels = _flatten_rows(select_tensor(targets, "targets", "labels")[None, None], "targets", row_count)
        return ~self._read_labels(labels, 2)[1][0]

    def find_excluded_rows(self, targets: Any, row_count: int) -> torch.Tensor:
        """Return the unlabeled rows that must not reach the loss function, because it would count them silently.

        It may mask any other and rely on the rows' positions, so it first receives all of a patient's rows.
        """
        is_omitted = self.find_omitted_rows(targets, row_count)
        if self._has_row_losses:  # The mean would count the zeros of masked rows.
            return is_omitted
        if self._task == "regression":
            return torch.zeros_like(is_omitted)
        labels = _flatten_rows(select_tensor(targets, "targets", "labels")[None, None], "targets", row_count)[0]
        is_class_index = labels.shape[1] == 1 and (self._task == "multiclass" or self._applies_ignore_index)
        markers = torch.tensor(self._counted_markers, dtype=labels.dtype)
        is_counted = labels[:, :1].isclose(markers, rtol=0, atol=0, equal_nan=True).any(dim=1)
        return is_omitted & (is_counted | (~labels.isnan().any(dim=1) & (not is_class_index)))

    def can_omit_rows(self, outputs: Any) -> bool:
        """An object of another class than PyTorch's containers cannot be rebuilt with fewer rows."""
        leaves = tree_leaves(outputs)
        if self._task == "regression":  # Its loss function may use any of the outputs.
            return all(isinstance(leaf, torch.Tensor | Placeholder | int | float | str | None) for leaf in leaves)
        logits = select_tensor(outputs, "outputs", "logits")
        return any(leaf is logits for leaf in leaves)

    def _read_logits(self, logits: torch.Tensor) -> torch.Tensor:
        if self._task == "multiclass":
            return logits.argmax(dim=2).double().masked_fill(logits.isnan().any(dim=2), math.nan)
        if self._has_probabilities:
            return logits[..., -1]
        # In float32, the rounding of a probability, and so its bin, would depend on its position in the batch.
        return (logits[..., 0] if logits.shape[2] == 1 else logits[..., 1] - logits[..., 0]).sigmoid()

    def _read_labels(self, targets: torch.Tensor, logit_count: int) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
        """Return each row's class, whether it has a label, and whether that is valid."""
        is_labeled = ~targets.isnan().any(dim=2)
        if targets.shape[2] > 1:
            is_valid = (targets >= 0).all(dim=2) & ((targets.sum(dim=2) - 1).abs() <= _PROBABILITY_TOLERANCE)
            return targets.argmax(dim=2).double(), is_labeled & targets.any(dim=2), is_valid
        labels = (targets[..., 0] + 1) / 2 if self._has_signed_labels else targets[..., 0]
        is_labeled &= targets[..., 0] != self._ignore_index
        if logit_count == 1:
            return labels.round(), is_labeled, (labels >= 0) & (labels <= 1)
        # With two classes, -1 could also be the negative one.
        is_labeled &= (labels >= 0) | (self._task == "binary")
        return labels, is_labeled, (labels >= 0) & (labels < logit_count) & (labels == labels.round())


def select_tensor(value: Any, name: str, key: str) -> torch.Tensor:
    """Return the entry or attribute `key` of `value`, or else its only tensor."""
    selected = value.get(key, value) if isinstance(value, Mapping) else getattr(value, key, value)
    tensors = [leaf for leaf in tree_leaves(selected) if isinstance(leaf, torch.Tensor)]
    if len(tensors) != 1:
        raise EvaluationError(
            f"the {name} have {len(tensors)} tensors, and evaluation rounds need the {key}: "
            f"use a dictionary or a named tuple that has them under the name {key!r}"
        )
    return tensors[0]


def _select_regression_labels(targets: Any) -> torch.Tensor | None:
    """Return None if `targets` is empty or has no unique tensor of labels, which a regression task allows."""
    try:
        labels = select_tensor(targets, "targets", "labels")
    except EvaluationError:
        return None
    return labels if labels.numel() else None


def _find_nan_rows(tensor: torch.Tensor) -> torch.Tensor:
    """Return whether all values are NaN, for each index of the first dimension."""
    return tensor.isnan().reshape(len(tensor), -1).all(dim=1).cpu()


def _flatten_rows(tensor: torch.Tensor, name: str, row_count: int) -> torch.Tensor:
    """Return `tensor`, which starts with dimensions (patient, slot), with dimensions (patient, row, value)."""
    shape = tensor.shape[2:]
    if row_count == 1 and len(shape) <= 1:  # squeeze() has removed the row dimension, or there is only that.
        shape = torch.Size([1, *shape])
    if shape[:1] != (row_count,) or sum(size > 1 for size in shape[1:]) > 1:
        raise EvaluationError(
            f"the {name} have shape {tuple(tensor.shape[2:])} for {row_count} rows, and evaluation rounds need one "
            "value or vector for each row: repeat a prediction for the whole patient with expand"
        )
    return tensor.cpu().double().reshape(len(tensor), tensor.shape[1] * row_count, -1)
