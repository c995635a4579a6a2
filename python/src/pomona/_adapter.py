"""Expresses `train_model`'s rows and loss function as patients and functions of a patient.

A patient is the pair (inputs, targets) of their collated rows. What does not fit that exactly is refused.
"""

import inspect
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils._pytree import tree_leaves, tree_unflatten
from torch.utils.data import Subset, TensorDataset, default_collate

from pomona._engine import DEFAULT_MAX_BATCH_BYTES, Cohort, Examples, Trainer
from pomona._isolation import PatientRunner
from pomona._patients import Layout, PatientList, PatientTable, RowTable, find_layout
from pomona._preflight import is_finite_result, try_patient
from pomona._processes import fork_lock
from pomona._stock_losses import create_metrics_function
from pomona._study import Grouping, has_secret_cohort
from pomona._weights import unwrap_module

LossFunction = Callable[[Any, Any], torch.Tensor]

# Above this row count, a patient's rows amortize a separate call.
_MAX_BATCHED_ROW_COUNT = 16
# A model must accept these row counts, unless the caller states others.
_DEFAULT_ROW_COUNTS = (1, 2, 3)
# An integer may be an index, a mask or a length, so each of these ranges is tried in turn.
_INTEGER_RANGES = (range(2), range(1, 3), range(1, 2), range(1))
_SMALLEST_EXAMPLE_COUNT = 4
_REREAD_ITEM_COUNT = 64

_RAGGED_ROWS_MESSAGE = """\
a patient's rows in {name} differ in shape or structure, and only you know how they combine into one loss. Pad them, \
or write the loop over a patient's rows:

    def compute_loss(model, rows):
        outputs = torch.cat([model(inputs[None]) for inputs, _ in rows])
        return loss_function(outputs, torch.stack([target for _, target in rows]))

    pomona.torch.train_study(study_name, model, rows_by_token, compute_loss, examples=fictitious_patients)"""
_RANDOM_ITEMS_MESSAGE = """\
{name} returns different values when an item is read again, but each item is read only once, before the first round. \
Apply the augmentation in the loss, where each patient has a new random stream in each round:

    def compute_loss(model, patient):
        return loss_function(model(augment(patient["x"])), patient["y"])

    pomona.torch.train_study(study_name, model, patients_by_token, compute_loss, examples=fictitious_patients)"""
_ITEM_TYPE_MESSAGE = """\
each item of {name} must be a pair (input, target) of dense CPU tensors, numbers, or plain dictionaries or tuples of \
them. Pad a nested tensor and pass the result of to_dense() for a sparse one, or use patients of any type:

    pomona.torch.train_study(study_name, model, patients_by_token, compute_loss, examples=fictitious_patients)"""


class Rows(NamedTuple):
    """A dataset, the name of its argument, and its patients."""

    name: str
    dataset: Any
    grouping: Grouping


class Options(NamedTuple):
    """See `train_model`."""

    example_item: Any = None
    row_counts: Sequence[int] | None = None
    vectorize: bool = True
    max_batch_bytes: int = DEFAULT_MAX_BATCH_BYTES


def create_trainer(
    model: Any, loss_function: LossFunction, task: str | None, rows: list[Rows], options: Options
) -> Trainer:
    """Read every item. `rows` has those for training, and then those for evaluation if they differ."""
    if min(options.row_counts or [1]) < 1:
        raise ValueError(f"row_counts is {options.row_counts}, expected values of at least 1")
    signature = inspect.Signature()
    with suppress(ValueError):  # A TorchScript method has no signature.
        signature = inspect.signature(unwrap_module(model).forward)
    compute_loss = partial(_call_model, lambda outputs, targets: loss_function(outputs, targets).mean(), signature)
    compute_metrics = partial(_call_model, create_metrics_function(task, loss_function), signature) if task else None
    loaded = [_load_cohort(item, options) for item in (rows if task else rows[:1])]
    cohorts = {False: loaded[0], True: loaded[-1]} if task else {False: loaded[0]}
    # A Dataset is never state. Any other object but a list of items may also hold the loss function's state.
    records = [item.dataset for item in rows if type(item.dataset) in (list, tuple)]
    return Trainer(
        model, compute_loss, task, compute_metrics, cohorts, records, options.vectorize, options.max_batch_bytes
    )


