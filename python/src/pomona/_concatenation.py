"""Joins the outputs of rows that ran separately, so that the loss function receives all of a patient's rows at once."""

from collections.abc import Sequence
from typing import Any, NoReturn

import torch
from torch.utils._pytree import TreeSpec, tree_flatten, tree_unflatten


class RaggedLeaf(torch.Tensor):
    """Stands for values that form no tensor. Any use sets `is_used` and raises TypeError."""

    is_used = False

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> NoReturn:
        for leaf in tree_flatten((arguments, keywords))[0]:
            if isinstance(leaf, cls):
                leaf.is_used = True
        raise TypeError("the rows' values differ in shape")

    # TorchScript bypasses __torch_function__.
    __torch_dispatch__ = __torch_function__  # type: ignore[assignment]


def is_regular_tensor(value: object) -> bool:
    return isinstance(value, torch.Tensor) and not isinstance(value, RaggedLeaf)


class RowJoiner:
    """It compares two synthetic calls to find constants and row dimensions. Without those, it takes dimension 0."""

    def __init__(self) -> None:
        # It must be False before the first real patient, whose values would otherwise affect later ones.
        self.is_recording = True
        self._calls: dict[int, tuple[TreeSpec, list[Any]]] = {}

    def record_call(self, pair: Any, row_count: int) -> None:
        if self.is_recording:
            leaves, structure = tree_flatten(pair)
            self._calls[row_count] = structure, [_copy_value(leaf) for leaf in leaves]
            self._calls = dict(sorted(self._calls.items())[-2:])

    def join_pairs(self, pairs: Sequence[Any]) -> tuple[Any, list[RaggedLeaf]] | None:
        """Return one pair (outputs, targets) and its ragged leaves, or None. Each of `pairs` has one row."""
        columns, structures = zip(*map(tree_flatten, pairs), strict=True)
        for group in structures, [structure for structure, _ in self._calls.values()]:
            if any(structure != group[0] for structure in group):
                return None
        recorded = [values for structure, values in self._calls.values() if structure == structures[0]]
        joined: list[Any] = []
        for position, leaves in enumerate(zip(*columns, strict=True)):
            values = [call[position] for call in recorded]
            if len(values) == 2 and _are_equal(values) and _are_equal(leaves):
                joined.append(leaves[0])
            elif all(map(torch.is_tensor, leaves)):
                joined.append(_join_tensors(leaves, [getattr(value, "shape", ()) for value in values]))
            elif all(leaf is None for leaf in leaves):
                joined.append(None)
            elif all(type(leaf) in (int, float) for leaf in leaves):
                joined.append(_create_ragged_leaf())
            else:
                return None
        return tree_unflatten(joined, structures[0]), [leaf for leaf in joined if isinstance(leaf, RaggedLeaf)]


def _copy_value(leaf: Any) -> Any:
    if isinstance(leaf, torch.Tensor):
        return leaf.detach().clone()
    return leaf if isinstance(leaf, int | float | str) else None


def _are_equal(values: Sequence[Any]) -> bool:
    if all(isinstance(value, torch.Tensor) and value.layout == torch.strided for value in values):
        return all(value.equal(values[0]) for value in values)
    return all(isinstance(value, int | float | str) and value == values[0] for value in values)


def _create_ragged_leaf() -> torch.Tensor:
    return torch.Tensor._make_wrapper_subclass(RaggedLeaf, ())


def _join_tensors(leaves: Sequence[torch.Tensor], recorded_shapes: Sequence[Sequence[int]]) -> torch.Tensor:
    """`recorded_shapes` are the leaf's shapes at up to two row counts, in ascending order."""
    rank, row_dimensions = leaves[0].ndim, [0] if leaves[0].ndim else []
    if len(recorded_shapes) == 2:
        smaller, larger = recorded_shapes
        rank, row_dimensions = len(larger), [0]
        if len(smaller) == rank:
            row_dimensions = [dimension for dimension in range(rank) if smaller[dimension] != larger[dimension]]
    if not row_dimensions and all(leaf is leaves[0] for leaf in leaves):
        return leaves[0]
    if len(row_dimensions) == 1 and all(leaf.shape == leaves[0].shape for leaf in leaves):
        # If a row has several elements in that dimension, their order among the rows is unknown.
        if leaves[0].ndim == rank and leaves[0].shape[row_dimensions[0]] == 1:
            return torch.cat(list(leaves), row_dimensions[0])
        if leaves[0].ndim == rank - 1:  # squeeze() has removed the row dimension.
            return torch.stack(list(leaves), row_dimensions[0])
    return _create_ragged_leaf()
