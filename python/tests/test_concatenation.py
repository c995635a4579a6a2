"""Rows that run separately must give the loss of the same rows in one padded call."""

import random
from collections import OrderedDict, UserDict, namedtuple
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.distributions import Normal, kl_divergence
from torch.nn import functional

from local_round import LocalTrainer, compute_losses, sum_clipped_gradients
from pomona._concatenation import RowJoiner
from pomona._placeholders import Placeholder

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
@pytest.mark.parametrize("weights", [None, CLASS_WEIGHTS])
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
    count, _ = joiner.join_pairs([(convert_count(1), torch.zeros(1)) for _ in range(2)])
    assert isinstance(count, Placeholder)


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


def test_unused_array_is_ignored():
    check_gradient(lambda _, x, inputs: {"logits": x, "states": inputs.numpy()}, compute_weighted_loss)


def test_count_with_an_offset_is_not_a_constant():
    def build_outputs(_, logits, inputs):
        return logits, (inputs != inputs.clamp(0, 1)).flatten(1).any(1).sum() + 1e-6

    check_gradient(build_outputs, lambda x, y: functional.cross_entropy(x[0], y, reduction="sum") / x[1])


def test_type_check_of_a_number_keeps_its_term():
    check_gradient(lambda _, x, __: (x, len(x)), lambda x, _: x[0].mean() * (1 + isinstance(x[1], int)))


@pytest.mark.xfail(reason="Python offers no way to detect type() or is", raises=AssertionError, strict=True)
def test_exact_type_check_of_a_number_keeps_its_term():
    check_gradient(lambda _, x, __: (x, len(x)), lambda x, _: x[0].mean() * (1 + (type(x[1]) is int)))


def count_outlier_rows(inputs):
    """The count is 0 for synthetic rows, and 1 for nearly every real row."""
    return (inputs != inputs.clamp(0, 1)).flatten(1).any(1).sum()


def sum_values(value):
    """Return a number that depends on the type, the order and the values of everything in `value`."""
    if isinstance(value, SimpleNamespace):
        value = vars(value)
    if isinstance(value, dict):
        value = list(value.values())
    if isinstance(value, list | tuple):
        return sum(index * sum_values(item) for index, item in enumerate(value, 1))
    if isinstance(value, str | None):
        return len(value or "")
    values = torch.as_tensor(value).to_dense().flatten()
    return (values * torch.arange(1, len(values) + 1)).sum() / 10


