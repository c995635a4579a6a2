"""Computes one patient at a time with plain autograd. This supports every model, and defines the expected result."""

import math
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from typing import Any, NamedTuple

import torch
from torch.overrides import TorchFunctionMode, redispatch_function
from torch.utils._pytree import tree_leaves, tree_map_only

from pomona._concatenation import RowJoiner
from pomona._constants import ConstantTracker
from pomona._keywords import restore_keywords
from pomona._placeholders import Placeholder, is_regular_tensor
from pomona._predictions import PredictionReader
from pomona._replica import Replica
from pomona._rows import Rows

# These return an alias through which a write does not increment the tensor's version counter.
_DATA_DESCRIPTOR: Any = torch.Tensor.data
_UNTRACKED_ACCESSORS = {
    _DATA_DESCRIPTOR.__get__,
    _DATA_DESCRIPTOR.__set__,
    *(getattr(torch.Tensor, name) for name in ("__array__", "__dlpack__", "data_ptr", "numpy", "set_")),
    *(getattr(torch.Tensor, name) for name in ("storage", "untyped_storage")),
}


class LossCall(NamedTuple):
    outputs: Any
    targets: Any
    row_count: int


class PatientResult(NamedTuple):
    loss: torch.Tensor
    # In evaluation, the arguments of each call of the loss function, before it could modify them.
    calls: list[LossCall]
    # One for each trainable parameter. None is zero.
    gradients: list[torch.Tensor | None]
    # Whether the loss function received each row alone.
    is_loss_split: bool


class _Guard(TorchFunctionMode):
    """Checks each PyTorch call of the model, the loss function and their gradient hooks."""

    def __init__(self, stale_names: dict[int, str], timeout_seconds: float, tracker: ConstantTracker | None) -> None:
        super().__init__()
        self._tracker = tracker
        self._stale_names, self._deadline = stale_names, time.monotonic() + timeout_seconds
        # A process that was only suspended must not lose a patient.
        self._cpu_deadline = time.thread_time() + timeout_seconds
        self.has_untracked_access = False

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if time.monotonic() > self._deadline and time.thread_time() > self._cpu_deadline:
            raise TimeoutError("the patient exceeded the time limit")
        keywords = restore_keywords(function, keywords)
        for argument in (*arguments, *keywords.values()):
            for value in argument if isinstance(argument, list | tuple) else (argument,):
                if id(value) in self._stale_names:
                    raise ValueError(
                        f"parameter {self._stale_names[id(value)]!r} is used through a reference from outside the "
                        "model, which would not have the study's weights: access it through self in forward"
                    )
        self.has_untracked_access |= function in _UNTRACKED_ACCESSORS
        if self._tracker is not None:
            self._tracker.record_function(function, arguments)
        if function is torch.autograd.backward:
            with self:
                return redispatch_function(function, types, arguments, keywords)  # type: ignore[no-untyped-call]
        return function(*arguments, **keywords)


def _copy_rows(tensor: torch.Tensor, is_selected: torch.Tensor) -> torch.Tensor:
    """Copy all of a tensor whose dimension 0 is not the row. A sparse tensor does not support a boolean index."""
    if tensor.shape[:1] != is_selected.shape:
        return tensor.clone()
    return tensor.index_select(0, is_selected.nonzero()[:, 0].to(tensor.device))


