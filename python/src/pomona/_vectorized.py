"""Runs the traced programs for a batch of patients under vmap, which keeps every operation from mixing slots.

A slot holds one row if the model treats rows independently, and otherwise all of one patient's rows. The loss function
always receives all of one patient's outputs.

PyTorch's rounding depends on its operands' shapes, so batches are padded: the model runs on one of the checked sizes of
a BatchFormat, and the loss function on a number of patients that is fixed by their row count.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.func import vmap

from pomona._clipping import Gradient, Segment
from pomona._gradient_forms import merge_gradients
from pomona._layers import Failure, ProgramInterpreter, SharedParameter
from pomona._randomness import BatchStreams
from pomona._rows import Rows
from pomona._tracing import Program, Trace
from pomona._weights import Tensors


class BatchFormat(NamedTuple):
    batch_size: int
    rows_per_slot: int
    # The number of patients in one vectorized call of the loss function, by each one's slot count.
    loss_group_sizes: Mapping[int, int]
    # Smaller batch sizes that give the same bits, for a batch that is not full.
    reduced_sizes: tuple[int, ...] = ()


class BatchResult(NamedTuple):
    segments: list[Segment]
    # These two have one value for each patient. A patient is not included if a plain call raises an exception.
    losses: torch.Tensor
    is_included: torch.Tensor
    # The number of those patients, by the exception's type.
    failure_counts: dict[str, int]
    # The pair (outputs, targets), with the slot as first dimension.
    pair: Rows
    rows_per_slot: int
    # One for each trainable parameter, in training.
    gradients: list[Gradient]


class LossResult(NamedTuple):
    losses: torch.Tensor
    # For each output that gets a gradient, with dimensions (patient, slot).
    gradients: Sequence[torch.Tensor]
    failures: list[Failure]


def _pad_tensor(tensor: torch.Tensor, length: int) -> torch.Tensor:
    """Return a contiguous copy that repeats the last entry, because zeros could be an invalid input."""
    return tensor.detach().index_select(0, torch.arange(length).clamp_(max=len(tensor) - 1)).contiguous()


def _find_segments(slot_counts: Sequence[int]) -> list[Segment]:
    segments, first_slot = [], 0
    for slot_count, group in groupby(slot_counts):
        segments.append(Segment(first_slot, len(list(group)), slot_count))
        first_slot += segments[-1].patient_count * slot_count
    return segments


def _run_slots(
    program: Program, inputs: list[torch.Tensor], shared: Tensors, streams: BatchStreams | None
) -> tuple[list[torch.Tensor], ProgramInterpreter]:
    """`inputs` have the slot as first dimension, and start with the expanded form of each tensor of `shared`."""
    interpreters = []

    def run_slot(slot_inputs: list[torch.Tensor]) -> list[torch.Tensor]:
        parameters = {id(item): SharedParameter(*pair) for item, pair in zip(slot_inputs, shared.items(), strict=False)}
        interpreters.append(ProgramInterpreter(parameters, len(inputs[0]), streams))
        return interpreters[0].run_program(program, slot_inputs)

    return vmap(run_slot)(inputs), interpreters[0]


class BatchRunner(NamedTuple):
    # By a patient's row count.
    traces: dict[int, Trace]
    is_training: bool

    def run_batch(
        self,
        batch_format: BatchFormat,
        weights: Tensors,
        rows: Rows,
        slot_counts: Sequence[int],
        streams: BatchStreams | None = None,
        is_omitted: NDArray[np.bool_] | None = None,
        is_excluded: NDArray[np.bool_] | None = None,
    ) -> BatchResult:
        """`rows` has each patient's rows consecutively, and `slot_counts` has the number of slots that each fills.

        In evaluation, `is_omitted` marks the slots without a label, and each patient must have another. The loss omits
        them if one of them `is_excluded`, or if the loss of all of the patient's slots fails or is not finite.
        """
        sizes, rows_per_slot = (batch_format.batch_size, *batch_format.reduced_sizes), batch_format.rows_per_slot
        batch_size = min(size for size in sizes if size * rows_per_slot >= rows.row_count)
        columns = [_pad_tensor(torch.unflatten(item, 0, (-1, rows_per_slot)), batch_size) for item in rows.columns]
        trace, input_count = self.traces[rows_per_slot], rows.structure.child(0).num_leaves
        with torch.set_grad_enabled(self.is_training):
            shared = {name: weight.detach().requires_grad_() for name, weight in weights.items()}
            expanded = [item.detach().expand(batch_size, *item.shape).requires_grad_() for item in shared.values()]
            outputs, interpreter = _run_slots(trace.model, expanded + columns[:input_count], shared, streams)
        pair, failures = Rows(trace.pair_structure, outputs + columns[input_count:]), interpreter.failures
        full_losses = None
        if is_omitted is not None:
            assert is_excluded is not None
            full_losses = self._compute_full_losses(batch_format, pair, slot_counts, torch.from_numpy(is_excluded))
            pair, slot_counts, failures = _omit_slots(pair, slot_counts, failures, torch.from_numpy(is_omitted))
        segments = _find_segments(slot_counts)
        differentiated = [outputs[index] for index in trace.differentiated_indexes]
        output_gradients = [torch.zeros(leaf.shape, dtype=leaf.dtype) for leaf in differentiated]
        losses, model_failure_count = [], len(failures)
        for segment in segments:
            group_size = batch_format.loss_group_sizes[segment.slot_count]
            for part in _split_segment(segment, group_size):
                result = self.compute_group_losses(pair, rows_per_slot, part, group_size)
                losses.append(result.losses)
                for destination, gradient in zip(output_gradients, result.gradients, strict=True):
                    part.select_slots(destination).copy_(gradient)
                for cause, has_failed in result.failures:
                    failures.append(Failure(cause, torch.zeros(batch_size, dtype=torch.bool)))
                    part.select_slots(failures[-1].has_failed)[:, 0] = has_failed
        if full_losses is not None:
            losses = [full_losses.where(full_losses.isfinite(), torch.cat(losses))]
            has_full_loss = full_losses.isfinite().repeat_interleave(torch.tensor(slot_counts))
            for failure in failures[model_failure_count:]:
                failure.has_failed[: len(has_full_loss)] &= ~has_full_loss
        gradients: list[Gradient] = []
        if self.is_training:
            sources: list[Any] = [*expanded, *(call.output for call in interpreter.calls)]
            derivatives = torch.autograd.grad(differentiated, sources, output_gradients, allow_unused=True)
            parts: dict[str, list[Gradient]] = defaultdict(list)
            for name, derivative in zip(weights, derivatives, strict=False):
                if derivative is not None:
                    parts[name].append(derivative)
            for call, derivative in zip(interpreter.calls, derivatives[len(weights) :], strict=True):
                if derivative is not None:
                    parts[call.name].append(call.compute_gradient(derivative))
            gradients = [merge_gradients(parts[name], weight.shape) for name, weight in weights.items()]
        return BatchResult(
            segments, torch.cat(losses), *_count_failures(failures, slot_counts), pair, rows_per_slot, gradients
        )

    def _compute_full_losses(
        self, batch_format: BatchFormat, pair: Rows, slot_counts: Sequence[int], is_excluded: torch.Tensor
    ) -> torch.Tensor:
        """Return each patient's loss over all of their slots. It is NaN if it fails or one of them `is_excluded`."""
        all_losses = []
        for segment in _find_segments(slot_counts):
            group_size = batch_format.loss_group_sizes[segment.slot_count]
            for part in _split_segment(segment, group_size):
                result = self.compute_group_losses(pair, batch_format.rows_per_slot, part, group_size)
                is_invalid = part.select_slots(is_excluded).any(dim=1)
                for _, has_failed in result.failures:
                    is_invalid |= has_failed
                all_losses.append(result.losses.masked_fill(is_invalid, torch.nan))
        return torch.cat(all_losses)

    def compute_group_losses(self, pair: Rows, rows_per_slot: int, segment: Segment, group_size: int) -> LossResult:
        """`segment` has at most `group_size` patients."""
        trace = self.traces[segment.slot_count * rows_per_slot]
        leaves = [_pad_tensor(segment.select_slots(column.detach()), group_size) for column in pair.columns]
        sources = [leaves[index].requires_grad_() for index in trace.differentiated_indexes]
        gradients: Sequence[torch.Tensor] = ()
        with torch.set_grad_enabled(self.is_training):
            columns = [leaf.flatten(1, 2) if segment.slot_count > 1 else leaf.squeeze(1) for leaf in leaves]
            (losses,), interpreter = _run_slots(trace.loss, columns, {}, None)
            if self.is_training:
                gradients = torch.autograd.grad(losses.sum(), sources, materialize_grads=True)
        count = segment.patient_count
        failures = [Failure(cause, has_failed[:count]) for cause, has_failed in interpreter.failures]
        return LossResult(losses.detach()[:count].float(), [gradient[:count] for gradient in gradients], failures)


