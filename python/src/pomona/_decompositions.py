"""Fused PyTorch operators that vmap does not support, expressed in operations of the allowlist.

Each has the signature of the operator, and returns NotImplemented for arguments that it does not cover.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode, redispatch_function

# A recurrent cell maps the projected input, the projected hidden state and the state to the next state.
_State = tuple[torch.Tensor, ...]
_Cell = Callable[[torch.Tensor, torch.Tensor, _State], _State]


def _compute_attention(
    query: torch.Tensor,
    key: torch.Tensor,
    value: torch.Tensor,
    attn_mask: torch.Tensor | None = None,
    dropout_p: float = 0,
    is_causal: bool = False,
    scale: float | None = None,
    enable_gqa: bool = False,
) -> Any:
    if enable_gqa:
        key, value = (item.repeat_interleave(query.shape[-3] // item.shape[-3], -3) for item in (key, value))
    scores = query @ key.mT * (query.shape[-1] ** -0.5 if scale is None else scale)
    if is_causal:
        scores = scores.masked_fill(torch.ones(scores.shape[-2:], dtype=torch.bool).triu(1), -math.inf)
    if attn_mask is None:
        weights = scores.softmax(dim=-1)
    else:
        scores = scores + (torch.where(attn_mask, 0.0, -math.inf) if attn_mask.dtype == torch.bool else attn_mask)
        # A query whose keys are all masked has the output zero.
        is_masked = scores.detach().amax(dim=-1, keepdim=True) == -math.inf
        weights = scores.masked_fill(is_masked, 0).softmax(dim=-1) * ~is_masked
    return functional.dropout(weights, dropout_p) @ value


def _compute_self_attention(
    query: torch.Tensor, key: torch.Tensor, value: torch.Tensor, *arguments: Any, **options: Any
) -> Any:
    """The case of a transformer layer, without the copies that PyTorch makes to separate the three projections."""
    _, head_count, weight, bias, key_bias, _, has_zero_attention, drop_probability, *output_parameters = arguments
    is_special = options["need_weights"] or has_zero_attention or key_bias is not None or weight is None
    has_static_input = options["static_k"] is not None or options["static_v"] is not None
    if is_special or has_static_input or not (query is key is value) or query.ndim != 3:
        return NotImplemented
    length, row_count, _ = query.shape
    masks = []
    # In this case PyTorch ignores the values of attn_mask.
    is_causal = bool(options["is_causal"]) and options["key_padding_mask"] is None
    if (mask := options["attn_mask"]) is not None and not is_causal:
        masks.append(mask if mask.ndim == 2 else mask.reshape(row_count, head_count, length, length))
    if (mask := options["key_padding_mask"]) is not None:
        masks.append(mask[:, None, None])
    masks = [torch.where(mask, -math.inf, 0.0) if mask.dtype == torch.bool else mask for mask in masks]
    projections = functional.linear(query, weight, bias).reshape(length, row_count, 3, head_count, -1).unbind(2)
    query, key, value = (projection.permute(1, 2, 0, 3) for projection in projections)
    mask = sum(masks[1:], masks[0]) if masks else None
    outputs = _compute_attention(query, key, value, mask, drop_probability if options["training"] else 0, is_causal)
    return functional.linear(outputs.permute(2, 0, 1, 3).flatten(2), *output_parameters), None


def _compute_embedding_bag(input: torch.Tensor, weight: torch.Tensor, **options: Any) -> Any:
    if input.ndim != 2 or options["mode"] == "max":
        return NotImplemented
    padding_index = options["padding_idx"]
    values = functional.embedding(
        input, weight, padding_index, options["max_norm"], scale_grad_by_freq=options["scale_grad_by_freq"]
    )
    is_counted = (input != (-1 if padding_index is None else padding_index % len(weight)))[..., None]
    if options["per_sample_weights"] is not None:
        # A weight at a padded position may be NaN, which a product with zero would keep.
        values = values * torch.where(is_counted, options["per_sample_weights"][..., None], 0.0)
    total = torch.where(is_counted, values, 0.0).sum(dim=1)
    return total if options["mode"] == "sum" else total / is_counted.sum(dim=1).clamp(min=1)


def _step_lstm(inputs: torch.Tensor, hidden: torch.Tensor, state: _State) -> _State:
    input_gate, forget_gate, candidate, output_gate = (inputs + hidden).chunk(4, dim=-1)
    cell = forget_gate.sigmoid() * state[1] + input_gate.sigmoid() * candidate.tanh()
    return output_gate.sigmoid() * cell.tanh(), cell


def _step_gru(inputs: torch.Tensor, hidden: torch.Tensor, state: _State) -> _State:
    input_reset, input_update, input_candidate = inputs.chunk(3, dim=-1)
    hidden_reset, hidden_update, hidden_candidate = hidden.chunk(3, dim=-1)
    candidate = (input_candidate + (input_reset + hidden_reset).sigmoid() * hidden_candidate).tanh()
    return (candidate + (input_update + hidden_update).sigmoid() * (state[0] - candidate),)


def _compute_recurrence(step_cell: _Cell, inputs: torch.Tensor, initial: Any, weights: Any, *options: Any) -> Any:
    has_biases, layer_count, drop_probability, is_training, is_bidirectional, is_batch_first = options
    if not isinstance(has_biases, bool):  # This is the overload for a PackedSequence.
        return NotImplemented
    direction_count, initial_states = 1 + is_bidirectional, initial if isinstance(initial, Sequence) else [initial]
    weight_count = len(weights) // (layer_count * direction_count)
    time_dimension, final_states = int(is_batch_first), []
    for layer in range(layer_count):
        directions = []
        for direction in range(direction_count):
            index, order = layer * direction_count + direction, -1 if direction else 1
            input_weight, hidden_weight, *others = weights[index * weight_count : (index + 1) * weight_count]
            input_bias, hidden_bias = others[:2] if has_biases else (None, None)
            state, outputs = tuple(item[index] for item in initial_states), []
            for projected in functional.linear(inputs, input_weight, input_bias).unbind(time_dimension)[::order]:
                state = step_cell(projected, functional.linear(state[0], hidden_weight, hidden_bias), state)
                if weight_count % 2:  # The LSTM has proj_size.
                    state = (functional.linear(state[0], others[-1]), *state[1:])
                outputs.append(state[0])
            directions.append(torch.stack(outputs[::order], time_dimension))
            final_states.append(state)
        inputs = torch.cat(directions, dim=-1) if is_bidirectional else directions[0]
        if layer + 1 < layer_count:
            inputs = functional.dropout(inputs, drop_probability, is_training)
    return inputs, *(torch.stack(states) for states in zip(*final_states, strict=True))


_DECOMPOSITIONS: dict[Any, Callable[..., Any]] = {
    functional.scaled_dot_product_attention: _compute_attention,
    functional.multi_head_attention_forward: _compute_self_attention,
    functional.embedding_bag: _compute_embedding_bag,
    torch.lstm: partial(_compute_recurrence, _step_lstm),
    torch.gru: partial(_compute_recurrence, _step_gru),
    torch.rnn_tanh: partial(_compute_recurrence, lambda inputs, hidden, _: ((inputs + hidden).tanh(),)),
    torch.rnn_relu: partial(_compute_recurrence, lambda inputs, hidden, _: ((inputs + hidden).relu(),)),
}


def is_fused(function: Any) -> bool:
    return function in _DECOMPOSITIONS


def call_decomposed(mode: TorchFunctionMode, function: Any, types: Any, arguments: Any, keywords: Any) -> Any:
    """Pass to `mode` the calls that a fused operator consists of. Return NotImplemented if they are not known."""
    with mode:
        result = _DECOMPOSITIONS[function](*arguments, **keywords)
        if result is NotImplemented and function is functional.multi_head_attention_forward:
            return redispatch_function(function, types, arguments, keywords)  # type: ignore[no-untyped-call]
    return result
