"""An evaluation reports what Metrics states, or what a stock loss defines, at the round's weights."""

import math
from collections import UserDict

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import TensorDataset

from local_round import LocalStudy, LocalTrainer, compute_losses
from model_cases import Composite
from pomona.torch import Metrics

OWNERS = [0, 0, 0, 1, 2, 2]
LABELS = torch.tensor([1, 0, 2, 2, 0, 1])

pytestmark = pytest.mark.parametrize("vectorize", [True, False])


def build_identity(width, function=lambda logits: logits):
    layer = nn.Linear(width, width, bias=False)
    nn.init.eye_(layer.weight)
    return Composite(lambda layer, rows: function(layer(rows)), layer)


def create_trainer(model, dataset, loss_function, task, vectorize):
    trainer = LocalTrainer(model, dataset, OWNERS, loss_function, task=task, vectorize=vectorize)
    assert trainer.is_batched.all() == vectorize, trainer.sequential_reason
    return trainer


@pytest.mark.parametrize(
    ("ignored_label", "loss_function"),
    [
        (-100, nn.CrossEntropyLoss()),
        (-100, functional.cross_entropy),
        (-100, nn.CrossEntropyLoss(torch.tensor([1.0, 9, 2]), reduction="none", label_smoothing=0.1)),
        (255, nn.CrossEntropyLoss(ignore_index=255, reduction="sum")),
        (2, nn.NLLLoss(ignore_index=2)),
    ],
)
def test_rows_without_a_label_are_left_out(ignored_label, loss_function, vectorize):
    dataset = TensorDataset(
        functional.one_hot(LABELS) * torch.rand(6, 1), LABELS.masked_fill(LABELS == 2, ignored_label)
    )
    trainer = create_trainer(build_identity(3), dataset, loss_function, "multiclass", vectorize)
    rows = trainer.run_round()
    assert rows["patient"].tolist() == [0, 0, 2, 2]
    assert rows["label"].tolist() == rows["prediction"].tolist() == [1, 0, 0, 1]
    expected = [loss_function(*dataset[indexes]).mean().item() for indexes in ([0, 1], [4, 5])]
    assert rows["loss"] == pytest.approx(np.repeat(expected, 2))
    assert not trainer.zeroed_counts, "an unlabeled patient has not failed"


def create_two_logits(logits):
    return torch.cat([0 * logits, logits], dim=1)


@pytest.mark.parametrize(
    ("loss_function", "activation", "label_values"),
    [
        (nn.BCEWithLogitsLoss(), torch.clone, [[0.05], [0.95], [math.nan]]),
        (nn.BCEWithLogitsLoss(pos_weight=torch.tensor(3.0)), lambda logits: logits[:, 0], [0, 1, math.nan]),
        (nn.BCELoss(), torch.sigmoid, [[0], [1], [math.nan]]),
        (nn.CrossEntropyLoss(), create_two_logits, [0, 1, -100]),
        (nn.CrossEntropyLoss(), create_two_logits, [[0.9, 0.1], [0, 1], [0, 0]]),
        (nn.NLLLoss(), lambda logits: create_two_logits(logits).log_softmax(1), [0, 1, -100]),
    ],
)
def test_binary_labels_and_probabilities_follow_the_loss(loss_function, activation, label_values, vectorize):
    dataset = TensorDataset(torch.linspace(-2, 2, 6)[:, None], torch.tensor(label_values)[LABELS])
    rows = create_trainer(build_identity(1, activation), dataset, loss_function, "binary", vectorize).run_round()
    inputs, targets = dataset[LABELS < 2]
    assert rows["label"].tolist() == [1, 0, 0, 1]
    assert rows["prediction"] == pytest.approx(inputs.sigmoid().flatten().numpy())
    assert rows["loss"][0] == pytest.approx(loss_function(activation(inputs[:2]), targets[:2]).item())


