"""Evaluation rounds report each row's label and prediction at the round's weights, or refuse the model."""

import math
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import TensorDataset

from local_round import LocalTrainer, compute_losses
from model_cases import Composite
from pomona._predictions import EvaluationError

OWNERS = [0, 0, 0, 1, 2, 2]
LABELS = torch.tensor([1, 0, 2, 2, 0, 1])


def build_identity(width, function=lambda logits: logits):
    layer = nn.Linear(width, width, bias=False)
    nn.init.eye_(layer.weight)
    return Composite(lambda layer, rows: function(layer(rows)), layer)


def evaluate_rows(model, dataset, loss_function, task, vectorize=True, **options):
    options |= {"task": task, "vectorize": vectorize, "example_item": dataset[0]}
    rows = LocalTrainer(model, dataset, OWNERS, loss_function, **options).run_round()
    return rows[np.argsort(rows["patient"], kind="stable")]


@pytest.mark.parametrize(
    ("arrange_outputs", "arrange_target", "expected_message"),
    [
        (lambda logits: (logits.flip(1), logits), lambda label: label, "outputs have 2 tensors, .* 'logits'"),
        (lambda logits: logits, lambda label: {"weight": 1, "label": label}, "targets have 2 tensors, .* 'labels'"),
        (lambda logits: logits.mean(0, keepdim=True), lambda label: label, r"shape \(1, 6\) for 2 rows"),
        (lambda logits: logits.view(-1, 2, 3), lambda label: label, "one value or vector for each row"),
    ],
)
def test_ambiguous_outputs_and_targets_are_refused(arrange_outputs, arrange_target, expected_message):
    dataset = [(torch.zeros(6), arrange_target(label)) for label in LABELS]
    with pytest.raises(ValueError, match=expected_message):
        evaluate_rows(build_identity(6, arrange_outputs), dataset, lambda *_: torch.ones(()), "multiclass")


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("ignored_label", "loss_function"),
    [
        (-100, nn.CrossEntropyLoss()),
        (-1, lambda outputs, targets: functional.cross_entropy(outputs, targets, ignore_index=-1)),
        (255, nn.CrossEntropyLoss(ignore_index=255)),
        (255, partial(functional.cross_entropy, ignore_index=255)),
        (2, lambda outputs, targets: nn.CrossEntropyLoss(ignore_index=2)(outputs.view(-1, 3), targets.view(-1))),
        (255, lambda outputs, targets: functional.nll_loss(outputs.log_softmax(1), targets, ignore_index=255)),
    ],
)
def test_rows_without_a_label_are_left_out(ignored_label, loss_function, vectorize):
    dataset = TensorDataset(functional.one_hot(LABELS).float(), LABELS.masked_fill(LABELS == 2, ignored_label))
    rows = evaluate_rows(build_identity(3), dataset, loss_function, "multiclass", vectorize)
    assert rows["patient"].tolist() == [0, 0, 2, 2]
    assert rows["label"].tolist() == rows["prediction"].tolist() == [1, 0, 0, 1]


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("loss_function", "activation", "label_values"),
    [
        (nn.BCEWithLogitsLoss(), torch.clone, [0.05, 0.95]),
        (nn.BCELoss(), torch.sigmoid, [0.0, 1]),
        (nn.SoftMarginLoss(), torch.clone, [-1.0, 1]),
        (lambda outputs, targets: outputs.mul_(-1) * targets.mul_(-1), torch.clone, [0.0, 1]),
        (lambda outputs, targets: nn.BCELoss()(outputs[:, 0], targets[:, 0]), lambda x: 1 - (-x).sigmoid(), [0.0, 1]),
        (lambda outputs, targets: nn.BCELoss()(outputs.sigmoid(), targets), torch.clone, [0.0, 1]),
        (lambda outputs, targets: -targets * outputs.log(), lambda x: x.sigmoid().squeeze(1)[:, None], [0.0, 1]),
        (lambda outputs, targets: nn.SoftMarginLoss()(outputs, targets), torch.clone, [-1.0, 1]),
        (lambda outputs, targets: nn.SoftMarginLoss()(outputs, 2 * targets - 1), torch.clone, [0.0, 1]),
    ],
    ids=[
        *("smoothed labels", "probabilities", "signed labels", "loss in place", "wrapped probabilities"),
        *("sigmoid in the loss", "own formula", "wrapped signed labels", "signs in the loss"),
    ],
)
def test_binary_labels_and_probabilities_follow_the_loss(loss_function, activation, label_values, vectorize):
    classes = LABELS[:, None] % 2
    dataset = TensorDataset(4.0 * classes - 2, torch.tensor(label_values)[classes])
    rows = evaluate_rows(build_identity(1, activation), dataset, loss_function, "binary", vectorize)
    assert rows["label"].tolist() == classes.flatten().tolist()
    assert rows["prediction"] == pytest.approx(dataset.tensors[0].sigmoid().flatten().numpy())


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(("valid_target", "invalid_target"), [([1.0], [-1.0]), ([0.0, 1], [1.0, 1])])
def test_patient_with_an_invalid_label_is_reported(valid_target, invalid_target, vectorize, caplog):
    targets = torch.tensor([valid_target] * 5 + [invalid_target])
    dataset, model = TensorDataset(targets, targets), build_identity(len(valid_target))
    assert evaluate_rows(model, dataset, nn.MSELoss(), "binary", vectorize)["patient"].tolist() == [0, 0, 0, 1]
    assert "1 patients count as zero {'NaN loss or invalid label': 1}" in caplog.text


