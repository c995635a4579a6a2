"""Records a plain call for a fictitious patient as a program of allowlisted operations.

No such operation passes a value of a record or of a weight to Python. So the call would run the same operations for any
patient with those shapes and strides, and a batch runs the program instead of the caller's code.
"""

import dis
import inspect
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cache, cached_property, partial
from types import CodeType
from typing import Any, NamedTuple

import numpy as np
import torch
from torch._C._functorch import maybe_current_level
from torch.autograd.graph import disable_saved_tensors_hooks
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import TreeSpec, tree_flatten, tree_leaves

from pomona._allowlist import (
    ALLOWLIST,
    METADATA_FUNCTIONS,
    PARTIAL_FUNCTIONS,
    READING_FUNCTIONS,
    Call,
    VectorizationError,
)
from pomona._decompositions import call_decomposed, is_fused
from pomona._isolation import PatientRunner, call_with_strides, restore_keywords
from pomona._patients import copy_patient
from pomona._randomness import detect_entropy_use, hash_generators
from pomona._state import has_plain_storage
from pomona._weights import share_memory

_DTYPES = (torch.float32, torch.float64, torch.int64, torch.int32, torch.int16, torch.int8, torch.uint8, torch.bool)
_TRUSTED_PATHS = tuple(os.path.dirname(path) + os.sep for path in (torch.__file__, __file__))
_LITERAL_TYPES = (type(None), type(...), int, float, str, np.number, torch.dtype, torch.device, torch.Size)


@dataclass(frozen=True)
class Value:
    """A tensor of a program, which is never modified."""

    index: int
    shape: torch.Size
    dtype: torch.dtype


class Operation(NamedTuple):
    # Each tensor among its arguments is a Value.
    call: Call
    results: list[Value]
    is_grad_enabled: bool


@dataclass
class Program:
    """Its inputs are the trainable parameters, and then the tensors of one patient."""

    inputs: list[Value] = field(default_factory=list)
    constants: dict[Value, torch.Tensor] = field(default_factory=dict)
    operations: list[Operation] = field(default_factory=list)
    outputs: list[Value] = field(default_factory=list)
    output_structure: TreeSpec | None = None
    # The memory that one patient's forward pass allocates.
    activation_bytes: int = 0

    @cached_property
    def expired_indexes(self) -> list[list[int]]:
        """For each operation, the indexes of the values that no later one needs."""
        needed_indexes, expired_indexes = {value.index for value in self.outputs}, []
        for call, results, _ in reversed(self.operations):
            leaves = tree_leaves((call.arguments, call.keywords, results))
            indexes = {leaf.index for leaf in leaves if isinstance(leaf, Value)}
            expired_indexes.append(list(indexes - needed_indexes))
            needed_indexes |= indexes
        return expired_indexes[::-1]


def map_arguments(function: Callable[[Any], Any], value: Any) -> Any:
    """Apply `function` to the leaves of nested lists, tuples and dictionaries. A torch.Size is a leaf."""
    if type(value) in (list, tuple):
        return type(value)([map_arguments(function, item) for item in value])
    if type(value) is dict:
        return {key: map_arguments(function, item) for key, item in value.items()}
    return function(value)


class _Binding(NamedTuple):
    """The Value that a tensor has as long as its version and its gradient function are these."""

    tensor: torch.Tensor
    version: int
    gradient_function: object
    value: Value


class KernelMode(TorchDispatchMode):  # type: ignore[no-untyped-call]
    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # True would import torch._dynamo, which takes seconds.


class _DispatchMonitor(KernelMode):  # type: ignore[no-untyped-call]
    """Detects a kernel that no recorded call started, as those of TorchScript or of an extension."""

    def __init__(self, tracer: "_Tracer") -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._tracer = tracer

    def __torch_dispatch__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if self._tracer.call_depth == 0:
            self._tracer.rejections.append(f"{function} runs outside a function of PyTorch's Python interface")
        return function(*arguments, **keywords or {})


