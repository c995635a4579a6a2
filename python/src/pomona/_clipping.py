"""A sum of clipped per-patient gradients whose rounding errors cannot break the sensitivity bound.

Each patient's float32 gradient is taken as given, and must not depend on any other patient. Its norm and the sum are
computed in float64, where no square of a float32 value overflows or underflows, and in any order. With clip norm C,
u = 2^-53, n <= 2^21 patients and at most 2^23 parameters, two sums that differ in one patient differ by at most

    0.99 C                              that patient
    + 2 n 2^23 u C / 2                  the error of the stored and sparse norms in both sums: below 0.002 C
    + 2 n (2^16 + 2^14) u 16^2 C / 2    the error of the factored norms in both sums: below 0.005 C
    + 2 n 2^15 u 16 C                   the error of each batch's product, of at most 2^15 rows: below 0.0003 C
    + 2 n^2 u C                         the error of adding the batches: below 0.001 C

which is below C. The rounding errors of a FactoredGradient are relative to S, the sum of its rows' norms. Rows can
cancel, so its norm counts as at least S/16. It has at most 2^16 features, and 2^7 rows for each patient.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import torch

CLIP_FRACTION = 0.99

# The limits that the bound assumes.
MAX_PATIENT_COUNT = 1 << 21
MAX_BATCH_SIZE = 1 << 10
MAX_FACTORED_PATIENT_ROW_COUNT = 1 << 7
_MAX_FACTORED_SLOT_ROW_COUNT = 1 << 5
_MAX_FACTORED_WIDTH = 1 << 16
_MAX_CANCELLATION_RATIO = 16

# Stored gradients are converted to float64 in blocks of about this many values, which fit in the L2 cache.
_BLOCK_VALUE_COUNT = 1 << 16


class FactoredGradient(NamedTuple):
    """The exact product `output_gradients.mT @ inputs`. Both have dimensions (slot, row, feature)."""

    output_gradients: torch.Tensor
    inputs: torch.Tensor


class SparseGradient(NamedTuple):
    """An embedding table's gradient: `values` (slot, row, feature), added at `indexes` (slot, row)."""

    values: torch.Tensor
    indexes: torch.Tensor


# One parameter's gradient for each slot of a batch. None is zero.
Gradient = torch.Tensor | FactoredGradient | SparseGradient | None


class Segment(NamedTuple):
    """Consecutive patients of a batch, each of whom occupies `slot_count` consecutive slots."""

    first_slot: int
    patient_count: int
    slot_count: int

    def select_slots(self, tensor: torch.Tensor) -> torch.Tensor:
        """Return the segment's part of `tensor`, with the first dimension split into (patient, slot)."""
        part = tensor[self.first_slot : self.first_slot + self.patient_count * self.slot_count]
        return part.view(self.patient_count, self.slot_count, *tensor.shape[1:])


def should_factor(row_count: int, output_count: int, input_count: int) -> bool:
    """Return True if the rounding bound covers a slot's dimensions, and the factors are smaller than their product."""
    width = output_count + input_count
    is_covered = row_count <= _MAX_FACTORED_SLOT_ROW_COUNT and width <= _MAX_FACTORED_WIDTH
    return is_covered and 0 < 4 * row_count * width <= output_count * input_count


