"""Calls the caller's model and loss function with a round's weights, and with the same state for every patient.

The calls use a deep copy if that is equivalent. It is not if a closure or a global variable references the original,
or if a tensor has hooks. The calls then use the caller's own objects, which are restored after each one.
"""

import copy
import inspect
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.nn.utils import parametrize
from torch.overrides import TorchFunctionMode

from pomona._keywords import restore_keywords
from pomona._randomness import global_generator_lock, seed_generators
from pomona._references import GENERATOR_TYPES, ObjectGraph
from pomona._state import StateSnapshot, has_plain_storage
from pomona._weights import Tensors, _create_address_array, share_memory, split_tensors, unwrap_module, walk_modules

LossFunction = Callable[[Any, Any], torch.Tensor]

_HOOK_ATTRIBUTES = ("_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks")


class _CallDetector(TorchFunctionMode):
    has_call = False

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        self.has_call = True
        return function(*arguments, **restore_keywords(function, keywords))


class Replica:
    """Call `set_weights`, then use `isolate_call` for each patient, and then call `release_weights`."""

    def __init__(
        self, model: nn.Module, loss_function: LossFunction, is_training: bool, datasets: Sequence[object]
    ) -> None:
        self.is_training = is_training
        # Like a Dataset, a list of items is not state. Any other object may also hold the loss function's state.
        self._item_lists = [dataset for dataset in datasets if type(dataset) in (list, tuple)]
        # Another thread's trainer may be using the same model.
        with global_generator_lock:
            copies = _copy_objects(unwrap_module(model), loss_function, self._item_lists)
            self.model, self.loss_function = copies or (unwrap_module(model), loss_function)
            self.parameters, self.frozen_tensors = split_tensors(self.model)
            # The names of the parameters that do not get the round's weights, by id.
            self.stale_names = {id(value): name for name, value in split_tensors(model)[0].items() if copies}
        self._is_copy = copies is not None
        self._snapshots: list[StateSnapshot] = []
        # A caller of `isolate_call` clears it if the call cannot have written a tensor outside its version counter.
        self.has_untracked_access = True
        self.signature = inspect.Signature()
        with suppress(ValueError):  # A TorchScript method has no signature.
            self.signature = inspect.signature(self.model.forward)

    def set_weights(self, weights: Tensors) -> None:
        self.release_weights()
        with seed_generators(0), _clear_weight_caches():
            initial_state = StateSnapshot(ObjectGraph([self.model, self.loss_function], self._item_lists))
            try:
                self._prepare_model(weights)
                graph = ObjectGraph([self.model, self.loss_function], self._item_lists)
                self.has_derived_state |= _has_array_alias(graph, self.parameters)
                self.tensors: list[torch.Tensor] = graph.select_instances(torch.Tensor)
                generators = graph.select_instances(GENERATOR_TYPES)
                self.generators = [item for item in generators if item is not torch.default_generator]
                self._snapshots = [initial_state, StateSnapshot(graph, initial_state)]
            finally:
                if not self._is_copy:
                    initial_state.restore_state(True)

    def iterate_objects(self) -> Iterator[Any]:
        """Yield every object whose state is restored after a call."""
        yield from ObjectGraph([self.model, self.loss_function], self._item_lists).objects.values()

    def release_weights(self) -> None:
        if self._snapshots and self._is_copy:
            with global_generator_lock:
                self._snapshots[0].restore_state(False)
        self._snapshots = []

    def _prepare_model(self, weights: Tensors) -> None:
        modules = [module for _, module in walk_modules(self.model)]
        evaluation_modules = [module for module in modules if not module.training]
        for module in modules:
            _remove_wrappers(module)
        # A module may merge its weights in eval(), as a low-rank adapter does, and must first undo an earlier merge.
        self.model.train()
        for name, parameter in self.parameters.items():
            parameter.data.copy_(weights[name])
            parameter.grad = None
        with _CallDetector() as detector:
            self.model.train(self.is_training)
        # Whether any other state may depend on the weights.
        self.has_derived_state: bool = detector.has_call
        for module in evaluation_modules:
            module.training = False

    @contextmanager
    def isolate_call(self, seed: int) -> Iterator[None]:
        """Provide the round's weights and the random streams of `seed`, and undo every change on exit."""
        initial_state, round_state = self._snapshots
        with (
            seed_generators(seed, self.generators),
            torch.set_grad_enabled(self.is_training),
            _disable_compilation(),
            _clear_weight_caches(),
        ):
            self.has_untracked_access = True
            try:
                if not self._is_copy:
                    round_state.restore_state(False)
                yield
            finally:
                try:
                    round_state.restore_state(self.has_untracked_access)
                except Exception as error:
                    raise RestorationError(
                        f"the state of the model or loss_function cannot be restored ({type(error).__name__}): assign "
                        "a new value to an attribute instead of modifying its object in place"
                    ) from error
                finally:
                    if not self._is_copy:
                        initial_state.restore_state(False)

    def run_empty_call(self) -> None:
        """Do the work that isolation adds to every call."""
        with self.isolate_call(0):
            self.has_untracked_access = False

    def call_model(self, inputs: Any) -> Any:
        """Pass a dictionary as keywords and a sequence as positional arguments, if `forward` accepts them."""
        if isinstance(inputs, Mapping) and self.accepts_arguments((), inputs):
            return self.model(**inputs)
        if isinstance(inputs, list | tuple) and len(inputs) > 1 and self.accepts_arguments(inputs, {}):
            return self.model(*inputs)
        return self.model(inputs)

    def compute_loss(self, outputs: Any, targets: Any) -> torch.Tensor:
        return self.loss_function(outputs, targets).mean()

    def accepts_arguments(self, arguments: Any, keywords: Any) -> bool:
        try:
            self.signature.bind(*arguments, **keywords)
        except TypeError:
            return False
        return True