def test_logit_that_is_not_a_number_predicts_no_class():
    dataset = TensorDataset(torch.full((6, 3), math.nan), torch.zeros(6, dtype=torch.long))
    rows = evaluate_rows(
        build_identity(3), dataset, lambda x, y: functional.cross_entropy(x, y).nan_to_num(), "multiclass"
    )
    assert np.isnan(rows["prediction"]).tolist() == [True] * 6


class AdaptedLinear(nn.Linear):
    """A frozen layer with a trainable update, which eval() merges into the weight."""

    def __init__(self):
        super().__init__(3, 1)
        self.requires_grad_(False)
        self.update, self.is_merged = nn.Parameter(torch.randn(1, 3)), False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += -self.update.data if mode else self.update.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(inputs) + (0 if self.is_merged else inputs @ self.update.T)


@pytest.mark.parametrize("is_initially_merged", [False, True])
def test_state_that_eval_derives_uses_the_weights_of_each_round(is_initially_merged):
    model, inputs = AdaptedLinear(), torch.randn(6, 3)
    frozen_weight = model.weight.clone()
    dataset = TensorDataset(inputs, torch.ones(6, 1))
    trainer = LocalTrainer(model.train(not is_initially_merged), dataset, range(6), nn.MSELoss(), task="binary")
    for _ in range(2):
        update = trainer.weights["update"] = torch.randn(1, 3)
        expected = functional.linear(inputs, frozen_weight + update, model.bias).sigmoid().flatten().numpy()
        assert trainer.run_round()["prediction"] == pytest.approx(expected, abs=1e-5)


def test_losses_that_disagree_are_refused():
    def compute_loss(outputs, targets):
        return functional.cross_entropy(outputs, targets, ignore_index=0) + functional.cross_entropy(outputs, targets)

    with pytest.raises(ValueError, match=r"differ in ignore_index \[-100, 0\]"):
        evaluate_rows(build_identity(3), TensorDataset(torch.zeros(6, 3), LABELS), compute_loss, "multiclass")


def test_loss_of_another_target_does_not_decide_which_rows_count():
    def compute_loss(outputs, targets):
        auxiliary_loss = functional.cross_entropy(outputs, targets["stages"], ignore_index=0)
        return functional.cross_entropy(outputs, targets["labels"]) + auxiliary_loss

    dataset = [(torch.zeros(3), {"labels": label, "stages": torch.tensor(1)}) for label in LABELS]
    assert evaluate_rows(build_identity(3), dataset, compute_loss, "multiclass")["label"].tolist() == LABELS.tolist()


def test_row_count_whose_outputs_do_not_fit_costs_only_that_patient(caplog):
    model, dataset = build_identity(3, lambda logits: logits[-4:]), TensorDataset(torch.zeros(6, 3), LABELS)
    arguments = model, dataset, [0] * 5 + [1], lambda outputs, targets: functional.cross_entropy(outputs, targets[-4:])
    trainer = LocalTrainer(*arguments, task="multiclass")
    assert set(trainer.engine.plan.formats) == {1, 2, 3, 4}
    assert trainer.run_round()["patient"].tolist() == [1]
    assert "1 patients count as zero {'EvaluationError': 1}" in caplog.text


class MaskedLoss(nn.Module):
    """Masks the rows whose label is `ignore_index`, and passes `options` to cross_entropy."""

    def __init__(self, ignore_index, options):
        super().__init__()
        self.ignore_index, self.options = ignore_index, options

    def forward(self, outputs, targets):
        losses = functional.cross_entropy(outputs, targets, reduction="none", **self.options)
        return losses * (targets != self.ignore_index)


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("attribute_value", "options", "expected_labels"),
    [
        (0, {}, [1, 2, 2, 1]),
        (0, {"ignore_index": 0}, [1, 2, 2, 1]),
        (-100, {"ignore_index": 0}, [1, 2, 2, 1]),
        (None, {"ignore_index": 0}, [1, 2, 2, 1]),
        (None, {}, LABELS.tolist()),
    ],
)
def test_ignore_index_attribute_overrides_the_default(attribute_value, options, expected_labels, vectorize):
    dataset, loss_function = TensorDataset(torch.zeros(6, 3), LABELS), MaskedLoss(attribute_value, options)
    rows = evaluate_rows(build_identity(3), dataset, loss_function, "multiclass", vectorize)
    assert rows["label"].tolist() == expected_labels


def test_ignore_index_attribute_that_differs_from_the_argument_is_refused():
    dataset, loss_function = TensorDataset(torch.zeros(6, 3), LABELS), MaskedLoss(0, {"ignore_index": 2})
    with pytest.raises(ValueError, match=r"differ in ignore_index \[0, 2\]"):
        evaluate_rows(build_identity(3), dataset, loss_function, "multiclass")


