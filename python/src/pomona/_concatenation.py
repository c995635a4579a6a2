"""Joins the outputs of rows that ran separately, so that the loss function receives all of a patient's rows at once."""

from collections.abc import Sequence
from typing import Any, NamedTuple, NoReturn

import torch
from torch.utils._pytree import TreeSpec, tree_flatten, tree_map, tree_unflatten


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


class _RecordedNode(NamedTuple):
    """A container or a leaf of a synthetic call's pair (outputs, targets)."""

    structure: TreeSpec
    children: list["_RecordedNode"]
    value: Any
    # Whether the value is a reshaped view of a tensor whose dimension 0 is the row, and has that tensor's order.
    is_row_major: bool


class RowJoiner:
    """It compares two synthetic calls to find constants and row dimensions. Without those, it takes dimension 0."""

    def __init__(self) -> None:
        # It must be False before the first real patient, whose values would otherwise affect later ones.
        self.is_recording = True
        self._calls: dict[int, _RecordedNode] = {}

    def record_call(self, pair: Any, row_count: int) -> None:
        if self.is_recording:
            self._calls[row_count] = _record_node(pair, row_count)
            self._calls = dict(sorted(self._calls.items())[-2:])

    def join_pairs(self, pairs: Sequence[Any]) -> tuple[Any, list[RaggedLeaf]] | None:
        """Return one pair (outputs, targets) and its ragged leaves, or None. Each of `pairs` has one row."""
        if (pair := self._join_nodes(pairs, list(self._calls.values()))) is NotImplemented:
            return None
        return pair, [leaf for leaf in tree_flatten(pair)[0] if isinstance(leaf, RaggedLeaf)]

    def _join_nodes(self, nodes: Sequence[Any], recorded: Sequence[_RecordedNode]) -> Any:
        """Return NotImplemented if the loss function must receive each row alone."""
        columns, structures = zip(*map(_split_node, nodes), strict=True)
        for group in structures, [node.structure for node in recorded]:
            if any(structure != group[0] for structure in group):
                return self._create_ragged_sequence(nodes, recorded)
        recorded = [node for node in recorded if node.structure == structures[0]]
        if structures[0].is_leaf():
            return self._join_leaves(nodes, recorded)
        children = [
            self._join_nodes(items, [node.children[position] for node in recorded])
            for position, items in enumerate(zip(*columns, strict=True))
        ]
        if any(child is NotImplemented for child in children):
            return NotImplemented
        return tree_unflatten(children, structures[0])

    def _create_ragged_sequence(self, nodes: Sequence[Any], recorded: Sequence[_RecordedNode]) -> Any:
        """Return a sequence of ragged leaves with the type and length that padded rows give, or NotImplemented."""
        if set(map(type, nodes)) not in ({list}, {tuple}) or not all(map(torch.is_tensor, tree_flatten(nodes)[0])):
            return NotImplemented
        lengths = [len(node.children) for node in recorded]
        if lengths == list(self._calls) and all(len(node) == 1 for node in nodes):
            sequence = type(nodes[0])(node[0] for node in nodes)
        elif len(lengths) == 2 and lengths[0] == lengths[1] > 0:
            sequence = max(nodes, key=len)
        else:
            return NotImplemented
        return tree_map(lambda _: _create_ragged_leaf(), sequence)

    def _join_leaves(self, leaves: Sequence[Any], recorded: Sequence[_RecordedNode]) -> Any:
        values = [node.value for node in recorded]
        if _is_constant(leaves, values):
            return leaves[0]
        if all(map(torch.is_tensor, leaves)):
            shapes = [tuple(getattr(value, "shape", ())) for value in values]
            # Only squeeze() of a single row explains a difference in rank.
            if len(set(map(len, shapes))) == 2 and shapes[1] != (max(self._calls), *shapes[0]):
                return _create_ragged_leaf()
            return _join_tensors(leaves, shapes, sum(node.is_row_major for node in recorded) == 2)
        if all(leaf is None for leaf in leaves):
            return None
        return _create_ragged_leaf() if all(type(leaf) in (int, float) for leaf in leaves) else NotImplemented


def _split_node(node: Any) -> tuple[list[Any], TreeSpec]:
    """Flatten only the outermost container."""
    return tree_flatten(node, lambda item: item is not node)


def _record_node(node: Any, row_count: int) -> _RecordedNode:
    items, structure = _split_node(node)
    children = [] if structure.is_leaf() else [_record_node(item, row_count) for item in items]
    is_row_major = False
    base = node._base if isinstance(node, torch.Tensor) else None
    if base is not None and node.layout == base.layout == torch.strided and not base.is_nested:
        is_complete = base.shape[:1] == (row_count,) and base.numel() == node.numel()
        is_row_major = is_complete and base.is_contiguous() and node.is_contiguous()
    return _RecordedNode(structure, children, _copy_value(node), is_row_major)


def _is_constant(leaves: Sequence[Any], recorded_values: Sequence[Any]) -> bool:
    if len(recorded_values) < 2 or not _are_equal(recorded_values) or not _are_equal(leaves):
        return False
    if isinstance(recorded_values[0], str | bool) or isinstance(leaves[0], str):
        return True
    # A whole number may be a count over the rows, which is the same for all of them together only if it is 0.
    return bool(torch.as_tensor(recorded_values[0]).float().frac().any() or not torch.as_tensor(leaves[0]).any())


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


def _join_tensors(
    leaves: Sequence[torch.Tensor], recorded_shapes: Sequence[Sequence[int]], is_row_major: bool
) -> torch.Tensor:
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
        # Otherwise the order among the rows is unknown if a row has several elements in that dimension.
        has_known_order = is_row_major and row_dimensions == [0]
        if leaves[0].ndim == rank and (has_known_order or leaves[0].shape[row_dimensions[0]] == 1):
            return torch.cat(list(leaves), row_dimensions[0])
        if leaves[0].ndim == rank - 1:  # squeeze() has removed the row dimension.
            return torch.stack(list(leaves), row_dimensions[0])
    return _create_ragged_leaf()
