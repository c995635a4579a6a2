"""Computes a batch of patients under vmap, which keeps every layer from mixing the batch's slots.

A slot holds one row if the model treats rows independently, and otherwise all of one patient's rows. The loss function
always receives all of one patient's outputs.

PyTorch's rounding depends on its operands' shapes, so batches are padded: the model runs on one of the checked sizes of
a BatchFormat, and the loss function on a number of patients that is fixed by their row count.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.autograd.graph import disable_saved_tensors_hooks
from torch.func import vmap
from torch.utils._pytree import tree_flatten, tree_unflatten

from pomona._clipping import Gradient, Segment
from pomona._gradient_forms import merge_gradients
from pomona._layers import LayerCall, LayerInterceptor, SharedParameter
from pomona._randomness import BatchStreams
from pomona._replica import LossFunction, Replica
from pomona._rows import Rows
from pomona._weights import Tensors, split_tensors


class BatchFormat(NamedTuple):
    batch_size: int
    rows_per_slot: int
    # The number of patients in one vectorized call of the loss function, by each one's slot count. For any other slot
    # count the loss function is called for each patient, without vmap.
    loss_group_sizes: Mapping[int, int]
    # Smaller batch sizes that give the same bits, for a batch that is not full.
    reduced_sizes: tuple[int, ...] = ()


class BatchResult(NamedTuple):
    segments: list[Segment]
    # These two have one value for each patient. A patient is not included if the loss function raised an exception.
    losses: torch.Tensor
    is_included: torch.Tensor
    # The pair (outputs, targets), with the slot as first dimension.
    pair: Rows
    # One for each trainable parameter, in training.
    gradients: list[Gradient]


class LossResult(NamedTuple):
    segment: Segment
    losses: torch.Tensor
    # For each column that requires a gradient, with dimensions (patient, slot).
    gradients: Sequence[torch.Tensor]


def _pad_tensor(tensor: torch.Tensor, length: int) -> torch.Tensor:
    """Return a contiguous copy that repeats the last entry, because zeros could be an invalid input."""
    return tensor.detach().index_select(0, torch.arange(length).clamp_(max=len(tensor) - 1)).contiguous()


def _find_segments(slot_counts: Sequence[int]) -> list[Segment]:
    segments, first_slot = [], 0
    for slot_count, group in groupby(slot_counts):
        segments.append(Segment(first_slot, len(list(group)), slot_count))
        first_slot += segments[-1].patient_count * slot_count
    return segments


class BatchRunner:
    """Runs a replica that shares its frozen parameters with the caller's model, so it must not modify any parameter."""

    def __init__(self, model: nn.Module, loss_function: LossFunction, is_training: bool) -> None:
        trainable, frozen = split_tensors(model)
        # A meta tensor has no values, so a use of a parameter that bypasses its module fails.
        substitutes: Tensors = {name: nn.Parameter(value.detach().to("meta")) for name, value in trainable.items()}
        substitutes |= {name: value for name, value in frozen.items() if isinstance(value, nn.Parameter)}
        self._replica, self._is_training = Replica(model, loss_function, is_training, substitutes), is_training
        names = {id(parameter): name for name, parameter in self._replica.parameters.items()}
        self._bindings: list[tuple[dict[str, Any], str, str]] = [
            (module._parameters, attribute, names[id(parameter)])
            for module in self._replica.modules
            for attribute, parameter in module._parameters.items()
            if id(parameter) in names
        ]

    def run_batch(
        self,
        batch_format: BatchFormat,
        weights: Tensors,
        rows: Rows,
        slot_counts: Sequence[int],
        streams: BatchStreams | None = None,
    ) -> BatchResult:
        """`rows` has each patient's rows consecutively, and `slot_counts` has the number of slots that each fills."""
        sizes, rows_per_slot = (batch_format.batch_size, *batch_format.reduced_sizes), batch_format.rows_per_slot
        batch_size = min(size for size in sizes if size * rows_per_slot >= rows.row_count)
        columns = [_pad_tensor(torch.unflatten(item, 0, (-1, rows_per_slot)), batch_size) for item in rows.columns]
        inputs, targets = tree_unflatten(columns, rows.structure)
        with torch.set_grad_enabled(self._is_training):
            shared = {name: weight.detach().requires_grad_() for name, weight in weights.items()}
            expanded = [
                weight.detach().expand(batch_size, *weight.shape).requires_grad_() for weight in shared.values()
            ]
            outputs, calls = self._run_model(shared, expanded, inputs, streams)
            leaves, structure = tree_flatten((outputs, targets))
            pair, segments = Rows(structure, leaves), _find_segments(slot_counts)
            differentiable = [leaf for leaf in leaves if leaf.requires_grad and self._is_training]
            output_gradients = [torch.zeros(leaf.shape, dtype=leaf.dtype) for leaf in differentiable]
            # Both are indexed by each patient's first slot.
            losses, is_included = torch.zeros(batch_size), torch.zeros(batch_size, dtype=torch.bool)
            for segment in segments:
                group_size = batch_format.loss_group_sizes.get(segment.slot_count, 1)
                for part, part_losses, gradients in self._compute_losses(pair, segment, group_size):
                    part.select_slots(losses)[:, 0], part.select_slots(is_included)[:, 0] = part_losses, True
                    for destination, gradient in zip(output_gradients, gradients, strict=True):
                        part.select_slots(destination).copy_(gradient)
        counts = torch.tensor(slot_counts)
        first_slots = counts.cumsum(0) - counts
        result = BatchResult(segments, losses[first_slots], is_included[first_slots], pair, [])
        if self._is_training:
            sources: list[Any] = [*expanded, *(call.output for call in calls)]
            derivatives = torch.autograd.grad(differentiable, sources, output_gradients, allow_unused=True)
            parts: dict[str, list[Gradient]] = defaultdict(list)
            for name, derivative in zip(weights, derivatives, strict=False):
                if derivative is not None:
                    parts[name].append(derivative)
            for call, derivative in zip(calls, derivatives[len(weights) :], strict=True):
                if derivative is not None:
                    parts[call.name].append(call.compute_gradient(derivative))
            result.gradients.extend(merge_gradients(parts[name], weight.shape) for name, weight in weights.items())
        return result

    def _run_model(
        self, shared: Tensors, expanded: list[torch.Tensor], inputs: Any, streams: BatchStreams | None
    ) -> tuple[Any, list[LayerCall]]:
        calls: list[LayerCall] = []

        def run_slot(slot_weights: list[torch.Tensor], slot_inputs: Any) -> Any:
            by_name = dict(zip(shared, slot_weights, strict=True))
            for module_parameters, attribute, name in self._bindings:
                module_parameters[attribute] = by_name[name]
            parameters = {id(by_name[name]): SharedParameter(name, value) for name, value in shared.items()}
            with LayerInterceptor(parameters, len(expanded[0]), streams) as interceptor:
                outputs = self._replica.call_model(slot_inputs)
            calls.extend(interceptor.calls)
            return outputs

        with self._replica.model_state, disable_saved_tensors_hooks("the model uses activation checkpointing"):
            return vmap(run_slot)(expanded, inputs), calls

    def _compute_losses(self, pair: Rows, segment: Segment, group_size: int) -> Iterator[LossResult]:
        """Yield the results for parts of `segment`, leaving out the patients for whom the loss function raises.

        Bisection finds such a patient in 2 log2(group_size) calls of the loss function, without rerunning the model.
        """
        first_slot, patient_count, slot_count = segment
        if patient_count <= group_size:
            try:
                result = self.compute_group_losses(pair, segment, group_size)
            except Exception:
                if patient_count == 1:
                    return
            else:
                yield result
                return
        half = patient_count // 2
        yield from self._compute_losses(pair, Segment(first_slot, half, slot_count), group_size)
        second_half = Segment(first_slot + half * slot_count, patient_count - half, slot_count)
        yield from self._compute_losses(pair, second_half, group_size)

    def compute_group_losses(self, pair: Rows, segment: Segment, group_size: int) -> LossResult:
        def compute_loss(*columns: torch.Tensor) -> torch.Tensor:
            return self._replica.compute_loss(*tree_unflatten(columns, pair.structure))

        leaves = [
            _pad_tensor(segment.select_slots(column.detach()), group_size).requires_grad_(column.requires_grad)
            for column in pair.columns
        ]
        # These are copies, because autograd does not allow the loss function to modify a leaf in place.
        columns = [(leaf.flatten(1, 2) if segment.slot_count > 1 else leaf.squeeze(1)).clone() for leaf in leaves]
        with self._replica.loss_state:
            if group_size == 1:
                losses = compute_loss(*(column[0] for column in columns))[None]
            else:
                losses = vmap(compute_loss)(*columns)
        gradients: Sequence[torch.Tensor] = ()
        if self._is_training:
            sources = [leaf for leaf in leaves if leaf.requires_grad]
            gradients = torch.autograd.grad(losses.sum(), sources, materialize_grads=True)
        count = segment.patient_count
        return LossResult(segment, losses.detach()[:count], [gradient[:count] for gradient in gradients])
