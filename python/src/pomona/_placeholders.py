"""Objects that replace the values that cannot be joined over a patient's rows, and record whether they are used."""

from collections.abc import Sequence
from typing import Any, NoReturn

import torch
from torch.utils._pytree import tree_leaves

_BINARY_OPERATORS = "add and divmod floordiv lshift matmul mod mul or pow rshift sub truediv xor"
_SPECIAL_METHODS = """
    abs bool call ceil contains delitem eq float floor ge getattr getitem gt hash index int invert iter le len lt ne neg
    pos reduce_ex repr reversed round setitem trunc
"""


class Placeholder:
    """Any use sets `is_used` and raises TypeError. Python offers no way to detect `is` and `type()`."""

    is_used = False

    def reject_use(self, *arguments: Any, **keywords: Any) -> NoReturn:
        self.is_used = True
        raise TypeError("the rows' values cannot be concatenated")


class _TensorPlaceholder(torch.Tensor, Placeholder):
    @classmethod
    def __torch_function__(cls, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        for leaf in tree_leaves((arguments, keywords)):
            if isinstance(leaf, cls):
                leaf.reject_use()
        return NotImplemented

    # TorchScript bypasses __torch_function__.
    __torch_dispatch__ = __torch_function__  # type: ignore[assignment]


class _ObjectPlaceholder(Placeholder):
    def __init__(self, value_type: type) -> None:
        self._value_type = value_type

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """isinstance gives the same result as for the replaced value."""
        return self._value_type


for _name in _SPECIAL_METHODS.split() + [prefix + name for name in _BINARY_OPERATORS.split() for prefix in ("", "r")]:
    setattr(_ObjectPlaceholder, f"__{_name}__", Placeholder.reject_use)


def create_placeholder(values: Sequence[Any]) -> Placeholder:
    if any(map(torch.is_tensor, values)):
        return torch.Tensor._make_wrapper_subclass(_TensorPlaceholder, ())
    return _ObjectPlaceholder(type(next((value for value in values if value is not None), None)))


def is_regular_tensor(value: object) -> bool:
    return isinstance(value, torch.Tensor) and not isinstance(value, Placeholder)
