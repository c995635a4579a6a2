"""What one worker has accumulated in a round: clipped gradients in training, and predictions in evaluation."""

from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import tree_unflatten

from pomona._clipping import ClippedSum
from pomona._predictions import LossConvention, PredictionReader, Predictions
from pomona._sequential import PatientResult
from pomona._study import _EVALUATED_ROW, encode_evaluations
from pomona._vectorized import BatchResult

NON_FINITE_CAUSE = "non-finite gradient"
INVALID_LABEL_CAUSE = "NaN loss or invalid label"


class Total(Protocol):
    """Each addition returns the number of patients who count as zero because of `zeroing_cause`."""

    zeroing_cause: str

    def add_patient(self, ledger_index: int, result: PatientResult) -> int: ...

    def add_batch(self, ledger_indexes: Sequence[int], result: BatchResult) -> int: ...

    def get_values(self) -> NDArray[Any]: ...

    def use_shared_buffer(self, buffer: NDArray[np.float64]) -> None:
        """Keep the total in `buffer`, if it has a fixed size. This precedes the first addition."""

    def take_unshared_values(self) -> list[NDArray[Any]]:
        """Remove and return the values that `use_shared_buffer` does not cover."""


class GradientTotal:
    zeroing_cause = NON_FINITE_CAUSE

    def __init__(self, shapes: Sequence[torch.Size], clip_norm: float) -> None:
        self._sum = ClippedSum(shapes, clip_norm)

    def add_patient(self, ledger_index: int, result: PatientResult) -> int:
        return int(not self._sum.add_gradient(result.gradients))

    def add_batch(self, ledger_indexes: Sequence[int], result: BatchResult) -> int:
        return self._sum.add_batch(result.gradients, result.segments, result.is_included)

    def get_values(self) -> NDArray[np.float64]:
        """Return the sums of the parameters' gradients, concatenated."""
        return self._sum.vector.numpy()

    def use_shared_buffer(self, buffer: NDArray[np.float64]) -> None:
        self._sum.reset_in_buffer(torch.from_numpy(buffer))

    def take_unshared_values(self) -> list[NDArray[Any]]:
        return []


class EvaluationTotal:
    zeroing_cause = INVALID_LABEL_CAUSE

    def __init__(self, task: str, convention: LossConvention) -> None:
        self.task, self._reader = task, PredictionReader(task, convention)
        self._encoded_rows: list[NDArray[np.void]] = []

    def add_patient(self, ledger_index: int, result: PatientResult) -> int:
        parts = [
            self._reader.read_predictions(outputs, targets, row_count, lambda tensor: tensor[None, None])
            for outputs, targets, row_count in result.calls
        ]
        predictions = Predictions(*(torch.cat(column, dim=1) for column in zip(*parts, strict=True)))
        losses = result.loss.cpu().float()[None]
        return self._add_rows([ledger_index], losses, torch.ones(1, dtype=torch.bool), predictions)

    def add_batch(self, ledger_indexes: Sequence[int], result: BatchResult) -> int:
        outputs, targets = tree_unflatten(result.pair.columns, result.pair.structure)
        start = invalid_count = 0
        for segment in result.segments:
            part = slice(start, start := start + segment.patient_count)
            predictions = self._reader.read_predictions(outputs, targets, result.rows_per_slot, segment.select_slots)
            invalid_count += self._add_rows(
                ledger_indexes[part], result.losses[part], result.is_included[part], predictions
            )
        return invalid_count

    def get_values(self) -> NDArray[np.void]:
        """Return the rows of an add_evaluation request."""
        return np.concatenate([np.empty(0, _EVALUATED_ROW), *self._encoded_rows])

    def use_shared_buffer(self, buffer: NDArray[np.float64]) -> None:
        pass

    def take_unshared_values(self) -> list[NDArray[Any]]:
        values, self._encoded_rows = self._encoded_rows, []
        return values

    def _add_rows(
        self, ledger_indexes: Sequence[int], losses: torch.Tensor, is_included: torch.Tensor, predictions: Predictions
    ) -> int:
        is_invalid = (predictions.is_labeled & (~predictions.is_valid | losses.isnan()[:, None])).any(dim=1)
        is_invalid &= is_included
        rows = encode_evaluations(ledger_indexes, losses, predictions.labels, predictions.values)
        self._encoded_rows.append(rows[(predictions.is_labeled & (is_included & ~is_invalid)[:, None]).numpy()])
        return int(is_invalid.sum())
