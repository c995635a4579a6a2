"""A sum of clipped per-patient gradients whose rounding errors cannot break the sensitivity bound.

Each patient's float32 gradient is taken as given, and must not depend on any other patient. Its norm and the sum are
computed in float64, where no square of a float32 value overflows or underflows, and in any order. With clip norm C,
u = 2^-53, n <= 2^21 patients and at most 2^23 parameters, two sums that differ in one patient differ by at most

    0.99 C                  that patient
    + 2 n 2^24 u C / 2      the error of the norms in both sums: below 0.004 C
    + 2 n 2^15 u 2^7 C      the error of each batch's product, of at most 2^15 rows: below 0.002 C
    + 2 n^2 u C             the error of adding the batches: below 0.001 C

which is below C. The second term needs each squared norm to have a relative error of at most 2^24 u. For a gradient
that is formed in float32, that follows from the parameter count. With up to 2^25 parameters the error may be twice
that, so n is then at most 2^20.

The rounding errors of a FactoredGradient are instead relative to S, the sum of its rows' norms, and rows can cancel.
With w features and r rows, the error of its squared norm is at most (w + 2 r) u S^2. So its norm counts as at least
S / k, where k = min(2^7, sqrt(2^24 / (w + 2 r))). That gives the second term, and the factor 2^7 of the third. If that
floor would change a patient's scale, their product is instead formed alone, and taken as given.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import torch

CLIP_FRACTION = 0.99

# The limits that the bound assumes.
_MAX_PATIENT_COUNT = 1 << 21
_MAX_SMALL_PARAMETER_COUNT = 1 << 23
MAX_PRODUCT_ROW_COUNT = 1 << 15
_MAX_NORM_ERROR_FACTOR = 1 << 24
_MAX_CANCELLATION_RATIO = 1 << 7

# These keep S / k below the norm of a patient whose rows are orthogonal, which is at least S / sqrt(r).
_MAX_FACTORED_ROW_COUNT = 1 << 10
_MAX_FACTORED_VALUE_COUNT = 1 << 22
# The share of a patient's squared norm that the floor S / k may add.
_MAX_FLOOR_SHARE = 1e-6

# Stored gradients are converted to float64 in blocks of about this many values, which fit in the L2 cache.
_BLOCK_VALUE_COUNT = 1 << 16
# Stored gradients up to this size, such as those of biases, are concatenated to save PyTorch calls.
_MAX_CONCATENATED_VALUE_COUNT = 1 << 8
_ALIGNMENT_BYTES = 64


class FactoredGradient(NamedTuple):
    """The exact product `output_gradients.mT @ inputs`. Both have dimensions (slot, row, feature)."""

    output_gradients: torch.Tensor
    inputs: torch.Tensor


class DeferredGradient(NamedTuple):
    """The same product in float32, which is formed for one patient at a time, so that it stays in the cache.

    The rows and the features of `inputs` may each span several dimensions, as in a view of a convolution's patches.
    """

    output_gradients: torch.Tensor
    inputs: torch.Tensor

    def flatten_inputs(self) -> torch.Tensor:
        return self.inputs.reshape(*self.output_gradients.shape[:2], -1)


class SparseGradient(NamedTuple):
    """An embedding table's gradient: `values` (slot, row, feature), added at `indexes` (slot, row)."""

    values: torch.Tensor
    indexes: torch.Tensor


# One parameter's gradient for each slot of a batch. A slot holds one patient. None is zero.
Gradient = torch.Tensor | FactoredGradient | DeferredGradient | SparseGradient | None


def get_max_patient_count(parameter_count: int) -> int:
    """Return the most patients for whom the bound holds."""
    return _MAX_PATIENT_COUNT if parameter_count <= _MAX_SMALL_PARAMETER_COUNT else _MAX_PATIENT_COUNT // 2


