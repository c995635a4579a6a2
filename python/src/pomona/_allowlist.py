"""The operations that may run in a batch, with the arguments that each may have.

An operation qualifies if vmap or a handler in `_vectorized.py` computes the same values and gradients as a plain call
for any input, if no value of one slot selects the formula for another, and if it raises for no value. The handlers
report the exceptions to that last condition for each slot. tests/test_allowlist.py checks every entry.

A binder takes the function, its result and its arguments, and returns the equivalent call for a batch. It raises
TypeError or VectorizationError for arguments that are not allowed.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional


class VectorizationError(Exception):
    """The model must run one patient at a time."""


class Call(NamedTuple):
    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    keywords: dict[str, Any]


def _require_condition(is_allowed: object, description: str) -> None:
    if not is_allowed:
        raise VectorizationError(description)


def _bind_unchanged(function: Any, _: Any, /, *arguments: Any, **keywords: Any) -> Call:
    return Call(function, arguments, keywords)


def _bind_division(function: Any, result: Tensor, /, input: Tensor, other: Any, **keywords: Any) -> Call:
    _require_condition(result.is_floating_point() or not isinstance(other, Tensor), "an integer tensor as divisor")
    return Call(function, (input, other), keywords)


def _bind_comparison(function: Any, _: Any, /, input: Tensor, other: Any) -> Call:
    # A plain call converts a tensor without dimensions to the other operand's dtype, and a batch promotes both.
    if isinstance(other, Tensor):
        has_same_dtype = torch.result_type(input, other) == torch.promote_types(input.dtype, other.dtype)
        _require_condition(has_same_dtype, "a 0-dimensional operand of a wider dtype")
    return Call(function, (input, other), {})


def _bind_where(function: Any, _: Any, /, first: Any, second: Any, other: Any) -> Call:
    return Call(function, (first, second, other), {})


def _bind_masked_fill(function: Any, _: Any, /, input: Tensor, mask: Tensor, value: Any) -> Call:
    _require_condition(not isinstance(value, Tensor), "a tensor as value")
    return Call(function, (input, mask, value), {})


def _bind_extremum(function: Any, result: Any, /, input: Tensor, *arguments: Any, **keywords: Any) -> Call:
    # Among equal values, vmap gives the whole gradient to the first, and a plain call divides it.
    _require_condition(arguments or keywords or not result.requires_grad, "no dim")
    return Call(function, (input, *arguments), keywords)


def _bind_conversion(_: Any, result: Tensor, /, input: Tensor, *__: Any, **___: Any) -> Call:
    return Call(Tensor.to, (input, result.dtype), {})


def _bind_reshape(_: Any, result: Tensor, /, input: Tensor, *arguments: Any, **keywords: Any) -> Call:
    _require_condition(result.dtype == input.dtype, "a dtype")
    return Call(Tensor.reshape, (input, result.shape), {})


def _bind_expansion(_: Any, result: Tensor, /, input: Tensor, *__: Any, **___: Any) -> Call:
    return Call(Tensor.expand, (input, result.shape), {})


def _bind_repetition(function: Any, _: Any, /, input: Tensor, *counts: Any) -> Call:
    sizes = torch.Size(counts[0] if isinstance(counts[0], Sequence) else counts)
    return Call(function, (input, sizes), {})


def _bind_interleaving(function: Any, _: Any, /, input: Tensor, repeats: Any, dim: int) -> Call:
    _require_condition(isinstance(repeats, int) and dim is not None, "a tensor as repeats, or no dim")
    return Call(function, (input, repeats, dim), {})


def _bind_filling(_: Any, result: Tensor, /, *__: Any, **___: Any) -> Call:
    _require_condition(not result.requires_grad, "requires_grad")
    return Call(torch.full, (result.shape, result.flatten()[0].item()), {"dtype": result.dtype})


def _bind_creation(function: Any, result: Tensor, /, *arguments: Any, **keywords: Any) -> Call:
    values = torch.utils._pytree.tree_leaves((arguments, keywords))
    _require_condition(not result.requires_grad and not any(isinstance(item, Tensor) for item in values), "a tensor")
    return Call(function, arguments, keywords)


def _bind_indexing(function: Any, _: Any, /, input: Tensor, index: Any) -> Call:
    entries = index if isinstance(index, tuple) else (index,)
    is_basic = all(item is None or item is ... or type(item) in (int, slice) for item in entries)
    _require_condition(is_basic, "a tensor or a list as index")
    return Call(function, (input, index), {})


def _bind_along(position: int, default: Any, function: Any, _: Any, /, *arguments: Any, **keywords: Any) -> Call:
    """An operation along the dimension `dim`, which is the argument at `position`."""
    dimension = arguments[position] if len(arguments) > position else keywords.get("dim", default)
    _require_condition(dimension is not None and "axis" not in keywords, "no dim")
    return Call(function, arguments, keywords)


def _bind_gather(_: Any, __: Any, /, input: Tensor, dim: int, index: Tensor) -> Call:
    sizes = [size for position, size in enumerate(input.shape) if position != dim % input.ndim]
    index_sizes = [size for position, size in enumerate(index.shape) if position != dim % input.ndim]
    _require_condition(sizes == index_sizes, "an index that is smaller than the input")
    return Call(torch.gather, (input, dim, index), {})


def _bind_einsum(function: Any, _: Any, /, equation: str, *operands: Any) -> Call:
    operands = tuple(operands[0]) if isinstance(operands[0], Sequence) else operands
    _require_condition(isinstance(equation, str) and "->" in equation and "." not in equation, "an implicit equation")
    return Call(function, (equation, *operands), {})


def _bind_bilinear(function: Any, _: Any, /, input1: Tensor, input2: Tensor, weight: Tensor, bias: Any = None) -> Call:
    return Call(_compute_bilinear, (input1, input2, weight, bias), {})


def _compute_bilinear(left: Tensor, right: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
    outputs = torch.einsum("...i,oij,...j->...o", left, weight, right)
    return outputs if bias is None else outputs + bias


def _bind_batch_norm(function: Any, _: Any, /, *arguments: Any, **keywords: Any) -> Call:
    _require_condition(keywords["training"] is False, "training")
    return Call(function, arguments, keywords)


def _bind_instance_norm(function: Any, _: Any, /, input: Tensor, **keywords: Any) -> Call:
    _require_condition(keywords["running_mean"] is None and keywords["running_var"] is None, "running statistics")
    return Call(function, (input,), keywords)


def _bind_embedding(function: Any, _: Any, /, input: Tensor, weight: Tensor, **options: Any) -> Call:
    is_plain = options["max_norm"] is None and not options["scale_grad_by_freq"]
    _require_condition(is_plain, "max_norm or scale_grad_by_freq")
    return Call(function, (input, weight, options["padding_idx"]), {})


def _bind_one_hot(function: Any, _: Any, /, tensor: Tensor, num_classes: int) -> Call:
    _require_condition(num_classes > 0, "no num_classes")
    return Call(function, (tensor, num_classes), {})


def _bind_dropout(spatial_rank: int, _: Any, __: Any, /, input: Tensor, p: float, training: bool) -> Call:
    _require_condition(not isinstance(p, Tensor), "a tensor in place of a number")
    if not training or p == 0:
        return Call(Tensor.to, (input, input.dtype), {})
    _require_condition(not spatial_rank or input.ndim == spatial_rank + 2, "an input without a batch dimension")
    return Call(functional.dropout, (input, p, spatial_rank), {})


def _bind_loss(function: Any, _: Any, /, input: Tensor, target: Tensor, **options: Any) -> Call:
    is_deprecated = options.pop("size_average", None) is not None or options.pop("reduce", None) is not None
    _require_condition(not is_deprecated, "size_average or reduce")
    return Call(function, (input, target), options)


_BINDERS: dict[Any, str] = {
    _bind_unchanged: """
        abs add sub rsub __rsub__ mul __rdiv__ neg pow __pow__ __rpow__ square sqrt rsqrt reciprocal exp expm1 log log1p
        sin cos tanh sigmoid erf sign floor ceil round clamp clip clamp_min clamp_max maximum minimum nan_to_num detach
        isnan isinf isfinite __invert__ __and__ __or__ logical_not
        relu relu6 leaky_relu elu selu celu gelu silu mish softplus softsign logsigmoid hardtanh hardsigmoid hardswish
        transpose swapaxes permute movedim t T mT matmul __matmul__ mm bmm baddbmm stack
        sum mean amax amin argmax argmin any all var std logsumexp
        linear conv1d conv2d conv3d conv_transpose1d conv_transpose2d prelu group_norm layer_norm rms_norm _weight_norm
        max_pool1d avg_pool1d adaptive_avg_pool1d adaptive_max_pool1d max_pool2d avg_pool2d adaptive_avg_pool2d
        adaptive_max_pool2d max_pool3d avg_pool3d adaptive_avg_pool3d triu tril flip pad interpolate
    """,
    _bind_division: "div true_divide floor_divide __floordiv__ remainder",
    _bind_comparison: "eq ne lt le gt ge __eq__ logical_and logical_or",
    _bind_where: "where",
    _bind_masked_fill: "masked_fill",
    _bind_extremum: "max min",
    _bind_conversion: "to type_as float double long int bool cpu contiguous clone",
    _bind_reshape: "view view_as reshape reshape_as flatten unflatten squeeze unsqueeze",
    _bind_expansion: "expand expand_as",
    _bind_repetition: "repeat",
    _bind_interleaving: "repeat_interleave",
    _bind_filling: "zeros ones full zeros_like ones_like full_like new_zeros new_ones new_full",
    _bind_creation: "tensor arange eye",
    _bind_indexing: "__getitem__",
    partial(_bind_along, 1, None): "softmax log_softmax cumsum",
    partial(_bind_along, 1, 0): "cat concat unbind",
    partial(_bind_along, 2, 0): "chunk split",
    partial(_bind_along, 2, 1): "normalize",
    _bind_gather: "gather",
    _bind_einsum: "einsum",
    _bind_bilinear: "bilinear",
    _bind_batch_norm: "batch_norm",
    _bind_instance_norm: "instance_norm",
    _bind_embedding: "embedding",
    _bind_one_hot: "one_hot",
    partial(_bind_dropout, 0): "dropout",
    partial(_bind_dropout, 1): "dropout1d",
    partial(_bind_dropout, 2): "dropout2d",
    partial(_bind_dropout, 3): "dropout3d",
    _bind_loss: """
        cross_entropy nll_loss binary_cross_entropy binary_cross_entropy_with_logits mse_loss l1_loss smooth_l1_loss
        huber_loss poisson_nll_loss
    """,
}
# `torch` has functions of the same names with other signatures.
_FUNCTIONAL_NAMES = """
    dropout embedding layer_norm rms_norm batch_norm instance_norm group_norm max_pool1d max_pool2d max_pool3d
    adaptive_max_pool1d binary_cross_entropy_with_logits poisson_nll_loss
