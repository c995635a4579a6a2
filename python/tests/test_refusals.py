"""What train_model cannot do exactly is refused before a round, and train_study computes it as a plain loop does."""

from collections import UserDict
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import Dataset, TensorDataset

from local_round import LocalStudy, LocalTrainer, check_study
from pomona._study import list_tokens
from pomona.torch import measure_round, train_model
from recipes import survival

OWNERS = [0, 0, 0, 1, 1, 2]
CLASS_WEIGHTS = torch.tensor([1.0, 9.0])


@pytest.fixture(autouse=True)
def seed_torch():
    torch.manual_seed(0)


class VisitModel(nn.Linear):
    """Maps visits of any length to two logits each."""

    def __init__(self, build_outputs):
        super().__init__(3, 2)
        self.build_outputs = build_outputs

    def forward(self, inputs):
        return self.build_outputs(self, super().forward(inputs.sum(1)), inputs)


def join_logits(outputs):
    return torch.cat([output[0] for output in outputs])


def add_checked_penalty(model, logits, inputs):
    assert not inputs.isnan().any()
    return logits, (model.weight - torch.tensor(0.5)).square().sum()


# What the model returns, the loss of one padded call, and the same loss of one call for each row.
RAGGED_CASES = {
    "sum over a ragged output": (
        lambda _, x, inputs: (x, inputs.sum(2) * x[:, :1]),
        lambda output, _: output[1].sum(),
        lambda outputs, _: sum(output[1].sum() for output in outputs),
    ),
    "scalar output": (
        lambda _, x, __: (x, len(x)),
        lambda output, y: functional.cross_entropy(output[0], y) / output[1],
        lambda outputs, y: functional.cross_entropy(join_logits(outputs), y) / sum(output[1] for output in outputs),
    ),
    "exact type check": (
        lambda _, x, __: (x, len(x)),
        lambda output, _: output[0].mean() * (1 + (type(output[1]) is int)),
        lambda outputs, _: join_logits(outputs).mean() * (1 + (type(outputs[0][1]) is int)),
    ),
    "penalty after a check of the inputs": (
        add_checked_penalty,
        lambda output, y: functional.cross_entropy(output[0], y, reduction="sum") + output[1],
        lambda outputs, y: functional.cross_entropy(join_logits(outputs), y, reduction="sum") + outputs[0][1],
    ),
    "sampled penalty": (
        lambda model, x, _: (x, torch.rand(1) + model.weight.square().sum()),
        lambda output, y: functional.cross_entropy(output[0], y) + output[1].sum(),
        lambda outputs, y: functional.cross_entropy(join_logits(outputs), y) + outputs[0][1].sum(),
    ),
    "row indexes beside other integers": (
        lambda _, x, __: (x, functional.pad(torch.arange(len(x))[:, None], (0, 1), value=7)),
        lambda output, y: functional.cross_entropy(output[0], y[output[1][:, 0]]),
        lambda outputs, y: sum(
            functional.cross_entropy(output[0], label[None][output[1][:, 0]]) / len(y)
            for output, label in zip(outputs, y, strict=True)
        ),
    ),
    "loss of a single row": (
        lambda _, x, __: (x[:, :1],),
        lambda output, y: (output[0][:, 0] - y).square().mean(),
        lambda outputs, y: sum((item[0] - label).square() for item, label in zip(outputs, y, strict=True)) / len(y),
    ),
    "custom mapping as output": (
        lambda _, x, __: UserDict({0: x}),
        lambda output, y: functional.cross_entropy(output[0], y, CLASS_WEIGHTS, reduction="sum"),
        lambda outputs, y: functional.cross_entropy(join_logits(outputs), y, CLASS_WEIGHTS, reduction="sum"),
    ),
}


