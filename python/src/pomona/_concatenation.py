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
    """It finds each leaf's row dimension in the shapes of synthetic calls. Without those, it takes the first."""

    def __init__(self) -> None:
        # It must be False before the first real patient, whose shapes would otherwise affect later ones.
        self.is_recording = True
        self._shapes: dict[int, tuple[TreeSpec, list[Sequence[int]]]] = {}

    def record_shapes(self, pair: Any, row_count: int) -> None:
        if self.is_recording:
            leaves, structure = tree_flatten(pair)
            self._shapes[row_count] = structure, [leaf.shape if torch.is_tensor(leaf) else () for leaf in leaves]

    def join_pairs(self, pairs: Sequence[Any]) -> tuple[Any, list[RaggedLeaf]] | None:
        """Return one pair (outputs, targets) and its ragged leaves, or None if `pairs` differ in more than tensors."""
        columns, structures = zip(*map(tree_flatten, pairs), strict=True)
        if any(structure != structures[0] for structure in structures):
            return None
        recorded = [shapes for _, (structure, shapes) in sorted(self._shapes.items()) if structure == structures[0]]
        joined: list[Any] = []
        for position, leaves in enumerate(zip(*columns, strict=True)):
            if all(map(torch.is_tensor, leaves)):
                joined.append(_join_tensors(leaves, [shapes[position] for shapes in recorded[-2:]]))
            elif all(leaf is None for leaf in leaves):
                joined.append(None)
            elif all(isinstance(leaf, int | float) for leaf in leaves):
                joined.append(_create_ragged_leaf())
            else:
                return None
        return tree_unflatten(joined, structures[0]), [leaf for leaf in joined if isinstance(leaf, RaggedLeaf)]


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
        if leaves[0].ndim == rank:
            return torch.cat(list(leaves), row_dimensions[0])
        if leaves[0].ndim == rank - 1:  # squeeze() has removed the row dimension.
            return torch.stack(list(leaves), row_dimensions[0])
    return _create_ragged_leaf()