@pytest.mark.parametrize(
    "activation",
    [
        lambda logits: logits.sigmoid().mean(1, keepdim=True),
        lambda logits: torch.stack([logits.sigmoid(), logits.sigmoid()]).sum(0) / 2,
        lambda logits: torch.cat([1 - logits.sigmoid(), logits.sigmoid()], 1)[:, 1:],
        lambda logits: logits.sigmoid().nan_to_num(),
        lambda logits: logits.sigmoid().mul(0.999).add_(1e-4),
    ],
    ids=["mean", "sum", "concatenation", "nan_to_num", "scale"],
)
def test_transformed_probabilities_need_a_loss_that_interprets_them(activation):
    classes = LABELS[:, None] % 2
    dataset, model = TensorDataset(4.0 * classes - 2, classes.float()), build_identity(1, activation)
    with pytest.raises(EvaluationError, match="pass returns_probabilities=True"):
        evaluate_rows(model, dataset, nn.MSELoss(), "binary")
    rows = evaluate_rows(model, dataset, nn.BCELoss(), "binary")
    assert rows["prediction"] == pytest.approx(activation(dataset.tensors[0]).flatten().numpy())


@pytest.mark.parametrize(
    "activation",
    [lambda x: x * x.sigmoid(), lambda x: x.sigmoid().logit(), lambda x: (x.sigmoid()[:, None] @ x[:, None])[:, 0]],
    ids=["gate", "inverse", "attention"],
)
def test_logits_that_depend_on_a_sigmoid_are_evaluated(activation):
    classes = LABELS[:, None] % 2
    dataset = TensorDataset(4.0 * classes - 2, classes.float())
    rows = evaluate_rows(build_identity(1, activation), dataset, nn.MSELoss(), "binary")
    assert rows["prediction"] == pytest.approx(activation(dataset.tensors[0]).sigmoid().flatten().numpy())


def create_binary_dataset():
    classes = LABELS[:, None] % 2
    return TensorDataset(4.0 * classes - 2, classes.float())


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("last_layer", [nn.Sigmoid(), nn.Identity()], ids=["probabilities", "logits"])
def test_torchscript_outputs_are_interpreted(last_layer):
    dataset, model = create_binary_dataset(), nn.Sequential(build_identity(1).layers[0], last_layer)
    for scripted in nn.Sequential(model[0], torch.jit.script(last_layer)), torch.jit.script(model):
        rows = evaluate_rows(scripted, dataset, nn.MSELoss(), "binary")
        assert rows["prediction"] == pytest.approx(dataset.tensors[0].sigmoid().flatten().numpy())


@pytest.mark.parametrize(
    "activation",
    [
        lambda x: 1 / (1 + (-x).exp()),
        lambda x: (x.tanh() + 1) / 2,
        lambda x: 0.5 + 0.5 * x / (1 + x.abs()),
        lambda x: (0.2 * x + 0.5).clamp(0, 1),
        lambda x: torch.from_numpy(1 / (1 + np.exp(-x.numpy()))),
        functional.hardsigmoid,
        torch.special.ndtr,
        lambda x: torch.einsum("rc,rc->r", x.softmax(1), x.sigmoid())[:, None],
        lambda x: (x.__setitem__(..., 1 / (1 + (-x).exp())), x)[1],
        lambda x: (x[:, 0].neg_().exp_().add_(1).reciprocal_(), x)[1],
    ],
    ids=["formula", "tanh", "softsign", "clamp", "NumPy", "hardsigmoid", "probit", "mixture", "assignment", "view"],
)
def test_probabilities_of_unknown_origin_are_not_read_as_logits(activation):
    arguments = build_identity(1, activation), (dataset := create_binary_dataset()), nn.MSELoss(), "binary"
    with pytest.raises(EvaluationError, match="pass returns_probabilities=True"):
        evaluate_rows(*arguments)
    outputs = activation(dataset.tensors[0].clone()).flatten()
    assert evaluate_rows(*arguments, returns_probabilities=True)["prediction"] == pytest.approx(outputs.numpy())
    rows = evaluate_rows(*arguments, returns_probabilities=False)
    assert rows["prediction"] == pytest.approx(outputs.sigmoid().numpy())


@pytest.mark.parametrize(
    ("activation", "loss_function"),
    [
        (lambda x: 5 * x.tanh(), lambda outputs, targets: (outputs.sigmoid() - targets).square()),
        (lambda x: 5 * x.tanh(), lambda outputs, targets: functional.softplus(outputs) - outputs * targets),
        (lambda x: -(x / 2 + x.tanh()).clamp(-9, 9), lambda outputs, targets: (1 - outputs * targets).relu()),
    ],
    ids=["sigmoid in the loss", "softplus in the loss", "scaled linear layer"],
)
def test_logits_with_a_custom_loss_need_no_declaration(activation, loss_function):
    rows = evaluate_rows(build_identity(1, activation), (dataset := create_binary_dataset()), loss_function, "binary")
    assert rows["prediction"] == pytest.approx(activation(dataset.tensors[0]).sigmoid().flatten().numpy())


