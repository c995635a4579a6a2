"""The patients' data, which is all in memory before the first round. A patient is addressed by an index."""

import copy
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import TreeSpec, tree_flatten, tree_leaves, tree_map, tree_unflatten

Indexes = NDArray[np.intp]
# The strides of a tensor's copy, or None for a contiguous one.
Strides = tuple[int, ...] | None


class Layout(NamedTuple):
    """The containers of a patient, and the shape and dtype of each of their tensors."""

    structure: TreeSpec
    tensors: tuple[tuple[torch.Size, torch.dtype], ...]


def find_layout(patient: Any) -> Layout | None:
    """Return None unless `patient` consists of dense CPU tensors in dictionaries, lists and tuples."""
    leaves, structure = tree_flatten(patient)
    if leaves and all(map(_is_dense_tensor, leaves)):
        return Layout(structure, tuple((leaf.shape, leaf.dtype) for leaf in leaves))
    return None


def _is_dense_tensor(value: Any) -> bool:
    return type(value) is torch.Tensor and value.layout == torch.strided and value.is_cpu and not value.is_nested


def find_strides(tensor: torch.Tensor) -> Strides:
    """Return strides with which `contiguous` and `reshape` copy exactly if they copy `tensor`.

    They have its order of dimensions, and one unused element wherever it has any. So they do not depend on the size of
    the table that it may view.
    """
    if not _is_dense_tensor(tensor) or tensor.is_quantized or tensor.is_contiguous():
        return None
    strides, extent, own_extent = [1] * tensor.ndim, 1, 1
    # This is the order of an operation's result, in which an expanded dimension is not the innermost.
    result_strides = torch.empty_like(tensor, device="meta").stride()
    for dimension in sorted(range(tensor.ndim), key=result_strides.__getitem__):
        own_stride = tensor.stride(dimension)
        if (size := tensor.shape[dimension]) > 1:
            strides[dimension] = extent + (own_stride != own_extent)
            extent, own_extent = strides[dimension] * size, own_stride * size
    return tuple(strides)


def copy_tensor(tensor: torch.Tensor, strides: Strides) -> torch.Tensor:
    if strides is None:
        return tensor.detach().clone(memory_format=torch.contiguous_format)
    return tensor.new_empty_strided(tensor.shape, strides).copy_(tensor.detach())


class _TensorCopier(TorchFunctionMode):
    """Makes deepcopy copy only a tensor's own values, and not the whole table that it may view."""

    def __init__(self, keeps_strides: bool) -> None:
        super().__init__()
        self._keeps_strides = keeps_strides

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if function is torch.Tensor.__deepcopy__ and _is_dense_tensor(arguments[0]):
            return _copy_leaf(self._keeps_strides, arguments[0])
        return function(*arguments, **keywords or {})


def _copy_leaf(keeps_strides: bool, leaf: Any) -> Any:
    if _is_dense_tensor(leaf):
        return copy_tensor(leaf, find_strides(leaf) if keeps_strides else None)
    with _TensorCopier(keeps_strides):
        return copy.deepcopy(leaf)


def copy_patient(patient: Any, keeps_strides: bool = False) -> Any:
    """Return a copy that a call may modify. Its tensors are contiguous, or else have the result of `find_strides`."""
    return tree_map(partial(_copy_leaf, keeps_strides), patient)


def apply_strides(example: Any, strides: Sequence[Strides]) -> Any:
    """Return a copy of `example`, which has a Layout, with one of `strides` for each tensor."""
    leaves, structure = tree_flatten(example)
    return tree_unflatten([copy_tensor(*pair) for pair in zip(leaves, strides, strict=True)], structure)


class PatientList:
    """Patients of any type."""

    def __init__(self, patients: Sequence[Any]) -> None:
        self._patients = patients
        self._leaves: dict[int, list[torch.Tensor]] = {}

    def __len__(self) -> int:
        return len(self._patients)

    def get_patient(self, index: int) -> Any:
        return self._patients[index]

    def match_layouts(self, layouts: Sequence[Layout]) -> Indexes:
        """Return the index of each patient's layout in `layouts`, or -1."""
        candidates, matches = defaultdict(list), np.full(len(self), -1)
        for layout_index, layout in enumerate(layouts):
            candidates[layout.tensors].append(layout_index)
        for index, patient in enumerate(self._patients if layouts else ()):
            actual = find_layout(patient)
            for layout_index in candidates.get(actual.tensors, ()) if actual else ():
                if actual == layouts[layout_index]:
                    matches[index], self._leaves[index] = layout_index, tree_leaves(patient)
        return matches

    def group_by_strides(self, indexes: Indexes) -> dict[tuple[Strides, ...], Indexes]:
        """Divide patients who match one layout by the strides of their tensors' copies."""
        groups = defaultdict(list)
        for index in indexes.tolist():
            groups[tuple(map(find_strides, self._leaves[index]))].append(index)
        return {strides: np.array(members) for strides, members in groups.items()}

    @torch.no_grad()
    def stack_patients(self, indexes: Indexes) -> list[torch.Tensor]:
        """Return the contiguous tensors of patients who match one layout, with the patient as first dimension."""
        columns = zip(*(self._leaves[index] for index in indexes.tolist()), strict=True)
        # Without `out`, the strides would depend on those of all of the patients.
        return [torch.stack(column, out=column[0].new_empty(len(column), *column[0].shape)) for column in columns]


class RowTable:
    """Patients who are rows of the same tensors. Patient i has the rows `row_indexes[offsets[i] : offsets[i + 1]]`."""

    def __init__(self, rows: Any, row_indexes: Indexes, offsets: Indexes) -> None:
        columns, self._structure = tree_flatten(rows)
        self._columns = [column.detach() for column in columns]
        self._row_indexes, self._offsets = row_indexes, offsets

    def __len__(self) -> int:
        return len(self._offsets) - 1

    def get_patient(self, index: int) -> Any:
        return tree_unflatten([column[0] for column in self.stack_patients(np.array([index]))], self._structure)

    def match_layouts(self, layouts: Sequence[Layout]) -> Indexes:
        row_counts, matches = np.diff(self._offsets), np.full(len(self), -1)
        for layout_index, layout in enumerate(layouts):
            row_count = layout.tensors[0][0][0]
            tensors = tuple((torch.Size([row_count, *column.shape[1:]]), column.dtype) for column in self._columns)
            if layout == Layout(self._structure, tensors):
                matches[row_counts == row_count] = layout_index
        return matches

    def group_by_strides(self, indexes: Indexes) -> dict[tuple[Strides, ...], Indexes]:
        return {(None,) * len(self._columns): indexes}

    def stack_patients(self, indexes: Indexes) -> list[torch.Tensor]:
        starts, row_count = self._offsets[indexes], int(self._offsets[indexes[0] + 1] - self._offsets[indexes[0]])
        rows = torch.from_numpy(self._row_indexes[starts[:, None] + np.arange(row_count)].ravel())
        shape = len(indexes), row_count
        return [column.index_select(0, rows).contiguous().view(*shape, *column.shape[1:]) for column in self._columns]


PatientTable = PatientList | RowTable
