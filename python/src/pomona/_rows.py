"""Loading a patient's rows from a dataset, and generating synthetic rows with the same layout."""

import copy
import math
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import TreeSpec, tree_flatten, tree_unflatten
from torch.utils.data import Dataset, Subset, TensorDataset, default_collate

from pomona._dataset_generators import DatasetGenerators
from pomona._references import find_generators


class Layout(NamedTuple):
    """The structure of a pair (input, target), with the shape and dtype of each of its tensors."""

    structure: TreeSpec
    shapes: tuple[torch.Size, ...]
    dtypes: tuple[torch.dtype, ...]

    @property
    def value_count(self) -> int:
        return sum(shape.numel() for shape in self.shapes)


class Rows(NamedTuple):
    """Rows with one layout. Each column is one tensor of the pair (input, target), with the row as first dimension."""

    structure: TreeSpec
    columns: list[torch.Tensor]

    @property
    def row_count(self) -> int:
        return len(self.columns[0])

    @property
    def layout(self) -> Layout:
        shapes = tuple(column.shape[1:] for column in self.columns)
        return Layout(self.structure, shapes, tuple(column.dtype for column in self.columns))

    def select_rows(self, indexes: slice | torch.Tensor) -> "Rows":
        return Rows(self.structure, [column[indexes] for column in self.columns])

    def copy_pair(self, device: torch.device) -> Any:
        """Return the inputs and the targets, as copies that the model may modify, with the strides of a traced call."""
        columns = [column.to(device, copy=True, memory_format=torch.contiguous_format) for column in self.columns]
        return tree_unflatten(columns, self.structure)


def collate_items(items: Sequence[Any]) -> Rows:
    return _flatten_pair(default_collate(list(items)))


def concatenate_rows(parts: Sequence[Rows]) -> Rows:
    columns = zip(*(part.columns for part in parts), strict=True)
    return Rows(parts[0].structure, [torch.cat(column) for column in columns])


def _flatten_pair(pair: Any) -> Rows:
    if isinstance(pair, list | tuple) and len(pair) == 2:
        columns, structure = tree_flatten(tuple(pair))
        if all(isinstance(column, torch.Tensor) for column in columns):
            if any(column.layout != torch.strided or column.is_nested for column in columns):
                raise ValueError("the dataset has a sparse or nested tensor: pass the result of to_dense(), or pad it")
            return Rows(structure, [column.detach() for column in columns])
    raise TypeError(
        "each item of the dataset must be a pair (input, target) of tensors, numbers, or dictionaries or tuples of them"
    )


def generate_rows(layout: Layout, row_count: int, integer_range: range) -> Rows:
    """Return synthetic rows, with floats in [0, 1) and integers in `integer_range`. Integer targets are at most 1."""
    generator, columns = torch.Generator().manual_seed(row_count), []
    for index, (shape, dtype) in enumerate(zip(layout.shapes, layout.dtypes, strict=True)):
        size = (row_count, *shape)
        if dtype.is_floating_point:
            values = torch.rand(size, generator=generator)
        else:
            values = torch.randint(integer_range.start, integer_range.stop, size, generator=generator)
        is_target = index >= layout.structure.child(0).num_leaves
        columns.append((values.clamp(max=1) if is_target else values).to(dtype))
    return Rows(layout.structure, columns)


def find_table(dataset: Dataset[Any]) -> Rows | None:
    """Return the rows of a TensorDataset or of a Subset of one, whose layout is known without reading an item."""
    if type(dataset) is Subset and (table := find_table(dataset.dataset)):
        return table.select_rows(torch.as_tensor(dataset.indices, dtype=torch.int64))
    return _flatten_pair(dataset.tensors) if type(dataset) is TensorDataset else None


class RowSource:
    """Reads a dataset with each patient's own random stream."""

    def __init__(self, dataset: Dataset[Any] | Rows) -> None:
        self._dataset: Any = dataset
        # All rows, if they are in memory with one layout.
        self.table = dataset if isinstance(dataset, Rows) else find_table(dataset)
        self.generators = DatasetGenerators([] if self.table else find_generators(dataset))
        self._separates_rows = False

    def substitute_rows(self, rows: Rows, separates_rows: bool) -> "RowSource":
        """Return a source that reads `rows` in the same way or, if `separates_rows`, as if their shapes differed."""
        if self.table is not None:
            return RowSource(rows)
        source, indexes = copy.copy(self), range(rows.row_count)
        source._dataset = [
            tree_unflatten([column[index] for column in rows.columns], rows.structure) for index in indexes
        ]
        source._separates_rows = separates_rows
        return source

    def load_rows(self, row_indexes: NDArray[np.intp], seed: int, timeout_seconds: float = math.inf) -> list[Rows]:
        """Return one patient's rows: as one part if their shapes are equal, and otherwise as one part each.

        The rows that remain after `timeout_seconds` are left out. A read is never interrupted, because that could
        leave the dataset in a state that affects later patients.
        """
        if self.table is not None:
            return [self.table.select_rows(torch.from_numpy(row_indexes))]
        timeout_seconds /= self.generators.max_read_count
        items = self.generators.read_with_seed(lambda: self._read_items(row_indexes, timeout_seconds), seed)
        with suppress(RuntimeError):  # The shapes differ.
            if not self._separates_rows:
                return [collate_items(items)]
        return [collate_items([item]) for item in items]

    def _read_items(self, row_indexes: NDArray[np.intp], timeout_seconds: float) -> list[Any]:
        items, deadline = [], time.monotonic() + timeout_seconds
        for index in row_indexes.tolist():
            items.append(self._dataset[index])
            if time.monotonic() > deadline:
                break
        return items