def _call_model(read_outputs: Callable[[Any, Any], Any], signature: inspect.Signature, model: Any, pair: Any) -> Any:
    """Pass a dictionary as keywords and a sequence as positional arguments, if `forward` accepts them."""
    inputs, targets = pair
    if isinstance(inputs, Mapping) and _accepts_arguments(signature, (), inputs):
        return read_outputs(model(**inputs), targets)
    if isinstance(inputs, list | tuple) and len(inputs) > 1 and _accepts_arguments(signature, inputs, {}):
        return read_outputs(model(*inputs), targets)
    return read_outputs(model(inputs), targets)


def _accepts_arguments(signature: inspect.Signature, arguments: Any, keywords: Any) -> bool:
    try:
        signature.bind(*arguments, **keywords)
    except TypeError:
        return False
    return True


def _load_cohort(rows: Rows, options: Options) -> Cohort:
    """The layout of the fictitious rows is that of the columns, of `example_item`, or of every single item."""
    name, dataset, grouping = rows
    # The service sees a refusal, so a bundle gets the same checks whatever rows it has, and also without any.
    if len(dataset) == 0 and not has_secret_cohort():
        return Cohort(PatientList([]), lambda _: Examples([], [], "", []))
    patients: PatientTable
    with fork_lock:
        example = None if options.example_item is None else _collate_items("example_item", [options.example_item])
        columns = _find_columns(dataset)
    if columns is not None:
        layout, patients = _find_row_layout(name, columns), RowTable(columns, grouping.row_indexes, grouping.offsets)
    elif has_secret_cohort():
        raise TypeError(
            f"{name} is a {type(dataset).__name__}, expected a TensorDataset in a bundle: or use train_study"
        )
    else:
        pairs = _read_patients(rows)
        patients, layouts = PatientList(pairs), [_find_row_layout(name, pair) for pair in pairs]
        if example is None and any(left != right for left, right in pairwise(layouts)):
            raise ValueError(f"the items of {name} differ in shape, dtype or key order: pass a fictitious example_item")
        layout = layouts[0] if example is None else _find_row_layout("example_item", example)
    return Cohort(patients, partial(_select_examples, layout, example, sorted(set(options.row_counts or ()))))


def _find_columns(dataset: Any) -> tuple[torch.Tensor, ...] | None:
    """Return the tensors of a TensorDataset, or of a Subset of one."""
    if type(dataset) is Subset and (columns := _find_columns(dataset.dataset)) is not None:
        return tuple(column[torch.as_tensor(dataset.indices, dtype=torch.int64)] for column in columns)
    return tuple(dataset.tensors) if type(dataset) is TensorDataset else None


def _find_row_layout(name: str, pair: Any) -> Layout:
    """Return the layout of collated rows, without the row dimension."""
    if len(pair) != 2 or (layout := find_layout(pair)) is None:
        raise TypeError(_ITEM_TYPE_MESSAGE.format(name=name))
    return Layout(layout.structure, tuple((shape[1:], dtype) for shape, dtype in layout.tensors))


def _collate_items(name: str, items: Sequence[Any]) -> tuple[Any, ...]:
    if not all(isinstance(item, list | tuple) and len(item) == 2 for item in items):
        raise TypeError(_ITEM_TYPE_MESSAGE.format(name=name))
    try:
        return tuple(default_collate(list(items)))
    except (RuntimeError, KeyError, TypeError, ValueError):
        if len(items) == 1:
            raise TypeError(_ITEM_TYPE_MESSAGE.format(name=name)) from None
        for item in items:
            _collate_items(name, [item])
        raise ValueError(_RAGGED_ROWS_MESSAGE.format(name=name)) from None


def _read_patients(rows: Rows) -> list[tuple[Any, ...]]:
    """Only this process reads a dataset, because a forked one would share its connections."""
    name, dataset, grouping = rows
    for index in np.unique(np.linspace(0, len(dataset) - 1, min(len(dataset), _REREAD_ITEM_COUNT), dtype=int)).tolist():
        first, second = (_collate_items(name, [dataset[index]]) for _ in range(2))
        if _find_row_layout(name, first) != _find_row_layout(name, second) or not all(
            left.allclose(right, 0, 0, True) for left, right in zip(*map(tree_leaves, (first, second)), strict=True)
        ):
            raise ValueError(_RANDOM_ITEMS_MESSAGE.format(name=name))
    row_indexes, offsets = grouping.row_indexes.tolist(), grouping.offsets.tolist()
    return [_collate_items(name, [dataset[row] for row in row_indexes[start:end]]) for start, end in pairwise(offsets)]