@pytest.mark.parametrize("name", RAGGED_CASES)
def test_rows_that_differ_in_shape_are_refused_and_train_through_train_study(name):
    build_outputs, compute_padded_loss, compute_ragged_loss = RAGGED_CASES[name]
    model, lengths = VisitModel(build_outputs), [2, 4, 3, 1, 4, 2]
    items = [(torch.randn(length, 3), torch.tensor(row % 2)) for row, length in enumerate(lengths)]
    padded = [(functional.pad(inputs, (0, 0, 0, 4 - len(inputs))), label) for inputs, label in items]
    with pytest.raises(ValueError, match=r"(?s)rows in dataset differ in shape.*def compute_loss.*train_study"):
        LocalTrainer(model, items, OWNERS, compute_padded_loss, example_item=padded[0])

    def compute_loss(model, rows):
        return compute_ragged_loss([model(inputs[None]) for inputs, _ in rows], torch.stack([y for _, y in rows]))

    patients = [items[:3], items[3:5], items[5:]]
    study = check_study(model, patients, compute_loss, [patients[0]], clip_norm=1e3)
    expected = LocalTrainer(model, padded, OWNERS, compute_padded_loss, clip_norm=1e3).run_round()
    assert study.run_round() == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize(
    "create_target", [lambda y: UserDict(y=y), lambda y: {"y": y, "note": "text"}, lambda y: {"y": y, "none": None}]
)
def test_item_with_other_types_is_refused_and_trains_through_train_study(create_target):
    def compute_loss(model, patient):
        return functional.mse_loss(model(patient[0]), patient[1]["y"])

    items = [(torch.randn(3), create_target(torch.randn(1))) for _ in range(6)]
    with pytest.raises(TypeError, match=r"(?s)must be a pair .*train_study"):
        LocalTrainer(nn.Linear(3, 1), items, range(6), nn.MSELoss())
    check_study(nn.Linear(3, 1), items, compute_loss, items[:1])


def test_sparse_column_is_refused_and_trains_through_train_study():
    with pytest.raises(TypeError, match="to_dense"):
        LocalTrainer(nn.Linear(4, 1), TensorDataset(torch.eye(4).to_sparse(), torch.ones(4, 1)), range(4), nn.MSELoss())
    patients = [torch.randn(2, 4).to_sparse() for _ in range(4)]
    check_study(nn.Linear(4, 1), patients, lambda model, rows: (rows @ model.weight.T).square().sum(), patients[:1])


def test_items_that_differ_between_patients_need_an_example():
    items = [(torch.ones(length, 4), torch.ones(length, 1)) for length in (1, 2)]
    with pytest.raises(ValueError, match="pass a fictitious example_item"):
        LocalTrainer(nn.Linear(4, 1), items, range(2), nn.MSELoss())


def test_dataset_that_augments_is_refused():
    class AugmentedDataset(Dataset):
        def __len__(self):
            return 500

        def __getitem__(self, index):
            return torch.arange(4.0).flip(0) if np.random.rand() < 0.5 else torch.arange(4.0), torch.ones(1)

    with pytest.raises(ValueError, match=r"(?s)returns different values .*augment.*train_study"):
        LocalTrainer(nn.Linear(4, 1), AugmentedDataset(), range(500), nn.MSELoss())


class LabeledColumn:
    """Like a pandas Series, it is indexed by label and iterated by position."""

    def __init__(self, values_by_label):
        self._values = values_by_label

    def __len__(self):
        return len(self._values)

    def __getitem__(self, label):
        return self._values[label]

    def __iter__(self):
        return iter(self._values.values())


@pytest.mark.parametrize("labels", [[0, 2, 1], [0, 1, 5], ["x", "y", "z"]], ids=["sorted", "filtered", "named"])
def test_tokens_whose_labels_differ_from_their_positions_are_refused(labels):
    tokens = LabeledColumn(dict(zip(labels, ["secret-a", "secret-b", "secret-c"], strict=True)))
    arguments = nn.Linear(4, 1), TensorDataset(torch.ones(3, 4), torch.ones(3, 1)), tokens, nn.MSELoss()
    for call in partial(train_model, "study", *arguments), partial(measure_round, *arguments):
        with pytest.raises(ValueError, match=r"(?s)tokens\[\d\] is not the value at .*train_study") as raised:
            call()
        assert "secret" not in str(raised.value)


@pytest.mark.parametrize("convert", [list, iter, np.array, lambda values: LabeledColumn(dict(enumerate(values)))])
def test_tokens_with_one_order_are_accepted(convert):
    assert list_tokens("tokens", convert(["b", "a", "b"])) == ["b", "a", "b"]


