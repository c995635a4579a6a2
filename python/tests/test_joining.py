"""Whether a hospital joins does not depend on its patients' records."""

import math
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

from local_round import LocalTrainer
from model_cases import Composite
from pomona import _engine, _rows, _time_limit
from pomona._preflight import MAX_PROBE_COUNT, compute_threshold_weights

SECRET_SAMPLE = {"sampling_rate": 0.5, "window_seconds": 20, "min_window_seconds": 10, "vectorize": False}
EXAMPLE_ITEM = torch.zeros(4), torch.zeros(1)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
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


def test_slow_dataset_is_refused_and_a_declared_one_is_not_read(clock):
    with pytest.raises(ValueError, match="load_seconds_per_patient"):
        LocalTrainer(nn.Linear(4, 1), SlowDataset(clock, 1), range(20), nn.MSELoss(), **SECRET_SAMPLE)
    dataset, declarations = SlowDataset(clock, 1), {"example_item": EXAMPLE_ITEM, "load_seconds_per_patient": 1}
    trainer = LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), **SECRET_SAMPLE, **declarations)
    assert trainer.prepare_rounds().required_seconds > 20
    assert dataset.read_count == 0


@pytest.mark.parametrize("sampling_rate", [1, 0.5])
@pytest.mark.parametrize("patient_count", [3, 4, 20])
def test_one_patient_cannot_change_the_inferred_layout(patient_count, sampling_rate):
    for index in range(patient_count):
        dataset = [EXAMPLE_ITEM] * patient_count
        dataset[index] = (torch.zeros(9), torch.zeros(1)) if index % 2 else None
        arguments = nn.Linear(4, 1), dataset, range(patient_count), nn.MSELoss()
        trainer = LocalTrainer(*arguments, vectorize=False, sampling_rate=sampling_rate)
        assert trainer.engine.patient_limit.typical_layout.shapes == ((4,), (1,))


def test_dataset_without_a_common_layout_requires_an_example():
    dataset = [(torch.ones(length, 4), torch.ones(length, 1)) for length in range(1, 21)]
    arguments = nn.Linear(4, 1), dataset, range(20), nn.MSELoss()
    with pytest.raises(ValueError, match=r"no common shapes: .* example_item"):
        LocalTrainer(*arguments)
    example_item = torch.zeros(20, 4), torch.zeros(20, 1)
    # Batches would be timed, although almost no patient fits one.
    with pytest.raises(ValueError, match="vectorize=False"):
        LocalTrainer(*arguments, example_item=example_item, sampling_rate=0.5)
    assert LocalTrainer(*arguments, example_item=example_item, **SECRET_SAMPLE).run_round().any()
    with pytest.raises(TypeError, match="must be a pair"):
        LocalTrainer(nn.Linear(4, 1), [("text", 1)] * 20, range(20), nn.MSELoss())


@pytest.mark.parametrize("patient_count", [100, 101, 102, 255, 256, 257, 600, 1500])
def test_layout_inference_has_the_stated_privacy(patient_count):
    probe_count = min(patient_count, MAX_PROBE_COUNT)
    weights = compute_threshold_weights(probe_count)
    cumulative = np.cumsum([weights.get(count, 0) for count in range(probe_count + 1)]) / sum(weights.values())
    log_factorials = np.array([math.lgamma(count + 1) for count in range(patient_count + 1)])

    def compute_log_binomial(total, part):
        values = log_factorials[total] - log_factorials[part] - log_factorials[abs(total - part)]
        return np.where(part <= total, values, -np.inf)

    # By the number of patients who have the layout, in the dataset and in the subset.
    totals, parts = np.ogrid[: patient_count + 1, : probe_count + 1]
    log_counts = compute_log_binomial(totals, parts) + compute_log_binomial(patient_count - totals, probe_count - parts)
    accepted = np.exp(log_counts - compute_log_binomial(patient_count, probe_count)) @ cumulative
    for probabilities in accepted, 1 - accepted[::-1]:
        assert (probabilities[1:] <= math.exp(100 / patient_count) * probabilities[:-1] + 0.5e-8).all()
