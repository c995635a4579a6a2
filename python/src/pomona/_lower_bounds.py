"""Finds lower bounds of a call's tensors that hold for any rows and any weights."""

import math
from collections.abc import Iterable
from typing import Any

import torch

from pomona._constants import ConstantTracker, get_operator_name, list_storages

_NON_NEGATIVE_OPERATORS = ("abs", "exp", "relu", "sigmoid", "softplus")
_COPYING_OPERATORS = ("clone", "repeat", "to_copy", "unsafe_view")


class LowerBoundTracker(ConstantTracker):  # type: ignore[no-untyped-call]
    def __init__(self, constants: Iterable[torch.Tensor]) -> None:
        super().__init__(constants)
        self._bounds: dict[object, float] = {}

    def get_lower_bound(self, value: Any) -> float:
        if not self.is_constant(value):
            return self._bounds.get(list_storages(value)[0], -math.inf)
        values = torch.as_tensor(value).to_dense()
        return float(values.real.min()) if values.numel() else -math.inf

    def __torch_dispatch__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        bound = self._derive_bound(get_operator_name(function), arguments, keywords or {})
        result = super().__torch_dispatch__(function, types, arguments, keywords)
        if not getattr(function, "is_view", False):
            is_partial_write = getattr(result, "_base", None) is not None
            self._bounds |= dict.fromkeys(list_storages(result), -math.inf if is_partial_write else bound)
        return result

    def _derive_bound(self, name: str, arguments: Any, keywords: Any) -> float:
        if name == "add" and not keywords:
            return sum(map(self.get_lower_bound, arguments))
        if name in ("clamp", "clamp_min") and arguments[1] is not None:
            return min(self.get_lower_bound(limit) for limit in arguments[1:] if limit is not None)
        if name in _COPYING_OPERATORS:
            return self.get_lower_bound(arguments[0])
        is_square = name == "pow" and not torch.is_tensor(arguments[1]) and arguments[1] == 2
        return 0 if is_square or name in _NON_NEGATIVE_OPERATORS else -math.inf
