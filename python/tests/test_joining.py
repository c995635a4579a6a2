"""Whether a hospital joins does not depend on its patients' records."""

import math
from unittest.mock import patch

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import Subset, TensorDataset, default_collate

from local_round import Clock, LocalTrainer, compute_losses, compute_relative_error, sum_clipped_gradients
from model_cases import Composite
from pomona import _engine, _rows, _time_limit
from pomona._sequential import SequentialRunner

SECRET_SAMPLE = {"sampling_rate": 0.5, "window_seconds": 20, "min_window_seconds": 10, "vectorize": False}
EXAMPLE_ITEM = torch.zeros(4), torch.zeros(1)


@pytest.fixture
def clock(monkeypatch):
    clock = Clock()
    for module in _engine, _rows, _time_limit:
        monkeypatch.setattr(module, "time", clock)
    return clock


def create_slow_model(clock, seconds_per_row):
    def advance_clock(layer, rows):
        clock.seconds += seconds_per_row * len(rows)
        return layer(rows)

    return Composite(advance_clock, nn.Linear(4, 1))


class SlowDataset:
    def __init__(self, clock, seconds_per_row):
        self.clock, self.seconds_per_row, self.read_count = clock, seconds_per_row, 0

    def __getitem__(self, _):
        self.clock.seconds += self.seconds_per_row
        self.read_count += 1
        return torch.ones(4), torch.ones(1)


@pytest.mark.parametrize("sampling_rate", [1, 0.5])
def test_decision_is_the_same_for_any_values_and_row_counts(clock, sampling_rate):
    decisions, options = set(), SECRET_SAMPLE | {"sampling_rate": sampling_rate}
    for row_count, label in (1, 0), (40, 0), (3, 7):
        dataset = TensorDataset(torch.randn(20 * row_count, 4), torch.full((20 * row_count,), label))
        arguments = create_slow_model(clock, 1 / 32), dataset, np.arange(len(dataset)) % 20, nn.CrossEntropyLoss()
        trainer = LocalTrainer(*arguments, **options)
        decisions.add((trainer.prepare_rounds().required_seconds, trainer.engine.max_row_count))
    assert len(decisions) == 1


@pytest.mark.parametrize(("seconds_per_row", "expected_row_count"), [(1 / 32, 4), (1 / 128, 30)])
def test_row_limit_keeps_a_round_with_a_secret_sample_on_time(clock, seconds_per_row, expected_row_count, caplog):
    dataset = TensorDataset(torch.randn(2000, 4), torch.ones(2000, 1))
    arguments = create_slow_model(clock, seconds_per_row), dataset, np.arange(2000) % 20, nn.MSELoss()
    trainer = LocalTrainer(*arguments, **SECRET_SAMPLE)
    duration, clock.seconds = trainer.prepare_rounds(), 0
    assert trainer.run_round().any()
    assert clock.seconds == duration.expected_seconds == 20 * expected_row_count * seconds_per_row
    assert clock.seconds < duration.required_seconds < 10
    assert "20 exceeded the time" in caplog.text

    declared = LocalTrainer(*arguments, **SECRET_SAMPLE, row_counts=[100])
    assert declared.prepare_rounds().required_seconds > 20


def test_row_limit_applies_to_batches():
    dataset, owners = TensorDataset(torch.randn(100, 4), torch.randn(100, 1)), np.arange(100) % 20
    model, options = nn.Linear(4, 1), {"sampling_rate": 0.5, "min_window_seconds": 1e-6}
    trainer = LocalTrainer(model, dataset, owners, nn.MSELoss(), **options)
    trainer.prepare_rounds()
    first_rows = LocalTrainer(model, dataset, owners[:20], nn.MSELoss())
    assert (trainer.get_strategy(), trainer.engine.max_row_count) == ("rows", 1)
    assert trainer.run_round() == pytest.approx(first_rows.run_round())


@pytest.mark.xfail(reason="at a rate of 1, nothing bounds all patients' rows", raises=AssertionError, strict=True)
def test_one_patient_cannot_make_a_round_late_without_a_secret_sample(clock):
    outcomes = set()
    for row_count in 1260, 1290:
        dataset = TensorDataset(torch.randn(row_count, 4), torch.ones(row_count, 1))
        arguments = create_slow_model(clock, 1 / 128), dataset, np.arange(row_count) // 30, nn.MSELoss()
        trainer = LocalTrainer(*arguments, **SECRET_SAMPLE | {"sampling_rate": 1})
        is_accepted, clock.seconds = trainer.prepare_rounds().required_seconds < 10, 0
        trainer.run_round()
        outcomes.add(is_accepted and clock.seconds > 10)
    assert len(outcomes) == 1