CANCELING_LOSSES = {
    "module": lambda: nn.CrossEntropyLoss(CLASS_WEIGHTS),
    "label smoothing": lambda: nn.CrossEntropyLoss(CLASS_WEIGHTS, label_smoothing=0.1),
    "function in a sum": lambda: lambda x, y: functional.nll_loss(x.log_softmax(1), y, CLASS_WEIGHTS) + x.mean(),
    "positions": lambda: lambda x, y: functional.cross_entropy(x[..., None], y[:, None], CLASS_WEIGHTS),
    "torchscript": lambda: torch.jit.script(nn.CrossEntropyLoss(CLASS_WEIGHTS)),
    "after torch.cond": lambda: (
        lambda x, y: functional.cross_entropy(
            x, y, torch.cond(y.sum() > 0, lambda weights: 2 * weights, lambda weights: 3 * weights, (CLASS_WEIGHTS,))
        )
    ),
    "row weight": lambda: lambda x, y: functional.mse_loss(x[:, 0], y.float(), weight=1.0 + 8 * y),
    "row weight of l1_loss": lambda: lambda x, y: functional.l1_loss(x[:, 0], y.float(), weight=1.0 + 8 * y),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("name", CANCELING_LOSSES)
def test_loss_whose_weights_cancel_is_refused(name):
    model, loss_function = nn.Linear(1, 2), CANCELING_LOSSES[name]()
    dataset = TensorDataset(torch.ones(10, 1), torch.arange(10) % 2)
    with pytest.raises(ValueError, match=r'(?s)they cancel.*reduction="none".*train_study'):
        LocalTrainer(model, dataset, range(10), loss_function)
    with pytest.raises(ValueError, match="they cancel"):
        LocalStudy(model, [dataset[:1]], lambda model, pair: loss_function(model(pair[0]), pair[1]), [dataset[:1]])


def test_class_weights_apply_with_the_suggested_loss():
    def compute_loss(model, patient):
        return functional.cross_entropy(model(patient["x"]), patient["y"], CLASS_WEIGHTS, reduction="none").mean()

    # One patient in ten is positive, and has nine times the weight, so the gradients at even odds cancel.
    nn.init.zeros_((model := nn.Linear(1, 2, bias=False)).weight)
    patients = [{"x": torch.full((1, 1), 0.1), "y": torch.tensor([int(index == 0)])} for index in range(10)]
    study = LocalStudy(model, patients, compute_loss, patients[:2])
    assert study.run_round() == pytest.approx([0, 0], abs=1e-6)
    assert study.run_round([0]) == pytest.approx([0.45, -0.45])


def compute_cox_loss(log_hazards, times):
    ordered = log_hazards[times[:, 0].argsort(descending=True), 0]
    return -(ordered - ordered.logcumsumexp(0)).mean()


def compute_cox_loss_with_epsilon(log_hazards, times):
    """The constant that keeps the logarithm finite gives a gradient of about its own size."""
    ordered = log_hazards[times[:, 0].argsort(descending=True), 0]
    return -(ordered - (ordered.exp().cumsum(0) + 1e-5).log()).mean()


@pytest.mark.parametrize(
    "loss_function",
    [
        compute_cox_loss,
        compute_cox_loss_with_epsilon,
        lambda x, _: functional.cross_entropy(x @ x.T, torch.arange(len(x))),
        lambda x, y: functional.softplus((x.T - x) * (y - y.T).sign()),
        lambda x, y: (x.detach() - y).square(),
    ],
    ids=["cox", "cox with epsilon", "contrastive", "ranking", "detached"],
)
def test_loss_whose_gradient_is_zero_is_refused(loss_function):
    model, dataset = nn.Linear(2, 1), TensorDataset(torch.randn(9, 2), torch.rand(9, 1))
    # Patients with several rows do not make up for the others.
    with pytest.raises(ValueError, match=r'zero for every fictitious patient with row count 1 .*"Survival"'):
        LocalTrainer(model, dataset, np.arange(9) % 5, loss_function)
    patients = [dataset[[row]] for row in range(9)]
    with pytest.raises(ValueError, match="zero for every patient of examples"):
        LocalStudy(model, patients, lambda model, pair: loss_function(model(pair[0]), pair[1]).mean(), patients)


def test_examples_without_a_finite_gradient_are_refused():
    def compute_loss(model, patient):
        log_hazards, events = model(patient["x"])[:, 0], patient["events"]
        return -((log_hazards - log_hazards.logcumsumexp(0)) * events).sum() / events.sum()

    # This Cox loss is 0 / 0 for a censored patient, and has a zero gradient for the others.
    patients = [{"x": torch.ones(1, 2), "events": torch.tensor([event])} for event in (0.0, 1.0)]
    with pytest.raises(ValueError, match="not finite or zero for every patient of examples"):
        LocalStudy(nn.Linear(2, 1), patients, compute_loss, patients[:1])


def test_loss_that_is_nan_only_for_the_adapters_random_values_is_accepted():
    dataset = TensorDataset(torch.randn(9, 2), 20 + torch.rand(9, 1))
    trainer = LocalTrainer(nn.Linear(2, 1), dataset, range(9), lambda x, ages: (x - (ages - 18).log()).square())
    assert trainer.run_round().any()


@pytest.mark.parametrize(
    "loss_function",
    [
        lambda x, y: 3 * (y == 1) * functional.softplus(-x) + (y == 0) * functional.softplus(x),
        lambda x, y: (x - y).square() * y.long(),
    ],
    ids=["weight for each label", "events only"],
)
def test_loss_that_needs_float_labels_of_exactly_0_or_1_is_accepted(loss_function):
    dataset = TensorDataset(torch.randn(9, 2), torch.arange(9.0)[:, None] % 2)
    assert LocalTrainer(nn.Linear(2, 1), dataset, range(9), loss_function).run_round().any()


def test_loss_that_compares_one_patients_rows_is_accepted_with_row_counts():
    dataset = TensorDataset(torch.randn(9, 2), torch.rand(9, 1))
    assert LocalTrainer(nn.Linear(2, 1), dataset, np.arange(9) % 3, compute_cox_loss, row_counts=[3]).run_round().any()


def test_gradient_that_is_zero_only_at_some_weights_is_accepted():
    nn.init.zeros_((model := nn.Linear(2, 1, bias=False)).weight)
    check = partial(LocalStudy, model, [torch.ones(2)], examples=[torch.ones(2)])
    # The first is zero at the model's own weights, and the second at random ones.
    assert not check(lambda model, inputs: model(inputs).square()).run_round().any()
    assert check(lambda model, inputs: model(inputs).clamp(-1e-3, 1e-3)).run_round().any()


def test_gradient_that_dropout_usually_zeroes_is_accepted():
    model, patients = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.8)), [torch.ones(2)] * 99
    assert LocalStudy(model, patients, lambda model, inputs: model(inputs), patients[:1]).run_round().any()