class RestorationError(ValueError):
    """A call has left state that could reach the next patient, so its process must compute no further one."""


def has_gradient_hooks(tensor: torch.Tensor) -> bool:
    return bool(tensor._backward_hooks or tensor._post_accumulate_grad_hooks)


def _has_array_alias(graph: ObjectGraph, parameters: Tensors) -> bool:
    """Return whether a NumPy array of `graph` may share memory with one of `parameters`."""
    views = [_create_address_array(item) for item in parameters.values() if has_plain_storage(item) and item.numel()]
    return any(np.may_share_memory(array, view) for array in graph.select_instances(np.ndarray) for view in views)


def _copy_objects(
    model: nn.Module, loss_function: LossFunction, item_lists: Sequence[object]
) -> tuple[nn.Module, LossFunction] | None:
    """Return None unless a deep copy is equivalent to the originals."""
    graph, parameters = ObjectGraph([model, loss_function], item_lists), split_tensors(model)[0]
    if _has_array_alias(graph, parameters):
        return None
    tensors = graph.select_instances(torch.Tensor)
    parameter_ids = set(map(id, parameters.values()))
    for tensor in tensors:
        # deepcopy omits a tensor's hooks and a parameter's attributes, and separates a parameter from its aliases.
        is_alias = id(tensor) not in parameter_ids and any(share_memory(tensor, item) for item in parameters.values())
        if is_alias or has_gradient_hooks(tensor) or (isinstance(tensor, nn.Parameter) and vars(tensor)):
            return None
    # deepcopy refuses a tensor with a gradient function, such as the weight that weight_norm caches.
    copies: dict[int, Any] = {id(tensor): tensor.detach().clone() for tensor in tensors if not tensor.is_leaf}
    copies |= {id(items): items for items in item_lists}
    try:
        with torch.no_grad():
            result = copy.deepcopy((model, loss_function), copies)
    except Exception:
        return None
    has_same_names = list(split_tensors(result[0])[0]) == list(parameters)
    return result if has_same_names and copies.keys().isdisjoint(ObjectGraph(result, item_lists).objects) else None


@contextmanager
def _clear_weight_caches() -> Iterator[None]:
    """An enclosing block of torch.autocast or parametrize.cached keeps functions of the weights until it ends."""
    torch.clear_autocast_cache()
    parametrize._cache.clear()
    try:
        yield
    finally:
        torch.clear_autocast_cache()
        parametrize._cache.clear()


def _disable_compilation() -> AbstractContextManager[object]:
    """torch.compile selects a function's kernels, and so their rounding, from the shapes of earlier patients."""
    return torch.compiler.set_stance("force_eager") if "torch._dynamo" in sys.modules else nullcontext()


def _remove_wrappers(module: nn.Module) -> None:
    """Unwrap a module's children, and remove its compiled call and Opacus's hooks."""
    for name, child in list(module._modules.items()):
        if child is not None and unwrap_module(child) is not child:
            module._modules[name] = unwrap_module(child)
    vars(module).pop("_compiled_call_impl", None)
    for hooks in (getattr(module, name) for name in _HOOK_ATTRIBUTES):
        for key, value in list(hooks.items()):
            function = getattr(value, "hook", value)
            if (getattr(getattr(function, "func", function), "__module__", None) or "").startswith("opacus."):
                del hooks[key]
    if isinstance(module, nn.TransformerEncoder):
        # This inference path zeroes the outputs at padded positions, unlike training.
        module.use_nested_tensor = False
