"""Decides, for the shapes of each fictitious patient, whether and in which sizes such patients are batched.

Only a patient's own layout selects between a batch and the loop. A layout is batched if its call has a trace, and if
the results are bit for bit the same wherever a patient is in a batch of any permitted size: removing one patient moves
the others to different slots, and a change of their rounding would have no bound, for example at a ReLU's threshold.
"""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves

from pomona._allowlist import VectorizationError
from pomona._clipping import MAX_PRODUCT_ROW_COUNT, FactoredGradient
from pomona._isolation import PatientRunner
from pomona._processes import call_in_fork
from pomona._randomness import BatchStreams
from pomona._tracing import CallTracer, Program
from pomona._vectorized import MIN_SLOT_COUNT, run_batch

_BATCH_SIZES = (4, 8, 16, 32, 64, 128, 256, 512, 1024)
# Beyond MIN_SLOT_COUNT, a batch has at most this many times the values of the smallest example.
_MAX_RELATIVE_BATCH_SIZE = 1024
# Computing padding slots with this much memory takes about as long as one operation's overhead in a further batch.
_PADDING_BYTES_PER_OPERATION = 128 << 10
_MEMORY_MESSAGE = f"max_batch_bytes is too low for a batch of {MIN_SLOT_COUNT} such patients"


class BatchSizes(NamedTuple):
    sizes: tuple[int, ...]
    # A batch may have this many padding slots, if that saves another batch.
    max_padding_count: int

    def split_patients(self, patient_count: int) -> Iterator[int]:
        """Yield the sizes of the batches for `patient_count` patients. Only the last one has padding."""
        while patient_count > 0:
            larger = [size for size in self.sizes if size >= patient_count]
            is_last = larger and (
                larger[0] <= max(self.sizes[0], MIN_SLOT_COUNT) or larger[0] - patient_count <= self.max_padding_count
            )
            size = larger[0] if is_last else max(size for size in self.sizes if size < patient_count)
            yield size
            patient_count -= size


class BatchPlan(NamedTuple):
    loss: Program
    metrics: Program | None
    batch_sizes: BatchSizes


class BatchPlanner:
    """Use it with one intra-op thread, because PyTorch's kernels and their rounding depend on the thread count."""

    def __init__(self, runner: PatientRunner, max_batch_bytes: int, min_value_count: int) -> None:
        """`runner` has random weights. `min_value_count` is the number of values of the smallest example."""
        if torch.is_anomaly_enabled():
            raise VectorizationError("anomaly detection would fail a whole batch for one patient's NaN")
        self._runner, self._weights, self._loss_tracer = runner, runner.weights, CallTracer(runner, True)
        self._max_batch_bytes, self._max_value_count = max_batch_bytes, _MAX_RELATIVE_BATCH_SIZE * min_value_count

    def plan_training(self, example: Any) -> BatchPlan:
        """Raise an exception, usually VectorizationError, unless patients with this layout can be batched."""
        program, leaves = self._loss_tracer.trace_call(example), tree_leaves(example)
        if MIN_SLOT_COUNT * program.activation_bytes > self._max_batch_bytes:
            raise VectorizationError(_MEMORY_MESSAGE)
        # This batch draws its dropout masks as a round does, so what would end a worker raises here.
        columns, streams = [leaf.detach()[None] for leaf in leaves], BatchStreams(b"", [0])
        gradients = run_batch(program, True, self._weights, columns, streams).gradients
        slot_bytes = program.activation_bytes + sum(leaf.nbytes for leaf in tree_leaves(gradients) if leaf is not None)
        limit = self._max_batch_bytes // slot_bytes
        for gradient in gradients:
            if isinstance(gradient, FactoredGradient):
                limit = min(limit, MAX_PRODUCT_ROW_COUNT // gradient.inputs.shape[1])
        if limit < MIN_SLOT_COUNT:
            raise VectorizationError(_MEMORY_MESSAGE)
        limit = min(limit, max(self._max_value_count // count_values(example), MIN_SLOT_COUNT))
        sizes = self._select_invariant_sizes(program, True, leaves, [size for size in _BATCH_SIZES if size <= limit])
        weight_bytes = sum(weight.nbytes for weight in self._weights.values())
        max_padding_count = (_PADDING_BYTES_PER_OPERATION * len(program.operations) + weight_bytes // 2) // slot_bytes
        return BatchPlan(program, None, BatchSizes(sizes, max_padding_count))

    def plan_evaluation(self, example: Any, training: BatchPlan) -> BatchPlan:
        """An evaluation also computes the gradient, for its norm. Raise an exception as `plan_training` does."""
        program = CallTracer(self._runner, False).trace_call(example)
        sizes = self._select_invariant_sizes(program, False, tree_leaves(example), training.batch_sizes.sizes)
        return BatchPlan(training.loss, program, training.batch_sizes._replace(sizes=sizes))

    def _select_invariant_sizes(
        self, program: Program, is_training: bool, leaves: list[torch.Tensor], sizes: Sequence[int]
    ) -> tuple[int, ...]:
        """Return the `sizes` that give each patient the same bits as the largest one, in any slot.

        oneDNN keeps the code that it generates for each size, about 30 MB in all, so another process compares them.
        """
        return call_in_fork(lambda: self._compare_sizes(program, is_training, leaves, sizes))

    def _compare_sizes(
        self, program: Program, is_training: bool, leaves: list[torch.Tensor], sizes: Sequence[int]
    ) -> tuple[int, ...]:
        generator = torch.Generator().manual_seed(0)

        def compute_tensors(columns: list[torch.Tensor]) -> list[torch.Tensor]:
            result = run_batch(program, is_training, self._weights, columns, None)
            return [leaf for leaf in tree_leaves((result.outputs, result.gradients)) if leaf is not None]

        for keeps_scale in False, True:
            columns = [_vary_values(leaf.detach(), sizes[-1], keeps_scale, generator) for leaf in leaves]
            expected = compute_tensors(columns)
            # NaN hides any difference in rounding.
            if torch.stack([item[:, None].flatten(1).sum(1).isfinite() for item in expected]).all(0).sum() >= 8:
                break
        else:
            raise VectorizationError("the result is not finite for random values with the shapes of an example")

        def is_invariant(size: int) -> bool:
            cycle = torch.randperm(sizes[-1], generator=generator)
            order = torch.empty_like(cycle).scatter_(0, cycle, cycle.roll(1))[:size]  # Each patient has a new slot.
            actual = compute_tensors([column[order] for column in columns])
            pairs = zip(actual, (tensor[order] for tensor in expected), strict=True)
            return all(left.equal(right) or left.allclose(right, 0, 0, equal_nan=True) for left, right in pairs)

        if not is_invariant(sizes[-1]):
            raise VectorizationError("a patient's rounding depends on their position in the batch")
        return (*filter(is_invariant, sizes[:-1]), sizes[-1])


def count_values(patient: Any) -> int:
    return sum(leaf.numel() for leaf in tree_leaves(patient))


def _vary_values(leaf: torch.Tensor, count: int, keeps_scale: bool, generator: torch.Generator) -> torch.Tensor:
    """Return `count` random tensors like `leaf`. An integer may be an index or a length, so they reuse its values."""
    if not leaf.is_floating_point():
        return leaf.flatten()[torch.randint(leaf.numel(), (count, *leaf.shape), generator=generator)]
    values = torch.rand(count, *leaf.shape, generator=generator, dtype=leaf.dtype)
    return (leaf * (1 - values / 16)).contiguous() if keeps_scale else values