def get_max_factored_row_count(width: int) -> int:
    """Return the most rows that one patient may have in a FactoredGradient with `width` features in total."""
    return min(_MAX_FACTORED_ROW_COUNT, _MAX_FACTORED_VALUE_COUNT // width)


def _add_product(total: torch.Tensor, product: torch.Tensor) -> None:
    """Add a product of factors to a weight's sum. In a convolution's patches, the input channel is last."""
    (destination := total.movedim(1, -1)).add_(product.view(destination.shape))


class _StoredTerm:
    def __init__(self, totals: Sequence[torch.Tensor], gradients: Sequence[torch.Tensor], patient_count: int) -> None:
        matrices = [gradient.reshape(len(gradient), -1)[:patient_count] for gradient in gradients]
        self._totals, self._matrix = totals, torch.cat(matrices, dim=1) if matrices[1:] else matrices[0]
        self._block_size = max(_BLOCK_VALUE_COUNT // self._matrix.shape[1], 1)

    def _convert_blocks(self) -> Iterator[torch.Tensor]:
        buffer = torch.empty(self._matrix[: self._block_size].shape, dtype=torch.float64)
        for block in torch.split(self._matrix, self._block_size):
            yield (buffer if len(block) == len(buffer) else buffer[: len(block)]).copy_(block)

    def compute_squared_norms(self) -> torch.Tensor:
        return torch.cat([torch.linalg.vector_norm(block, dim=1) for block in self._convert_blocks()]).square()

    def add_scaled(self, scales: torch.Tensor, is_finite: torch.Tensor) -> None:
        has_non_finite = not is_finite.all()
        vector = scales.new_zeros(self._matrix.shape[1])
        for block, block_scales in zip(self._convert_blocks(), torch.split(scales, self._block_size), strict=True):
            vector.addmv_((block.nan_to_num_(0, 0, 0) if has_non_finite else block).T, block_scales)
        for total, part in zip(self._totals, torch.split(vector, [item.numel() for item in self._totals]), strict=True):
            total += part.view_as(total)


def _compute_row_norms(left: torch.Tensor, right: torch.Tensor) -> torch.Tensor:
    """Return the norm of each row's outer product."""
    norms: torch.Tensor = torch.linalg.vector_norm(left, dim=2) * torch.linalg.vector_norm(right, dim=2)
    return norms


class _FactoredTerm:
    def __init__(
        self, total: torch.Tensor, gradient: FactoredGradient, buffers: Sequence[torch.Tensor], patient_count: int
    ) -> None:
        """`buffers` receive the two factors and their product."""
        self._factors = [
            buffer.resize_(patient_count, *factor.shape[1:]).copy_(factor[:patient_count])
            for buffer, factor in zip(buffers, gradient, strict=False)
        ]
        self._total, self._product = total, buffers[2]
        self._formed_patients: list[int] = []

    def estimate_squared_norms(self) -> torch.Tensor:
        left, right = self._factors
        row_count, width = left.shape[1], left.shape[2] + right.shape[2]
        if row_count == 1:
            self._estimates, self._floors = _compute_row_norms(left, right)[:, 0].square(), left.new_zeros(len(left))
            return self._estimates
        if row_count * width <= left.shape[2] * right.shape[2]:
            row_products = (left @ left.mT).mul_(right @ right.mT)
            squares, row_norms = row_products.sum(dim=2).sum(dim=1), row_products.diagonal(dim1=1, dim2=2).sqrt()
        else:
            squares = torch.linalg.vector_norm(left.mT @ right, dim=(1, 2)).square()
            row_norms = _compute_row_norms(left, right)
        squared_ratio = min(_MAX_CANCELLATION_RATIO**2, _MAX_NORM_ERROR_FACTOR / (width + 2 * row_count))
        self._estimates, self._floors = squares.clamp(min=0), row_norms.sum(dim=1).square() / squared_ratio
        return self._estimates

    def bound_squared_norms(self, max_errors: torch.Tensor) -> torch.Tensor:
        """Apply the floor S / k to the estimates, or form the product where the floor adds more than `max_errors`."""
        squares = self._estimates.maximum(self._floors)
        self._formed_patients = (squares - self._estimates > max_errors).nonzero()[:, 0].tolist()
        for patient in self._formed_patients:
            squares[patient] = self._form_product(patient).square().sum()
        return squares

    def _form_product(self, patient: int) -> torch.Tensor:
        """The factors are copied, so the bits are the same in each call and for any position in the batch."""
        left, right = (factor[patient].clone() for factor in self._factors)
        return left.T @ right

    def add_scaled(self, scales: torch.Tensor, is_finite: torch.Tensor) -> None:
        if self._formed_patients:
            for patient in self._formed_patients:
                if is_finite[patient]:
                    _add_product(self._total, self._form_product(patient).mul_(scales[patient]))
            scales = scales.index_fill(0, torch.tensor(self._formed_patients), 0)
        left, right = (factor if is_finite.all() else factor.nan_to_num_(0, 0, 0) for factor in self._factors)
        (left if left.shape[2] < right.shape[2] else right).mul_(scales[:, None, None])
        product = self._product[: self._total.numel()].view(left.shape[2], -1)
        _add_product(self._total, torch.mm(left.flatten(0, 1).T, right.flatten(0, 1), out=product))


class _SparseTerm:
    def __init__(self, total: torch.Tensor, gradient: SparseGradient, patient_count: int) -> None:
        self._total, self._patient_count, table_length = total, patient_count, len(total)
        values, indexes = (part[:patient_count] for part in gradient)
        offsets = torch.arange(patient_count)[:, None] * table_length
        keys, key_indexes = torch.unique(offsets + indexes, return_inverse=True)
        # index_add_ adds each patient's rows in their order, so the float32 result depends on no other patient.
        merged = torch.zeros(len(keys), values.shape[2]).index_add_(0, key_indexes.flatten(), values.flatten(0, 1))
        self._values, self._owners, self._indexes = merged.double(), keys // table_length, keys % table_length

    def compute_squared_norms(self) -> torch.Tensor:
        squares = torch.linalg.vector_norm(self._values, dim=1).square()
        return self._values.new_zeros(self._patient_count).index_add_(0, self._owners, squares)

    def add_scaled(self, scales: torch.Tensor, is_finite: torch.Tensor) -> None:
        values = self._values if is_finite.all() else self._values.nan_to_num_(0, 0, 0)
        self._total.index_add_(0, self._indexes, values.mul_(scales[self._owners, None]))


class ClippedSum:
    """The sum of at most get_max_patient_count clipped gradients. One that is not finite counts as zero.

    A patient who is not sampled is multiplied by zero instead of skipped, so that the time does not reveal the sample.
    """

    def __init__(self, shapes: Sequence[torch.Size], clip_norm: float, vector: torch.Tensor | None = None) -> None:
        """`vector` is the float64 buffer that accumulates the concatenated sums. The default is a new one."""
        self._shapes, self._target_norm = shapes, CLIP_FRACTION * clip_norm
        self._gradient = torch.empty(sum(shape.numel() for shape in shapes), dtype=torch.float64)
        self._gradient_tensors = self._split_vector(self._gradient)
        self.vector = torch.zeros_like(self._gradient) if vector is None else vector
        self.tensors = self._split_vector(self.vector)
        # Batches reuse the float64 copies of each tensor's factors, because new ones cost a page fault for each page.
        self._factor_buffers = [(self.vector.new_empty(0), self.vector.new_empty(0), self._gradient) for _ in shapes]

    def _split_vector(self, vector: torch.Tensor) -> list[torch.Tensor]:
        parts = torch.split(vector, [shape.numel() for shape in self._shapes])
        return [part.view(shape) for part, shape in zip(parts, self._shapes, strict=True)]

    def add_gradient(self, tensors: Sequence[torch.Tensor | None], is_sampled: bool = True) -> float:
        """Add one patient's gradient, and return its norm before clipping."""
        for destination, tensor in zip(self._gradient_tensors, tensors, strict=True):
            if tensor is None:
                destination.zero_()
            else:
                destination.copy_(tensor.to_dense())
        if math.isfinite(norm := math.sqrt(self._gradient @ self._gradient)):
            self.vector.add_(self._gradient, alpha=is_sampled * self._target_norm / max(norm, self._target_norm))
        return norm

    def add_batch(
        self, gradients: Sequence[Gradient], is_valid: torch.Tensor, is_sampled: torch.Tensor
    ) -> torch.Tensor:
        """Add the valid patients' gradients, and return their norms before clipping. An invalid patient's is NaN.

        The slots after the first `len(is_valid)` are padding.
        """
        patient_count = len(is_valid)
        terms: list[_StoredTerm | _FactoredTerm | _SparseTerm] = []
        deferred, small_totals, small_gradients = [], [], []
        for total, gradient, buffers in zip(self.tensors, gradients, self._factor_buffers, strict=True):
            if isinstance(gradient, DeferredGradient):
                deferred.append((total, gradient))
            elif isinstance(gradient, FactoredGradient):
                terms.append(_FactoredTerm(total, gradient, buffers, patient_count))
            elif isinstance(gradient, SparseGradient):
                terms.append(_SparseTerm(total, gradient, patient_count))
            elif gradient is not None and total.numel() > _MAX_CONCATENATED_VALUE_COUNT:
                terms.append(_StoredTerm([total], [gradient], patient_count))
            elif gradient is not None:
                small_totals.append(total)
                small_gradients.append(gradient)
        if small_totals:
            terms.append(_StoredTerm(small_totals, small_gradients, patient_count))
        squares = self._compute_squared_norms(terms, patient_count).where(is_valid, math.nan)
        if deferred:
            squares = squares.new_tensor(self._add_deferred(deferred, squares.tolist(), is_sampled.tolist()))
        norms, is_finite = squares.sqrt(), squares.isfinite()
        scales = (self._target_norm / norms).clamp(max=1).where(is_finite & is_sampled, 0)
        for term in terms:
            term.add_scaled(scales, is_finite)
        return norms

    def _compute_squared_norms(
        self, terms: Sequence[_StoredTerm | _FactoredTerm | _SparseTerm], patient_count: int
    ) -> torch.Tensor:
        squares, factored_terms = self.vector.new_zeros(patient_count), []
        for term in terms:
            if isinstance(term, _FactoredTerm):
                factored_terms.append(term)
            else:
                squares += term.compute_squared_norms()
        estimates = sum((term.estimate_squared_norms() for term in factored_terms), squares)
        max_errors = _MAX_FLOOR_SHARE * estimates.clamp(min=self._target_norm**2)
        return sum((term.bound_squared_norms(max_errors) for term in factored_terms), squares)

    def _add_deferred(
        self, deferred: Sequence[tuple[torch.Tensor, DeferredGradient]], squares: list[float], is_sampled: list[bool]
    ) -> list[float]:
        """Add each patient's clipped products. Given the squared norms of their other tensors, return the totals."""
        sizes = [total.numel() for total, _ in deferred]
        products, converted, batch_sum = (
            torch.empty(sum(sizes)),
            self._gradient[: sum(sizes)],
            self.vector.new_zeros(sum(sizes)),
        )
        layers = [
            (
                _split_patients(gradient.output_gradients, len(total)),
                _split_patients(gradient.inputs, total[0].numel()),
                product.view(len(total), -1),
            )
            for (total, gradient), product in zip(deferred, torch.split(products, sizes), strict=True)
        ]
        total_squares = []
        for square, weight in zip(squares, is_sampled, strict=True):
            for output_gradients, inputs, product in layers:
                torch.mm(next(output_gradients).t(), next(inputs), out=product)
            converted.copy_(products)
            total_squares.append(square + torch.dot(converted, converted).item())
            if math.isfinite(norm := math.sqrt(total_squares[-1])):
                batch_sum.add_(converted, alpha=weight * self._target_norm / max(norm, self._target_norm))
        for (total, _), product in zip(deferred, torch.split(batch_sum, sizes), strict=True):
            _add_product(total, product)
        return total_squares


def _split_patients(factor: torch.Tensor, feature_count: int) -> Iterator[torch.Tensor]:
    """Return each patient's matrix, with a memory alignment that does not depend on their position.

    A BLAS may choose its kernel, and so its rounding, by the alignment.
    """
    is_aligned = factor.stride(0) * factor.element_size() % _ALIGNMENT_BYTES == 0
    if factor.is_contiguous():
        matrices = iter(factor.view(len(factor), -1, feature_count).unbind())
    else:
        matrices = (slot.reshape(-1, feature_count) for slot in factor.unbind())
    return matrices if is_aligned else map(torch.clone, matrices)