@pytest.mark.parametrize("loss_function", [nn.MSELoss(), nn.L1Loss(reduction="sum"), nn.PoissonNLLLoss()])
def test_regression_omits_nan_targets_and_keeps_a_negative_loss(loss_function, vectorize):
    dataset = TensorDataset(torch.full((6, 1), 2.0), torch.tensor([9, 8, math.nan])[LABELS, None])
    rows = create_trainer(build_identity(1), dataset, loss_function, "regression", vectorize).run_round()
    assert rows["patient"].tolist() == [0, 2]
    assert rows["loss"] == pytest.approx([loss_function(*dataset[indexes]).item() for indexes in ([0, 1], [4, 5])])
    assert (rows["loss"] < 0).all() == isinstance(loss_function, nn.PoissonNLLLoss)


@pytest.mark.parametrize(
    ("loss_function", "activation", "last_input", "last_target"),
    [
        (nn.BCEWithLogitsLoss(), torch.clone, 1, -1),
        (nn.BCEWithLogitsLoss(), torch.clone, 1, 2),
        (nn.BCEWithLogitsLoss(), torch.clone, math.nan, 1),
        (nn.BCELoss(), torch.sigmoid, math.nan, 1),
    ],
)
def test_agent_gets_the_rows_of_a_patient_with_an_invalid_value(
    loss_function, activation, last_input, last_target, vectorize
):
    dataset = TensorDataset(*(torch.tensor([1.0] * 5 + [value])[:, None] for value in (last_input, last_target)))
    trainer = create_trainer(build_identity(1, activation), dataset, loss_function, "binary", vectorize)
    rows = trainer.run_round()
    assert rows["patient"].tolist() == sorted(OWNERS)
    assert not trainer.zeroed_counts
    assert rows["label"][-1] == last_target
    assert math.isnan(rows["loss"][-1]) == math.isnan(rows["prediction"][-1]) == math.isnan(last_input)


def test_nan_logits_predict_no_class(vectorize):
    dataset = TensorDataset(torch.full((6, 3), math.nan), torch.zeros(6, dtype=torch.long))
    rows = create_trainer(build_identity(3), dataset, nn.CrossEntropyLoss(), "multiclass", vectorize).run_round()
    assert [math.isnan(prediction) for prediction in rows["prediction"]] == [True] * 6


def test_class_label_out_of_range_is_evaluated(vectorize):
    dataset = TensorDataset(torch.randn(6, 3), torch.tensor([1, 0, 2, 3, 0, 1]))
    rows = create_trainer(build_identity(3), dataset, nn.CrossEntropyLoss(), "multiclass", vectorize).run_round()
    # The fourth row's patient has one row of NaNs instead of their own, and no other patient is affected.
    has_failed = rows["patient"] == OWNERS[3]
    assert all(math.isnan(value) for name in ("loss", "label", "prediction") for value in rows[name][has_failed])
    assert has_failed.sum() == 1
    assert list(rows["patient"][~has_failed]) == [owner for owner in OWNERS if owner != OWNERS[3]]
    assert not any(map(math.isnan, rows["loss"][~has_failed]))


def test_gradient_norms_are_those_of_training(vectorize):
    model, dataset = nn.Linear(3, 3), TensorDataset(torch.randn(6, 3), LABELS)
    trainer = create_trainer(model, dataset, nn.CrossEntropyLoss(), "multiclass", vectorize)
    trainer.run_round()
    for patient, loss in enumerate(compute_losses(model, dataset, OWNERS, nn.CrossEntropyLoss())):
        gradient = nn.utils.parameters_to_vector(torch.autograd.grad(loss, model.parameters()))
        assert trainer.gradient_norms[patient] == pytest.approx(gradient.norm().item(), rel=1e-5)


class LowRankLinear(nn.Linear):
    """A frozen layer with a trainable low-rank update, which eval() merges into the weight."""

    def __init__(self):
        super().__init__(3, 3)
        self.requires_grad_(False)
        self.left, self.right, self.is_merged = nn.Parameter(torch.randn(3, 1)), nn.Parameter(torch.randn(1, 3)), False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += (-1 if mode else 1) * self.left @ self.right
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(inputs) + (0 if self.is_merged else inputs @ (self.left @ self.right).T)


