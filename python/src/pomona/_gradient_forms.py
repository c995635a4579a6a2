"""Chooses, from shapes alone, the cheapest form in which a parameter's per-slot gradients are clipped."""

from collections.abc import Sequence
from typing import Any

import torch

from pomona._clipping import DeferredGradient, FactoredGradient, Gradient, SparseGradient, get_max_factored_row_count

# Measured costs, in float32 multiplications of a matrix product (journal/python-trainer.md). The first three are for
# converting one value to float64, for its share of the norm and the sum, and for its memory traffic.
_STORED_VALUE_COST = 60
_DEFERRED_VALUE_COST = 25
_FACTOR_VALUE_COST = 100
_DEFERRED_CALL_COST = 100_000


def merge_gradients(parts: Sequence[Any], shape: torch.Size) -> Gradient:
    """Return the sum of the gradients from each use of a parameter."""
    kinds = {type(part) for part in parts}
    if not parts:
        return None
    if kinds == {SparseGradient}:
        return SparseGradient(*map(_concatenate_rows, zip(*parts, strict=True)))
    if kinds == {DeferredGradient}:
        inputs = _concatenate_rows([part.flatten_inputs() for part in parts]) if parts[1:] else parts[0].inputs
        return _choose_form(
            DeferredGradient(_concatenate_rows([part.output_gradients for part in parts]), inputs), shape
        )
    first, *others = (_store_gradient(part, shape) for part in parts)
    return sum(others, first)


def _concatenate_rows(tensors: Sequence[torch.Tensor]) -> torch.Tensor:
    return tensors[0] if len(tensors) == 1 else torch.cat(list(tensors), dim=1)


def _choose_form(gradient: DeferredGradient, shape: torch.Size) -> Gradient:
    row_count, size, width = gradient.output_gradients.shape[1], shape.numel(), shape[0] + shape[1:].numel()
    stored_cost = (row_count + _STORED_VALUE_COST) * size
    deferred_cost = (row_count + _DEFERRED_VALUE_COST) * size + _DEFERRED_CALL_COST
    # A float64 multiplication costs two, and four in the small products of rows.
    factored_cost = row_count * (2 * size + (_FACTOR_VALUE_COST + 4 * row_count) * width)
    if factored_cost < min(stored_cost, deferred_cost) and row_count <= get_max_factored_row_count(width):
        return FactoredGradient(gradient.output_gradients, gradient.flatten_inputs())
    return gradient if deferred_cost < stored_cost else _store_gradient(gradient, shape)


def _store_gradient(gradient: torch.Tensor | DeferredGradient | SparseGradient, shape: torch.Size) -> torch.Tensor:
    if isinstance(gradient, DeferredGradient):
        left, right = gradient.output_gradients.mT, gradient.flatten_inputs()
        products = left * right if right.shape[1] == 1 else left @ right
        return products.reshape(-1, shape[0], *shape[2:], shape[1]).movedim(-1, 2)
    if isinstance(gradient, SparseGradient):
        values, indexes = gradient
        return torch.zeros(len(values), *shape).scatter_add_(1, indexes[..., None].expand_as(values), values)
    return gradient
