"""What the trainer learns about a dataset and a model before it joins a round.

Whether a hospital joins, and how it batches, must not depend on one patient's records. So the model runs on synthetic
rows, which have only the dataset's layout. `infer_layout` is the one function that reads items before a round.
"""

import secrets
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from pomona._decompositions import call_decomposed
from pomona._rows import Layout, Rows, collate_items, generate_rows
from pomona._sequential import PatientResult, SequentialRunner
from pomona._study import Patient
from pomona._weights import Tensors

# A model must accept these row counts, unless the caller states others.
DEFAULT_ROW_COUNTS = (1, 2, 3)
_REPEAT_COUNT = 4
# With fewer patients, no majority survives the replacement of one.
MIN_PROBE_COUNT = 3
MAX_PROBE_COUNT = 256
# The extreme thresholds of `infer_layout` are less likely than the middle one by e to this power.
_THRESHOLD_LOG_RATIO = 20


class SyntheticRows(NamedTuple):
    # Maps a row count to rows that the model accepts.
    generate: Callable[[int], Rows]
    # Whether the rows differ from one another and give finite results, as the checks of vectorization require.
    is_varied: bool


def compute_threshold_weights(probe_count: int) -> dict[int, float]:
    """Return a discrete Laplace distribution, not normalized, over the counts above a half and below all."""
    thresholds = range(probe_count // 2 + 1, probe_count)
    weights = np.exp(-_THRESHOLD_LOG_RATIO * np.abs(np.linspace(-1, 1, len(thresholds))))
    return dict(zip(thresholds, weights.tolist(), strict=True))


def infer_layout(patients: Sequence[Patient], read_layout: Callable[[Patient], Layout]) -> Layout:
    """Return the layout that `read_layout` returns for nearly all patients, or else raise.

    This is propose-test-release. It counts the most common layout in a secret random subset, and compares the count
    with a secret random threshold. Each threshold is above a half and below all, so a patient has no effect at all if
    the others agree, or if fewer than half of the subset can. In any dataset, a patient changes the count by at most 1.
    So for n >= 100 patients the result is (100 / n, 1e-8)-differentially private.
    """
    remedy = "pass a fictitious item with the largest shapes as example_item, and vectorize=False if the shapes vary"
    if len(patients) < MIN_PROBE_COUNT:
        raise ValueError(f"the shapes of the items cannot be inferred from {len(patients)} patients: {remedy}")
    generator, probe_count = secrets.SystemRandom(), min(len(patients), MAX_PROBE_COUNT)
    weights = compute_threshold_weights(probe_count)
    (threshold,) = generator.choices(list(weights), list(weights.values()))
    layout_counts, errors = Counter[Layout](), []
    for patient in generator.sample(patients, probe_count):
        try:
            layout_counts[read_layout(patient)] += 1
        except Exception as error:
            errors.append(error)
    max_count = max(layout_counts.values(), default=0)
    if max_count >= threshold:
        return layout_counts.most_common(1)[0][0]
    if 2 * len(errors) > probe_count - max_count:
        raise errors[0]
    raise ValueError(f"the items have no common shapes: {remedy}")


def generate_weights(parameters: Tensors) -> Tensors:
    """Return random weights that keep activations near 1. The caller's values may be uninitialized or zero."""
    generator, weights = torch.Generator().manual_seed(0), {}
    for name, parameter in parameters.items():
        values = torch.randn(parameter.shape, generator=generator)
        if parameter.ndim > 1:
            weights[name] = values / parameter.shape[1:].numel() ** 0.5
        else:
            weights[name] = values / 10 + (0.1 if "bias" in name else 0.5)
    return weights


def find_synthetic_rows(
    run_patient: Callable[[Rows], PatientResult], layout: Layout, example_item: Any, row_counts: Sequence[int]
) -> SyntheticRows:
    """Return the first kind of synthetic rows for which `run_patient` succeeds at each of `row_counts`.

    Raises:
        ValueError: There is none.
    """
    # An integer may be an index, a mask or a length.
    candidates = [
        SyntheticRows(partial(generate_rows, layout, integer_range=integers), len(integers) > 1)
        for integers in (range(2), range(1, 3), range(1, 2), range(1))
    ]
    if example_item is not None:
        candidates.append(SyntheticRows(lambda row_count: collate_items([example_item] * row_count), False))
    accepted, failures = [], []
    for candidate in candidates:
        errors, is_finite = {}, True
        for row_count in row_counts:
            try:
                result = run_patient(candidate.generate(row_count))
            except Exception as error:
                errors[row_count] = error
            else:
                tensors = (tensor for tensor in (result.loss, *result.gradients) if tensor is not None)
                is_finite = is_finite and all(tensor.to_dense().isfinite().all() for tensor in tensors)
        if errors:
            failures.append(errors)
        elif is_finite:
            return candidate
        else:
            accepted.append(candidate._replace(is_varied=False))
    if accepted:
        return accepted[0]
    errors = min(failures, key=len)
    remedy = "if the rows need particular values, pass a fictitious one as example_item"
    if len(errors) < len(row_counts):
        remedy = (
            "keep the row dimension for any row count, for example with squeeze(-1) in place of squeeze(), or pass "
            "row_counts if no patient has this row count"
        )
    row_count, cause = next(iter(errors.items()))
    raise ValueError(
        f"the model or loss_function fails for a synthetic patient with row count {row_count} and row shapes "
        f"{[tuple(shape) for shape in layout.shapes]}: {type(cause).__name__}: {cause}; {remedy}"
    ) from cause


def check_repeatability(runner: SequentialRunner, rows: Rows) -> None:
    """Raise ValueError if equal rows and seeds give different losses, so that a patient could affect later ones."""
    losses = (runner.run_patient([rows]).loss for _ in range(_REPEAT_COUNT))
    # Kernels on other devices need not be deterministic.
    tolerance = 0 if runner.device.type == "cpu" else 1e-4
    if not any(torch.allclose(left, right, tolerance, 0, equal_nan=True) for left, right in pairwise(losses)):
        raise ValueError(
            "the model and loss_function give a different loss in each call with the same rows and seed: keep each "
            "counter and random generator in an attribute of a module, where it is reset for each patient"
        )


class _StorageRecorder(TorchFunctionMode):
    """Records the storage of each tensor that a PyTorch call returns."""

    def __init__(self) -> None:
        super().__init__()
        self.storages: dict[int, torch.UntypedStorage] = {}

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        result = call_decomposed(self, function, types, arguments, keywords or {})
        for leaf in tree_leaves(result):
            if isinstance(leaf, torch.Tensor):
                with suppress(NotImplementedError):  # A sparse or a transformed tensor has no storage.
                    storage = leaf.untyped_storage()
                    self.storages[id(storage)] = storage
        return result


def measure_activation_bytes(runner: SequentialRunner, rows: Rows) -> int:
    """Return the memory that the forward pass allocates for `rows`."""
    recorder = _StorageRecorder()
    runner.run_patient([rows], mode=recorder)
    for tensor in (runner.replica.parameters | runner.replica.frozen_tensors).values():
        with suppress(NotImplementedError):
            recorder.storages.pop(id(tensor.untyped_storage()), None)
    return sum(storage.nbytes() for storage in recorder.storages.values())
