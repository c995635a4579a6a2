"""Recovers an argument that PyTorch does not pass to a TorchFunctionMode. Every mode must use it."""

import inspect
from typing import Any

from torch.nn import functional


def restore_keywords(function: Any, keywords: dict[str, Any] | None) -> dict[str, Any]:
    """Return the keywords of the call that is being dispatched. PyTorch 2.13's l1_loss omits its `weight`."""
    if function is functional.l1_loss:
        frame = inspect.currentframe()
        while frame is not None and frame.f_code is not function.__code__:
            frame = frame.f_back
        if frame is not None and (weight := frame.f_locals["weight"]) is not None:
            return (keywords or {}) | {"weight": weight}
    return keywords or {}