"""
_IN_PLACE_NAMES = "add sub mul div clamp relu sigmoid tanh masked_fill nan_to_num"


class Entry(NamedTuple):
    name: str
    # For an in-place operation, the function is its out-of-place form.
    function: Any
    bind_call: Callable[..., Call]
    is_in_place: bool = False

    def count_templates(self, arguments: Sequence[Any]) -> int:
        """Return 1 if an argument is a tensor of which only the shape or the dtype is used, and otherwise 0."""
        if self.name.endswith("_like") or self.name.startswith("new_"):
            return 1
        return int(
            (self.name.endswith("_as") or self.name == "to") and len(arguments) > 1 and isinstance(arguments[1], Tensor)
        )


def _create_allowlist() -> dict[Any, Entry]:
    entries = {}
    for binder, names in _BINDERS.items():
        for name in names.split():
            namespaces = [Tensor] if name.startswith("__") else [torch, Tensor, functional]
            for namespace in [functional] if name in _FUNCTIONAL_NAMES.split() else namespaces:
                function = getattr(namespace, name, None)
                if name in ("T", "mT") and function is not None:
                    function = function.__get__
                if callable(function):
                    entries[function] = Entry(name, function, binder)
    for name in _IN_PLACE_NAMES.split():
        entries[getattr(Tensor, f"{name}_")] = entries[getattr(Tensor, name)]._replace(
            name=f"{name}_", is_in_place=True
        )
    return entries


ALLOWLIST = _create_allowlist()

# What these return depends on shapes alone.
_METADATA_PROPERTIES = "shape ndim dtype device layout requires_grad is_nested is_cuda is_cpu is_sparse"
METADATA_FUNCTIONS = {
    *(getattr(Tensor, name).__get__ for name in _METADATA_PROPERTIES.split()),
    *(Tensor.size, Tensor.dim, Tensor.numel, Tensor.__len__, Tensor.is_floating_point, Tensor.is_contiguous),
    *(torch.numel, torch.is_floating_point, torch._C._set_grad_enabled),
}
# These pass values to Python, which is allowed for a tensor that depends on no record and no trainable parameter.
READING_FUNCTIONS = {Tensor.item, Tensor.tolist, Tensor.__bool__, Tensor.__int__, Tensor.__float__}
# These raise for some values, in which case the patient counts as zero.
PARTIAL_FUNCTIONS = {
    *(functional.embedding, functional.one_hot, torch.gather),
    *(functional.cross_entropy, functional.nll_loss, functional.binary_cross_entropy),
}