class _StoredTerm:
    def __init__(self, gradient: torch.Tensor, owners: torch.Tensor, patient_count: int) -> None:
        self._matrix = gradient[: len(owners)].reshape(len(owners), -1)
        if len(owners) > patient_count:
            # index_add_ adds each patient's slots in their order, so the float32 result depends on no other patient.
            self._matrix = torch.zeros(patient_count, self._matrix.shape[1]).index_add_(0, owners, self._matrix)
        self._block_size = max(_BLOCK_VALUE_COUNT // self._matrix.shape[1], 1)

    def _convert_blocks(self) -> Iterator[torch.Tensor]:
        buffer = torch.empty(self._matrix[: self._block_size].shape, dtype=torch.float64)
        for block in torch.split(self._matrix, self._block_size):
            yield (buffer if len(block) == len(buffer) else buffer[: len(block)]).copy_(block)

    def compute_squared_norms(self) -> torch.Tensor:
        return torch.cat([torch.linalg.vector_norm(block, dim=1) for block in self._convert_blocks()]).square()

    def add_scaled(self, total: torch.Tensor, scales: torch.Tensor, has_non_finite: bool) -> None:
        vector = total.view(-1)
        for block, block_scales in zip(self._convert_blocks(), torch.split(scales, self._block_size), strict=True):
            vector.addmv_((block.nan_to_num_(0, 0, 0) if has_non_finite else block).T, block_scales)


class _FactoredTerm:
    def __init__(self, gradient: FactoredGradient, owners: torch.Tensor, segments: Sequence[Segment]) -> None:
        self._factors = [factor[: len(owners)].double() for factor in gradient]
        self._owners, self._segments = owners, segments

    def compute_squared_norms(self) -> torch.Tensor:
        parts = []
        for segment in self._segments:
            left, right = (segment.select_slots(factor).flatten(1, 2) for factor in self._factors)
            if left.shape[1] == 1:
                norms = torch.linalg.vector_norm(left, dim=(1, 2)) * torch.linalg.vector_norm(right, dim=(1, 2))
                parts.append(norms.square())
                continue
            row_products = (left @ left.mT).mul_(right @ right.mT)
            floors = row_products.diagonal(dim1=1, dim2=2).sqrt().sum(dim=1) / _MAX_CANCELLATION_RATIO
            parts.append(row_products.sum(dim=(1, 2)).maximum(floors.square()))
        return torch.cat(parts)

    def add_scaled(self, total: torch.Tensor, scales: torch.Tensor, has_non_finite: bool) -> None:
        left, right = (factor.nan_to_num_(0, 0, 0) if has_non_finite else factor for factor in self._factors)
        (left if left.shape[2] < right.shape[2] else right).mul_(scales[self._owners, None, None])
        total += (left.flatten(0, 1).T @ right.flatten(0, 1)).view_as(total)


class _SparseTerm:
    def __init__(self, gradient: SparseGradient, owners: torch.Tensor, patient_count: int, table_length: int) -> None:
        values, indexes = (part[: len(owners)] for part in gradient)
        keys, key_indexes = torch.unique(owners[:, None] * table_length + indexes, return_inverse=True)
        merged = torch.zeros(len(keys), values.shape[2]).index_add_(0, key_indexes.flatten(), values.flatten(0, 1))
        self._values, self._owners, self._indexes = merged.double(), keys // table_length, keys % table_length
        self._patient_count = patient_count

    def compute_squared_norms(self) -> torch.Tensor:
        squares = torch.linalg.vector_norm(self._values, dim=1).square()
        return self._values.new_zeros(self._patient_count).index_add_(0, self._owners, squares)

    def add_scaled(self, total: torch.Tensor, scales: torch.Tensor, has_non_finite: bool) -> None:
        values = self._values.nan_to_num_(0, 0, 0) if has_non_finite else self._values
        total.index_add_(0, self._indexes, values.mul_(scales[self._owners, None]))


class ClippedSum:
    """The sum of at most MAX_PATIENT_COUNT clipped gradients. One that is not finite counts as zero."""

    def __init__(self, shapes: Sequence[torch.Size], clip_norm: float) -> None:
        self._shapes, self._target_norm = shapes, CLIP_FRACTION * clip_norm
        self.vector = torch.zeros(sum(shape.numel() for shape in shapes), dtype=torch.float64)
        self.tensors = self._split_vector(self.vector)
        self._gradient = torch.empty_like(self.vector)
        self._gradient_tensors = self._split_vector(self._gradient)

    def _split_vector(self, vector: torch.Tensor) -> list[torch.Tensor]:
        parts = torch.split(vector, [shape.numel() for shape in self._shapes])
        return [part.view(shape) for part, shape in zip(parts, self._shapes, strict=True)]

    def add_gradient(self, tensors: Sequence[torch.Tensor | None]) -> bool:
        """Add one patient's gradient, and return whether it is finite."""
        for destination, tensor in zip(self._gradient_tensors, tensors, strict=True):
            if tensor is None:
                destination.zero_()
            else:
                destination.copy_(tensor.to_dense())
        if is_finite := math.isfinite(norm := math.sqrt(self._gradient @ self._gradient)):
            self.vector.add_(self._gradient, alpha=self._target_norm / max(norm, self._target_norm))
        return is_finite

    def add_batch(self, gradients: Sequence[Gradient], segments: Sequence[Segment], is_included: torch.Tensor) -> int:
        """Add the patients for whom `is_included` is true, and return how many of their gradients are not finite.

        The slots after the last segment are padding.
        """
        slot_counts = torch.tensor([item.slot_count for item in segments for _ in range(item.patient_count)])
        owners, patient_count = torch.repeat_interleave(slot_counts), len(slot_counts)
        terms: list[tuple[torch.Tensor, _StoredTerm | _FactoredTerm | _SparseTerm]] = []
        for total, gradient in zip(self.tensors, gradients, strict=True):
            if isinstance(gradient, FactoredGradient):
                terms.append((total, _FactoredTerm(gradient, owners, segments)))
            elif isinstance(gradient, SparseGradient):
                terms.append((total, _SparseTerm(gradient, owners, patient_count, len(total))))
            elif gradient is not None:
                terms.append((total, _StoredTerm(gradient, owners, patient_count)))
        norms = sum((term.compute_squared_norms() for _, term in terms), self.vector.new_zeros(patient_count)).sqrt()
        is_finite = norms.isfinite()
        scales = (self._target_norm / norms).clamp(max=1).where(is_finite & is_included, 0)
        has_non_finite = not is_finite.all()
        for total, term in terms:
            term.add_scaled(total, scales, has_non_finite)
        return int((is_included & ~is_finite).sum())
