"""What the trainer learns about a dataset and a model before it joins a round.

Whether a hospital joins, and how it batches, must not depend on one patient's records. So the model runs on synthetic
rows, which have only the layout of a table's columns or of `example_item`. No item is read before a round.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from pomona._decompositions import call_decomposed, is_fused
from pomona._keywords import restore_keywords
from pomona._predictions import EvaluationError
from pomona._replica import RestorationError
from pomona._rows import Layout, Rows, collate_items, concatenate_rows, generate_rows
from pomona._sequential import PatientResult, SequentialRunner
from pomona._weights import Tensors

# A model must accept these row counts, unless the caller states others.
DEFAULT_ROW_COUNTS = (1, 2, 3)
_REPEAT_COUNT = 4


class SyntheticRows(NamedTuple):
    # Maps a row count to rows that the model accepts.
    generate: Callable[[int], Rows]
    # Whether the rows differ from one another and give finite results, as the check of position invariance requires.
    is_varied: bool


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
    # The layout may be a table's, which is what the model must accept.
    if example_item is not None and (example := collate_items([example_item])).layout.shapes == layout.shapes:
        columns = [column.to(dtype) for column, dtype in zip(example.columns, layout.dtypes, strict=True)]
        candidates.append(
            SyntheticRows(lambda count: concatenate_rows([Rows(layout.structure, columns)] * count), False)
        )
    accepted, failures = [], []
    for candidate in candidates:
        errors, is_finite = {}, True
        for row_count in row_counts:
            try:
                result = run_patient(candidate.generate(row_count))
            except RestorationError:
                raise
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
    row_count, cause = next(iter(errors.items()))
    if isinstance(cause, EvaluationError):
        raise cause
    remedy = "if the rows need particular values, pass a fictitious one with these shapes as example_item"
    if len(errors) < len(row_counts):
        remedy = (
            "keep the row dimension for any row count, for example with squeeze(-1) in place of squeeze(), or pass "
            "row_counts if no patient has this row count"
        )
    raise ValueError(
        f"the model or loss_function fails for a synthetic patient with row count {row_count} and row shapes "
        f"{[tuple(shape) for shape in layout.shapes]} of dtypes {list(layout.dtypes)}: "
        f"{type(cause).__name__}: {cause}; {remedy}"
    ) from cause


@contextmanager
def refuse_outside_parameters(runner: SequentialRunner) -> Iterator[None]:
    """Raise ValueError if a loss in the block has a gradient for a lasting tensor that is not in the study."""
    leaf_ids: set[int] = set()
    runner.observe_loss = lambda loss: leaf_ids.update(map(id, _iterate_leaves(loss)))
    yield
    runner.observe_loss = None
    leaf_ids -= set(map(id, runner.replica.parameters.values()))
    if shapes := [tuple(tensor.shape) for tensor in runner.replica.tensors if id(tensor) in leaf_ids]:
        raise ValueError(
            f"the loss depends on trainable tensors of shapes {shapes[:10]} that are not parameters of the model, and "
            "would never be trained: register them in the model, or give them equal values at all hospitals and call "
            "requires_grad_(False)"
        )


def _iterate_leaves(loss: torch.Tensor) -> Iterator[torch.Tensor]:
    pending: list[Any] = [loss.grad_fn]
    visited = set()
    while pending:
        if (node := pending.pop()) is not None and node not in visited:
            visited.add(node)
            pending.extend(child for child, _ in node.next_functions)
            if hasattr(node, "variable"):
                yield node.variable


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
        keywords = restore_keywords(function, keywords)
        if is_fused(function):
            # The decomposition only records storages: its strides, dtypes and autograd graph can differ.
            with torch.no_grad(), suppress(RuntimeError):
                call_decomposed(self, function, types, arguments, keywords)
        result = function(*arguments, **keywords)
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
