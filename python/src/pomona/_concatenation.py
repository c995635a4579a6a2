"""Joins the outputs of rows that ran separately, so that the loss function receives all of a patient's rows at once.

A value is concatenated on its row dimension, or passed once if it is a constant. Any other becomes a placeholder.
"""

import copy
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import torch
from torch.utils._pytree import TreeSpec, tree_flatten, tree_unflatten

from pomona._constants import ConstantTracker
from pomona._placeholders import create_placeholder
from pomona._state import has_plain_storage


class _RecordedNode:
    """A container or a leaf of a synthetic call's pair (outputs, targets)."""

    def __init__(self, node: Any, row_count: int, tracker: ConstantTracker | None) -> None:
        children, self.structure = _split_node(node)
        self.children = {key: _RecordedNode(child, row_count, tracker) for key, child in children.items()}
        self.row_count = row_count
        self.may_be_row_indexes = row_count > 1 and _collect_numbers(node) == set(range(row_count))
        self.value: Any = node if isinstance(node, int | float | str) else None
        # A row-major tensor is a reshaped view of one whose dimension 0 is the row, and has that tensor's order.
        self.is_row_major = False
        self.derives_from_constants = tracker is not None and not tracker.has_exported_rows
        if isinstance(node, torch.Tensor):
            self.value, base = node.detach().clone(), node._base
            self.derives_from_constants = tracker is not None and tracker.is_constant(node)
            if base is not None and node.layout == base.layout == torch.strided and not base.is_nested:
                is_complete = base.shape[:1] == (row_count,) and base.numel() == node.numel()
                self.is_row_major = is_complete and base.is_contiguous() and node.is_contiguous()


class RowJoiner:
    def __init__(self) -> None:
        # It must be False before the first real patient, whose values would otherwise affect later ones.
        self.is_recording = True
        # Up to two synthetic calls, by ascending row count.
        self.calls: dict[int, _RecordedNode] = {}

    def record_call(self, pair: Any, row_count: int, tracker: ConstantTracker | None = None) -> None:
        if self.is_recording:
            # Recording reads values, which must not affect what the tracker reports.
            self.calls[row_count] = _RecordedNode(pair, row_count, copy.copy(tracker))
            self.calls = dict(sorted(self.calls.items())[-2:])

    def join_pairs(self, pairs: Sequence[Any]) -> Any:
        """Return one pair (outputs, targets). Each of `pairs` has one row."""
        return _join_nodes(pairs, list(self.calls.values()))


def _collect_numbers(node: Any) -> set[float]:
    """Return the distinct numbers in a tensor, an integer or a sequence of scalars, and otherwise none."""
    if isinstance(node, torch.Tensor) and has_plain_storage(node) and node.dtype != torch.bool:
        # Reading a large floating-point output would be slow, and indexes have at most one dimension.
        return set() if node.is_floating_point() and node.ndim > 1 else set(node.flatten().tolist())
    if isinstance(node, list | tuple) and all(
        item.ndim == 0 if torch.is_tensor(item) else type(item) is int for item in node
    ):
        return set().union(*map(_collect_numbers, node))
    return {node} if type(node) is int else set()


def _split_node(node: Any) -> tuple[dict[Any, Any], TreeSpec]:
    """Return the children of the outermost container, by key or index, and its structure."""
    children, structure = tree_flatten(node, lambda item: item is not node)
    if structure.is_leaf():
        return {}, structure
    return dict(node) if structure.type is dict else dict(enumerate(children)), structure


