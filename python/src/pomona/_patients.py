"""The patients' data, which is all in memory before the first round. A patient is addressed by an index."""

import copy
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import TreeSpec, tree_flatten, tree_leaves, tree_map, tree_unflatten

Indexes = NDArray[np.intp]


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


class _TensorCopier(TorchFunctionMode):
    """Makes deepcopy copy only a tensor's own values, and not the whole table that it may view."""

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if function is torch.Tensor.__deepcopy__ and _is_dense_tensor(arguments[0]):
            return _copy_leaf(arguments[0])
        return function(*arguments, **keywords or {})


def _copy_leaf(leaf: Any) -> Any:
    if _is_dense_tensor(leaf):
        return leaf.detach().clone(memory_format=torch.contiguous_format)
    with _TensorCopier():
        return copy.deepcopy(leaf)


def copy_patient(patient: Any) -> Any:
    """Return a copy that a call may modify. Its tensors have the strides of a traced call's."""
    return tree_map(_copy_leaf, patient)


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

    def stack_patients(self, indexes: Indexes) -> list[torch.Tensor]:
        starts, row_count = self._offsets[indexes], int(self._offsets[indexes[0] + 1] - self._offsets[indexes[0]])
        rows = torch.from_numpy(self._row_indexes[starts[:, None] + np.arange(row_count)].ravel())
        shape = len(indexes), row_count
        return [column.index_select(0, rows).contiguous().view(*shape, *column.shape[1:]) for column in self._columns]


PatientTable = PatientList | RowTable