def _omit_slots(
    pair: Rows, slot_counts: Sequence[int], failures: Sequence[Failure], is_omitted: torch.Tensor
) -> tuple[Rows, list[int], list[Failure]]:
    """A failure in an omitted slot still fails its patient, as in a plain call."""
    owners, slots = torch.repeat_interleave(torch.tensor(slot_counts)), (~is_omitted).nonzero().flatten()
    remaining_failures = [
        Failure(cause, torch.isin(owners[slots], owners[has_failed[: len(owners)]])) for cause, has_failed in failures
    ]
    return pair.select_rows(slots), owners[slots].bincount().tolist(), remaining_failures


def _split_segment(segment: Segment, max_patient_count: int) -> Iterator[Segment]:
    for start in range(0, segment.patient_count, max_patient_count):
        patient_count = min(max_patient_count, segment.patient_count - start)
        yield Segment(segment.first_slot + start * segment.slot_count, patient_count, segment.slot_count)


def _count_failures(failures: Sequence[Failure], slot_counts: Sequence[int]) -> tuple[torch.Tensor, dict[str, int]]:
    """Return whether each patient is included, and the number of the others by the cause of their first failure."""
    owners, is_included = (
        torch.repeat_interleave(torch.tensor(slot_counts)),
        torch.ones(len(slot_counts), dtype=torch.bool),
    )
    counts: dict[str, int] = defaultdict(int)
    for cause, has_failed in failures:
        patients = torch.unique(owners[has_failed[: len(owners)]])
        counts[cause] += int(is_included[patients].sum())
        is_included[patients] = False
    return is_included, counts