# Each function receives the model, the logits and the inputs.
JOINABLE_OUTPUTS = {
    "rows": lambda _, x, __: x.tanh(),
    "squeezed rows": lambda _, x, __: x[:, :1].squeeze(),
    "rows in dimension 1": lambda _, x, __: torch.stack([x, x.square()]),
    "flattened rows": lambda _, x, __: x.view(-1),
    "list of rows": lambda _, x, __: list(x),
    "list of numbers": lambda _, x, __: x.argmax(1).tolist(),
    "expanded parameter": lambda model, x, _: model.bias.expand_as(x),
    "parameter": lambda model, *_: model.bias,
    "temperature": lambda model, *_: model.bias[:1].exp(),
    "whole temperature": lambda model, x, _: model.bias.clamp(min=2).to(x),
    "weight penalty": lambda model, *_: sum(item.square().sum() for item in model.parameters()),
    "stored tensor": lambda *_: CLASS_WEIGHTS,
    "literals": lambda *_: (None, True, "text", 0, 0.5, 2.0, torch.tensor(0.0)),
}
# These are joinable unless Python code has read a value of a row, as for the unused output "array".
LITERAL_OUTPUTS = {
    "literal tensors": lambda model, *_: model.weight[[0, 1]].norm() + torch.tensor(0.5),
    "divergence": lambda model, *_: kl_divergence(Normal(model.weight, 0.1), Normal(0.0, 1.0)).sum(),
    "computed numbers": lambda model, *_: (model.in_features, model.in_features**-0.5),
}
OTHER_OUTPUTS = LITERAL_OUTPUTS | {
    "ragged tensor": lambda _, x, inputs: inputs.sum(2) * x[:, :1],
    "time steps": lambda _, x, inputs: (inputs * x[:, :1, None]).unbind(1),
    "mean of rows": lambda _, x, __: x.mean(0, keepdim=True),
    "pairs of rows": lambda _, x, __: x @ x.t(),
    "concatenated heads": lambda _, x, __: torch.cat([x, 2 * x]),
    "flattened columns": lambda _, x, __: x.t().contiguous().view(-1),
    "sparse tensor": lambda _, x, inputs: inputs.to_sparse(),
    "array": lambda _, x, inputs: inputs.numpy(),
    "object": lambda _, x, __: SimpleNamespace(logits=x),
    "key for each row": lambda _, x, __: dict(enumerate(x)),
    "key for each length": lambda _, x, inputs: {inputs.shape[1]: x},
    "optional tensor": lambda _, x, inputs: x if inputs.shape[1] > 3 else None,
    "list of outliers": lambda _, x, inputs: list(x[(inputs < 0).flatten(1).any(1), None]),
    "row count": lambda _, x, __: len(x),
    "has several rows": lambda _, x, __: len(x) > 1,
    "integer that is 0 for one row": lambda _, x, __: int(len(x) > 1),
    "count": lambda _, x, inputs: count_outlier_rows(inputs),
    "clamped count": lambda _, x, inputs: count_outlier_rows(inputs).clamp(min=1),
    "clamped integer": lambda _, x, inputs: max(int(count_outlier_rows(inputs)), 1),
    "count with an offset": lambda _, x, inputs: count_outlier_rows(inputs).item() + 0.5,
    "count in a new tensor": lambda _, x, inputs: torch.tensor(count_outlier_rows(inputs).item() + 0.5),
    "count from a list": lambda _, x, inputs: torch.tensor(count_outlier_rows(inputs).tolist() + 0.5),
    "count from an array": lambda _, x, inputs: torch.tensor(count_outlier_rows(inputs).numpy() + 0.5),
    "count in a list of tensors": lambda _, x, inputs: torch.tensor([count_outlier_rows(inputs)]) + 1,
    "count from a shape": lambda _, x, inputs: max(len(x[(inputs < 0).flatten(1).any(1)]), 1),
    "count added in place": lambda _, x, inputs: torch.full((), 0.5).add_(count_outlier_rows(inputs)),
}
OutputTuple = namedtuple("OutputTuple", ["logits", "selected", "unused"])
CONTAINERS = [tuple, list, OutputTuple._make, lambda x: dict(enumerate(x)), lambda x: OrderedDict(enumerate(x))]
LOSSES = [
    nn.CrossEntropyLoss(CLASS_WEIGHTS),
    nn.CrossEntropyLoss(reduction="sum"),
    lambda logits, labels: (logits[:, 0].logcumsumexp(0) * (labels + 1)).mean(),
]


@pytest.mark.parametrize("name", JOINABLE_OUTPUTS | OTHER_OUTPUTS)
@pytest.mark.parametrize("is_used", [False, True])
@pytest.mark.parametrize("row_counts", [None, [1], [3]])
def test_gradient_equals_that_of_padded_rows_or_the_mean_with_a_warning(name, is_used, row_counts, caplog):
    generator, builders = random.Random(f"{name} {is_used} {row_counts}"), JOINABLE_OUTPUTS | OTHER_OUTPUTS
    torch.manual_seed(generator.getrandbits(32))
    create_container, compute_main_loss = generator.choice(CONTAINERS), generator.choice(LOSSES)
    unused_names = generator.sample(list(builders), 3)

    def build_outputs(*arguments):
        unused = {key: builders[key](*arguments) for key in unused_names}
        return create_container([arguments[1], builders[name](*arguments), unused])

    def compute_loss(outputs, labels):
        return compute_main_loss(outputs[0], labels) * (1 + (sum_values(outputs[1]) if is_used else 0))

    model, (items, padded) = VisitModel(build_outputs), create_datasets()
    options = {"clip_norm": 1e6, "example_item": padded[0], "row_counts": row_counts, "vectorize": False}
    trainer = LocalTrainer(model, items, OWNERS, compute_loss, **options)
    for patient, rows in enumerate([slice(0, 3), slice(3, 5)]):
        caplog.clear()
        actual = trainer.run_round([patient])
        if "one at a time" in caplog.text:
            assert is_used
            assert name in OTHER_OUTPUTS
            losses = compute_losses(model, items[rows], range(len(items[rows])), compute_loss)
        else:
            losses = compute_losses(model, padded[rows], OWNERS[rows], compute_loss)
        expected = sum_clipped_gradients(model, [torch.stack(list(losses)).mean()], 1e6)
        assert actual == pytest.approx(expected, rel=1e-4, abs=1e-4)