def test_declaration_that_contradicts_the_loss_is_refused():
    arguments = build_identity(1), create_binary_dataset(), nn.BCEWithLogitsLoss(), "binary"
    with pytest.raises(EvaluationError, match=r"returns_probabilities is True, but .* takes logits"):
        evaluate_rows(*arguments, returns_probabilities=True)


BINARY_LOSS = functional.binary_cross_entropy_with_logits


@pytest.mark.parametrize(
    ("width", "loss_function", "expected_message"),
    [
        (3, lambda outputs, labels: functional.cross_entropy(outputs, labels - 1), "other classes"),
        (
            3,
            lambda outputs, labels: functional.cross_entropy(outputs, torch.tensor([2, 0, 1])[labels]),
            "other classes",
        ),
        (1, lambda outputs, labels: BINARY_LOSS(outputs[:, 0], 1.0 - labels), "other classes"),
        (3, lambda outputs, labels: functional.cross_entropy(outputs.div_(2), labels - 1), "other classes"),
        (3, lambda outputs, labels: functional.cross_entropy(outputs, labels.clamp(max=1)), "other classes"),
        (3, lambda outputs, labels: functional.cross_entropy(outputs.neg_(), labels), "negation"),
        (3, lambda outputs, labels: functional.cross_entropy(-outputs, labels), "negation"),
        (1, lambda outputs, labels: nn.BCELoss()(1 - outputs[:, 0].sigmoid(), labels.float()), "negation"),
        (4, lambda outputs, labels: functional.cross_entropy(outputs[:, :3], labels), "only some"),
        (2, lambda outputs, labels: BINARY_LOSS(outputs[:, 0], labels.float()) + outputs[:, 1].square(), "only some"),
    ],
)
def test_loss_that_transforms_labels_or_outputs_is_refused(width, loss_function, expected_message):
    dataset, task = TensorDataset(torch.zeros(6, width), LABELS % 2), "binary" if width < 3 else "multiclass"
    with pytest.raises(EvaluationError, match=f"{expected_message}.* transform the labels in the dataset"):
        evaluate_rows(build_identity(width), dataset, loss_function, task)


@pytest.mark.parametrize(
    ("width", "loss_function"),
    [
        (3, lambda outputs, labels: functional.cross_entropy(outputs / 2 + torch.tensor([9, 0, 0]), labels)),
        (3, lambda outputs, labels: functional.cross_entropy(outputs - functional.one_hot(labels, 3), labels)),
        (3, lambda outputs, labels: functional.cross_entropy(outputs, functional.one_hot(labels, 3) * 0.7 + 0.1)),
        (3, lambda outputs, labels: functional.nll_loss(outputs.softmax(1).log(), labels)),
        (3, lambda outputs, labels: functional.cross_entropy(outputs.div_(2), labels)),
        (3, lambda outputs, labels: BINARY_LOSS(outputs, functional.one_hot(labels, 3).float())),
        (2, lambda outputs, labels: BINARY_LOSS(outputs[:, 1] - outputs[:, 0], 0.9 * labels + 0.05)),
        (2, lambda outputs, labels: nn.BCELoss()(outputs.softmax(1)[:, 1], labels.float())),
        (1, lambda outputs, labels: functional.cross_entropy(torch.cat([-outputs, outputs], 1), labels)),
    ],
)
def test_loss_that_keeps_the_classes_is_accepted(width, loss_function):
    dataset, task = TensorDataset(torch.zeros(6, width), LABELS % 2), "binary" if width < 3 else "multiclass"
    assert evaluate_rows(build_identity(width), dataset, loss_function, task)["label"].tolist() == (LABELS % 2).tolist()


@pytest.mark.parametrize(("vectorize", "combines_rows"), [(True, False), (True, True), (False, True)])
@pytest.mark.parametrize("is_table", [True, False])
@pytest.mark.parametrize(
    ("loss_function", "labels", "missing_label"),
    [
        (nn.BCEWithLogitsLoss(), LABELS[:, None] % 2.0, math.nan),
        (nn.BCEWithLogitsLoss(), LABELS[:, None] % 2.0, -100),
        (nn.CrossEntropyLoss(), LABELS, -1),
        (nn.CrossEntropyLoss(), LABELS, -100),
        (nn.CrossEntropyLoss(), functional.one_hot(LABELS).float(), 0),
    ],
)
def test_loss_leaves_out_rows_without_a_label(
    loss_function, labels, missing_label, is_table, vectorize, combines_rows, caplog
):
    width, task = (3, "multiclass") if isinstance(loss_function, nn.CrossEntropyLoss) else (1, "binary")
    model = build_identity(width, lambda logits: logits + logits.mean(0) if combines_rows else logits)
    dataset = TensorDataset(inputs := torch.linspace(-1, 2, 6 * width).view(6, -1), labels.clone())
    dataset.tensors[1][[1, 3]] = missing_label
    rows = evaluate_rows(model, dataset if is_table else list(dataset), loss_function, task, vectorize)
    first_loss = loss_function(model(inputs[:3])[::2], labels[:3:2]).item()
    last_loss = loss_function(model(inputs[4:]), labels[4:]).item()
    assert rows["patient"].tolist() == [0, 0, 2, 2]
    assert rows["loss"] == pytest.approx([first_loss] * 2 + [last_loss] * 2)
    assert not caplog.text