def test_no_row_is_left_out_without_a_secret_sample(clock):
    dataset = TensorDataset(torch.randn(2000, 4), torch.ones(2000, 1))
    arguments = create_slow_model(clock, 1 / 128), dataset, np.arange(2000) % 20, nn.MSELoss()
    trainer = LocalTrainer(*arguments, **SECRET_SAMPLE | {"sampling_rate": 1})
    assert trainer.prepare_rounds().expected_seconds == 2000 / 128
    assert trainer.engine.max_row_count >= 100


@pytest.mark.parametrize(
    ("name", "value"),
    [("load_seconds_per_patient", -1), ("load_seconds_per_patient", math.nan), ("row_counts", [0, 2])],
)
def test_invalid_declaration_is_refused(name, value):
    with pytest.raises(ValueError, match=f"{name} is .*, expected"):
        LocalTrainer(nn.Linear(4, 1), [EXAMPLE_ITEM] * 20, range(20), nn.MSELoss(), **SECRET_SAMPLE, **{name: value})


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({}, "pass a fictitious item with the largest shapes as example_item, and has_uniform_shapes"),
        ({"sampling_rate": 0.5}, "example_item and .* load_seconds_per_patient"),
        ({"sampling_rate": 0.5, "example_item": EXAMPLE_ITEM}, "pass the mean time .* load_seconds_per_patient"),
        ({"sampling_rate": 0.5, "load_seconds_per_patient": 0}, "example_item, and has_uniform_shapes"),
    ],
)
def test_missing_declaration_is_refused_without_reading_an_item(clock, options, expected_message):
    dataset = SlowDataset(clock, 0)
    with pytest.raises(ValueError, match=expected_message):
        LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), **options)
    assert dataset.read_count == 0


def test_declared_dataset_is_timed_and_not_read(clock):
    dataset, declarations = SlowDataset(clock, 1), {"example_item": EXAMPLE_ITEM, "load_seconds_per_patient": 1}
    trainer = LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), **SECRET_SAMPLE, **declarations)
    assert trainer.prepare_rounds().required_seconds > 20
    assert dataset.read_count == 0


@pytest.mark.parametrize("has_uniform_shapes", [False, True])
def test_items_are_batched_with_a_secret_sample_only_if_declared_uniform(has_uniform_shapes):
    options = {"example_item": EXAMPLE_ITEM, "load_seconds_per_patient": 0, "has_uniform_shapes": has_uniform_shapes}
    trainer = LocalTrainer(nn.Linear(4, 1), [EXAMPLE_ITEM] * 20, range(20), nn.MSELoss(), sampling_rate=0.5, **options)
    assert trainer.get_strategy() == ("rows" if has_uniform_shapes else "sequential")


@pytest.mark.parametrize("item_count", [200, 800])
def test_timing_includes_a_call_for_each_row_of_varying_shape(clock, item_count):
    def advance_clock(layer, rows):
        clock.seconds += 1 / 32
        return layer(rows.mean(dim=1))

    dataset = [(torch.ones(1 + row % 7, 4), torch.ones(1)) for row in range(item_count)]
    options = SECRET_SAMPLE | {"vectorize": True, "example_item": dataset[6], "load_seconds_per_patient": 0}
    model = Composite(advance_clock, nn.Linear(4, 1))
    trainer = LocalTrainer(model, dataset, np.arange(item_count) % 20, nn.MSELoss(), **options)
    duration, clock.seconds = trainer.prepare_rounds(), 0
    assert trainer.run_round().any()
    assert clock.seconds < duration.required_seconds < 10


class FeatureModel(nn.Linear):
    def __init__(self, join_features):
        super().__init__(4, 1)
        self.join_features = join_features

    def forward(self, features):
        return super().forward(torch.cat(self.join_features(features), dim=1))


class KeywordFeatureModel(FeatureModel):
    def forward(self, **features):
        return super().forward(features)


class NamedFeatureModel(FeatureModel):
    def forward(self, age, visits, **_):
        return super().forward([age, visits])


def create_reordered_trainer(model, sampling_rate):
    """Return a trainer whose example has another key order than the items, and the plain loop's sum."""
    dataset = [({"age": torch.randn(1), "visits": torch.randn(3)}, torch.randn(1)) for _ in range(20)]
    example_item = {"visits": torch.zeros(3), "age": torch.zeros(1)}, torch.zeros(1)
    options = {"example_item": example_item, "load_seconds_per_patient": 0, "has_uniform_shapes": True}
    trainer = LocalTrainer(model, dataset, range(20), nn.MSELoss(), sampling_rate=sampling_rate, **options)
    call_model = model if type(model) is FeatureModel else lambda features: model(**features)
    return trainer, sum_clipped_gradients(model, compute_losses(call_model, dataset, range(20), nn.MSELoss()))