class SequentialRunner:
    def __init__(self, replica: Replica) -> None:
        self.replica = replica
        self.device = next(iter(replica.parameters.values())).device
        # In evaluation, it finds the rows that the loss function must not receive.
        self.reader: PredictionReader | None = None
        self.joiner = RowJoiner()
        # It receives each training loss before the backward pass.
        self.observe_loss: Callable[[torch.Tensor], object] | None = None

    def run_patient(
        self,
        parts: Sequence[Rows],
        seed: int = 0,
        timeout_seconds: float = math.inf,
        mode: TorchFunctionMode | ConstantTracker | None = None,
    ) -> PatientResult:
        """Compute one patient's result. With `mode`, run only the forward pass, under that mode."""
        replica = self.replica
        with replica.isolate_call(seed):
            guard = _Guard(replica.stale_names, timeout_seconds, mode if isinstance(mode, ConstantTracker) else None)
            try:
                with guard:
                    loss, calls, is_loss_split = self._run_passes(parts, mode)
            finally:
                replica.has_untracked_access = guard.has_untracked_access
            gradients = [item.grad for item in replica.parameters.values()]
            return PatientResult(loss.detach(), calls, gradients, is_loss_split)

    def _run_passes(
        self, parts: Sequence[Rows], mode: TorchFunctionMode | ConstantTracker | None
    ) -> tuple[torch.Tensor, list[LossCall], bool]:
        """The loss is that of the parts' joined outputs or, if it needs a placeholder, the mean of their losses."""
        with mode or nullcontext():
            copies = (part.copy_pair(self.device) for part in parts)
            pairs = [(self.replica.call_model(inputs), targets) for inputs, targets in copies]
            row_counts = [part.row_count for part in parts]
            self.joiner.record_call(pairs[0], row_counts[0], mode if isinstance(mode, ConstantTracker) else None)
            joined_result = self._compute_joined_loss(pairs, sum(row_counts)) if len(pairs) > 1 else None
            loss, calls = joined_result or self._compute_mean_loss(pairs, row_counts)
        # A checkpoint would be recomputed without `mode`, and so possibly with other operators.
        if self.replica.is_training and mode is None:
            if self.observe_loss is not None:
                self.observe_loss(loss)
            # Reentrant activation checkpointing does not support torch.autograd.grad.
            torch.autograd.backward(loss)
        return loss, calls, len(pairs) > 1 and joined_result is None

    def _compute_joined_loss(self, pairs: Sequence[Any], row_count: int) -> tuple[torch.Tensor, list[LossCall]] | None:
        """Return None unless one call of the loss function can cover `pairs`."""
        pair = self.joiner.join_pairs(pairs)
        if isinstance(pair[0], Placeholder):
            return None
        placeholders = [leaf for leaf in tree_leaves(pair) if isinstance(leaf, Placeholder)]
        with suppress(Exception):  # The loss function may accept only one row.
            result = self._compute_mean_loss([pair], [row_count])
            if not any(leaf.is_used for leaf in placeholders):
                return result
        return None

    def _compute_mean_loss(
        self, pairs: Sequence[Any], row_counts: Sequence[int]
    ) -> tuple[torch.Tensor, list[LossCall]]:
        calls = [
            LossCall(*tree_map_only(is_regular_tensor, torch.clone, pair), row_count)  # type: ignore[call-arg]
            for pair, row_count in zip(pairs, row_counts, strict=True)
            if not self.replica.is_training
        ]
        results = map(self._compute_loss, pairs, row_counts)
        losses = [item for item in results if item is not None] or [torch.zeros(())]
        return losses[0] if len(losses) == 1 else torch.stack(losses).mean(), calls

    def _compute_loss(self, pair: Any, row_count: int) -> torch.Tensor | None:
        """In evaluation, omit unlabeled rows unless all rows have a finite loss. Return None if none has a label."""
        if self.reader is None or not (is_omitted := self.reader.find_omitted_rows(pair[1], row_count)).any():
            return self.replica.compute_loss(*pair)
        if is_omitted.all():
            return None
        if not self.reader.can_omit_rows(pair[0]):
            return self.replica.compute_loss(*pair)
        # Copy the rows before the loss function could modify them.
        labeled = tree_map_only(is_regular_tensor, lambda item: _copy_rows(item, ~is_omitted), pair)
        if not self.reader.find_excluded_rows(pair[1], row_count).any():
            with suppress(Exception):
                if (loss := self.replica.compute_loss(*pair)).isfinite():
                    return loss
        return self.replica.compute_loss(*labeled)
