"""Finds the tensors of a call whose values derive from no row."""

from collections.abc import Iterable
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from pomona._state import has_plain_storage


class ConstantTracker(TorchDispatchMode):
    """An operator's result is constant if all of its tensor operands are."""

    supports_higher_order_operators = True
    # These read only the shape and the dtype of their tensor operand.
    constant_operators = frozenset({"full_like", "new_full", "new_ones", "new_zeros", "ones_like", "zeros_like"})

    def __init__(self, constants: Iterable[torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._storages = set(map(_get_storage, constants))

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # True would import torch._dynamo, which takes seconds.

    def is_constant(self, value: Any) -> bool:
        return self._storages.issuperset(list_storages(value))

    def __torch_dispatch__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        result = function(*arguments, **(keywords or {}))
        if get_operator_name(function) in self.constant_operators or self.is_constant((arguments, keywords)):
            self._storages.update(list_storages(result))
        else:
            self._storages.difference_update(list_storages(result))
        return result


def get_operator_name(function: Any) -> str:
    """Return the name without its overload and its outer underscores."""
    return getattr(getattr(function, "overloadpacket", function), "__name__", "").strip("_")


def list_storages(value: Any) -> list[object]:
    return [_get_storage(leaf) for leaf in tree_leaves(value) if torch.is_tensor(leaf)]


def _get_storage(tensor: torch.Tensor) -> object:
    """Views share a storage, so a write to one applies to all. A sparse tensor has none."""
    return tensor.untyped_storage() if has_plain_storage(tensor) else tensor