@pytest.mark.parametrize("model", [FeatureModel(lambda x: [x["age"], x["visits"]]), NamedFeatureModel(list)])
def test_items_with_another_key_order_are_batched(model):
    trainer, expected = create_reordered_trainer(model, 0.5)
    with patch.object(SequentialRunner, "run_patient") as run_patient:
        assert compute_relative_error(trainer.run_round(), expected) < 1e-5
    assert run_patient.call_count == 0


@pytest.mark.parametrize("sampling_rate", [1, 0.5])
@pytest.mark.parametrize(
    "model",
    [
        FeatureModel(lambda features: list(features.values())),
        FeatureModel(lambda features: list({**features}.values())),
        KeywordFeatureModel(lambda features: list(features.values())),
    ],
)
def test_model_that_iterates_over_keys_gets_the_order_of_the_items(model, sampling_rate, caplog):
    trainer, expected = create_reordered_trainer(model, sampling_rate)
    assert compute_relative_error(trainer.run_round(), expected) < 1e-5
    assert trainer.get_strategy() == ("rows" if sampling_rate == 1 else "sequential")
    assert ("20 patients differ from example_item" in caplog.text) == (sampling_rate == 1)


def test_timing_includes_the_collation_of_items(clock, monkeypatch):
    def collate_slowly(items):
        clock.seconds += 1
        return default_collate(items)

    monkeypatch.setattr(_rows, "default_collate", collate_slowly)
    options = {"example_item": EXAMPLE_ITEM, "load_seconds_per_patient": 0, "has_uniform_shapes": True}
    trainer = LocalTrainer(nn.Linear(4, 1), [EXAMPLE_ITEM] * 20, range(20), nn.MSELoss(), **SECRET_SAMPLE, **options)
    assert trainer.prepare_rounds().required_seconds > 20


def test_example_item_does_not_hide_the_dtype_of_a_table():
    dataset = TensorDataset(torch.ones(20, 4, dtype=torch.float64), torch.ones(20, 1))
    with pytest.raises(ValueError, match=r"of dtypes \[torch.float64, torch.float32\]"):
        LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), example_item=EXAMPLE_ITEM)


def test_subset_of_a_table_needs_no_declaration():
    model, table, indexes = nn.Linear(4, 1), TensorDataset(torch.randn(20, 4), torch.randn(20, 1)), [7, 2, -1]
    actual = LocalTrainer(model, Subset(table, indexes), range(3), nn.MSELoss(), sampling_rate=0.5).run_round()
    expected = LocalTrainer(model, TensorDataset(*table[indexes]), range(3), nn.MSELoss()).run_round()
    assert actual.tolist() == expected.tolist()


def test_table_is_checked_with_its_own_shapes():
    dataset = TensorDataset(torch.randn(20, 3, 4), torch.ones(20, 3, 1))
    example_item = torch.zeros(8, 4), torch.zeros(8, 1)
    trainer = LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), example_item=example_item)
    assert trainer.engine.patient_limit.typical_layout.shapes == ((3, 4), (3, 1))


def test_items_of_varying_shapes_train_with_an_example():
    dataset = [(torch.ones(length, 4), torch.ones(length, 1)) for length in range(1, 21)]
    declarations = {"example_item": dataset[-1], "load_seconds_per_patient": 0}
    assert (
        LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), **SECRET_SAMPLE, **declarations)
        .run_round()
        .any()
    )
    with pytest.raises(TypeError, match="must be a pair"):
        LocalTrainer(nn.Linear(4, 1), [("text", 1)] * 20, range(20), nn.MSELoss(), example_item=("text", 1))


def test_sparse_column_is_refused():
    dataset = TensorDataset(torch.eye(4).to_sparse(), torch.ones(4, 1))
    with pytest.raises(ValueError, match="to_dense"):
        LocalTrainer(nn.Linear(4, 1), dataset, range(4), nn.MSELoss())


def test_trainable_tensor_outside_the_model_is_refused():
    dataset, head = TensorDataset(torch.eye(4), torch.ones(4, 1)), nn.Linear(2, 1)
    arguments = nn.Linear(4, 2), dataset, range(4), lambda outputs, targets: (head(outputs) - targets).square()
    with pytest.raises(ValueError, match="not parameters of the model"):
        LocalTrainer(*arguments)
    head.requires_grad_(False)
    assert LocalTrainer(*arguments).run_round().any()