@pytest.mark.parametrize("missing_label", [math.nan, -100])
@pytest.mark.parametrize("row_counts", [None, [2, 3]])
def test_sampled_model_that_combines_rows_omits_unlabeled_rows(missing_label, row_counts):
    dataset = TensorDataset(torch.ones(6, 1), torch.ones(6, 1))
    dataset.tensors[1][1] = missing_label
    model = build_identity(1, lambda logits: logits + logits.mean(0))
    rows = evaluate_rows(model, dataset, nn.BCEWithLogitsLoss(), "binary", sampling_rate=0.5, row_counts=row_counts)
    assert rows["patient"].tolist() == [0, 0, 1, 2, 2]
    assert rows["loss"] == pytest.approx([math.log1p(math.exp(-2))] * 5)


@pytest.mark.parametrize("vectorize", [True, False])
def test_unreduced_loss_omits_ignored_rows(vectorize):
    dataset = TensorDataset(torch.zeros(6, 3), torch.tensor([-100, -100, 2, 2, -100, 1]))
    rows = evaluate_rows(build_identity(3), dataset, nn.CrossEntropyLoss(reduction="none"), "multiclass", vectorize)
    assert rows["loss"] == pytest.approx([math.log(3)] * 3)


@pytest.mark.parametrize(("vectorize", "combines_rows"), [(True, False), (True, True), (False, True)])
def test_regression_omits_rows_whose_targets_are_nan(vectorize, combines_rows):
    dataset = TensorDataset(torch.zeros(6, 1), torch.tensor([math.nan, 0.5, math.nan, math.nan, 1, 1])[:, None])
    model = build_identity(1, lambda outputs: outputs + outputs.mean(0) if combines_rows else outputs)
    rows = evaluate_rows(model, dataset, nn.MSELoss(), "regression", vectorize)
    assert rows["patient"].tolist() == [0, 2]
    assert rows["loss"] == pytest.approx([0.25, 1])


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("arrange_outputs", "loss_function"),
    [
        (lambda means: (means, means + 1), lambda outputs, targets: functional.mse_loss(outputs[0], targets)),
        (lambda means: (means, means, None), lambda outputs, targets: (outputs[0] - targets).square().nanmean()),
        (
            lambda means: torch.distributions.Normal(means, 1),
            lambda outputs, targets: (outputs.loc - targets).square().nanmean(),
        ),
        (
            lambda means: (means, torch.distributions.Normal(means, 1)),
            lambda outputs, targets: (outputs[1].loc - targets).square().nanmean(),
        ),
    ],
    ids=["tuple", "masking loss", "distribution", "tensor and distribution"],
)
def test_regression_with_nan_targets_accepts_any_outputs(arrange_outputs, loss_function, vectorize, caplog):
    dataset = TensorDataset(torch.zeros(6, 1), torch.tensor([math.nan, 0.5, math.nan, math.nan, 1, 1])[:, None])
    model = build_identity(1, lambda outputs: arrange_outputs(outputs + outputs.mean(0)))
    rows = evaluate_rows(model, dataset, loss_function, "regression", vectorize)
    assert rows["patient"].tolist() == [0, 2]
    assert rows["loss"] == pytest.approx([0.25, 1])
    assert not caplog.text


def compute_masked_error(outputs, targets):
    mask = ~targets.isnan()
    return ((outputs - targets.nan_to_num()) * mask).square().sum() / mask.sum().clamp(min=1)


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("task", "arrange_outputs", "loss_function"),
    [
        ("regression", lambda x: x, lambda outputs, targets: compute_masked_error(outputs[:-1], targets[1:])),
        ("regression", lambda x: x, lambda x, targets: (x.roll(1, 0) - targets).nan_to_num().square().T[:1]),
        ("regression", lambda x: x[None], lambda outputs, targets: compute_masked_error(outputs[0], targets)),
        ("regression", lambda x: x.mean(0), lambda outputs, targets: compute_masked_error(outputs[2], targets)),
        ("multiclass", lambda x: x, lambda x, labels: functional.cross_entropy(x, labels) + x.square().sum()),
    ],
    ids=["next row", "unreduced", "batch dimension", "pooled vector", "penalty"],
)
def test_loss_that_masks_unlabeled_rows_receives_all_rows(task, arrange_outputs, loss_function, vectorize, caplog):
    targets = LABELS.clone() if task == "multiclass" else LABELS[:, None].expand(-1, 3).float().clone()
    targets[[1, 3]] = -100 if task == "multiclass" else math.nan
    model, dataset = build_identity(3, arrange_outputs), TensorDataset(torch.linspace(0, 1, 18).view(6, 3), targets)
    rows = evaluate_rows(model, dataset, loss_function, task, vectorize)
    expected = [loss.item() for loss in compute_losses(model, dataset, OWNERS, loss_function)]
    assert set(rows["patient"]) == {0, 2}
    assert rows["loss"] == pytest.approx([expected[patient] for patient in rows["patient"]])
    assert not caplog.text


