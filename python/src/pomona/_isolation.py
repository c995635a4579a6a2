"""Calls the caller's functions for one patient, with plain autograd. This defines the result of every round.

Every call starts from the same state and has its own random streams, so that no patient affects another. The calls
change the caller's own objects, so only a forked process may make them.
"""

import inspect
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.nn.utils import parametrize
from torch.overrides import TorchFunctionMode, redispatch_function

from pomona._patients import copy_patient, find_strides
from pomona._randomness import seed_generators
from pomona._references import GENERATOR_TYPES, ObjectGraph, find_patient_references
from pomona._state import StateSnapshot, has_plain_storage
from pomona._unsharing import unshare_memory
from pomona._weights import Tensors, _create_address_array, split_tensors, unwrap_module, walk_modules

# It maps the model and one patient to a result.
PatientFunction = Callable[[Any, Any], Any]
Result = TypeVar("Result")

_HOOK_ATTRIBUTES = ("_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks")
# These return an alias through which a write does not increment the tensor's version counter.
_DATA_DESCRIPTOR: Any = torch.Tensor.data
_UNTRACKED_ACCESSORS = {
    _DATA_DESCRIPTOR.__get__,
    _DATA_DESCRIPTOR.__set__,
    *(getattr(torch.Tensor, name) for name in ("__array__", "__dlpack__", "data_ptr", "numpy", "set_")),
    *(getattr(torch.Tensor, name) for name in ("storage", "untyped_storage")),
}
_ATTENTION_FUNCTIONS = {functional.scaled_dot_product_attention, functional.multi_head_attention_forward}
# The fused attention kernel rounds each query's logsumexp, mask included, to float32. Below this finite mask value, the
# gradient of a query whose keys are all masked is therefore imprecise, and at -1e9 it is wrong.
_MIN_FUSED_MASK_VALUE = -100


class RestorationError(ValueError):
    """A call has left state that could reach the next patient, so its process must compute no further one."""


class GradientResult(NamedTuple):
    loss: torch.Tensor
    # One for each trainable parameter. None is zero.
    gradients: list[torch.Tensor | None]


class ModeState(NamedTuple):
    """The objects that a call can reach, with a round's weights, in training mode or in evaluation mode."""

    snapshot: StateSnapshot
    tensors: list[torch.Tensor]
    generators: list[Any]
    # Whether state other than the parameters may depend on the weights.
    has_derived_state: bool
    # By ID.
    objects: dict[int, Any]
    # By the IDs of a patient's classes that `objects` lacks, the state that also covers those.
    extensions: dict[tuple[int, ...], "ModeState"]


def restore_keywords(function: Any, keywords: dict[str, Any] | None) -> dict[str, Any]:
    """Every TorchFunctionMode must call this, because PyTorch 2.13 does not pass it l1_loss's `weight`."""
    if function is functional.l1_loss:
        frame = inspect.currentframe()
        while frame is not None and frame.f_code is not function.__code__:
            frame = frame.f_back
        if frame is not None and (weight := frame.f_locals["weight"]) is not None:
            return (keywords or {}) | {"weight": weight}
    return keywords or {}


class _Monitor(TorchFunctionMode):
    """Observes each PyTorch call of the caller's code, also during a backward pass."""

    has_call = False
    # Whether a tensor may have been written without incrementing its version counter.
    has_untracked_access = False

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        keywords = restore_keywords(function, keywords)
        self.has_call = True
        self.has_untracked_access |= function in _UNTRACKED_ACCESSORS
        if function is torch.autograd.backward:
            with self:
                return redispatch_function(function, types, arguments, keywords)  # type: ignore[no-untyped-call]
        if function in _ATTENTION_FUNCTIONS:
            return _compute_precise_attention(function, arguments, keywords)
        return function(*arguments, **keywords)


