"""Saves and restores the state of an ObjectGraph, so that nothing of one patient's call reaches the next one."""

import array
import copy
import ctypes
import gc
import operator
import sys
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, count
from types import CellType
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.jit._script import RecursiveScriptModule

from pomona._references import ObjectGraph, get_script_attributes, is_bounded_cache, is_program_class, list_slots

# A storage up to this size is compared after every call, because some kernels update statistics without incrementing
# a version counter. A larger one is compared only after an operation that can write to it.
_MAX_COMPARED_BYTES = 1 << 20
_MISSING = object()

_compare_memory = ctypes.PyDLL(None).memcmp
_compare_memory.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t


def has_plain_storage(tensor: torch.Tensor) -> bool:
    is_special = tensor.is_quantized or tensor.is_nested or tensor.is_meta
    return type(tensor) in (torch.Tensor, nn.Parameter) and tensor.layout == torch.strided and not is_special


class _SavedStorage:
    def __init__(self, storage: Any) -> None:
        self._storage, self._content = storage, storage.clone()
        self._address, self._byte_count = self._content.data_ptr(), storage.nbytes()
        self.needs_comparison = self.is_always_compared = self._byte_count <= _MAX_COMPARED_BYTES

    def is_unchanged(self) -> bool:
        is_comparable = self._storage.device.type == "cpu" and self._storage.nbytes() == self._byte_count
        return is_comparable and not _compare_memory(self._storage.data_ptr(), self._address, self._byte_count)

    def restore_content(self, has_untracked_access: bool) -> None:
        if (self.is_always_compared or self.needs_comparison or has_untracked_access) and not self.is_unchanged():
            if self._storage.nbytes() != self._byte_count:
                self._storage.resize_(self._byte_count)
            self._storage.copy_(self._content)
        self.needs_comparison = False


class _SavedTensor:
    def __init__(self, tensor: torch.Tensor, storage: _SavedStorage | None) -> None:
        self._tensor, self._storage = tensor, storage
        self._value = tensor.detach().clone() if storage is None else tensor.data
        self._version = self._get_version()
        self._is_leaf, self._requires_grad = tensor.is_leaf, tensor.requires_grad
        self._has_leaf_base = tensor._base is not None and tensor._base.is_leaf
        self._gradient = tensor.grad if tensor.is_leaf else None
        self._hooks = tensor._backward_hooks, tensor._post_accumulate_grad_hooks

    def _get_version(self) -> int | None:
        return None if self._tensor.is_inference() else self._tensor._version

    def restore_attributes(self, has_untracked_access: bool) -> None:
        tensor: Any = self._tensor
        is_written = self._get_version() != self._version
        if self._is_leaf:
            if not tensor.is_leaf and self._has_leaf_base:
                # A view cannot be detached in place, so the same object becomes a new view of its detached base.
                base = tensor._base if tensor._base.is_leaf else tensor._base.detach_()
                torch._C._swap_tensor_impl(tensor, tensor._view_func(base))
            elif not tensor.is_leaf:
                tensor.detach_()
            if tensor.requires_grad != self._requires_grad:
                tensor.requires_grad_(self._requires_grad)
        if self._storage is None:
            if is_written or has_untracked_access:
                with torch.no_grad():
                    tensor.copy_(self._value)
        else:
            self._storage.needs_comparison |= is_written
            if tensor.dtype != self._value.dtype or not tensor.is_set_to(self._value):
                tensor.data = self._value
        if self._is_leaf and tensor.grad is not self._gradient:
            tensor.grad = self._gradient
        for saved, hooks in zip(self._hooks, (tensor._backward_hooks, tensor._post_accumulate_grad_hooks), strict=True):
            if saved is None and hooks:
                hooks.clear()
        self._version = self._get_version()


class _SavedCache:
    """A function of `functools.lru_cache` with a `maxsize`. Its entries can only be removed together."""

    def __init__(self, function: Any) -> None:
        self._function, self._entries = function, self._list_entries(function)
        self._is_empty = not function.cache_info().currsize

    @staticmethod
    def _list_entries(function: Any) -> list[object]:
        """The statistics cannot show a change, because they restart when another snapshot empties the cache."""
        dictionaries = (item for item in gc.get_referents(function) if type(item) is dict)
        return [part for dictionary in dictionaries for part in (*dictionary, *dictionary.values())]

    def restore_entries(self) -> bool:
        """Empty a cache that has changed, and return whether it then has the saved entries."""
        if _are_identical(self._list_entries(self._function), self._entries):
            return True
        self._function.cache_clear()
        return self._is_empty