def weigh_by_position(losses, is_labeled):
    return (losses.flatten() * (is_labeled.flatten() * torch.ones_like(losses.flatten()).cumsum(0))).sum()


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("task", "missing_label", "loss_function"),
    [
        ("binary", math.nan, lambda x, y: weigh_by_position((x[:, 0].sigmoid() - y.nan_to_num()) ** 2, ~y.isnan())),
        (
            "multiclass",
            -1,
            lambda x, y: weigh_by_position(nn.CrossEntropyLoss(reduction="none")(x, y * (y > 0)), y >= 0),
        ),
        ("regression", math.nan, lambda x, y: weigh_by_position((x[:, 0] - y.nan_to_num()) ** 2, ~y.isnan())),
    ],
)
def test_finite_loss_of_all_rows_is_released(task, missing_label, loss_function, vectorize, caplog):
    labels, width = (LABELS.clone(), 3) if task == "multiclass" else (LABELS % 2.0, 1)
    labels[[1, 3]] = missing_label
    model, dataset = build_identity(width), TensorDataset(torch.linspace(0.2, 0.8, 6 * width).view(6, -1), labels)
    trainer = LocalTrainer(model, dataset, OWNERS, loss_function, task=task, vectorize=vectorize)
    assert trainer.get_strategy() == ("rows" if vectorize else "sequential"), trainer.engine.sequential_reason
    rows, expected = (
        trainer.run_round(),
        [loss.item() for loss in compute_losses(model, dataset, OWNERS, loss_function)],
    )
    assert set(rows["patient"]) == {0, 2}
    assert rows["loss"] == pytest.approx([expected[patient] for patient in rows["patient"]])
    assert not caplog.text


def compute_indexed_loss(outputs, labels):
    return -outputs.log_softmax(1)[torch.arange(len(labels)), labels].mean()


UNDETECTED_MARKER = pytest.mark.xfail(
    reason="only a classification's -1, NaN and ignore_index are probed", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("task", "missing_label", "loss_function"),
    [
        ("multiclass", -1, compute_indexed_loss),
        ("multiclass", -100, lambda x, y: functional.cross_entropy(x, y.clamp(min=0))),
        ("binary", math.nan, lambda x, y: -functional.logsigmoid(torch.where(y == 1, x[:, 0], -x[:, 0])).mean()),
        ("multiclass", -100, lambda x, y: functional.cross_entropy(x, y, reduction="none").square().mean()),
        pytest.param(
            "multiclass",
            -100,
            lambda x, y: functional.cross_entropy(x, y) - (9 * x**3).log_softmax(1).mean(),
            marks=UNDETECTED_MARKER,
        ),
        pytest.param("multiclass", -2, compute_indexed_loss, marks=UNDETECTED_MARKER),
        pytest.param(
            "regression", math.nan, lambda x, y: (x[:, 0] - y.nan_to_num()).square().mean(), marks=UNDETECTED_MARKER
        ),
    ],
)
def test_marker_that_the_loss_counts_is_left_out(task, missing_label, loss_function, vectorize):
    labels, width = (LABELS.clone(), 3) if task == "multiclass" else (LABELS % 2.0, 1)
    labels[[1, 3]] = missing_label
    inputs = torch.linspace(0.2, 0.8, 6 * width).view(6, -1)
    rows = evaluate_rows(build_identity(width), TensorDataset(inputs, labels), loss_function, task, vectorize)
    expected = {
        0: loss_function(inputs[[0, 2]], labels[[0, 2]]).item(),
        2: loss_function(inputs[4:], labels[4:]).item(),
    }
    assert set(rows["patient"]) == {0, 2}
    assert rows["loss"] == pytest.approx([expected[patient] for patient in rows["patient"]])


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    "loss_function",
    [
        # It depends on an unlabeled row's outputs, but not as it does for any class.
        lambda x, y: weigh_by_position(functional.cross_entropy(x, y.clamp(min=0), reduction="none"), y >= 0) + x.sum(),
        # Its mean counts the marker as a zero, but the other rows' weights depend on their positions.
        lambda x, y: (
            weigh_by_position(functional.cross_entropy(x, y, ignore_index=-1, reduction="none"), y >= 0) / len(y)
        ),
        # It treats the marker as class 0, but masks both.
        lambda x, y: weigh_by_position(functional.cross_entropy(x, y.clamp(min=0), reduction="none"), y > 0),
    ],
)
def test_masked_marker_is_not_taken_for_a_class(loss_function, vectorize):
    labels, inputs = torch.tensor([1, -1, 2, 2, 0, 1]), torch.linspace(0.2, 0.8, 18).view(6, 3)
    rows = evaluate_rows(build_identity(3), TensorDataset(inputs, labels), loss_function, "multiclass", vectorize)
    assert rows["loss"][0] == pytest.approx(loss_function(inputs[:3], labels[:3]).item())


@pytest.mark.parametrize(
    "loss_function",
    [
        lambda outputs, labels: nn.BCELoss()(outputs.exp().clamp(max=1), labels),
        lambda outputs, labels: -(labels * outputs + (1 - labels) * (1 - outputs.exp()).log()),
    ],
)
def test_output_whose_exponential_is_a_probability_is_refused(loss_function):
    model = build_identity(2, lambda logits: logits[:, 1] - logits.logsumexp(1))
    with pytest.raises(EvaluationError, match="is no logit"):
        evaluate_rows(model, TensorDataset(torch.zeros(6, 2), LABELS % 2.0), loss_function, "binary")