class _Tracer(TorchFunctionMode):
    """Records one program. A rejection counts even if the caller handles the exception."""

    def __init__(self, inputs: Sequence[torch.Tensor], constants: dict[int, torch.Tensor], state: set[Any]) -> None:
        super().__init__()
        self._constants, self._state_storages = constants, state
        self._bindings: dict[int, _Binding] = {}
        self._value_count, self.call_depth = 0, 0
        self.rejections: list[str] = []
        self.program = Program([self._create_value(tensor) for tensor in inputs])
        # The values that depend on no input.
        self._fixed_values: set[Value] = set()

    def record_call(self, function: Callable[..., Any], *arguments: Any) -> Program:
        try:
            with disable_saved_tensors_hooks("activation checkpointing is used"), _DispatchMonitor(self), self:
                result = function(*arguments)
        finally:
            if self.rejections:
                raise VectorizationError(self.rejections[0])
        leaves, self.program.output_structure = tree_flatten(result)
        self.program.outputs = [self._find_value(leaf) for leaf in leaves]
        storages = {binding.tensor.untyped_storage() for binding in self._bindings.values()} - self._state_storages
        self.program.activation_bytes = sum(storage.nbytes() for storage in storages)
        return self.program

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        keywords = restore_keywords(function, keywords)
        if self.rejections or function in METADATA_FUNCTIONS:
            return function(*arguments, **keywords)
        self.call_depth += 1
        try:
            return self._trace_function(function, types, arguments, keywords)
        except Exception as error:
            name = getattr(function, "__name__", "")
            name = function.__self__.__name__ if name in ("__get__", "__set__") else name
            is_rejection = isinstance(error, VectorizationError)
            self.rejections.append(f"{name} {error}" if is_rejection else f"{name} has unsupported arguments")
            raise
        finally:
            self.call_depth -= 1

    def _trace_function(self, function: Any, types: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
        if torch.is_autocast_enabled("cpu") or torch.is_inference_mode_enabled() or maybe_current_level() is not None:
            raise VectorizationError("runs under autocast, inference_mode or a torch.func transform")
        if is_fused(function):
            return self._trace_fused_function(function, types, arguments, keywords)
        if function in READING_FUNCTIONS:
            if self._find_value(arguments[0]) not in self._fixed_values:
                raise VectorizationError("passes a value of a record or of a weight to Python")
            return function(*arguments, **keywords)
        if (entry := ALLOWLIST.get(function)) is None or keywords.get("out") is not None:
            raise VectorizationError("is not on the allowlist of batched operations")
        tensors = [leaf for leaf in tree_leaves((arguments, keywords)) if isinstance(leaf, torch.Tensor)]
        values, versions = {id(item): self._find_value(item) for item in tensors}, [item._version for item in tensors]
        result = function(*arguments, **keywords)

        # An in-place operation gives its target a new Value. Its aliases have the old version, so they become invalid.
        is_in_place = entry.is_in_place or keywords.get("inplace")
        if is_in_place and result.untyped_storage() in self._state_storages:
            raise VectorizationError("modifies a tensor of the model")
        if not is_in_place and versions != [item._version for item in tensors]:
            raise VectorizationError("modifies an operand")
        options = {name: value for name, value in keywords.items() if name not in ("inplace", "out")}
        try:
            call = entry.bind_call(entry.function, result, *arguments, **options)
        except VectorizationError as error:
            raise VectorizationError(f"has {error}") from None
        # A binder replaces sizes by the result's shape, which must not depend on a tensor's value.
        operand_count = sum(isinstance(leaf, torch.Tensor) for leaf in tree_leaves((call.arguments, call.keywords)))
        if operand_count + entry.count_templates(arguments) != len(tensors):
            raise VectorizationError("has a tensor in place of a number")
        self._record_operation(call, values, list(result) if isinstance(result, Sequence) else [result])
        return result

    def _trace_fused_function(self, function: Any, types: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
        """The caller gets the fused operator's own result, whose strides determine what later calls alias."""
        decomposed = call_decomposed(self, function, types, arguments, keywords)
        if decomposed is NotImplemented:
            raise VectorizationError("has unsupported arguments")
        result = function(*arguments, **keywords)
        for tensor, equivalent in zip(tree_leaves(result), tree_leaves(decomposed), strict=True):
            if tensor is not None:
                if (tensor.shape, tensor.dtype) != (equivalent.shape, equivalent.dtype):
                    raise VectorizationError("has unsupported arguments")
                self._bind_value(tensor, self._find_value(equivalent))
        return result

    def _record_operation(self, call: Call, values: dict[int, Value], results: list[torch.Tensor]) -> None:
        operands = []

        def convert_argument(argument: Any) -> Any:
            if isinstance(argument, torch.Tensor):
                operands.append(values[id(argument)])
                return operands[-1]
            parts = (argument.start, argument.stop, argument.step) if isinstance(argument, slice) else (argument,)
            if not all(isinstance(part, _LITERAL_TYPES) for part in parts):
                raise VectorizationError(f"has an argument of type {type(argument).__name__}")
            return argument

        arguments, keywords = map_arguments(convert_argument, (call.arguments, call.keywords))
        if not torch.is_grad_enabled() and any(
            item.requires_grad and (item.grad_fn is not None or id(item) in values) for item in results
        ):
            raise VectorizationError("returns a tensor with a gradient under no_grad")
        if call.function in PARTIAL_FUNCTIONS and _has_exception_handler():
            raise VectorizationError("may raise an exception that the caller handles")
        outputs = [self._create_value(tensor) for tensor in results]
        if self._fixed_values.issuperset(operands) and call.function is not torch.nn.functional.dropout:
            self._fixed_values.update(outputs)
        call = call._replace(arguments=arguments, keywords=keywords)
        self.program.operations.append(Operation(call, outputs, torch.is_grad_enabled()))

    def _create_value(self, tensor: torch.Tensor) -> Value:
        if not (has_plain_storage(tensor) and tensor.is_cpu and tensor.dtype in _DTYPES and tensor.numel()):
            raise VectorizationError(f"uses a tensor that is empty, sparse, not on the CPU or of dtype {tensor.dtype}")
        self._value_count += 1
        return self._bind_value(tensor, Value(self._value_count - 1, tensor.shape, tensor.dtype))

    def _bind_value(self, tensor: torch.Tensor, value: Value) -> Value:
        self._bindings[id(tensor)] = _Binding(tensor, tensor._version, tensor.grad_fn, value)
        return value

    def _find_value(self, tensor: torch.Tensor) -> Value:
        if id(tensor) not in self._bindings:
            if id(tensor) not in self._constants:
                raise VectorizationError("uses a tensor that is no argument, no constant and no result of its own call")
            self._fixed_values.add(value := self._create_value(tensor))
            self.program.constants[value] = self._constants[id(tensor)]
        binding = self._bindings[id(tensor)]
        if tensor._version != binding.version:
            raise VectorizationError("uses a tensor that was modified through a view")
        if tensor.grad_fn is not binding.gradient_function:
            raise VectorizationError("uses the result of a custom autograd function or of a backward hook")
        return binding.value


def _has_exception_handler() -> bool:
    """Return whether a function that the tracer has called has a try statement or is in a with block.

    Only PyTorch's functions and this package's are known to pass such an exception on.
    """
    frame = inspect.currentframe()
    while frame is not None and frame.f_code is not _Tracer.record_call.__code__:
        is_trusted = frame.f_code.co_filename.startswith(_TRUSTED_PATHS)
        if not is_trusted and _may_handle_exception(frame.f_code, frame.f_lasti):
            return True
        frame = frame.f_back
    return False


@cache
def _may_handle_exception(code: CodeType, offset: int) -> bool:
    bytecode: Any = dis.Bytecode(code)
    names = [instruction.opname for instruction in bytecode]
    with_count = names.count("WITH_EXCEPT_START")
    is_covered = any(entry.start <= offset < entry.end for entry in bytecode.exception_entries)
    return names.count("PUSH_EXC_INFO") > with_count or (with_count > 0 and is_covered)


class CallTracer:
    """Traces the loss, or else the metrics, of a runner that has weights."""

    def __init__(self, runner: PatientRunner, is_training: bool) -> None:
        self._runner, self._is_training, self._mode = runner, is_training, runner.modes[is_training]
        parameters = runner.parameters.values()
        with runner.isolate_call(is_training, 0):
            if self._mode.has_derived_state:
                raise VectorizationError(
                    "a module's train() or eval() uses tensors, or a NumPy array views a parameter"
                )
            if any(item._backward_hooks or item._post_accumulate_grad_hooks for item in parameters):
                raise VectorizationError("a parameter has a gradient hook")
            tensors = [tensor for tensor in self._mode.tensors if has_plain_storage(tensor)]
            self._storages = {tensor.untyped_storage() for tensor in tensors}
            self._constants = {
                id(tensor): tensor.detach().clone()
                for tensor in tensors
                if tensor.is_leaf and not any(share_memory(tensor, parameter) for parameter in parameters)
            }

    def trace_call(self, example: Any) -> Program:
        """Raise an exception, usually VectorizationError, unless a batch can compute patients like `example`."""
        return call_with_strides(partial(self._trace_copy, example), example)

    def _trace_copy(self, example: Any, keeps_strides: bool) -> Program:
        runner, is_training = self._runner, self._is_training
        with runner.isolate_call(is_training, 0):
            if detect_entropy_use(lambda: runner.call_function(is_training, copy_patient(example, keeps_strides))):
                raise VectorizationError("the model or the loss creates a random generator without a seed")
        with runner.isolate_call(is_training, 0):
            digest, patient = hash_generators(self._mode.generators), copy_patient(example, keeps_strides)
            tracer = _Tracer([*runner.parameters.values(), *tree_leaves(patient)], self._constants, self._storages)
            program = tracer.record_call(runner.call_function, is_training, patient)
            if hash_generators(self._mode.generators) != digest:
                raise VectorizationError("the model or the loss uses a random generator of NumPy or Python")
        return program