@pytest.mark.parametrize("is_initially_merged", [False, True])
def test_state_that_eval_derives_uses_the_weights_of_each_round(is_initially_merged, vectorize):
    model, dataset = LowRankLinear().train(not is_initially_merged), TensorDataset(torch.randn(6, 3), LABELS)
    trainer = LocalTrainer(model, dataset, OWNERS, nn.CrossEntropyLoss(), task="multiclass", vectorize=vectorize)
    for _ in range(2):
        trainer.weights["left"] += 1
        rows = trainer.run_round()
        model.train().load_state_dict(trainer.weights, strict=False)
        for patient, loss in enumerate(compute_losses(model, dataset, OWNERS, nn.CrossEntropyLoss())):
            assert rows["loss"][rows["patient"] == patient] == pytest.approx(loss.item(), abs=1e-5)
            gradient = nn.utils.parameters_to_vector(torch.autograd.grad(loss, [model.left, model.right]))
            assert trainer.gradient_norms[patient] == pytest.approx(gradient.norm().item(), abs=1e-4)


def test_encoder_with_padding_is_evaluated_as_it_is_trained(vectorize):
    encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(4, 2, 8, 0.0, batch_first=True), 1)
    model = Composite(lambda layer, rows: layer(rows, src_key_padding_mask=rows[..., 0] < 0).mean(1), encoder)
    dataset = TensorDataset(torch.rand(6, 5, 4), LABELS)
    dataset.tensors[0][:, 3:] = -1
    rows = create_trainer(model, dataset, nn.CrossEntropyLoss(), "multiclass", vectorize).run_round()
    expected = [loss.item() for loss in compute_losses(model, dataset, OWNERS, nn.CrossEntropyLoss())]
    assert rows["loss"] == pytest.approx(np.take(expected, OWNERS), rel=1e-4)


def compute_indexed_losses(outputs, labels):
    return -outputs.log_softmax(1).gather(1, labels[:, None] % 3)[:, 0]


def compute_smoothed_losses(outputs, labels):
    return functional.cross_entropy(outputs, labels, reduction="none") - outputs.log_softmax(1).mean(1)


# The task, the marker of a row without a label, what the model returns, and each row's loss.
CUSTOM_CASES = {
    "formula that transforms labels": ("binary", -1, lambda x: x, lambda x, y: (x[:, 0].sigmoid() - (1 - y)).square()),
    "signed labels": ("binary", -1, lambda x: -x, lambda x, y: functional.softplus(x[:, 0] * (1 - 2 * y))),
    "marker that indexes a class": ("multiclass", -2, lambda x: x, compute_indexed_losses),
    "sum of terms": ("multiclass", -100, lambda x: x, compute_smoothed_losses),
    "marker that becomes zero": ("regression", -1, lambda x: x, lambda x, y: (x[:, 0] - y.clamp(min=0)).square()),
    "negative formula": ("regression", -1, lambda x: x, lambda x, y: x[:, 0].exp() - 9 * x[:, 0] * (y + 1)),
    "custom mapping": ("multiclass", -100, lambda x: UserDict(z=x), lambda x, y: compute_smoothed_losses(x["z"], y)),
    "several outputs": ("multiclass", -2, lambda x: (x.flip(1), x), lambda x, y: compute_indexed_losses(x[1], y)),
}