@pytest.mark.parametrize("multiply", [torch.matmul, functional.linear])
def test_weighted_probabilities_with_a_clamping_loss_are_not_read_as_logits(multiply):
    def compute_loss(outputs, labels):
        return functional.binary_cross_entropy(outputs.clamp(1e-6, 1 - 1e-6), labels)

    model, dataset = build_identity(1, lambda x: multiply(x.sigmoid(), torch.ones(1, 1))), create_binary_dataset()
    rows = evaluate_rows(model, dataset, compute_loss, "binary")
    assert rows["prediction"] == pytest.approx(dataset.tensors[0].sigmoid().flatten().numpy())


@pytest.mark.parametrize("multiply", [torch.matmul, functional.linear])
def test_weighted_probabilities_with_an_ambiguous_loss_are_refused(multiply):
    model, dataset = build_identity(1, lambda x: multiply(x.sigmoid(), torch.ones(1, 1))), create_binary_dataset()
    with pytest.raises(EvaluationError, match="pass returns_probabilities=True"):
        evaluate_rows(model, dataset, nn.MSELoss(), "binary")
    # The same model is a linear layer after a hidden sigmoid.
    for loss_function, declaration in (nn.MSELoss(), False), (nn.BCEWithLogitsLoss(), None):
        rows = evaluate_rows(model, dataset, loss_function, "binary", returns_probabilities=declaration)
        assert rows["prediction"] == pytest.approx(dataset.tensors[0].sigmoid().sigmoid().flatten().numpy())


def test_outputs_whose_logarithm_the_loss_takes_are_not_read_as_logits():
    def compute_loss(outputs, labels):
        return -(labels * (outputs + 1e-6).log() + (1 - labels) * (1 - outputs + 1e-6).log())

    model = build_identity(1, lambda x: functional.hardsigmoid(x) @ torch.ones(1, 1))
    with pytest.raises(EvaluationError, match="pass returns_probabilities=True"):
        evaluate_rows(model, create_binary_dataset(), compute_loss, "binary")


@pytest.mark.parametrize("activation", [torch.sigmoid, lambda x: x.sigmoid().mean(1, keepdim=True)])
def test_probabilities_that_go_to_a_loss_for_logits_are_refused(activation):
    arguments = build_identity(1, activation), (dataset := create_binary_dataset()), nn.BCEWithLogitsLoss(), "binary"
    with pytest.raises(EvaluationError, match="return logits in eval mode too"):
        evaluate_rows(*arguments)
    rows = evaluate_rows(*arguments, returns_probabilities=False)
    assert rows["prediction"] == pytest.approx(dataset.tensors[0].sigmoid().sigmoid().flatten().numpy())


def test_single_log_probability_is_refused():
    model = build_identity(2, lambda logits: logits.log_softmax(1)[:, 1])
    dataset = TensorDataset(torch.zeros(6, 2), LABELS % 2.0)
    with pytest.raises(EvaluationError, match="one column of log_softmax"):
        evaluate_rows(model, dataset, lambda outputs, labels: nn.BCELoss()(outputs.exp(), labels), "binary")


@pytest.mark.xfail(strict=True, reason="a change of the labels is seen only in the arguments of PyTorch's losses")
def test_formula_that_transforms_labels_is_refused():
    def compute_loss(outputs, labels):
        return (outputs.sigmoid() - (1 - labels)).square()

    with pytest.raises(EvaluationError):
        evaluate_rows(build_identity(1), create_binary_dataset(), compute_loss, "binary")


class ClassAttributeLoss(MaskedLoss):
    ignore_index = 0

    def __init__(self):
        super().__init__(0, {})
        del self.ignore_index


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "create_loss",
    [
        ClassAttributeLoss,
        lambda: MaskedLoss(0, {}).forward,
        lambda: partial(MaskedLoss(0, {})),
        lambda: torch.compile(MaskedLoss(0, {})),
        lambda: torch.jit.script(nn.CrossEntropyLoss(ignore_index=0)),
    ],
    ids=["class attribute", "method", "partial", "compiled", "scripted"],
)
def test_ignore_index_of_a_class_or_a_wrapped_loss_applies(create_loss):
    rows = evaluate_rows(build_identity(3), TensorDataset(torch.zeros(6, 3), LABELS), create_loss(), "multiclass")
    assert rows["label"].tolist() == [1, 2, 2, 1]