@pytest.mark.parametrize("name", ["sparse tensor", "array", "object", "key for each row", "time steps"])
def test_evaluation_of_an_unlabeled_row_ignores_an_unused_output(name, caplog):
    def compute_loss(outputs, labels):
        return functional.cross_entropy(outputs["logits"], labels, reduction="none")

    model = VisitModel(lambda *arguments: {"logits": arguments[1], "unused": OTHER_OUTPUTS[name](*arguments)})
    items, padded = create_datasets((0, -100, 1, 0, 1, 0))
    for dataset in items, padded:
        rows = LocalTrainer(model, dataset, OWNERS, compute_loss, task="binary", example_item=padded[0]).run_round()
        assert sorted(rows["patient"]) == [0, 0, 1, 1, 2]
    assert not caplog.text


def test_loss_that_accepts_only_one_row_is_averaged_with_a_warning(caplog):
    def compute_loss(logits, labels):
        return functional.cross_entropy(logits, labels.view(1))

    model, (items, padded) = VisitModel(lambda _, logits, __: logits), create_datasets()
    actual = LocalTrainer(model, items, OWNERS, compute_loss, example_item=padded[0], row_counts=[1]).run_round()
    expected = sum_clipped_gradients(model, compute_losses(model, padded, OWNERS, nn.CrossEntropyLoss()))
    assert actual == pytest.approx(expected, abs=1e-4)
    assert "the rows of 2 patients one at a time" in caplog.text


@pytest.mark.parametrize("name", LITERAL_OUTPUTS)
def test_value_computed_from_literals_is_a_constant(name, caplog):
    check_gradient(
        lambda model, x, _: {"logits": x, "penalty": LITERAL_OUTPUTS[name](model)},
        lambda x, y: compute_weighted_loss(x, y) + sum_values(x["penalty"]),
    )
    assert not caplog.text


def test_row_count_of_a_single_row_model_is_not_a_constant(caplog):
    model, (items, padded) = VisitModel(lambda _, x, __: (x.view(1, 2), len(x))), create_datasets()
    LocalTrainer(
        model, items, OWNERS, lambda x, _: x[0].sum() / x[1], example_item=padded[0], row_counts=[1]
    ).run_round()
    assert "the rows of 2 patients one at a time" in caplog.text


@pytest.mark.xfail(reason="the loss may be meant to compare all pairs of rows", raises=AssertionError, strict=True)
def test_loss_of_a_single_row_model_does_not_broadcast_over_rows():
    def compute_loss(outputs, labels):
        return (outputs - labels).square()

    model, (items, padded) = VisitModel(lambda _, x, __: x[:, 0].view(1, 1)), create_datasets()
    actual = LocalTrainer(model, items, OWNERS, compute_loss, example_item=padded[0], row_counts=[1]).run_round()
    model.build_outputs = lambda _, x, __: x[:, 0]
    expected = sum_clipped_gradients(model, compute_losses(model, padded, OWNERS, compute_loss))
    assert actual == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("convert_indexes", [torch.clone, torch.Tensor.tolist, torch.Tensor.float, list])
def test_row_indexes_are_not_concatenated(convert_indexes):
    def sort_rows(_, logits, __):
        order = logits[:, 0].argsort()
        return logits[order], convert_indexes(order)

    check_gradient(sort_rows, lambda x, y: functional.cross_entropy(x[0], y[torch.as_tensor(x[1]).long()]))


@pytest.mark.xfail(reason="a later literal may derive from the rows", raises=AssertionError, strict=True)
def test_weight_penalty_after_a_check_of_the_inputs_is_a_constant():
    def build_outputs(model, logits, inputs):
        assert not inputs.isnan().any()
        return {"logits": logits, "penalty": LITERAL_OUTPUTS["divergence"](model)}

    check_gradient(build_outputs, lambda x, y: compute_weighted_loss(x, y) + x["penalty"])


def test_length_that_a_single_row_model_returns_is_concatenated(caplog):
    model = VisitModel(lambda _, x, inputs: (x.view(1, 2), torch.tensor([inputs.shape[1]])))
    items, padded = create_datasets()
    options = {"clip_norm": 1e3, "example_item": padded[0], "row_counts": [1]}
    actual = LocalTrainer(model, items, OWNERS, lambda x, _: (x[0][:, 0] * x[1]).sum(), **options).run_round()
    loss = sum(model(inputs[None])[0][0, 0] * len(inputs) for inputs, _ in items)
    assert actual == pytest.approx(sum_clipped_gradients(model, [loss], 1e3), abs=1e-4)
    assert not caplog.text


