"""Decides whether and how a model is vectorized.

A row count is batched only if its call has a trace, and its rows get separate slots only if that trace is row-wise.
The results must also be bit for bit the same wherever a patient is in the batch: removing one patient moves the others
to different slots, and a change of their rounding would have no bound, for example at a ReLU's threshold.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import torch
from torch.nn import functional
from torch.utils._pytree import tree_leaves

from pomona._allowlist import VectorizationError
from pomona._clipping import MAX_PRODUCT_ROW_COUNT, FactoredGradient, Segment, get_max_factored_row_count
from pomona._row_analysis import is_row_wise
from pomona._rows import Rows
from pomona._study import Patient
from pomona._tracing import CallTracer, Trace
from pomona._vectorized import BatchFormat, BatchResult, BatchRunner
from pomona._weights import Tensors

# Each row count up to these has its own trace and check. Above them, a patient's rows amortize a separate call.
MAX_BATCHED_ROW_COUNT = 16
_MAX_ROWS_PER_SLOT = 8
# With a size that is a multiple of two SIMD vectors, no patient is in a kernel's scalar remainder loop. That loop
# rounds differently for so few values that synthetic rows miss it, so no other size is used.
_SIZE_ALIGNMENT = 32
_PERMUTATION_COUNT = 3
_REDUCED_SIZE_EIGHTHS = (1, 2, 4, 6)


class BatchPlan(NamedTuple):
    # By a patient's row count. A patient with any other row count is computed alone.
    formats: dict[int, BatchFormat]

    def pack_batches(self, patients: Sequence[Patient]) -> Iterator[tuple[BatchFormat, list[Patient]]]:
        """Yield full batches with few distinct row counts each. All `patients` must have a format."""
        queues: dict[int, deque[Patient]] = defaultdict(deque)
        for patient in sorted(patients, key=lambda item: len(item.row_indexes)):
            queues[self.formats[len(patient.row_indexes)].rows_per_slot].append(patient)
        for queue in queues.values():
            batch_format = self.formats[len(queue[0].row_indexes)]
            while queue:
                batch, free_row_count = [], batch_format.batch_size * batch_format.rows_per_slot
                for end, take_patient in (-1, queue.pop), (0, queue.popleft):
                    while queue and (row_count := len(queue[end].row_indexes)) <= free_row_count:
                        batch.append(take_patient())
                        free_row_count -= row_count
                yield batch_format, batch


class _InvarianceCheck:
    """`compute` maps the indexes of some of `item_count` items to tensors that have one entry for each index."""

    def __init__(self, compute: Callable[[torch.Tensor], list[torch.Tensor]], item_count: int) -> None:
        self._compute, self._item_count, self._generator = compute, item_count, torch.Generator().manual_seed(0)
        self._expected = compute(torch.arange(item_count))

    def is_invariant(self, size: int) -> bool:
        """Return whether random selections of `size` items, in random order, give the same bits for each item."""
        for _ in range(_PERMUTATION_COUNT):
            order = torch.randperm(self._item_count, generator=self._generator)[:size]
            pairs = zip(self._compute(order), self._expected, strict=True)
            if not all(torch.equal(actual, expected[order]) for actual, expected in pairs):
                return False
        return True


class BatchPlanner(NamedTuple):
    """Use it with one intra-op thread, because PyTorch's kernels and their rounding depend on the thread count."""

    tracer: CallTracer
    vectorized: BatchRunner
    weights: Tensors
    generate_rows: Callable[[int], Rows]
    activation_bytes_per_row: float
    max_batch_bytes: int
    max_batch_row_count: int
    # Raises if patients with the shape of these rows must not be batched, although their call has a trace.
    check_rows: Callable[[Rows], None]

    def create_plan(self, row_counts: Sequence[int] | None) -> BatchPlan:
        """Return a plan that includes the lowest of `row_counts`, and add its traces to `vectorized`, or else raise."""
        traces, first_count = self.vectorized.traces, min(row_counts or [1])
        if first_count > MAX_BATCHED_ROW_COUNT:
            raise VectorizationError(f"row_counts has no value of at most {MAX_BATCHED_ROW_COUNT}")
        try:
            traces[1] = self._trace_call(1)
            batch_format, max_row_count = self._create_format(1, MAX_BATCHED_ROW_COUNT)
        except Exception:
            if first_count == 1:
                raise
            return self._plan_patient_slots({}, first_count, row_counts)
        for row_count in range(2, max_row_count + 1):
            try:
                trace = self._trace_call(row_count)
            except Exception:
                break
            if not is_row_wise(traces[1], trace, row_count, len(self.weights)):
                break
            traces[row_count] = trace
        batch = self._run_synthetic_batch(batch_format)
        group_sizes = {count: self._choose_loss_group_size(batch, count) for count in traces}
        formats = dict.fromkeys(traces, batch_format._replace(loss_group_sizes=group_sizes))
        return self._plan_patient_slots(formats, max(first_count, len(formats) + 1), row_counts)

    def _plan_patient_slots(
        self, formats: dict[int, BatchFormat], first_count: int, row_counts: Sequence[int] | None
    ) -> BatchPlan:
        """Add to `formats` the row counts from `first_count`, with all of a patient's rows in one slot."""
        for row_count in range(first_count, _MAX_ROWS_PER_SLOT + 1):
            try:
                if not row_counts or row_count in row_counts:
                    self.vectorized.traces[row_count] = self._trace_call(row_count)
                    formats[row_count] = self._create_format(row_count, 1)[0]
            except Exception:
                if not formats:
                    raise
                break
        if not formats:
            raise VectorizationError(f"row_counts has no value of at most {_MAX_ROWS_PER_SLOT}")
        return BatchPlan(formats)

    def _trace_call(self, row_count: int) -> Trace:
        trace = self.tracer.trace_call(rows := self.generate_rows(row_count))
        if any(operation.call.function is functional.dropout for operation in trace.loss.operations):
            raise VectorizationError("loss_function uses dropout")
        self.check_rows(rows)
        return trace

    def _run_synthetic_batch(self, batch_format: BatchFormat) -> BatchResult:
        rows = self.generate_rows(batch_format.batch_size * batch_format.rows_per_slot)
        return self.vectorized.run_batch(batch_format, self.weights, rows, [1])

    def _create_format(self, rows_per_slot: int, max_slot_count: int) -> tuple[BatchFormat, int]:
        """Return a checked format, and the most slots that one patient may occupy in it."""
        trial = self._run_synthetic_batch(BatchFormat(1, rows_per_slot, {1: 1}))
        gradient_bytes = sum(leaf.nbytes for leaf in tree_leaves(trial.gradients) if leaf is not None)
        slot_bytes = gradient_bytes + rows_per_slot * self.activation_bytes_per_row
        limit = min(int(self.max_batch_bytes / slot_bytes), self.max_batch_row_count // rows_per_slot)
        for gradient in trial.gradients:
            if isinstance(gradient, FactoredGradient):
                row_count, width = gradient.inputs.shape[1], sum(factor.shape[2] for factor in gradient)
                limit = min(limit, MAX_PRODUCT_ROW_COUNT // row_count)
                max_slot_count = min(max_slot_count, get_max_factored_row_count(width) // row_count)
        if limit < _SIZE_ALIGNMENT:
            raise VectorizationError(f"max_batch_bytes and max_batch_row_count allow only {limit} slots")
        batch_size = 1 << limit.bit_length() - 1
        batch_format = BatchFormat(batch_size, rows_per_slot, {1: 1})
        rows = self.generate_rows(batch_size * rows_per_slot)
        group_size = self._choose_loss_group_size(self._run_synthetic_batch(batch_format), 1)
        batch_format = batch_format._replace(loss_group_sizes={1: group_size})

        def compute_slots(order: torch.Tensor) -> list[torch.Tensor]:
            row_indexes = (order[:, None] * rows_per_slot + torch.arange(rows_per_slot)).flatten()
            exact_format = batch_format._replace(batch_size=len(order))
            result = self.vectorized.run_batch(
                exact_format, self.weights, rows.select_rows(row_indexes), [1] * len(order)
            )
            return [leaf for leaf in tree_leaves((result.pair.columns, result.gradients)) if leaf is not None]

        check = _InvarianceCheck(compute_slots, batch_size)
        if not check.is_invariant(batch_size):
            raise VectorizationError("a patient's rounding depends on their position in the batch")
        sizes = [batch_size * eighths // 8 for eighths in _REDUCED_SIZE_EIGHTHS]
        reduced_sizes = [size for size in sizes if size and size % _SIZE_ALIGNMENT == 0 and check.is_invariant(size)]
        return batch_format._replace(reduced_sizes=tuple(reduced_sizes)), max_slot_count

    def _choose_loss_group_size(self, batch: BatchResult, slot_count: int) -> int:
        """Return 1 if the losses of patients with `slot_count` slots must be computed separately."""
        pair, rows_per_slot = batch.pair, batch.rows_per_slot
        group_size = pair.row_count // slot_count
        group_size += -group_size % _SIZE_ALIGNMENT
        # This raises if vmap does not support the loss function's program.
        self.vectorized.compute_group_losses(pair, rows_per_slot, Segment(0, 1, slot_count), 1)
        if 16 * group_size * slot_count * sum(column[0].nbytes for column in pair.columns) > self.max_batch_bytes:
            return 1
        segment = Segment(0, group_size, slot_count)

        def compute_group(order: torch.Tensor) -> list[torch.Tensor]:
            slots = (order[:, None] * slot_count + torch.arange(slot_count)).flatten() % pair.row_count
            result = self.vectorized.compute_group_losses(pair.select_rows(slots), rows_per_slot, segment, group_size)
            return [result.losses, *result.gradients]

        return group_size if _InvarianceCheck(compute_group, group_size).is_invariant(group_size) else 1