class StateSnapshot:
    """It shares with `base`, an earlier snapshot of the same roots, the copies of storages that have not changed.

    The constructor raises ValueError if the graph has state that cannot be saved.
    """

    def __init__(self, graph: ObjectGraph, base: "StateSnapshot | None" = None) -> None:
        for iterator in graph.select_instances(Iterator):
            if not hasattr(iterator, "__dict__") and type(iterator) is not count:
                raise ValueError(
                    f"the model or the loss references an iterator of type {type(iterator).__name__}, which "
                    "cannot be reset for each patient: keep its state as a number in an attribute of a module"
                )
        self._save_containers(graph)
        self._restorers = list(_create_restorers(graph))
        self._caches = [_SavedCache(item) for item in graph.objects.values() if is_bounded_cache(item)]
        self._storages: dict[Any, _SavedStorage] = {}
        self._tensors = [
            _SavedTensor(tensor, self._save_storage(tensor, base) if has_plain_storage(tensor) else None)
            for tensor in graph.select_instances(torch.Tensor)
        ]

    def _save_containers(self, graph: ObjectGraph) -> None:
        classes = [kind for kind in graph.select_instances(type) if is_program_class(kind)]
        self._mappings = [(item, dict(_get_view(item).items())) for item in graph.select_instances(dict) + classes]
        self._collections = [(item, list(item)) for item in graph.select_instances(list | set | deque)]
        mappings = [_get_view(item) for item, _ in self._mappings]
        self._containers = mappings + [item for item, _ in self._collections]
        self._views = self._containers + [item.values() for item in mappings]
        self._lengths, self._elements = list(map(len, self._containers)), list(chain.from_iterable(self._views))
        self._variables = [(space, name, space.get(name, _MISSING)) for space, name in graph.variables.values()]

    def _save_storage(self, tensor: torch.Tensor, base: "StateSnapshot | None") -> _SavedStorage:
        if (storage := tensor.untyped_storage()) not in self._storages:
            saved = base._storages.get(storage) if base else None
            if saved is None:
                saved = _SavedStorage(storage)
            elif not saved.is_unchanged():
                # Restoring either snapshot changes the storage without incrementing a version counter.
                saved.is_always_compared = True
                (saved := _SavedStorage(storage)).is_always_compared = True
            self._storages[storage] = saved
        return self._storages[storage]

    def restore_state(self, has_untracked_access: bool) -> bool:
        """Return False if a cache has lost saved entries.

        `has_untracked_access` is whether a tensor may have been written without incrementing its version counter.
        """
        if list(map(len, self._containers)) != self._lengths or not all(
            map(operator.is_, chain.from_iterable(self._views), self._elements)
        ):
            for mapping, items in self._mappings:
                _restore_mapping(mapping, items)
            for collection, elements in self._collections:
                if not _are_identical(collection, elements):
                    collection.clear()
                    (collection.update if isinstance(collection, set) else collection.extend)(elements)
        for namespace, name, value in self._variables:
            if value is not _MISSING:
                namespace[name] = value
            elif name in namespace and not _is_submodule(namespace, name):
                del namespace[name]
        for restore_value in self._restorers:
            restore_value()
        for tensor in self._tensors:
            tensor.restore_attributes(has_untracked_access)
        for storage in self._storages.values():
            storage.restore_content(has_untracked_access)
        return False not in [saved.restore_entries() for saved in self._caches]


def _is_submodule(namespace: dict[str, Any], name: str) -> bool:
    """Such a variable must stay, because only the first import binds a submodule to its package."""
    return namespace[name] is sys.modules.get(f"{namespace.get('__name__')}.{name}", _MISSING)


def _get_view(mapping: Any) -> Any:
    return vars(mapping) if isinstance(mapping, type) else mapping


def _are_identical(left: Any, right: Any) -> bool:
    return len(left) == len(right) and all(map(operator.is_, left, right))


def _restore_mapping(mapping: Any, items: dict[Any, Any]) -> None:
    """`mapping` is a dictionary or a class. Another thread never finds a key missing that the call left in place."""
    view = _get_view(mapping)
    if _are_identical(view, items) and _are_identical(view.values(), items.values()):
        return
    is_class, kind = isinstance(mapping, type), OrderedDict if isinstance(mapping, OrderedDict) else dict
    delete_item, set_item = (delattr, setattr) if is_class else (kind.__delitem__, kind.__setitem__)
    for key in view.keys() - items.keys():
        delete_item(mapping, key)
    if not is_class and list(view) != list(items):
        kind.clear(mapping)
    for key, value in items.items():
        if view.get(key, _MISSING) is not value:
            set_item(mapping, key, value)


def _create_restorers(graph: ObjectGraph) -> Iterator[Callable[[], None]]:
    """Yield a function for each piece of state that is neither a container nor a tensor."""
    for value in graph.objects.values():
        kind: Any = type(value)
        for slot in [vars(CellType)["cell_contents"]] if kind is CellType else list_slots(kind):
            yield partial(_restore_slot, slot, value, _read_slot(slot, value))
        if issubclass(kind, np.ndarray) and value.flags.writeable:
            yield partial(_restore_array, value, np.array(value))
        elif issubclass(kind, bytearray | array.array):
            yield partial(operator.setitem, value, slice(None), copy.copy(value))
        elif kind is count:
            yield partial(_check_counter, value, repr(value))
        elif issubclass(kind, RecursiveScriptModule):
            for name, attribute in get_script_attributes(value).items():
                yield partial(value._c.setattr, name, attribute)


def _read_slot(slot: Any, owner: object) -> object:
    with suppress(AttributeError, ValueError):  # The slot or the cell is empty.
        return slot.__get__(owner)
    return _MISSING


def _restore_slot(slot: Any, owner: object, value: object) -> None:
    if _read_slot(slot, owner) is not value:
        slot.__delete__(owner) if value is _MISSING else slot.__set__(owner, value)


def _check_counter(counter: object, saved_text: str) -> None:
    """A counter cannot be reset. Packages keep one for identifiers, and it is harmless unless a call advances it."""
    if repr(counter) != saved_text:
        raise ValueError("a call has advanced an itertools.count")


def _restore_array(values: NDArray[Any], content: NDArray[Any]) -> None:
    if values.dtype != content.dtype:
        values.dtype = content.dtype  # type: ignore[misc]
    if values.shape != content.shape:
        values.resize(content.shape, refcheck=False)
    if not values.flags.writeable:
        values.flags.writeable = True
    is_comparable = values.flags.forc and values.strides == content.strides
    if not is_comparable or _compare_memory(values.ctypes.data, content.ctypes.data, content.nbytes):
        np.copyto(values, content)
