"""Runs a traced program under vmap, for a batch with one patient in each slot. No operation can mix the slots.

Each trainable parameter is expanded over the slots, so autograd alone would give its gradient for each slot. That is
correct for any use of a parameter, but slow for a large one. So linear layers, convolutions and embeddings instead run
once for the whole batch with the shared weight, and their per-slot gradients are derived from their inputs and their
output gradients.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch._C._functorch import _add_batch_dim, _remove_batch_dim, is_batchedtensor, maybe_current_level
from torch._functorch.pyfunctorch import temporarily_pop_interpreter_stack
from torch.autograd.graph import GradientEdge, get_gradient_edge
from torch.func import vmap
from torch.nn import functional
from torch.utils._pytree import tree_map, tree_unflatten

from pomona._allowlist import VectorizationError
from pomona._clipping import DeferredGradient, Gradient, SparseGradient
from pomona._gradient_forms import merge_gradients
from pomona._randomness import BatchStreams
from pomona._tracing import Program, Value, map_arguments
from pomona._weights import Tensors

# With a multiple of two SIMD vectors, no patient is in a kernel's scalar remainder loop. That loop rounds differently
# for so few values that a check would miss it, so a smaller batch is padded to this many slots.
MIN_SLOT_COUNT = 32
# Below this many multiplications for each slot, oneDNN's call overhead exceeds its gain. The choice ignores the batch
# size, so that all sizes round alike.
_MIN_ONEDNN_MULTIPLICATION_COUNT = 1 << 13
# A layer skips the padding only with this many outputs for each slot, so that the check of its rounding has enough.
_MIN_SKIPPING_OUTPUT_COUNT = 64
_HAS_ONEDNN = torch.backends.mkldnn.is_available() and torch.backends.cpu.get_cpu_capability() == "AVX512"  # type: ignore[no-untyped-call]


class SharedParameter(NamedTuple):
    name: str
    # The weight that all slots share. It requires a gradient, so that a layer's output always has one.
    value: torch.Tensor


class LayerCall(NamedTuple):
    """One use of a parameter, whose per-slot gradient is a function of the gradient at `output`."""

    name: str
    output: GradientEdge
    compute_gradient: Callable[[torch.Tensor], Gradient]


class Failure(NamedTuple):
    # The type of the exception that a plain call raises, and whether it does so, for each slot.
    cause: str
    has_failed: torch.Tensor


def _multiply_transposed(inputs: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None) -> torch.Tensor:
    result: torch.Tensor = torch.ops.mkldnn._linear_pointwise(inputs.contiguous(), weight, bias, "none", [], "")
    return result


class _OneDNNLinear(torch.autograd.Function):
    """`functional.linear` through oneDNN, which uses AVX-512 on processors where PyTorch's default BLAS does not."""

    @staticmethod
    def forward(context: Any, inputs: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None) -> torch.Tensor:
        context.weight = weight.detach().contiguous()
        return _multiply_transposed(inputs, context.weight, None if bias is None else bias.contiguous())

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor | None, None, None]:
        is_needed = context.needs_input_grad[0]
        return _multiply_transposed(gradients[0], context.weight.T, None) if is_needed else None, None, None


def _sum_rows(values: torch.Tensor) -> torch.Tensor:
    return values[:, 0] if values.shape[1] == 1 else values.sum(dim=1)


def _extract_patches(inputs: torch.Tensor, kernel_shape: Sequence[int], *options: Sequence[int]) -> torch.Tensor:
    """Return a view of a convolution's patches, with dimensions (row, *output position, *kernel position, channel)."""
    strides, paddings, dilations = options
    if any(paddings):
        inputs = functional.pad(inputs, [padding for padding in reversed(paddings) for _ in range(2)])
    # With the channels last, copying a patch reads long contiguous runs.
    inputs = inputs.movedim(1, -1).contiguous().movedim(-1, 1)
    for dimension, (size, stride, dilation) in enumerate(zip(kernel_shape, strides, dilations, strict=True), 2):
        inputs = inputs.unfold(dimension, (size - 1) * dilation + 1, stride)[..., ::dilation]
    return inputs.movedim(1, -1)


