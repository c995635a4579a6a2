"""Rows that run separately must give the loss of the same rows in one padded call."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from local_round import LocalTrainer, compute_losses, sum_clipped_gradients
from pomona._concatenation import RaggedLeaf, RowJoiner

OWNERS = [0, 0, 0, 1, 1, 2]
CLASS_WEIGHTS = torch.tensor([1.0, 9.0])


class VisitModel(nn.Linear):
    def __init__(self, build_outputs):
        super().__init__(3, 2)
        self.build_outputs = build_outputs

    def forward(self, inputs):
        return self.build_outputs(self, super().forward(inputs.sum(1)), inputs)


def create_datasets(labels=(0, 1, 1, 0, 1, 0)):
    """Return items of varying length, and the same items padded with zeros."""
    items = [(torch.randn(length, 3), label) for length, label in zip([2, 4, 3, 1, 4, 2], labels, strict=True)]
    return items, [(functional.pad(inputs, (0, 0, 0, 4 - len(inputs))), label) for inputs, label in items]


def compute_weighted_loss(outputs, labels):
    return functional.cross_entropy(outputs["logits"], labels, CLASS_WEIGHTS)


def check_gradient(build_outputs, loss_function, **options):
    model, (items, padded) = VisitModel(build_outputs), create_datasets()
    actual = LocalTrainer(
        model, items, OWNERS, loss_function, clip_norm=1e3, example_item=padded[0], **options
    ).run_round()
    expected = sum_clipped_gradients(model, compute_losses(model, padded, OWNERS, loss_function), 1e3)
    assert actual == pytest.approx(expected, abs=1e-4)


def add_attention(_, logits, inputs):
    return {"logits": logits, "attention": inputs.sum(2) * logits[:, :1]}


@pytest.mark.parametrize(
    ("build_outputs", "loss_function"),
    [
        (add_attention, compute_weighted_loss),
        (lambda _, x, inputs: {"logits": x, "a": None, "b": x.sum(), "c": inputs.shape[1]}, compute_weighted_loss),
        (lambda _, x, __: {"logits": x.squeeze()}, compute_weighted_loss),
        (lambda _, x, __: x[None], lambda x, y: compute_weighted_loss({"logits": x[-1]}, y)),
        (lambda model, x, _: {"logits": x, "a": model.bias}, lambda x, y: compute_weighted_loss(x, y) + x["a"].sum()),
        (
            lambda model, x, _: (x, model.bias[:1].exp(), True),
            lambda x, y: compute_weighted_loss({"logits": x[0] / x[1]}, y) * (x[2] is True),
        ),
        (lambda _, x, inputs: {"a": list(inputs), "logits": x}, compute_weighted_loss),
        (lambda _, x, __: x.view(-1, 1), lambda x, y: compute_weighted_loss({"logits": x.view(-1, 2)}, y)),
    ],
    ids=[
        *("unused attention", "unused scalars", "squeeze", "rows in the second dimension", "parameter", "constants"),
        *("unused list of rows", "flattened rows"),
    ],
)
@pytest.mark.parametrize("row_counts", [None, [3]])
def test_loss_receives_all_rows_of_varying_length(build_outputs, loss_function, row_counts, caplog):
    def compute_loss(outputs, labels):
        if isinstance(outputs, dict):
            outputs["logits"] = torch.atleast_2d(outputs["logits"])
        return loss_function(outputs, labels)

    check_gradient(build_outputs, compute_loss, row_counts=row_counts)
    assert not caplog.text


def compute_guarded_loss(outputs, _):
    try:
        return outputs["attention"].sum(1)
    except TypeError:
        return outputs["logits"]


@pytest.mark.parametrize("loss_function", [lambda outputs, _: outputs["attention"].sum(1), compute_guarded_loss])
def test_loss_that_needs_a_ragged_output_is_averaged_with_a_warning(loss_function, caplog):
    check_gradient(add_attention, loss_function)
    assert "the rows of 2 patients one at a time" in caplog.text


@pytest.mark.xfail(reason="only the caller knows how to pad the rows", raises=AssertionError, strict=True)
def test_sum_over_a_ragged_output_covers_all_rows():
    check_gradient(add_attention, lambda outputs, _: outputs["attention"].sum())


@pytest.mark.xfail(reason="only the caller knows how a scalar combines the rows", raises=AssertionError, strict=True)
def test_scalar_output_covers_all_rows():
    check_gradient(lambda _, x, __: (x, len(x)), lambda x, y: functional.cross_entropy(x[0], y) / x[1])


def test_evaluation_ignores_an_unused_ragged_output(caplog):
    model, (items, padded) = VisitModel(add_attention), create_datasets((0, -100, 1, 0, 1, 0))
    rows = LocalTrainer(model, items, OWNERS, compute_weighted_loss, task="binary", example_item=padded[0]).run_round()
    expected = np.array([loss.item() for loss in compute_losses(model, padded, OWNERS, compute_weighted_loss)])
    assert rows["patient"].tolist() == [0, 0, 1, 1, 2]
    assert rows["loss"] == pytest.approx(expected[rows["patient"]], abs=1e-5)
    assert not caplog.text


def test_outputs_in_an_unknown_order_are_not_joined():
    check_gradient(lambda _, x, __: torch.cat([x, 2 * x]), lambda x, y: functional.cross_entropy(x, y.repeat(2)))
    check_gradient(lambda _, x, __: list(x), lambda x, y: functional.cross_entropy(torch.stack(x), y))


@pytest.mark.parametrize("select_row", [lambda x: x.squeeze(0), lambda x: x[0]])
@pytest.mark.parametrize(
    "weights", [None, pytest.param(CLASS_WEIGHTS, marks=pytest.mark.xfail(raises=AssertionError, strict=True))]
)
def test_single_row_model_covers_all_rows(select_row, weights):
    def compute_logits(model, _, inputs):
        return functional.linear(select_row(inputs).sum(0, keepdim=True), model.weight, model.bias)

    def compute_loss(logits, labels):
        return functional.cross_entropy(logits, labels, weights)

    model, (items, padded) = VisitModel(compute_logits), create_datasets()
    options = {"clip_norm": 1e3, "example_item": padded[0], "row_counts": [1]}
    actual = LocalTrainer(model, items, OWNERS, compute_loss, **options).run_round()
    model.build_outputs = lambda _, logits, __: logits
    expected = sum_clipped_gradients(model, compute_losses(model, padded, OWNERS, compute_loss), 1e3)
    assert actual == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("convert_count", [int, float, torch.tensor])
@pytest.mark.parametrize("synthetic_count", [0, 1])
def test_count_that_is_equal_for_synthetic_rows_is_not_a_constant(convert_count, synthetic_count):
    joiner = RowJoiner()
    for row_count in (2, 3):
        joiner.record_call((convert_count(synthetic_count), torch.zeros(row_count)), row_count)
    (count, _), _ = joiner.join_pairs([(convert_count(1), torch.zeros(1)) for _ in range(2)])
    assert isinstance(count, RaggedLeaf)


def test_type_check_of_a_list_keeps_its_term():
    def compute_loss(outputs, labels):
        logits, penalties = outputs
        penalty = torch.stack(penalties).mean() if type(penalties) is list else 0
        return functional.cross_entropy(logits, labels) + penalty

    check_gradient(lambda _, x, __: (x, list(x.square())), compute_loss)


def test_mean_over_rows_is_not_concatenated_for_a_row_count_of_one():
    check_gradient(lambda _, x, __: (x, x.mean(0, keepdim=True)), lambda x, _: x[1].sum(), row_counts=[1])


def test_unused_list_of_time_steps_is_ignored():
    check_gradient(lambda _, x, inputs: {"logits": x, "states": inputs.unbind(1)}, compute_weighted_loss)


@pytest.mark.xfail(reason="the use of a NumPy array cannot be detected", raises=AssertionError, strict=True)
def test_unused_array_is_ignored():
    check_gradient(lambda _, x, inputs: {"logits": x, "states": inputs.numpy()}, compute_weighted_loss)


@pytest.mark.xfail(reason="the synthetic calls give equal fractions", raises=AssertionError, strict=True)
def test_count_with_an_offset_is_not_a_constant():
    def build_outputs(_, logits, inputs):
        return logits, (inputs != inputs.clamp(0, 1)).flatten(1).any(1).sum() + 1e-6

    check_gradient(build_outputs, lambda x, y: functional.cross_entropy(x[0], y, reduction="sum") / x[1])


@pytest.mark.xfail(reason="a type check is not detected as a use", raises=AssertionError, strict=True)
def test_type_check_of_a_number_keeps_its_term():
    check_gradient(lambda _, x, __: (x, len(x)), lambda x, _: x[0].mean() * (1 + isinstance(x[1], int)))