@pytest.mark.parametrize(
    "loss_function",
    [
        nn.PoissonNLLLoss(),
        lambda x, y: functional.gaussian_nll_loss(x, y, x.exp()),
        lambda x, y: functional.gaussian_nll_loss(x, y, functional.softplus(x + 3), full=True),
        lambda x, y: functional.gaussian_nll_loss(x, y, 9 + x),
        lambda x, y: functional.gaussian_nll_loss(x, y, x.exp()[:1].clamp_(min=1)._base),
        lambda x, y: functional.gaussian_nll_loss(x, y, (1 + x.exp()).mul_(0.1)),
        lambda x, y: functional.gaussian_nll_loss(x, y, (1 + x.exp()).clamp(max=0.5)),
        lambda x, y: functional.gaussian_nll_loss(x, y, torch.ones_like(x).add(x.sigmoid(), alpha=-1)),
        pytest.param(
            lambda x, y: x.exp() - x * y,
            marks=pytest.mark.xfail(reason="a formula's range is unknown", raises=pytest.fail.Exception, strict=True),
        ),
    ],
)
def test_loss_that_can_be_negative_is_refused(loss_function):
    arguments = nn.Linear(4, 1), TensorDataset(torch.eye(4), torch.full((4, 1), 9.0)), range(4)
    assert (LocalTrainer(*arguments, nn.PoissonNLLLoss(full=True), task="regression").run_round()["loss"] > 0).all()
    LocalTrainer(*arguments, lambda x, y: loss_function(x, y) + 7, task="regression")
    with pytest.raises(ValueError, match="can be negative"):
        LocalTrainer(*arguments, loss_function, task="regression")


@pytest.mark.parametrize("vectorize", [True, False])
def test_unlabeled_patients_are_not_reported_as_failures(vectorize):
    dataset = TensorDataset(torch.eye(5), torch.tensor([0, -100, 7, -100, 1]))
    trainer = LocalTrainer(
        nn.Linear(5, 3), dataset, range(5), nn.CrossEntropyLoss(), task="multiclass", vectorize=vectorize
    )
    assert (len(trainer.run_round()), trainer.unlabeled_count) == (2, 2)


@pytest.mark.parametrize("vectorize", [True, False])
def test_patient_with_a_nan_loss_counts_as_zero(vectorize, caplog):
    dataset = TensorDataset(torch.tensor([[0], [math.nan], [1]]), torch.ones(3, 1))
    trainer = LocalTrainer(nn.Linear(1, 1), dataset, range(3), nn.MSELoss(), task="regression", vectorize=vectorize)
    assert sorted(trainer.run_round()["patient"]) == [0, 2]
    assert "1 patients count as zero" in caplog.text


@pytest.mark.parametrize(
    "build_keywords",
    [
        lambda _: {"var": 1.0},
        lambda x: {"var": 1 + x.exp(), "eps": 1},
        lambda x: {"var": 2 * torch.ones_like(x)},
        lambda x: {"var": 1 + x.exp()},
        lambda x: {"var": (functional.softplus(x) + 0.2).view(-1), "full": True},
        lambda x: {"var": x.clamp(min=1)},
        lambda x: {"var": torch.tensor(2.0).expand_as(x)},
        lambda x: {"var": torch.ones(len(x), dtype=torch.float64).to(x)},
        lambda x: {"var": x.exp(), "eps": 1},
        lambda _: {"var": 0.5, "full": True},
    ],
)
def test_gaussian_loss_that_cannot_be_negative_is_accepted(build_keywords):
    arguments = nn.Linear(4, 1), TensorDataset(torch.eye(4), torch.ones(4, 1)), range(4)
    trainer = LocalTrainer(
        *arguments, lambda x, y: functional.gaussian_nll_loss(x, y, **build_keywords(x)), task="regression"
    )
    assert len(trainer.run_round()) == 4


def test_variance_that_the_model_bounds_is_accepted():
    model, dataset = nn.Linear(4, 1), TensorDataset(torch.eye(4), torch.ones(4, 1))
    model.register_forward_hook(lambda _, __, x: (x, 1 + x.exp()))
    LocalTrainer(model, dataset, range(4), lambda x, y: functional.gaussian_nll_loss(x[0], y, x[1]), task="regression")


@pytest.mark.parametrize("copy_tensor", [lambda x: torch.from_numpy(x.numpy() + 0), lambda x: torch.tensor(x.tolist())])
def test_variance_that_python_computes_from_rows_is_refused(copy_tensor):
    model, dataset = nn.Linear(4, 1), TensorDataset(torch.eye(4), torch.ones(4, 1))
    model.register_forward_hook(lambda _, __, x: (x, copy_tensor(9 + x)))
    with pytest.raises(ValueError, match="can be negative"):
        LocalTrainer(
            model, dataset, range(4), lambda x, y: functional.gaussian_nll_loss(x[0], y, x[1]), task="regression"
        )


@pytest.mark.parametrize("vectorize", [True, False])
def test_encoder_with_padding_is_evaluated_as_it_is_trained(vectorize):
    encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(4, 2, 8, 0.0, batch_first=True), 1)
    model = Composite(lambda layers, rows: layers(rows, src_key_padding_mask=rows[..., 0] == 0), encoder)
    inputs = functional.pad(torch.linspace(1, 2, 72).view(6, 3, 4), (0, 0, 0, 2))
    dataset = TensorDataset(inputs, inputs.clone())
    expected = [loss.item() for loss in compute_losses(model, dataset, OWNERS, nn.MSELoss())]
    rows = evaluate_rows(model, dataset, nn.MSELoss(), "regression", vectorize)
    assert set(rows["patient"]) == set(OWNERS)
    assert rows["loss"] == pytest.approx([expected[patient] for patient in rows["patient"]], rel=1e-5)