def _compute_precise_attention(function: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
    is_layer = function is functional.multi_head_attention_forward
    masks = [keywords.get("attn_mask"), keywords.get("key_padding_mask"), *(() if is_layer else arguments[3:4])]
    masks = [mask for mask in masks if mask is not None and mask.is_floating_point()]
    if not any((mask.isfinite() & (mask < _MIN_FUSED_MASK_VALUE)).any() for mask in masks):
        return function(*arguments, **keywords)
    with sdpa_kernel(SDPBackend.MATH):
        result = function(*arguments, **keywords)
    if is_layer:
        return result
    with torch.no_grad():  # The caller may take a view that needs the strides of the default kernel's result.
        destination = torch.empty_like(function(*arguments, **keywords))
    return destination.copy_(result)


def call_with_strides(call: Callable[[bool], Result], patient: Any) -> Result:
    """Call with keeps_strides, because the strides decide which tensors a write reaches.

    If PyTorch refuses them, as `view` can, repeat the call without. Otherwise a function that accepts the contiguous
    examples could fail for every real patient, who would be charged.
    """
    try:
        return call(True)
    except RuntimeError:
        if not any(map(find_strides, find_patient_references(patient).tensors)):
            raise
    return call(False)


class PatientRunner:
    """Call `set_weights`, and then compute any number of patients."""

    def __init__(
        self,
        model: nn.Module,
        compute_loss: PatientFunction,
        compute_metrics: PatientFunction | None,
        records: Sequence[object],
        examples: Sequence[object] = (),
    ) -> None:
        """`records` are the containers of the patients' data, which is not state."""
        self.model, self.parameters = unwrap_module(model), split_tensors(model)[0]
        self._compute_loss, self._compute_metrics, self._records = compute_loss, compute_metrics, records
        self._example_roots = find_patient_references(list(examples)).shared
        self._initial_state: StateSnapshot | None = None
        # By is_training.
        self.modes: dict[bool, ModeState] = {}
        self._is_training = True
        # Whether a call has emptied a cache that later calls would otherwise find filled.
        self.has_lost_cache = False

    def find_objects(self, patient_roots: Sequence[object] = ()) -> ObjectGraph:
        """Return every object whose state is restored after a call for a patient who references `patient_roots`."""
        roots = self.model, self._compute_loss, self._compute_metrics, *self._example_roots, *patient_roots
        return ObjectGraph(roots, self._records)

    def set_weights(self, weights: Tensors, is_evaluation: bool) -> None:
        """Prepare for `compute_gradient` and, if `is_evaluation`, for `compute_metrics`."""
        self.weights = weights
        if self._initial_state is None:
            self._initial_state = StateSnapshot(self.find_objects())
        self._initial_state.restore_state(True)
        seed_generators(0)
        modules = [module for _, module in walk_modules(self.model)]
        evaluation_modules = [module for module in modules if not module.training]
        for module in modules:
            _remove_wrappers(module)
        # A module may merge its weights in eval(), as a low-rank adapter does, and must first undo an earlier merge.
        self.model.train()
        for name, parameter in self.parameters.items():
            parameter.data.copy_(weights[name])
            parameter.grad = None
        self.modes, snapshot = {}, self._initial_state
        for self._is_training in (True, False) if is_evaluation else (True,):
            with _Monitor() as monitor:
                self.model.train(self._is_training)
            for module in evaluation_modules:
                module.training = False
            graph = self.find_objects()
            mode = _save_mode(graph, snapshot, monitor.has_call or _has_array_alias(graph, self.parameters))
            self.modes[self._is_training], snapshot = mode, mode.snapshot

    def _extend_mode(self, mode: ModeState, shared_objects: Sequence[object]) -> ModeState:
        """Return a state that covers what one patient reaches. No other patient affects it, or can make it raise."""
        if not (roots := [item for item in shared_objects if id(item) not in mode.objects]):
            return mode
        if (extended := mode.extensions.get(key := tuple(map(id, roots)))) is None:
            unshare_memory((graph := self.find_objects(roots)).objects.values())
            extended = _save_mode(graph, mode.snapshot, mode.has_derived_state)
            if all(isinstance(item, type) for item in roots):  # Any other root may be that of a single patient.
                mode.extensions[key] = extended
        return extended

    @contextmanager
    def isolate_call(
        self,
        is_training: bool,
        seed: int,
        monitor: _Monitor | None = None,
        patient: Any = None,
        keeps_strides: bool = False,
    ) -> Iterator[Any]:
        """Provide the round's weights, the streams of `seed` and a copy of `patient`. Undo every change on exit."""
        mode = self.modes[is_training]
        if is_training != self._is_training:
            mode.snapshot.restore_state(False)
            self._is_training = is_training
        references = find_patient_references(patient)
        mode = self._extend_mode(mode, references.shared)
        seed_generators(seed, mode.generators)
        # An enclosing block of torch.autocast or parametrize.cached keeps functions of the weights until it ends.
        torch.clear_autocast_cache()
        parametrize._cache.clear()
        # torch.compile selects a function's kernels, and so their rounding, from the shapes of earlier patients.
        eager_mode = torch.compiler.set_stance("force_eager") if "torch._dynamo" in sys.modules else nullcontext()
        with torch.set_grad_enabled(is_training), eager_mode:
            try:
                patient = copy_patient(patient, keeps_strides)
                if references.generators:
                    seed_generators(seed, mode.generators + find_patient_references(patient).generators)
                with monitor or nullcontext():
                    yield patient
            finally:
                try:
                    is_complete = mode.snapshot.restore_state(monitor is None or monitor.has_untracked_access)
                    self.has_lost_cache |= not is_complete
                except Exception as error:
                    raise RestorationError(
                        f"the state of the model or the loss cannot be restored ({type(error).__name__}): assign a new "
                        "value to an attribute of a module instead of modifying its object in place"
                    ) from error

    def call_function(self, is_training: bool, patient: Any) -> Any:
        """Return the loss, or else the metrics. The caller must be inside `isolate_call`."""
        if not is_training:
            assert self._compute_metrics is not None
            return self._compute_metrics(self.model, patient)
        return convert_loss("the result of compute_loss", self._compute_loss(self.model, patient))

    def compute_gradient(self, patient: Any, seed: int = 0) -> GradientResult:
        return call_with_strides(partial(self._compute_gradient, patient, seed), patient)

    def _compute_gradient(self, patient: Any, seed: int, keeps_strides: bool) -> GradientResult:
        with self.isolate_call(True, seed, _Monitor(), patient, keeps_strides) as copied:
            if (loss := self.call_function(True, copied)).requires_grad:
                torch.autograd.backward(loss)  # Reentrant activation checkpointing does not support autograd.grad.
            return GradientResult(loss.clone(), [parameter.grad for parameter in self.parameters.values()])

    def compute_metrics(self, patient: Any, seed: int = 0) -> Tensors:
        return call_with_strides(partial(self._compute_metric_fields, patient, seed), patient)

    def _compute_metric_fields(self, patient: Any, seed: int, keeps_strides: bool) -> Tensors:
        with self.isolate_call(False, seed, _Monitor(), patient, keeps_strides) as copied:
            # A result may view state that is about to be restored.
            return {name: value.detach().clone() for name, value in self.call_function(False, copied).items()}


def _save_mode(graph: ObjectGraph, base: StateSnapshot, has_derived_state: bool) -> ModeState:
    generators = [item for item in graph.select_instances(GENERATOR_TYPES) if item is not torch.default_generator]
    tensors = graph.select_instances(torch.Tensor)
    return ModeState(StateSnapshot(graph, base), tensors, generators, has_derived_state, graph.objects, {})


def convert_loss(description: str, loss: object) -> torch.Tensor:
    """Return `loss` without dimensions, or raise an exception unless it has one value."""
    if not isinstance(loss, torch.Tensor):
        raise TypeError(f"{description} is a {type(loss).__name__}, expected a tensor with one value")
    if loss.numel() != 1:
        raise ValueError(f"{description} has shape {tuple(loss.shape)}, expected one value: take its mean() or sum()")
    return loss.reshape(()) if loss.ndim else loss


def _has_array_alias(graph: ObjectGraph, parameters: Tensors) -> bool:
    """Return whether a NumPy array of `graph` may share memory with one of `parameters`."""
    views = [_create_address_array(item) for item in parameters.values() if has_plain_storage(item) and item.numel()]
    return any(np.may_share_memory(array, view) for array in graph.select_instances(np.ndarray) for view in views)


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
