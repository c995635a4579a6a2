"""A private copy of the caller's model and loss function, which keeps no state between calls."""

import copy
import inspect
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from types import CellType, CodeType, FunctionType
from typing import Any

import torch
from torch import nn

from pomona._weights import Tensors, split_tensors, unwrap_module, walk_modules

LossFunction = Callable[[Any, Any], torch.Tensor]

_HOOK_ATTRIBUTES = ("_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks")
_INTERNAL_ATTRIBUTES = vars(nn.Module()).keys() - {"_parameters", "_buffers"}


class StateSnapshot:
    """A context manager that restores modules' attributes and buffers, so that no record reaches the next call."""

    def __init__(self, modules: Sequence[nn.Module]) -> None:
        containers: list[Any] = [vars(module) for module in modules]
        containers += [
            value
            for module in modules
            for name, value in vars(module).items()
            if isinstance(value, list | dict | set) and name not in _INTERNAL_ATTRIBUTES
        ]
        self._snapshots = [(container, copy.copy(container)) for container in containers]
        # Some kernels update a buffer without incrementing its version counter, so buffers are always restored.
        buffers = {
            id(value): value
            for module in modules
            for _, value in (*module._buffers.items(), *vars(module).items())
            if isinstance(value, torch.Tensor) and not isinstance(value, nn.Parameter)
        }
        self._buffer_snapshots = [(buffer, buffer.detach().clone()) for buffer in buffers.values()]

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        for container, snapshot in self._snapshots:
            container.clear()
            (container.extend if isinstance(container, list) else container.update)(snapshot)
        for buffer, value in self._buffer_snapshots:
            buffer.data = value.clone()


class Replica:
    """A deep copy of a model and its loss function. Only one thread may use it at a time.

    `substitutes` has tensors, by name, that the copy uses in place of copies of the model's own.
    """

    def __init__(
        self, model: nn.Module, loss_function: LossFunction, is_training: bool, substitutes: Tensors | None = None
    ) -> None:
        originals = [module for _, module in walk_modules(model)]
        trainable, frozen = split_tensors(model)
        tensors = trainable | frozen
        # deepcopy refuses a tensor with a gradient function, such as the weight that weight_norm caches.
        copies: dict[int, Any] = {
            id(value): value.detach().clone()
            for module in originals
            for value in vars(module).values()
            if isinstance(value, torch.Tensor) and not value.is_leaf
        }
        copies |= {id(tensors[name]): value for name, value in (substitutes or {}).items()}
        loss_copies: dict[int, Any] = {}
        try:
            with torch.no_grad():
                self.model, loss_copy = copy.deepcopy((originals[0], loss_function), copies)
                copy.deepcopy(loss_function, loss_copies)
        except Exception as error:
            raise ValueError(
                f"copy.deepcopy fails for the model or loss_function: remove the attribute that causes {error!r}"
            ) from error
        self.loss_function: LossFunction = _rebind_function(loss_copy, copies)
        self.loss_references_model = self.loss_function is not loss_copy or any(
            id(value) in loss_copies for value in (*originals, *tensors.values())
        )

        modules = [module for _, module in walk_modules(self.model)]
        for module in modules:
            _detach_module(module, copies)
        self.model.train(is_training)
        for original, module in zip(originals, modules, strict=True):
            module.training = module.training and original.training
        loss_modules = list(loss_copy.modules()) if isinstance(loss_copy, nn.Module) else []
        self.modules = [*self.model.modules(), *loss_modules]
        self.model_state, self.loss_state = StateSnapshot(list(self.model.modules())), StateSnapshot(loss_modules)

        own_tensors = {name: value for group in split_tensors(self.model) for name, value in group.items()}
        self.parameters = {name: own_tensors[name].requires_grad_() for name in trainable}
        self.frozen_tensors = {name: own_tensors[name] for name in frozen}
        self._signature = inspect.Signature()
        with suppress(ValueError):  # A TorchScript method has no signature.
            self._signature = inspect.signature(self.model.forward)

    def call_model(self, inputs: Any) -> Any:
        """Pass a dictionary as keywords and a sequence as positional arguments, if `forward` accepts them."""
        if isinstance(inputs, Mapping) and self._accepts_arguments((), inputs):
            return self.model(**inputs)
        if isinstance(inputs, list | tuple) and len(inputs) > 1 and self._accepts_arguments(inputs, {}):
            return self.model(*inputs)
        return self.model(inputs)

    def compute_loss(self, outputs: Any, targets: Any) -> torch.Tensor:
        return self.loss_function(outputs, targets).mean()

    def _accepts_arguments(self, arguments: Any, keywords: Any) -> bool:
        try:
            self._signature.bind(*arguments, **keywords)
        except TypeError:
            return False
        return True


def _detach_module(module: nn.Module, copies: dict[int, Any]) -> None:
    """Remove a copied module's wrappers, Opacus's hooks, and its functions' references to the original model."""
    for name, child in list(module._modules.items()):
        if child is not None and unwrap_module(child) is not child:
            module._modules[name] = unwrap_module(child)
    for attributes in (vars(module), *(getattr(module, name) for name in _HOOK_ATTRIBUTES)):
        for key, value in list(attributes.items()):
            function = getattr(value, "hook", value)
            source = getattr(getattr(function, "func", function), "__module__", None) or ""
            if attributes is not vars(module) and source.startswith("opacus."):
                del attributes[key]
            else:
                attributes[key] = _rebind_function(value, copies)
    if isinstance(module, nn.TransformerEncoder):
        # This inference path zeroes the outputs at padded positions, unlike training, and vmap does not support it.
        module.use_nested_tensor = False


def _rebind_function(function: Any, copies: dict[int, Any], callers: tuple[Any, ...] = ()) -> Any:
    """Return `function` with each closure variable, global and default that is in `copies` replaced by its copy.

    deepcopy returns a function as it is, so a lambda would otherwise keep using the caller's model.
    """
    if not isinstance(function, FunctionType) or function in callers:
        return function

    def find_copy(value: Any) -> Any:
        if isinstance(value, FunctionType) and value.__module__ == function.__module__:
            return _rebind_function(value, copies, (*callers, function))
        return copies.get(id(value), value)

    def find_replacements(values: Mapping[Any, Any]) -> dict[Any, Any]:
        return {key: copied for key, value in values.items() if (copied := find_copy(value)) is not value}

    cells, defaults, contents = function.__closure__ or (), function.__defaults__ or (), {}
    for index, cell in enumerate(cells):
        with suppress(ValueError):  # The cell is empty.
            contents[index] = cell.cell_contents
    names = collect_names(function.__code__) & function.__globals__.keys()
    new_globals = find_replacements({name: function.__globals__[name] for name in names})
    new_contents, new_defaults = find_replacements(contents), find_replacements(dict(enumerate(defaults)))
    if not (new_globals or new_contents or new_defaults):
        return function
    rebound = FunctionType(
        function.__code__,
        function.__globals__ | new_globals if new_globals else function.__globals__,
        function.__name__,
        tuple(new_defaults.get(index, value) for index, value in enumerate(defaults)),
        tuple(CellType(new_contents[index]) if index in new_contents else cell for index, cell in enumerate(cells)),
    )
    rebound.__kwdefaults__ = function.__kwdefaults__
    return rebound


def collect_names(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(collect_names(item) for item in code.co_consts if isinstance(item, CodeType)))
