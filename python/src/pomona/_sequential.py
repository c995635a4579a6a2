"""Computes one patient at a time with plain autograd. This supports every model, and defines the expected result."""

import math
import time
from collections.abc import Sequence
from contextlib import nullcontext
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves, tree_map

from pomona._generators import find_generators
from pomona._randomness import seed_generators
from pomona._replica import LossFunction, Replica
from pomona._rows import Rows
from pomona._weights import Tensors, split_tensors

# These return an alias through which a write does not increment the tensor's version counter.
_DATA_DESCRIPTOR: Any = torch.Tensor.data
_UNTRACKED_ACCESSORS = (_DATA_DESCRIPTOR.__get__, _DATA_DESCRIPTOR.__set__)


class PatientResult(NamedTuple):
    loss: torch.Tensor
    # The outputs and the targets of each call of the loss function.
    pairs: list[tuple[Any, Any]]
    # One for each trainable parameter. None is zero.
    gradients: list[torch.Tensor | None]


class _Guard(TorchFunctionMode):
    """Checks each PyTorch call of the model and the loss function."""

    def __init__(self, original_names: dict[int, str], timeout_seconds: float) -> None:
        super().__init__()
        self._original_names, self._deadline = original_names, time.monotonic() + timeout_seconds
        # A process that was only suspended must not lose a patient.
        self._cpu_deadline = time.thread_time() + timeout_seconds
        self.untracked_ids: set[int] = set()

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if time.monotonic() > self._deadline and time.thread_time() > self._cpu_deadline:
            raise TimeoutError("the patient exceeded the time limit")
        keywords = keywords or {}
        for argument in (*arguments, *keywords.values()):
            for value in argument if isinstance(argument, list | tuple) else (argument,):
                if id(value) in self._original_names:
                    raise ValueError(
                        f"parameter {self._original_names[id(value)]!r} is used through a reference from outside the "
                        "model, which would not have the study's weights: access it through self in forward"
                    )
        if function in _UNTRACKED_ACCESSORS:
            self.untracked_ids.add(id(arguments[0]))
        return function(*arguments, **keywords)


class SequentialRunner:
    """Runs a replica that has its own copy of every tensor, and restores each one that a call modifies."""

    def __init__(self, model: nn.Module, loss_function: LossFunction, is_training: bool) -> None:
        self.replica, self._is_training = Replica(model, loss_function, is_training), is_training
        self.generators = find_generators([*self.replica.modules, self.replica.loss_function])
        self.device = next(iter(self.replica.parameters.values())).device
        self.has_modified_parameters = False
        trainable, frozen = split_tensors(model)
        self._original_names = {id(parameter): name for name, parameter in trainable.items()}
        self._values = {name: value.detach() for name, value in frozen.items() if isinstance(value, nn.Parameter)}
        self._tensors = self.replica.parameters | {name: self.replica.frozen_tensors[name] for name in self._values}

    def set_weights(self, weights: Tensors) -> None:
        self._values |= weights
        for name in weights:
            self._restore_parameter(name)

    def _restore_parameter(self, name: str) -> None:
        self._tensors[name].data = self._values[name].to(self._tensors[name].device, copy=True)

    def run_patient(
        self,
        parts: Sequence[Rows],
        seed: int = 0,
        timeout_seconds: float = math.inf,
        mode: TorchFunctionMode | None = None,
    ) -> PatientResult:
        """Compute one patient's result. `mode` is active during the forward pass."""
        versions = [tensor._version for tensor in self._tensors.values()]
        with (
            seed_generators(seed, self.generators),
            self.replica.model_state,
            self.replica.loss_state,
            torch.set_grad_enabled(self._is_training),
        ):
            guard = _Guard(self._original_names, timeout_seconds)
            try:
                with guard, mode or nullcontext():
                    loss, pairs = self._compute_loss(parts)
                if self._is_training:
                    # Reentrant activation checkpointing does not support torch.autograd.grad.
                    torch.autograd.backward(loss)
                return PatientResult(loss.detach(), pairs, [item.grad for item in self.replica.parameters.values()])
            finally:
                for (name, tensor), version in zip(self._tensors.items(), versions, strict=True):
                    tensor.grad = None
                    if tensor._version != version or id(tensor) in guard.untracked_ids:
                        self.has_modified_parameters = True
                        self._restore_parameter(name)

    def _compute_loss(self, parts: Sequence[Rows]) -> tuple[torch.Tensor, list[tuple[Any, Any]]]:
        """Return the loss of the parts' concatenated outputs or, if their shapes differ, the mean of their losses."""
        copies = (part.copy_pair(self.device) for part in parts)
        pairs = [(self.replica.call_model(inputs), targets) for inputs, targets in copies]
        if len(pairs) > 1 and _can_concatenate(pairs):
            pairs = [tree_map(lambda *tensors: torch.cat(tensors), *pairs)]
        losses = [self.replica.compute_loss(*pair) for pair in pairs]
        return losses[0] if len(losses) == 1 else torch.stack(losses).mean(), pairs


def _can_concatenate(trees: Sequence[Any]) -> bool:
    return all(
        isinstance(leaf, torch.Tensor) and leaf.ndim > 0 and leaf.shape[1:] == leaves[0].shape[1:]
        for leaves in zip(*map(tree_leaves, trees), strict=True)
        for leaf in leaves
    )