def test_survival_recipe_estimates_the_hazards():
    # The hazard in each interval is 0.1 without the feature, and 0.3 with it. Follow-up ends at a random interval.
    generator, interval_count = np.random.default_rng(0), 8
    features, interval_ends = generator.integers(2, size=4000), torch.arange(1.0, interval_count + 1)
    event_times, end_times = generator.geometric(0.1 + 0.2 * features), generator.integers(1, interval_count + 3, 4000)
    patients = [
        survival.encode_patient(torch.tensor([float(feature)]), min(event, end), bool(event <= end), interval_ends)
        for feature, event, end in zip(features, event_times, end_times, strict=True)
    ]
    model = nn.Linear(1, interval_count)
    study = check_study(model, patients, survival.compute_loss, patients[:1], clip_norm=5)
    assert study.is_batched.all()
    for _ in range(150):
        step = torch.from_numpy(8 * study.run_round() / len(patients)).float()
        study.weights["weight"] -= step[:interval_count, None]
        study.weights["bias"] -= step[interval_count:]
    model.load_state_dict(study.weights)
    hazards = model(torch.tensor([[0.0], [1.0]])).sigmoid()[:, :4]
    assert hazards.detach().numpy() == pytest.approx(np.repeat([[0.1], [0.3]], 4, axis=1), abs=0.04)


@pytest.mark.parametrize(
    ("compute_loss", "expected_message"),
    [
        (lambda model, rows: model(rows), r"compute_loss has shape \(2, 1\), expected one value"),
        (lambda model, rows: model(rows).sum().item(), "compute_loss is a float"),
        (lambda model, rows: model(rows[:, :1]), r"compute_loss fails for examples\[0\]: RuntimeError"),
    ],
)
def test_function_that_fails_for_an_example_is_refused(compute_loss, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        LocalStudy(nn.Linear(2, 1), [torch.eye(2)], compute_loss, [torch.eye(2)])


def test_trainable_tensor_outside_the_model_is_refused():
    dataset, head = TensorDataset(torch.eye(4), torch.ones(4, 1)), nn.Linear(2, 1)
    arguments = nn.Linear(4, 2), dataset, range(4), lambda outputs, targets: (head(outputs) - targets).square()
    with pytest.raises(ValueError, match="not parameters of the model"):
        LocalTrainer(*arguments)
    head.requires_grad_(False)
    assert LocalTrainer(*arguments).run_round().any()