@pytest.mark.parametrize("name", CUSTOM_CASES)
def test_custom_loss_is_refused_by_train_model_and_evaluated_by_train_study(name, vectorize):
    task, marker, arrange_outputs, compute_row_losses = CUSTOM_CASES[name]
    inputs, labels = torch.linspace(0.2, 0.8, 18).view(6, 3).roll(1), LABELS % 2
    model, labels[[1, 3]] = build_identity(3, arrange_outputs), marker
    with pytest.raises(ValueError, match=r"(?s)loss_function must be one of .*train_study\(.*metrics=compute_metrics"):
        LocalTrainer(model, TensorDataset(inputs, labels), OWNERS, compute_row_losses, task=task)

    def compute_loss(model, patient):
        is_labeled = patient["y"] != marker
        return (compute_row_losses(model(patient["x"]), patient["y"]) * is_labeled).sum() / is_labeled.sum()

    def compute_metrics(model, patient):
        logits = model.layers[0](patient["x"])
        scores = logits.argmax(1) if task == "multiclass" else (-logits[:, 0]).sigmoid()
        return Metrics(compute_loss(model, patient), scores, patient["y"], patient["y"] != marker)

    patients = [{"x": inputs[rows], "y": labels[rows]} for rows in ([0, 1, 2], [3], [4, 5])]
    examples = [{"x": torch.rand(count, 3), "y": torch.arange(count) % 2} for count in (1, 2, 3)]
    study = LocalStudy(model, patients, compute_loss, examples, task=task, metrics=compute_metrics, vectorize=vectorize)
    rows, labeled = study.run_round(), {0: [0, 2], 2: [4, 5]}
    assert study.is_batched.all() == vectorize, study.sequential_reason
    assert (set(rows["patient"]), study.zeroed_counts) == ({0, 2}, {})
    for patient, indexes in labeled.items():
        actual = rows[rows["patient"] == patient]
        expected_loss = compute_row_losses(model(inputs[indexes]), labels[indexes]).mean().item()
        assert actual["loss"] == pytest.approx(expected_loss, rel=1e-5)
        if task != "regression":
            scores = inputs[indexes].argmax(1) if task == "multiclass" else (-inputs[indexes, 0]).sigmoid()
            assert actual["label"].tolist() == labels[indexes].tolist()
            assert actual["prediction"] == pytest.approx(scores.numpy())


@pytest.mark.parametrize(
    ("task", "create_metrics", "expected_message"),
    [
        ("binary", lambda loss, x, y: (loss, x, y), "is a tuple, expected a pomona.torch.Metrics"),
        ("binary", lambda loss, x, y: Metrics(loss), "Metrics.scores is a NoneType"),
        ("binary", lambda loss, x, y: Metrics(loss, x[:, None].sigmoid(), y), "expected the same shape"),
        ("binary", lambda loss, x, y: Metrics(loss, x.sigmoid(), y, y), "expected torch.bool"),
        ("binary", lambda loss, x, y: Metrics(loss, 100 * x - 50, y), "probabilities from 0 to 1"),
        ("binary", lambda loss, x, y: Metrics(loss, x.sigmoid(), 2 * y - 1), "labels of 0 or 1"),
        ("multiclass", lambda loss, x, y: Metrics(loss, x.sigmoid(), y), "class indexes"),
        ("regression", lambda loss, x, y: Metrics(x), r"Metrics.loss has shape \(2,\)"),
        ("regression", lambda loss, x, y: Metrics(loss.item()), "Metrics.loss is a float"),
    ],
)
def test_metrics_that_do_not_fit_the_task_are_refused(task, create_metrics, expected_message, vectorize):
    def compute_metrics(model, inputs):
        return create_metrics(model(inputs).sum(), model(inputs)[:, 0], torch.arange(2))

    patients, options = [torch.eye(2)], {"task": task, "metrics": compute_metrics, "vectorize": vectorize}
    with pytest.raises(ValueError, match=expected_message):
        LocalStudy(nn.Linear(2, 1), patients, lambda model, inputs: model(inputs).sum(), patients, **options)


@pytest.mark.parametrize(
    ("width", "targets", "loss_function", "task", "expected_message"),
    [
        (3, LABELS, nn.CrossEntropyLoss(), "binary", "does not fit evaluation.task binary"),
        (2, torch.ones(6, 2), nn.BCEWithLogitsLoss(), "binary", "one output for each row"),
        (1, torch.ones(6, 1), nn.BCEWithLogitsLoss(), "multiclass", "must be one of nn.CrossEntropyLoss"),
        (1, torch.ones(6), nn.MSELoss(), "regression", "outputs with the shape of the targets"),
        (3, LABELS, type("Subclass", (nn.CrossEntropyLoss,), {})(), "multiclass", "must be one of"),
    ],
)
@pytest.mark.filterwarnings("ignore")
def test_stock_loss_that_does_not_fit_the_task_is_refused(
    width, targets, loss_function, task, expected_message, vectorize
):
    dataset = TensorDataset(torch.ones(6, width), targets)
    with pytest.raises(ValueError, match=f"(?s){expected_message}.*train_study"):
        LocalTrainer(build_identity(width), dataset, OWNERS, loss_function, task=task, vectorize=vectorize)