class ProgramInterpreter:
    """Create it inside vmap. A handler returns NotImplemented to leave a call to vmap.

    `parameters` is keyed by the id of each expanded parameter. Without `streams`, dropout keeps every value. Large
    layers compute only the first `active_count` slots, and give zeros for the others.
    """

    def __init__(
        self, parameters: dict[int, SharedParameter], batch_size: int, active_count: int, streams: BatchStreams | None
    ) -> None:
        self._parameters, self._streams = parameters, streams
        self._batch_size, self._active_count = batch_size, active_count
        self._level: Any = maybe_current_level()
        self.calls: list[LayerCall] = []
        self.failures: list[Failure] = []

    def run_program(self, program: Program, inputs: Sequence[torch.Tensor]) -> list[torch.Tensor]:
        tensors = {value.index: tensor for value, tensor in zip(program.inputs, inputs, strict=True)}
        tensors |= {value.index: tensor for value, tensor in program.constants.items()}

        def resolve_argument(argument: Any) -> Any:
            return tensors[argument.index] if type(argument) is Value else argument

        for (call, values, is_grad_enabled), expired in zip(program.operations, program.expired_indexes, strict=True):
            arguments, keywords = map_arguments(resolve_argument, (call.arguments, call.keywords))
            with torch.set_grad_enabled(is_grad_enabled):
                handler = _HANDLERS.get(call.function)
                result = handler(self, *arguments, **keywords) if handler else NotImplemented
                if result is NotImplemented:
                    result = call.function(*arguments, **keywords)
            for value, tensor in zip(values, [result] if isinstance(result, torch.Tensor) else result, strict=True):
                if tensor.shape != value.shape or tensor.dtype != value.dtype:
                    raise VectorizationError(f"{call.function.__name__} gives another shape or dtype in a batch")
                tensors[value.index] = tensor
            for index in expired:
                del tensors[index]
        return [tensors[value.index] for value in program.outputs]

    def _replace_invalid(self, values: torch.Tensor, is_valid: torch.Tensor, error: type[Exception]) -> torch.Tensor:
        """Record the slots for which a plain call raises `error`, and give them valid values."""
        has_failed = ~self._unwrap_slots(is_valid).reshape(self._batch_size, -1).all(1)
        self.failures.append(Failure(error.__name__, has_failed))
        return torch.where(is_valid, values, 0)

    def _unwrap_slots(self, tensor: torch.Tensor) -> torch.Tensor:
        """Return all slots' values of `tensor`, with the slot as first dimension."""
        return _remove_batch_dim(tensor, self._level, self._batch_size, 0)

    def _wrap_slots(self, tensor: torch.Tensor, slot_shape: Sequence[int]) -> torch.Tensor:
        """`tensor` may lack the last slots."""
        if len(slots := tensor.view(-1, *slot_shape)) < self._batch_size:
            slots = torch.cat([slots, slots.new_zeros(()).expand(self._batch_size - len(slots), *slot_shape)])
        return _add_batch_dim(slots, 0, self._level)

    def _select_slots(self, input: torch.Tensor, output_count: int) -> torch.Tensor:
        """Return the slots of `input` that a layer with `output_count` values for each of them must compute."""
        is_skipping = self._active_count < self._batch_size and output_count >= _MIN_SKIPPING_OUTPUT_COUNT
        return self._unwrap_slots(input)[: self._active_count] if is_skipping else self._unwrap_slots(input)

    def _get_shared_values(self, *tensors: torch.Tensor | None) -> list[Any] | None:
        """Return the value of each tensor that all slots share, or None if one may differ between slots."""
        values = [self._parameters[id(item)].value if id(item) in self._parameters else item for item in tensors]
        return None if any(value is not None and is_batchedtensor(value) for value in values) else values

    def _record_call(
        self, parameter: torch.Tensor | None, outputs: torch.Tensor, compute: Callable[[torch.Tensor], Gradient]
    ) -> None:
        if id(parameter) in self._parameters and outputs.requires_grad:
            self.calls.append(LayerCall(self._parameters[id(parameter)].name, get_gradient_edge(outputs), compute))

    def _run_linear(self, input: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None = None) -> Any:
        is_usual = weight.ndim == 2 and (bias is None or bias.shape == weight.shape[:1])
        if not is_usual or weight.dtype != torch.float32 or (shared := self._get_shared_values(weight, bias)) is None:
            return NotImplemented
        output_count, input_count = weight.shape
        slots = self._select_slots(input, input.numel() // input_count * output_count)
        rows, batch_size = slots.reshape(-1, input_count), len(slots)
        with temporarily_pop_interpreter_stack():
            if _HAS_ONEDNN and input.numel() * output_count >= _MIN_ONEDNN_MULTIPLICATION_COUNT:
                outputs = _OneDNNLinear.apply(rows, *shared)  # type: ignore[no-untyped-call]
            else:
                outputs = functional.linear(rows, *shared)
        inputs, shape = rows.detach().view(batch_size, -1, input_count), (batch_size, -1, output_count)
        self._record_call(weight, outputs, lambda gradients: DeferredGradient(gradients.reshape(shape), inputs))
        self._record_call(bias, outputs, lambda gradients: _sum_rows(gradients.reshape(shape)))
        return self._wrap_slots(outputs, (*input.shape[:-1], output_count))

    def _run_convolution(
        self,
        input: torch.Tensor,
        weight: torch.Tensor,
        bias: torch.Tensor | None = None,
        stride: Any = 1,
        padding: Any = 0,
        dilation: Any = 1,
        groups: int = 1,
    ) -> Any:
        kernel_shape, rank = weight.shape[2:], weight.ndim - 2

        def expand_option(value: Any) -> list[int]:
            return [value] * rank if isinstance(value, int) else list(value) * (rank // len(value))

        if padding == "same" and all(size % 2 for size in kernel_shape):
            padding = [size // 2 * step for size, step in zip(kernel_shape, expand_option(dilation), strict=True)]
        shared = self._get_shared_values(weight, bias)
        if shared is None or padding == "same" or input.ndim != weight.ndim:
            return NotImplemented
        stride, padding, dilation = map(expand_option, (stride, 0 if padding == "valid" else padding, dilation))
        slots = self._select_slots(input, len(input) * len(weight))  # Each channel has at least one position.
        rows, batch_size = slots.flatten(0, 1), len(slots)
        if rank == 2:
            # In this layout oneDNN needs no reordering, and PyTorch's pooling kernels are vectorized.
            rows = rows.to(memory_format=torch.channels_last)
        outputs = torch.convolution(rows, shared[0], shared[1], stride, padding, dilation, False, [0] * rank, groups)
        row_count, channel_count, position_count = len(input), len(weight), outputs.shape[2:].numel()

        def compute_weight_gradient(gradients: torch.Tensor) -> Gradient:
            patches = _extract_patches(rows.detach(), kernel_shape, stride, padding, dilation)
            gradients = gradients.movedim(1, -1).reshape(batch_size, -1, channel_count)
            if groups == 1:
                return DeferredGradient(gradients, torch.unflatten(patches, 0, (batch_size, row_count)))
            patches = patches.reshape(*gradients.shape[:2], kernel_shape.numel(), groups, -1)
            products = torch.einsum("srgo,srkgi->sgoik", torch.unflatten(gradients, 2, (groups, -1)), patches)
            return products.reshape(batch_size, *shared[0].shape)

        self._record_call(weight, outputs, compute_weight_gradient)
        bias_shape = (batch_size, row_count, channel_count, position_count)
        self._record_call(bias, outputs, lambda gradients: gradients.reshape(bias_shape).sum(dim=(1, 3)))
        return self._wrap_slots(outputs, (row_count, *outputs.shape[1:]))

    def _run_embedding(self, input: torch.Tensor, weight: torch.Tensor, padding_idx: int | None) -> torch.Tensor:
        input = self._replace_invalid(input, (input >= 0) & (input < len(weight)), IndexError)
        if (shared := self._get_shared_values(weight)) is None:
            # vmap concatenates tables that differ by slot, and would apply padding_idx only to the first one.
            values = functional.embedding(input, weight)
            if padding_idx is None:
                return values
            return torch.where((input == padding_idx % len(weight))[..., None], values.detach(), values)
        indexes, table_length = self._unwrap_slots(input).reshape(self._batch_size, -1), len(weight)
        outputs = functional.embedding(indexes, shared[0])

        def compute_gradient(gradients: torch.Tensor) -> SparseGradient:
            if padding_idx is not None:
                gradients = gradients.masked_fill((indexes == padding_idx % table_length)[..., None], 0)
            return SparseGradient(gradients, indexes.long())

        self._record_call(weight, outputs, compute_gradient)
        return self._wrap_slots(outputs, (*input.shape, weight.shape[1]))

    def _run_group_norm(self, input: torch.Tensor, *arguments: Any, **options: Any) -> torch.Tensor:
        """Under vmap, it does not support the channels-last layout of a convolution's result."""
        return functional.group_norm(input.contiguous(), *arguments, **options)

    def _run_one_hot(self, tensor: torch.Tensor, class_count: int) -> torch.Tensor:
        classes = self._replace_invalid(tensor, (tensor >= 0) & (tensor < class_count), RuntimeError)
        return (classes[..., None] == torch.arange(class_count)).long()

    def _run_gather(self, input: torch.Tensor, dimension: int, index: torch.Tensor) -> torch.Tensor:
        is_valid = (index >= 0) & (index < input.shape[dimension])
        return torch.gather(input, dimension, self._replace_invalid(index, is_valid, RuntimeError))

    def _check_classes(self, input: torch.Tensor, target: torch.Tensor, ignore_index: int) -> torch.Tensor:
        if target.is_floating_point():
            return target
        classes, class_count = target.long(), input.shape[min(input.ndim - 1, 1)]
        is_valid = (classes >= 0) & (classes < class_count) | (classes == ignore_index)
        return self._replace_invalid(classes, is_valid, IndexError)

    def _run_cross_entropy(self, input: torch.Tensor, target: torch.Tensor, **options: Any) -> torch.Tensor:
        return functional.cross_entropy(input, self._check_classes(input, target, options["ignore_index"]), **options)

    def _run_nll_loss(self, input: torch.Tensor, target: torch.Tensor, **options: Any) -> torch.Tensor:
        return functional.nll_loss(input, self._check_classes(input, target, options["ignore_index"]), **options)

    def _run_binary_cross_entropy(self, input: torch.Tensor, target: torch.Tensor, **options: Any) -> torch.Tensor:
        input, target = (
            self._replace_invalid(item, (item >= 0) & (item <= 1), RuntimeError) for item in (input, target)
        )
        return functional.binary_cross_entropy(input, target, **options)

    def _run_binary_cross_entropy_with_logits(
        self, input: torch.Tensor, target: torch.Tensor, reduction: str, **weights: torch.Tensor | None
    ) -> torch.Tensor:
        """vmap differentiates a decomposition, whose gradient is not finite at an infinite logit."""
        operands: dict[str, Any] = {
            name: self._unwrap_slots(tensor.expand(input.shape)).contiguous()
            for name, tensor in {"input": input, "target": target, **weights}.items()
            if tensor is not None
        }
        with temporarily_pop_interpreter_stack():
            losses = functional.binary_cross_entropy_with_logits(**operands, reduction="none")
        losses = self._wrap_slots(losses, input.shape)
        return losses if reduction == "none" else losses.sum() if reduction == "sum" else losses.mean()

    def _run_dropout(self, input: torch.Tensor, p: float, spatial_rank: int) -> torch.Tensor:
        """The last `spatial_rank` dimensions share one mask value."""
        shape = (*input.shape[: input.ndim - spatial_rank], *[1] * spatial_rank)
        if self._streams is None:
            mask = torch.ones(self._batch_size, math.prod(shape))
        else:
            mask = self._streams.draw_mask(self._batch_size, math.prod(shape), p)
        return input * self._wrap_slots(mask.to(input.dtype), shape)


_HANDLERS: dict[Any, Callable[..., Any]] = {
    functional.linear: ProgramInterpreter._run_linear,
    functional.conv1d: ProgramInterpreter._run_convolution,
    functional.conv2d: ProgramInterpreter._run_convolution,
    functional.conv3d: ProgramInterpreter._run_convolution,
    functional.embedding: ProgramInterpreter._run_embedding,
    functional.group_norm: ProgramInterpreter._run_group_norm,
    functional.one_hot: ProgramInterpreter._run_one_hot,
    torch.gather: ProgramInterpreter._run_gather,
    functional.cross_entropy: ProgramInterpreter._run_cross_entropy,
    functional.nll_loss: ProgramInterpreter._run_nll_loss,
    functional.binary_cross_entropy: ProgramInterpreter._run_binary_cross_entropy,
    functional.binary_cross_entropy_with_logits: ProgramInterpreter._run_binary_cross_entropy_with_logits,
    functional.dropout: ProgramInterpreter._run_dropout,
}


class BatchResult(NamedTuple):
    # The function's result, with the slot as first dimension of each tensor.
    outputs: Any
    # In training, one for each trainable parameter.
    gradients: list[Gradient]
    failures: list[Failure]


def run_batch(
    program: Program, is_training: bool, weights: Tensors, columns: list[torch.Tensor], streams: BatchStreams | None
) -> BatchResult:
    """`columns` has the patients' tensors, with the slot as first dimension. No value of theirs makes this raise."""
    active_count, batch_size = len(columns[0]), max(len(columns[0]), MIN_SLOT_COUNT)
    if active_count < batch_size:
        columns = [column[torch.arange(batch_size).clamp(max=active_count - 1)] for column in columns]
    interpreters: list[ProgramInterpreter] = []

    def run_slot(inputs: list[torch.Tensor]) -> list[torch.Tensor]:
        parameters = {id(item): SharedParameter(*pair) for item, pair in zip(inputs, shared.items(), strict=False)}
        interpreters.append(ProgramInterpreter(parameters, batch_size, active_count, streams))
        return interpreters[0].run_program(program, inputs)

    with torch.set_grad_enabled(is_training):
        shared = {name: weight.detach().requires_grad_() for name, weight in weights.items()}
        expanded = [weight.detach().expand(batch_size, *weight.shape).requires_grad_() for weight in weights.values()]
        outputs, calls = vmap(run_slot)(expanded + columns), interpreters[0].calls
        parts: dict[str, list[Gradient]] = defaultdict(list)
        if is_training and outputs[0].requires_grad:
            sources: list[Any] = [*expanded, *(call.output for call in calls)]
            derivatives = torch.autograd.grad(outputs[0].sum(), sources, allow_unused=True)
            for name, derivative in zip(weights, derivatives, strict=False):
                if derivative is not None:
                    parts[name].append(derivative[:active_count])
            for call, derivative in zip(calls, derivatives[len(weights) :], strict=True):
                if derivative is not None:
                    parts[call.name].append(
                        tree_map(lambda part: part[:active_count], call.compute_gradient(derivative))
                    )
    gradients = [merge_gradients(parts[name], weight.shape) for name, weight in weights.items() if is_training]
    assert program.output_structure is not None
    result = tree_unflatten([output.detach()[:active_count] for output in outputs], program.output_structure)
    return BatchResult(result, gradients, interpreters[0].failures)
