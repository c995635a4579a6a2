"""Finds the tensors of a call whose values derive from no row."""

from collections.abc import Iterable
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from pomona._state import has_plain_storage

# These read only the shape and the dtype of their tensor operand.
_FILLING_OPERATORS = ("full_like", "new_full", "new_ones", "new_zeros", "ones_like", "zeros_like")
# Python code receives values from these operators, as a number or a shape.
_EXPORTING_TAGS = {torch.Tag.data_dependent_output, torch.Tag.dynamic_output_shape}
# It also does from these methods, which call no operator.
_EXPORTING_METHODS = {getattr(torch.Tensor, name) for name in ("__array__", "__dlpack__", "numpy", "tolist")}
# These read the tensors of a list in the same way.
_CONSTRUCTORS = {torch.as_tensor, torch.asarray, torch.tensor, torch.Tensor.new_tensor}


class ConstantTracker(TorchDispatchMode):
    """An operator's result is constant if all of its tensor operands are."""

    supports_higher_order_operators = True

    def __init__(self, constants: Iterable[torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._storages = set(map(_get_storage, constants))
        # Until this is True, no Python number or array derives from a row's values.
        self.has_exported_rows = False

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # True would import torch._dynamo, which takes seconds.

    def is_constant(self, value: Any) -> bool:
        return self._storages.issuperset(list_storages(value))

    def record_function(self, function: Any, arguments: Any) -> None:
        if function in _CONSTRUCTORS:
            self.has_exported_rows |= not self.is_constant([item for item in arguments if not torch.is_tensor(item)])
        self.has_exported_rows |= function in _EXPORTING_METHODS and not self.is_constant(arguments)

    def __torch_dispatch__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        result, name = function(*arguments, **(keywords or {})), get_operator_name(function)
        is_literal = name == "lift_fresh" and not self.has_exported_rows  # torch.tensor calls that operator.
        if is_literal or name in _FILLING_OPERATORS or self.is_constant((arguments, keywords)):
            self._storages.update(list_storages(result))
        else:
            self._storages.difference_update(list_storages(result))
            self.has_exported_rows |= not _EXPORTING_TAGS.isdisjoint(getattr(function, "tags", ()))
        return result


def get_operator_name(function: Any) -> str:
    """Return the name without its overload and its outer underscores."""
    return getattr(getattr(function, "overloadpacket", function), "__name__", "").strip("_")


def list_storages(value: Any) -> list[object]:
    return [_get_storage(leaf) for leaf in tree_leaves(value) if torch.is_tensor(leaf)]


def _get_storage(tensor: torch.Tensor) -> object:
    """Views share a storage, so a write to one applies to all. A sparse tensor has none."""
    return tensor.untyped_storage() if has_plain_storage(tensor) else tensor