@pytest.mark.xfail(reason="such indexes cannot be told from classes", raises=AssertionError, strict=True)
def test_row_indexes_beside_other_integers_are_not_concatenated():
    def build_outputs(_, logits, __):
        return logits, functional.pad(torch.arange(len(logits))[:, None], (0, 1), value=7)

    check_gradient(build_outputs, lambda x, y: functional.cross_entropy(x[0], y[x[1][:, 0]]))


@pytest.mark.xfail(reason="one call does not show the row dimension", raises=AssertionError, strict=True)
def test_sampled_penalty_of_a_single_row_model_counts_once():
    def build_outputs(model, logits, _):
        # The value differs in each call, and the gradient does not.
        return logits.view(1, 2), torch.rand(1) + next(model.parameters()).square().sum()

    def compute_loss(outputs, labels):
        return functional.cross_entropy(outputs[0], labels) + outputs[1].sum()

    model, (items, padded) = VisitModel(build_outputs), create_datasets()
    options = {"clip_norm": 1e3, "example_item": padded[0], "row_counts": [1]}
    actual = LocalTrainer(model, items, OWNERS, compute_loss, **options).run_round()
    losses = []
    for owner in torch.as_tensor(OWNERS).unique():
        rows = [item for item, row_owner in zip(items, OWNERS, strict=True) if row_owner == owner]
        row_losses = [compute_loss(model(inputs[None]), torch.as_tensor(label)[None]) for inputs, label in rows]
        losses.append(torch.stack(row_losses).mean())
    assert actual == pytest.approx(sum_clipped_gradients(model, losses, 1e3), abs=1e-4)


def test_parameter_scaled_by_a_rows_length_is_concatenated():
    model = VisitModel(lambda model, x, inputs: (x.view(1, 2), model.bias[None] * inputs.shape[1]))
    items, padded = create_datasets()
    options = {"clip_norm": 1e3, "example_item": padded[0], "row_counts": [1]}
    actual = LocalTrainer(model, items, OWNERS, lambda x, _: (x[0] + x[1]).sum(), **options).run_round()
    loss = sum(sum(model(inputs[None])).sum() for inputs, _ in items)
    assert actual == pytest.approx(sum_clipped_gradients(model, [loss], 1e3), abs=1e-4)


def test_output_dictionary_with_attribute_access_is_accepted():
    class AttributeDictionary(dict):
        __getattr__ = dict.__getitem__

    model, items = VisitModel(lambda _, logits, __: AttributeDictionary(logits=logits)), create_datasets()[1]
    actual = LocalTrainer(model, items, OWNERS, compute_weighted_loss, example_item=items[0]).run_round()
    expected = sum_clipped_gradients(model, compute_losses(model, items, OWNERS, compute_weighted_loss))
    assert actual == pytest.approx(expected, abs=1e-4)


@pytest.mark.xfail(reason="tree_flatten treats an unregistered mapping as a leaf", raises=AssertionError, strict=True)
def test_rows_in_a_custom_mapping_are_concatenated():
    check_gradient(lambda _, logits, __: UserDict(logits=logits), compute_weighted_loss)


@pytest.mark.xfail(reason="tree_flatten treats an unregistered mapping as a leaf", raises=TypeError, strict=True)
def test_item_with_a_custom_mapping_is_accepted():
    model = VisitModel(lambda _, logits, __: {"logits": logits})
    items = [(inputs, UserDict(labels=label)) for inputs, label in create_datasets()[1]]
    LocalTrainer(model, items, OWNERS, lambda x, y: compute_weighted_loss(x, y["labels"]), example_item=items[0])


@pytest.mark.parametrize(
    "is_padded",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(reason="the mapping is not rebuilt", raises=AssertionError, strict=True)
        ),
    ],
)
def test_evaluation_omits_unlabeled_rows_of_a_custom_mapping(is_padded):
    def compute_row_losses(outputs, labels):
        return functional.cross_entropy(outputs["logits"], labels, reduction="none")

    model, (items, padded) = VisitModel(lambda _, x, __: UserDict(logits=x)), create_datasets((0, -100, 1, 0, 1, 0))
    options = {"task": "multiclass", "example_item": padded[0], "vectorize": False}
    rows = LocalTrainer(model, padded if is_padded else items, OWNERS, compute_row_losses, **options).run_round()
    expected = list(compute_losses(model, padded, OWNERS, lambda x, y: functional.cross_entropy(x["logits"], y)))
    assert set(rows["patient"]) == set(OWNERS)
    assert rows["loss"] == pytest.approx([expected[patient].item() for patient in rows["patient"]], abs=1e-5)
