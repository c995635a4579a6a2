"""Decides, from synthetic rows, whether and how a model is vectorized.

A batch format is used only if it passes two checks. Its results match those of the sequential runner. And they are bit
for bit the same wherever a patient is in the batch: removing one patient moves the others to different slots, and a
change of their rounding would have no bound, for example at a ReLU's threshold.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from pomona._clipping import MAX_PRODUCT_ROW_COUNT, ClippedSum, FactoredGradient, Segment, get_max_factored_row_count
from pomona._randomness import hash_global_generators, seed_generators
from pomona._rows import Rows
from pomona._sequential import PatientResult, SequentialRunner
from pomona._study import Patient
from pomona._vectorized import BatchFormat, BatchResult, BatchRunner
from pomona._weights import Tensors

# Each row count up to these has its own check. Above them, a patient has enough rows to amortize a separate call.
_MAX_ROWS_PER_SLOT = 8
_MAX_GROUPED_LOSS_ROW_COUNT = 16
# With a size that is a multiple of two SIMD vectors, no patient is in a kernel's scalar remainder loop. That loop
# rounds differently for so few values that synthetic rows miss it, so no other size is used.
_SIZE_ALIGNMENT = 32
_PERMUTATION_COUNT = 3
_REDUCED_SIZE_EIGHTHS = (1, 2, 4, 6)
_RELATIVE_TOLERANCE = 2e-3

_DROPOUT_FUNCTIONS = (
    functional.dropout,
    functional.dropout1d,
    functional.dropout2d,
    functional.dropout3d,
    functional.multi_head_attention_forward,
)
_DROPOUT_ARGUMENT_INDEXES: dict[Any, int] = {
    functional.scaled_dot_product_attention: 4,
    **dict.fromkeys([torch.lstm, torch.gru, torch.rnn_tanh, torch.rnn_relu], 5),
}


class VectorizationError(Exception):
    """The model must run one patient at a time."""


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


class _DropoutDisabler(TorchFunctionMode):
    """Disables the kinds of dropout that LayerInterceptor implements."""

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        keywords = keywords or {}
        if function in _DROPOUT_FUNCTIONS:
            keywords = keywords | {"training": False}
        elif (index := _DROPOUT_ARGUMENT_INDEXES.get(function)) is not None:
            if len(arguments) > index:
                arguments = (*arguments[:index], 0.0, *arguments[index + 1 :])
            else:
                keywords = keywords | {"dropout_p": 0.0}
        return function(*arguments, **keywords)


def _are_close(actual: Sequence[torch.Tensor], expected: Sequence[torch.Tensor]) -> bool:
    """Compare each pair of tensors in norm. A tensor may also be zero up to the rounding errors of the largest."""
    floor = max(float(tensor.double().norm()) for tensor in expected) / 1000
    return all(
        left.shape == right.shape
        and (left.double() - right.double()).norm() <= _RELATIVE_TOLERANCE * (right.double().norm() + floor)
        for left, right in zip(actual, expected, strict=True)
    )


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

    sequential: SequentialRunner
    vectorized: BatchRunner
    weights: Tensors
    generate_rows: Callable[[int], Rows]
    activation_bytes_per_row: float
    max_batch_bytes: int
    max_batch_row_count: int

    def create_plan(self, row_counts: Sequence[int] | None) -> BatchPlan:
        """Return a plan for `row_counts`, or for as many as possible if it is None. Any exception means no plan."""
        self._check_generator_use(min(row_counts or [1]))
        try:
            return self._plan_row_slots()
        except Exception:
            counts = [count for count in range(1, _MAX_ROWS_PER_SLOT + 1) if not row_counts or count in row_counts]
        formats: dict[int, BatchFormat] = {}
        for row_count in counts:
            try:
                formats[row_count] = self._create_format(row_count, 1)[0]
            except Exception:
                if not formats:
                    raise
                break
        return BatchPlan(formats)

    def _check_generator_use(self, row_count: int) -> None:
        with seed_generators(0):
            initial_digest = hash_global_generators()
            self._run_batch(BatchFormat(1, row_count, {}), self.generate_rows(row_count), [1])
            if hash_global_generators() != initial_digest:
                raise VectorizationError("the model or loss_function draws from a global random generator")

    def _plan_row_slots(self) -> BatchPlan:
        batch_format, max_row_count = self._create_format(1, self.max_batch_row_count)
        self._check_row_independence()
        return BatchPlan(dict.fromkeys(range(1, max_row_count + 1), batch_format))

    def _run_sequentially(self, rows: Rows) -> PatientResult:
        return self.sequential.run_patient([rows], mode=_DropoutDisabler())

    def _check_row_independence(self) -> None:
        """Detect a dependence between rows that typical values do not show, such as a clamped maximum."""
        rows = self.generate_rows(3)
        input_count = rows.structure.child(0).num_leaves
        expected = tree_leaves(self._run_sequentially(rows).pairs[0][0])
        for factor in 0, 1e4, -1e4, torch.nan:
            changed = rows.select_rows(torch.arange(3))
            for column in changed.columns[:input_count]:
                if column.is_floating_point():
                    column[1] *= factor
            try:
                actual = tree_leaves(self._run_sequentially(changed).pairs[0][0])
            except (IndexError, RuntimeError, ValueError):  # The model rejects such values.
                continue
            if not all(torch.equal(left[::2], right[::2]) for left, right in zip(actual, expected, strict=True)):
                raise VectorizationError("a row's output depends on the other rows")

    def _create_format(self, rows_per_slot: int, max_slot_count: int) -> tuple[BatchFormat, int]:
        """Return a checked format, and the most slots that one patient may occupy in it."""
        trial = self._run_batch(BatchFormat(1, rows_per_slot, {}), self.generate_rows(rows_per_slot), [1])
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
        max_slot_count = min(max_slot_count, batch_size)

        batch_format, rows = BatchFormat(batch_size, rows_per_slot, {}), self.generate_rows(batch_size * rows_per_slot)
        pair = self._run_batch(batch_format, rows, [1]).pair
        slot_counts = range(1, min(max_slot_count, _MAX_GROUPED_LOSS_ROW_COUNT) + 1)
        group_sizes = {count: self._choose_loss_group_size(pair, count) for count in slot_counts}
        batch_format = batch_format._replace(loss_group_sizes=group_sizes)
        self._check_results(batch_format, [count for count in (1, 1, 2) if count <= max_slot_count])
        if max_slot_count > 2:
            self._check_results(batch_format, [max_slot_count])

        def compute_slots(order: torch.Tensor) -> list[torch.Tensor]:
            row_indexes = (order[:, None] * rows_per_slot + torch.arange(rows_per_slot)).flatten()
            exact_format = batch_format._replace(batch_size=len(order))
            result = self._run_batch(exact_format, rows.select_rows(row_indexes), [1] * len(order))
            return [leaf for leaf in tree_leaves((result.pair.columns, result.gradients)) if leaf is not None]

        check = _InvarianceCheck(compute_slots, batch_size)
        if not check.is_invariant(batch_size):
            raise VectorizationError("a patient's rounding depends on their position in the batch")
        sizes = [batch_size * eighths // 8 for eighths in _REDUCED_SIZE_EIGHTHS]
        reduced_sizes = [size for size in sizes if size and size % _SIZE_ALIGNMENT == 0 and check.is_invariant(size)]
        return batch_format._replace(reduced_sizes=tuple(reduced_sizes)), max_slot_count

    def _run_batch(self, batch_format: BatchFormat, rows: Rows, slot_counts: list[int]) -> BatchResult:
        result = self.vectorized.run_batch(batch_format, self.weights, rows, slot_counts)
        if not result.is_included.all():
            raise VectorizationError("loss_function fails for the vectorized outputs")
        return result

    def _choose_loss_group_size(self, pair: Rows, slot_count: int) -> int:
        """Return 1 if the loss function cannot be vectorized over patients with `slot_count` slots."""
        group_size = pair.row_count // slot_count
        group_size += -group_size % _SIZE_ALIGNMENT
        if 16 * group_size * slot_count * sum(column[0].nbytes for column in pair.columns) > self.max_batch_bytes:
            return 1
        segment = Segment(0, group_size, slot_count)

        def compute_group(order: torch.Tensor) -> list[torch.Tensor]:
            slots = (order[:, None] * slot_count + torch.arange(slot_count)).flatten() % pair.row_count
            result = self.vectorized.compute_group_losses(pair.select_rows(slots), segment, group_size)
            return [result.losses, *result.gradients]

        try:
            return group_size if _InvarianceCheck(compute_group, group_size).is_invariant(group_size) else 1
        except Exception:
            return 1

    def _check_results(self, batch_format: BatchFormat, slot_counts: list[int]) -> None:
        row_counts = [count * batch_format.rows_per_slot for count in slot_counts]
        rows = self.generate_rows(sum(row_counts))
        actual = self._run_batch(batch_format, rows, slot_counts)
        row_indexes = torch.split(torch.arange(rows.row_count), row_counts)
        expected = [self._run_sequentially(rows.select_rows(indexes)) for indexes in row_indexes]
        is_equal = _are_close([actual.losses], [torch.stack([result.loss for result in expected])])
        if actual.gradients:
            shapes = [weight.shape for weight in self.weights.values()]
            actual_sum, expected_sum = (ClippedSum(shapes, clip_norm=1e100) for _ in range(2))
            actual_sum.add_batch(actual.gradients, actual.segments, actual.is_included)
            for result in expected:
                expected_sum.add_gradient(result.gradients)
            is_equal = is_equal and _are_close(actual_sum.tensors, expected_sum.tensors)
        if not is_equal:
            raise VectorizationError("the vectorized results differ from those of one patient at a time")