def _generate_pair(layout: Layout, integers: range, row_count: int, seed: int = 0) -> Any:
    """Return fictitious rows, with floats in [0, 1) and integers in `integers`. Targets are at most 1.

    With an odd `seed`, the floats are such integers too, because a float label or mask may have to equal 0 or 1.
    """
    generator, columns = torch.Generator().manual_seed(seed), []
    for index, (shape, dtype) in enumerate(layout.tensors):
        if dtype.is_floating_point and seed % 2 == 0:
            values = torch.rand(row_count, *shape, generator=generator)
        else:
            values = torch.randint(integers.start, integers.stop, (row_count, *shape), generator=generator)
        is_target = index >= layout.structure.child(0).num_leaves
        columns.append((values.clamp(max=1) if is_target else values).to(dtype))
    return tree_unflatten(columns, layout.structure)


def _repeat_example(layout: Layout, example: Any, row_count: int, seed: int = 0) -> Any:
    pairs = zip(tree_leaves(example), layout.tensors, strict=True)
    return tree_unflatten([torch.cat([leaf.to(dtype)] * row_count) for leaf, (_, dtype) in pairs], layout.structure)


def _select_examples(layout: Layout, example: Any, declared_counts: Sequence[int], runner: PatientRunner) -> Examples:
    """Find fictitious rows that the model accepts at each row count, and prefer those with finite results."""
    row_counts = declared_counts or _DEFAULT_ROW_COUNTS
    generators = [partial(_generate_pair, layout, integers) for integers in _INTEGER_RANGES]
    # The layout may be that of the columns, which is what the model must accept.
    if example and [leaf.shape[1:] for leaf in tree_leaves(example)] == [shape for shape, _ in layout.tensors]:
        generators.append(partial(_repeat_example, layout, example))
    accepted: list[Callable[..., Any]] = []
    failures, finite_count = [], 0
    for generate_pair in generators:
        results: dict[int, Any] = {count: try_patient(runner, generate_pair(count)) for count in row_counts}
        if errors := {count: result for count, result in results.items() if isinstance(result, Exception)}:
            failures.append(errors)
        else:
            accepted.insert(finite_count, generate_pair)
            finite_count += all(map(is_finite_result, results.values()))
    if not accepted:
        errors = min(failures, key=len)
        raise _describe_failure(layout, errors, len(errors) < len(row_counts)) from next(iter(errors.values()))
    # With several rows, a loss that compares patients would compare one patient's rows, and have a gradient.
    smallest = [generate(row_counts[0], seed) for generate in accepted for seed in range(_SMALLEST_EXAMPLE_COUNT)]
    # Random values may be outside the domain of the loss, which says nothing about real rows.
    smallest = [pair for pair in smallest if is_finite_result(try_patient(runner, pair))]
    description = f"every fictitious patient with row count {row_counts[0]} (see row_counts and example_item)"
    traced = [accepted[0](count) for count in range(1, _MAX_BATCHED_ROW_COUNT + 1)]
    return Examples([accepted[0](count) for count in row_counts], smallest, description, traced)


def _describe_failure(layout: Layout, errors: Mapping[int, Exception], accepts_other_count: bool) -> ValueError:
    row_count, cause = next(iter(errors.items()))
    remedy = "if the rows need particular values, pass a fictitious one with these shapes as example_item"
    if accepts_other_count:
        remedy = (
            "keep the row dimension for any row count, for example with squeeze(-1) in place of squeeze(), or pass "
            "row_counts if no patient has this row count"
        )
    return ValueError(
        f"the model or loss_function fails for a fictitious patient with row count {row_count} and row shapes "
        f"{[tuple(shape) for shape, _ in layout.tensors]} of dtypes {[dtype for _, dtype in layout.tensors]}: "
        f"{type(cause).__name__}: {cause}; {remedy}"
    )