def _join_nodes(nodes: Sequence[Any], recorded: Sequence[_RecordedNode]) -> Any:
    # An index of a row is 0 in each row's own call, and would select the first of the joined rows.
    if sum(node.may_be_row_indexes for node in recorded) == 2 and all(_collect_numbers(node) == {0} for node in nodes):
        return create_placeholder(nodes)
    rows, structures = zip(*map(_split_node, nodes), strict=True)
    if all(structure.is_leaf() for structure in structures):
        with suppress(RuntimeError):  # PyTorch cannot compare or concatenate some sparse and nested tensors.
            return _join_leaves(nodes, recorded)
        return create_placeholder(nodes)
    longest, structure = max(zip(rows, structures, strict=True), key=lambda item: len(item[0]))
    is_sequence = structure.type in (list, tuple)
    for other in (*structures, *(node.structure for node in recorded)):
        if other != structure and not (other.type is structure.type and (is_sequence or other.type is dict)):
            return create_placeholder(nodes)
    if any(node.structure != recorded[0].structure for node in recorded):
        has_row_entries = all(len(node.children) == node.row_count for node in recorded) and set(map(len, rows)) == {1}
        return structure.type(row[0] for row in rows) if is_sequence and has_row_entries else create_placeholder(nodes)
    known_keys = (recorded[0].children if is_sequence and recorded else longest).keys()
    if any(row.keys() - known_keys for row in rows):
        return create_placeholder(nodes)
    children = []
    for key in longest:
        column = [row[key] for row in rows if key in row]
        recorded_column = [node.children[key] for node in recorded if key in node.children]
        is_complete = len(column) == len(rows)
        children.append(_join_nodes(column, recorded_column) if is_complete else create_placeholder(column))
    return tree_unflatten(children, structure)


def _join_leaves(leaves: Sequence[Any], recorded: Sequence[_RecordedNode]) -> Any:
    first, values = leaves[0], [node.value for node in recorded]
    is_constant = len(recorded) == 2 and any(node.derives_from_constants for node in recorded)
    if isinstance(first, int | float | str):
        # An equal number other than 0 may be a count. Python shares the objects of small integers, but not of floats.
        is_constant |= type(first) is not int and all(leaf is first for leaf in leaves)
        if _are_equal([*leaves, *values]) and (is_constant or first == 0 or isinstance(first, str)):
            return first
    elif all(leaf is first for leaf in leaves) and (not torch.is_tensor(first) or _are_equal(values)):
        return first
    elif all(map(torch.is_tensor, (*leaves, *values))) and all(leaf.shape == first.shape for leaf in leaves):
        if len(recorded) == 1 and recorded[0].derives_from_constants and _are_equal(leaves):
            return create_placeholder(leaves)  # One call does not show whether a constant has a row dimension.
        if (dimension := _find_row_dimension(first.shape, recorded)) is not None:
            is_squeezed = values and first.ndim < values[-1].ndim
            return torch.stack(list(leaves), dimension) if is_squeezed else torch.cat(list(leaves), dimension)
        is_constant |= not any(map(torch.any, (first, *values)))
        if is_constant and _are_equal(leaves) and _are_equal(values) and len(values) == 2:
            return first
    return create_placeholder(leaves)


def _are_equal(values: Sequence[Any]) -> bool:
    if all(map(torch.is_tensor, values)):
        return all(value.to_dense().equal(values[0].to_dense()) for value in values)
    return all(isinstance(value, int | float | str) and value == values[0] for value in values)


def _find_row_dimension(shape: torch.Size, recorded: Sequence[_RecordedNode]) -> int | None:
    """`shape` is that of one row's tensor. Return None if the dimension or the rows' order in it is unknown."""
    if len(recorded) < 2:
        is_refuted = any(node.value.shape[:1] != (node.row_count,) for node in recorded)
        return 0 if shape[:1] == (1,) and not is_refuted else None
    smaller, larger = (node.value.shape for node in recorded)
    # squeeze() may have removed the dimension of a single row.
    if len(smaller) != len(larger) or len(larger) - len(shape) not in (0, 1):
        return None
    dimensions = [index for index in range(len(larger)) if smaller[index] != larger[index]]
    if len(dimensions) != 1:
        return None
    is_row_major = dimensions == [0] and all(node.is_row_major for node in recorded)
    return dimensions[0] if len(shape) < len(larger) or shape[dimensions[0]] == 1 or is_row_major else None
