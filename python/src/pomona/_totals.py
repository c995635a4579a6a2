"""What one worker has accumulated in a round: clipped gradients in training, and predictions in evaluation."""

from collections.abc import Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import tree_leaves, tree_unflatten

from pomona._clipping import ClippedSum
from pomona._sequential import PatientResult
from pomona._study import _EVALUATED_ROW, encode_evaluations
from pomona._vectorized import BatchResult


class Total(Protocol):
    """Each addition returns the number of patients who count as zero because their gradient is not finite."""

    def add_patient(self, ledger_index: int, result: PatientResult) -> int: ...

    def add_batch(self, ledger_indexes: Sequence[int], result: BatchResult) -> int: ...

    def get_values(self) -> NDArray[Any]: ...


class GradientTotal:
    def __init__(self, shapes: Sequence[torch.Size], clip_norm: float) -> None:
        self._sum = ClippedSum(shapes, clip_norm)

    def add_patient(self, ledger_index: int, result: PatientResult) -> int:
        return int(not self._sum.add_gradient(result.gradients))

    def add_batch(self, ledger_indexes: Sequence[int], result: BatchResult) -> int:
        return self._sum.add_batch(result.gradients, result.segments, result.is_included)

    def get_values(self) -> NDArray[np.float64]:
        """Return the sums of the parameters' gradients, concatenated."""
        return self._sum.vector.numpy()


class EvaluationTotal:
    def __init__(self, task: str) -> None:
        self._task = task
        self._encoded_rows: list[NDArray[np.void]] = [np.empty(0, _EVALUATED_ROW)]

    def add_patient(self, ledger_index: int, result: PatientResult) -> int:
        columns = [
            self._compute_predictions(_select_tensor(outputs, "logits")[None], _select_tensor(targets, "labels")[None])
            for outputs, targets in result.pairs
        ]
        labels, predictions = (torch.cat(column, dim=1) for column in zip(*columns, strict=True))
        self._encoded_rows.append(encode_evaluations([ledger_index], [float(result.loss)], labels, predictions).ravel())
        return 0

    def add_batch(self, ledger_indexes: Sequence[int], result: BatchResult) -> int:
        outputs, targets = tree_unflatten(result.pair.columns, result.pair.structure)
        tensors, start = (_select_tensor(outputs, "logits"), _select_tensor(targets, "labels")), 0
        for segment in result.segments:
            logits, labels = map(segment.select_slots, tensors)
            part = slice(start, start := start + segment.patient_count)
            columns = self._compute_predictions(logits, labels.flatten(1, 2))
            rows = encode_evaluations(ledger_indexes[part], result.losses[part], *columns)
            self._encoded_rows.append(rows[result.is_included[part].numpy()].ravel())
        return 0

    def get_values(self) -> NDArray[np.void]:
        """Return the rows of an add_evaluation request."""
        return np.concatenate(self._encoded_rows)

    def _compute_predictions(self, outputs: torch.Tensor, targets: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the labels and predictions of a batch of logits, each with dimensions (patient, row)."""
        if self._task == "regression":
            return torch.zeros(len(targets), 1), torch.zeros(len(targets), 1)
        logits, labels = (tensor.reshape(*targets.shape[:2], -1).float() for tensor in (outputs, targets))
        logit_count = logits.shape[2]
        if labels.shape[2] == logit_count > 1:
            labels = labels.argmax(dim=2, keepdim=True)
        if labels.shape[2] != 1 or (logit_count > 2 if self._task == "binary" else logit_count < 2):
            raise ValueError(
                f"a row has {logit_count} outputs and {labels.shape[2]} targets, "
                f"which does not fit evaluation.task {self._task}"
            )
        if self._task == "multiclass":
            return labels[..., 0], logits.argmax(dim=2)
        margins = logits[..., 0] if logit_count == 1 else logits[..., 1] - logits[..., 0]
        # In float32, the rounding of a probability, and so its bin, would depend on its position in the batch.
        return labels[..., 0], margins.double().sigmoid()


def _select_tensor(value: Any, key: str) -> torch.Tensor:
    """Return the entry or attribute `key` of `value`, and otherwise its first tensor."""
    selected = value.get(key, value) if isinstance(value, Mapping) else getattr(value, key, value)
    tensor: torch.Tensor = tree_leaves(selected)[0]
    return tensor.detach().cpu()
