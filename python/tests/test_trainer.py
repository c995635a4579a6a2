"""Datasets, invalid records, state, limits and refusals, without an agent."""

import copy
import itertools
import os
import random
import sys
import threading
import timeit
from types import ModuleType, SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils.checkpoint import checkpoint
from torch.utils.data import ConcatDataset, Dataset, TensorDataset

from local_round import Clock, LocalTrainer, compute_losses, compute_relative_error, sum_clipped_gradients
from model_cases import Composite
from pomona import _engine, _layers, _rows, _time_limit
from pomona._clipping import CLIP_FRACTION
from pomona._references import find_generators
from pomona._sequential import SequentialRunner
from pomona._vectorized import BatchRunner
from pomona.torch import measure_round

EXAMPLE_ITEM = torch.zeros(8), torch.zeros(1)


@pytest.fixture(autouse=True)
def seed_torch():
    torch.manual_seed(0)


def check_against_loop(model, dataset, ledger_indexes, loss_function, **options):
    trainer = LocalTrainer(model, dataset, ledger_indexes, loss_function, **options)
    actual = trainer.run_round()
    expected = sum_clipped_gradients(model, compute_losses(model, dataset, ledger_indexes, loss_function))
    assert compute_relative_error(actual, expected) < 1e-5
    return trainer


def measure_first_patient_effect(trainer):
    full_sum = trainer.run_round()
    assert full_sum.any()
    return np.linalg.norm(full_sum - trainer.run_round(trainer.cohort.ledger_indexes[1:]))


def test_changing_a_row_count_does_not_shift_dropout_masks():
    model = nn.Sequential(nn.Linear(20, 32), nn.ReLU(), nn.Dropout(0.5), nn.Linear(32, 1))
    inputs, targets, sums = 3 * torch.randn(1501, 20), torch.rand(1501, 1).round(), []
    for start in 0, 1:
        dataset = TensorDataset(inputs[start:], targets[start:])
        sums.append(LocalTrainer(model, dataset, [0, *range(1500)][start:], nn.BCEWithLogitsLoss()).run_round())
    assert np.linalg.norm(sums[0] - sums[1]) <= 2


@pytest.mark.parametrize("vectorize", [True, False])
def test_dropout_masks_have_the_stated_rate_and_differ_by_patient_row_and_round(vectorize):
    model = nn.Sequential(nn.Dropout(0.2), nn.Linear(4000, 1, bias=False))
    dataset = TensorDataset(torch.ones(4, 4000), torch.zeros(4))
    trainer = LocalTrainer(model, dataset, [0, 1, 2, 2], lambda outputs, _: outputs.sum(), 1e6, vectorize=vectorize)
    first, second, both_rows = (trainer.run_round([patient]) for patient in range(3))
    assert set(first) == {0, 1.25}
    assert np.mean(first == 0) == pytest.approx(0.2, abs=0.03)
    for total in first + second, both_rows, first + trainer.run_round([0], is_same_key=False):
        assert np.mean(total == 0) == pytest.approx(0.04, abs=0.015)


class AugmentedDataset(Dataset):
    def __init__(self):
        self.generator = np.random.default_rng(0)

    def __getitem__(self, index):
        noise = torch.randn(8) + random.gauss(0, 1) + np.random.randn() + self.generator.normal()
        return noise, torch.tensor([100.0])


def test_augmentation_does_not_couple_patients_or_change_global_generators():
    model = nn.Linear(8, 1)
    states = torch.get_rng_state().tolist(), random.getstate(), np.random.get_state()[1].tolist()
    trainer = LocalTrainer(model, AugmentedDataset(), range(300), nn.MSELoss(), example_item=EXAMPLE_ITEM)
    assert measure_first_patient_effect(trainer) == pytest.approx(CLIP_FRACTION)
    assert states == (torch.get_rng_state().tolist(), random.getstate(), np.random.get_state()[1].tolist())


MODULE_GENERATOR = np.random.default_rng(0)


def add_module_noise(inputs):
    return inputs + torch.from_numpy(MODULE_GENERATOR.normal(size=inputs.shape)).float()


def create_closure_noise():
    generator = torch.Generator().manual_seed(0)
    return lambda inputs: inputs + torch.randn(inputs.shape, generator=generator)


class TransformedDataset(Dataset):
    def __init__(self, *transforms):
        self.pipeline = SimpleNamespace(transforms=transforms)

    def __getitem__(self, index):
        return self.pipeline.transforms[0](torch.zeros(8)), torch.tensor([100.0])


@pytest.mark.parametrize("add_noise", [add_module_noise, create_closure_noise()])
@pytest.mark.parametrize("owner", ["dataset", "model", "loss"])
def test_generator_in_a_global_or_closure_does_not_couple_patients(add_noise, owner):
    model, dataset = nn.Linear(8, 1), TransformedDataset(add_noise if owner == "dataset" else torch.ones_like)
    if owner == "model":
        model.register_forward_pre_hook(lambda _, inputs: add_noise(inputs[0]))
    loss_function = (
        (lambda outputs, targets: 1e4 * outputs * add_noise(0 * targets)) if owner == "loss" else nn.MSELoss()
    )
    trainer = LocalTrainer(model, dataset, range(300), loss_function, example_item=EXAMPLE_ITEM)
    assert measure_first_patient_effect(trainer) == pytest.approx(CLIP_FRACTION)


def test_generator_deep_inside_a_dataset_is_found():
    owner = generator = np.random.default_rng(0)
    for _ in range(9):
        owner = SimpleNamespace(**{f"field_{index}": index for index in range(100)}, inner=owner)
    assert [item for _, item in find_generators(owner)] == [generator]


def add_imported_noise(inputs):
    import program_settings

    return inputs + program_settings.generator.normal()


@pytest.mark.parametrize("is_imported", [False, True])
def test_generator_in_another_module_does_not_couple_patients(is_imported, monkeypatch):
    settings = ModuleType("program_settings")
    settings.__file__, settings.generator = __file__, np.random.default_rng(0)
    monkeypatch.setitem(sys.modules, "program_settings", settings)
    dataset = TransformedDataset(add_imported_noise if is_imported else lambda x: x + settings.generator.normal())
    trainer = LocalTrainer(nn.Linear(8, 1), dataset, range(30), nn.MSELoss(), example_item=EXAMPLE_ITEM)
    assert measure_first_patient_effect(trainer) == pytest.approx(CLIP_FRACTION)


def test_generator_of_each_concatenated_dataset_is_found():
    parts = [TensorDataset(torch.ones(1)) for _ in range(100)]
    for part in parts:
        part.generator = np.random.default_rng(0)
    assert [item for _, item in find_generators(ConcatDataset(parts))] == [part.generator for part in parts]


RANDOM_DRAWS = {
    "NumPy's global generator": lambda: np.random.rand(),
    "Python's global generator": lambda: random.random(),
    "generator in a variable": lambda: MODULE_GENERATOR.random(),
    "unseeded NumPy generator": lambda: np.random.default_rng().random(),
    "unseeded Python generator": lambda: random.Random().random(),
    "operating system": lambda: os.urandom(1)[0],
}


@pytest.mark.parametrize("name", RANDOM_DRAWS)
def test_draw_that_rarely_matters_is_not_frozen_into_a_trace(name):
    draw_value = RANDOM_DRAWS[name]
    model = Composite(lambda layer, rows: layer(-rows if draw_value() == 0.5 else rows), nn.Linear(4, 1))
    trainer = LocalTrainer(model, TensorDataset(torch.ones(20, 4), torch.ones(20, 1)), range(20), nn.MSELoss())
    assert trainer.get_strategy() == "sequential"
    assert "random generator" in trainer.engine.sequential_reason


def test_state_outside_the_model_is_refused():
    model, counter = nn.Linear(8, 1), itertools.count()
    model.register_forward_pre_hook(lambda _, inputs: inputs[0] + next(counter))
    with pytest.raises(ValueError, match="attribute of a module"):
        LocalTrainer(model, TransformedDataset(torch.ones_like), range(20), nn.MSELoss(), example_item=EXAMPLE_ITEM)


def test_empty_sample_does_not_shift_the_masks_of_later_rounds():
    model, sums = nn.Sequential(nn.Dropout(0.5), nn.Linear(8, 1)), []
    for sample_size in 0, 1:
        local = LocalTrainer(
            model, TransformedDataset(torch.ones_like), range(300), nn.MSELoss(), example_item=EXAMPLE_ITEM
        )
        patients = local.cohort.find_patients(local.cohort.ledger_indexes[:sample_size])
        weights = {name: value.numpy() for name, value in local.weights.items()}
        first_round = SimpleNamespace(weights=weights, patients=patients, is_expired=True, is_evaluation=False)
        local.trainer.train_round(first_round, local.dataset)
        sums.append(local.run_round(is_same_key=False))
    assert np.linalg.norm(sums[0] - sums[1]) == 0


class StatefulModel(nn.Linear):
    def __init__(self, write_state):
        super().__init__(4, 1)
        self.write_state, self.previous, self.history = write_state, 0, []
        self.frozen = nn.Parameter(torch.zeros(()), requires_grad=False)
        self.register_buffer("total", torch.zeros(()))

    def forward(self, inputs):
        offset = self.previous + sum(self.history) + self.total + self.frozen
        self.write_state(self, inputs.mean())
        return super().forward(inputs + offset)


STATE_WRITERS = {
    "attribute": lambda model, value: setattr(model, "previous", value),
    "list": lambda model, value: model.history.append(value),
    "buffer": lambda model, value: model.total.add_(value),
    "counter": lambda model, _: model.total.add_(1),
    "replaced buffer": lambda model, value: setattr(model, "total", value),
    "frozen parameter": lambda model, value: model.frozen.add_(value),
    "weight": lambda model, value: model.weight.detach().add_(value),
    "weight data": lambda model, _: model.weight.data.add_(1),
    "replaced weight data": lambda model, value: setattr(model.weight, "data", model.weight + value),
}


@pytest.mark.parametrize("name", STATE_WRITERS)
def test_state_reaches_neither_the_next_patient_nor_the_caller(name):
    model, dataset = StatefulModel(STATE_WRITERS[name]), TensorDataset(torch.randn(20, 4), torch.randn(20, 1))
    initial_model = copy.deepcopy(model)
    actual = LocalTrainer(model, dataset, range(20), nn.MSELoss(), max_batch_row_count=32).run_round()
    torch.testing.assert_close(model.state_dict(), initial_model.state_dict(), rtol=0, atol=0)
    assert (model.previous, model.history) == (0, [])
    expected = 0
    for inputs, targets in dataset:
        fresh_model = copy.deepcopy(initial_model)
        expected += sum_clipped_gradients(fresh_model, [functional.mse_loss(fresh_model(inputs), targets)])
    assert compute_relative_error(actual, expected) < 1e-5


def test_loss_that_references_the_model_uses_the_weights_of_the_round():
    model, dataset = nn.Linear(4, 1), TensorDataset(torch.randn(20, 4), torch.randn(20, 1))

    def compute_loss(outputs, targets):
        return functional.mse_loss(outputs, targets) + sum(weight.square().sum() for weight in model.parameters())

    trainer = LocalTrainer(model, dataset, range(20), compute_loss)
    trainer.weights["weight"] += 1
    actual = trainer.run_round()
    model.load_state_dict(trainer.weights)
    expected = sum_clipped_gradients(model, compute_losses(model, dataset, range(20), compute_loss))
    assert compute_relative_error(actual, expected) < 1e-5

    external = SimpleNamespace(weight=model.weight)
    check_against_loop(model, dataset, range(20), lambda outputs, _: outputs + external.weight.square().sum())

    # The trainer does not search a dataset for references.
    dataset.weight = model.weight
    with pytest.raises(ValueError, match="'weight' is used through a reference from outside the model"):
        LocalTrainer(model, dataset, range(20), lambda outputs, _: outputs + dataset.weight.sum())


LOSS_FUNCTIONS = {
    "sum": nn.CrossEntropyLoss(reduction="sum"),
    "unreduced": nn.CrossEntropyLoss(reduction="none", label_smoothing=0.1),
    "class weights": nn.CrossEntropyLoss(torch.tensor([1.0, 5, 20])),
    "ignored class": nn.CrossEntropyLoss(ignore_index=2),
    "last row": lambda outputs, targets: functional.cross_entropy(outputs[-1], targets[-1]),
    "boolean mask": lambda outputs, targets: outputs[targets > 0].square().sum(),
}


@pytest.mark.parametrize("name", LOSS_FUNCTIONS)
def test_loss_function_receives_all_rows_of_one_patient(name):
    dataset = TensorDataset(torch.randn(150, 6) / 3, torch.randint(3, (150,)))
    trainer = check_against_loop(nn.Linear(6, 3), dataset, torch.randint(50, (150,)).numpy(), LOSS_FUNCTIONS[name])
    assert trainer.get_strategy() == ("sequential" if name == "boolean mask" else "rows")


class KeywordModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding, self.head = nn.Embedding(30, 8), nn.Linear(8, 3)

    def forward(self, input_ids, attention_mask=None):
        hidden = (self.embedding(input_ids) * attention_mask[..., None]).sum(dim=1)
        return {"hidden": hidden, "logits": self.head(hidden)}


@pytest.mark.parametrize("vectorize", [True, False])
def test_dictionary_and_tuple_inputs(vectorize):
    model, ledger_indexes = KeywordModel(), np.arange(40) % 25
    inputs = [{"input_ids": torch.randint(30, (5,)), "attention_mask": torch.rand(5) < 0.7} for _ in range(40)]
    dataset = [(row, {"labels": index % 3}) for index, row in enumerate(inputs)]
    tuple_dataset = [(tuple(row.values()), target) for row, target in dataset]
    dictionary_model = Composite(lambda layer, row: layer(**row), model)

    def compute_loss(outputs, targets):
        return functional.cross_entropy(outputs["logits"], targets["labels"])

    options = {"vectorize": vectorize, "example_item": dataset[0]}
    expected = check_against_loop(dictionary_model, dataset, ledger_indexes, compute_loss, **options)
    for items in dataset, tuple_dataset:
        trainer = LocalTrainer(model, items, ledger_indexes, compute_loss, vectorize=vectorize, example_item=items[0])
        assert trainer.get_strategy() == ("rows" if vectorize else "sequential")
        assert compute_relative_error(trainer.run_round(), expected.run_round()) < 1e-6
    trainer = LocalTrainer(model, dataset, ledger_indexes, compute_loss, task="multiclass", **options)
    outputs = [model(**{key: value[None] for key, value in inputs[row].items()}) for row in (3, 28)]
    assert trainer.run_round([3])["prediction"].tolist() == [item["logits"].argmax() for item in outputs]


def test_rows_of_unequal_length_are_trained_on():
    model = Composite(lambda layer, rows: layer(rows).tanh().mean(dim=1), nn.Linear(6, 1))
    dataset = [(torch.randn(length, 6), torch.rand(1)) for length in [3] * 16 + [5] * 4 + [3] * 2 + [4] * 18]
    loss_function = nn.BCEWithLogitsLoss(reduction="sum")
    actual = LocalTrainer(model, dataset, [*range(20)] * 2, loss_function, example_item=dataset[0]).run_round()
    losses = (
        sum(loss_function(model(row[None]), target[None]) for row, target in dataset[patient::20])
        for patient in range(20)
    )
    assert compute_relative_error(actual, sum_clipped_gradients(model, losses)) < 1e-5


def test_targets_of_unequal_length_give_the_mean_of_the_row_losses():
    model, dataset = nn.Linear(6, 1), [(torch.randn(length, 6), torch.rand(length, 1)) for length in (3, 4)]
    actual = LocalTrainer(
        model, dataset, [0, 0], nn.MSELoss(), clip_norm=100, example_item=(torch.zeros(4, 6), torch.zeros(4, 1))
    ).run_round()
    loss = sum(functional.mse_loss(model(row), target) for row, target in dataset) / 2
    assert compute_relative_error(actual, sum_clipped_gradients(model, [loss], 100)) < 1e-5


def test_squeeze_is_refused_whatever_the_row_counts():
    model = Composite(lambda layer, rows: layer(rows).squeeze(), nn.Linear(4, 1))
    dataset = TensorDataset(torch.randn(40, 4), torch.ones(40))
    for ledger_indexes in range(40), np.arange(40) % 34, np.arange(40) % 20:
        with pytest.raises(ValueError, match=r"row count 1 .* squeeze\(-1\)"):
            LocalTrainer(model, dataset, ledger_indexes, nn.BCEWithLogitsLoss())
    check_against_loop(model, dataset, np.arange(40) % 20, nn.BCEWithLogitsLoss(), row_counts=[2])


def test_example_item_replaces_random_values():
    model = Composite(lambda table, years: table(years - 1900), nn.Embedding(200, 1))
    dataset = TensorDataset(torch.randint(1900, 2100, (20,)), torch.ones(20, 1))
    with pytest.raises(ValueError, match="example_item"):
        LocalTrainer(model, dataset, range(20), nn.MSELoss())
    check_against_loop(model, dataset, range(20), nn.MSELoss(), example_item=(2000, torch.ones(1)))


def test_outputs_that_do_not_fit_the_evaluation_task_are_refused():
    dataset = TensorDataset(torch.randn(20, 4), torch.randint(3, (20,)))
    with pytest.raises(ValueError, match=r"does not fit evaluation\.task binary"):
        LocalTrainer(nn.Linear(4, 3), dataset, range(20), nn.CrossEntropyLoss(), task="binary")


@pytest.mark.parametrize("column", [1, 0], ids=["label", "embedding index"])
def test_invalid_patients_count_as_zero_and_add_no_work(column, caplog):
    model = nn.Sequential(nn.Embedding(3, 8), nn.Linear(8, 3))
    dataset = TensorDataset(torch.randint(3, (1024,)), torch.randint(3, (1024,)))
    trainer = LocalTrainer(model, dataset, range(1024), nn.CrossEntropyLoss(), max_batch_row_count=256)
    expected = trainer.run_round([index for index in range(1024) if index % 16])
    dataset.tensors[column][::16] = 987654
    with (
        patch.object(BatchRunner, "run_batch", autospec=True, side_effect=BatchRunner.run_batch) as run_batch,
        patch.object(SequentialRunner, "run_patient") as run_patient,
    ):
        assert compute_relative_error(trainer.run_round(), expected) < 1e-12
    assert (run_batch.call_count, run_patient.call_count) == (4, 0)
    assert "64 patients count as zero {'IndexError': 64}" in caplog.text
    assert "987654" not in caplog.text


class BlockingDataset(Dataset):
    """Reading item 3 takes 0.5 s."""

    def __getitem__(self, index):
        if index == 3:
            threading.Event().wait(0.5)
        return torch.full((8,), float(index)), torch.ones(1)


@pytest.mark.parametrize("vectorize", [True, False])
def test_slow_read_is_not_interrupted(vectorize, caplog):
    model, options = nn.Linear(8, 1), {"example_item": EXAMPLE_ITEM, "window_seconds": 10, "vectorize": vectorize}
    check_against_loop(model, BlockingDataset(), range(6), nn.MSELoss(), **options)
    assert not caplog.text


@pytest.mark.parametrize(
    "owner",
    [
        pytest.param("dataset", marks=pytest.mark.xfail(reason="a read cannot be interrupted safely", strict=True)),
        "model",
    ],
)
def test_patient_who_blocks_does_not_make_the_round_late(owner):
    clock, rows = Clock(), TensorDataset(torch.arange(6.0)[:, None].expand(-1, 8), torch.ones(6, 1))

    def block_for_patient(values):
        if values.max() == 3:
            threading.Event().wait(1.5)
            clock.seconds += 1.5
        return values

    class RemoteDataset(Dataset):
        def __getitem__(self, index):
            return block_for_patient(rows[index][0]), rows[index][1]

    model = Composite(lambda layer, x: layer(block_for_patient(x) if owner == "model" else x), nn.Linear(8, 1))
    dataset, options = RemoteDataset() if owner == "dataset" else rows, {"example_item": EXAMPLE_ITEM}
    trainer = LocalTrainer(model, dataset, range(6), nn.MSELoss(), window_seconds=1, **options)
    trainer.prepare_rounds()
    trainer.run_round()
    assert clock.seconds < 1


def test_embedding_index_out_of_range_does_not_reach_other_patients():
    # The product gives each slot a separate table.
    model = Composite(lambda table, codes: functional.embedding(codes, 2 * table.weight).sum(dim=1), nn.Embedding(4, 1))
    rows = [torch.arange(1, 400, 4)] + 20 * [torch.zeros(100, dtype=torch.int64)]
    dataset = [(row, torch.tensor([-1000.0])) for row in rows]
    trainer = LocalTrainer(model, dataset, range(21), nn.MSELoss(), example_item=dataset[1])
    assert trainer.get_strategy() == "rows"
    assert measure_first_patient_effect(trainer) < 1e-12


def test_one_patient_does_not_promote_the_dtype_of_others():
    rows = [torch.ones(2, dtype=torch.float64)] + 20 * [torch.ones(2)]
    dataset = [(row, torch.tensor([-1000.0])) for row in rows]
    trainer = LocalTrainer(nn.Linear(2, 1), dataset, range(21), nn.MSELoss(), example_item=dataset[1])
    assert measure_first_patient_effect(trainer) < 1e-12


def test_batch_size_accounts_for_activations():
    model = nn.Sequential(nn.Conv2d(1, 4, 1), nn.Upsample(scale_factor=32), nn.AdaptiveAvgPool2d(1), nn.Flatten())
    dataset = TensorDataset(torch.randn(20, 1, 8, 8), torch.ones(20, 4))
    # One row has 1 MiB of activations.
    trainer = check_against_loop(model, dataset, range(20), nn.MSELoss(), max_batch_bytes=40 << 20)
    assert trainer.engine.plan.formats[1].batch_size == 32


def test_batch_that_runs_out_of_memory_is_not_recomputed_with_other_masks(monkeypatch):
    def raise_memory_error(*_):
        raise MemoryError

    dataset = TensorDataset(torch.randn(20, 4), torch.ones(20, 1))
    trainer = LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss())
    monkeypatch.setattr(BatchRunner, "run_batch", raise_memory_error)
    with pytest.raises(MemoryError):
        trainer.run_round()


@pytest.mark.filterwarnings("ignore")
def test_anomaly_detection_does_not_couple_patients():
    model = nn.Sequential(nn.Linear(4, 8), nn.Dropout(0.5), nn.Linear(8, 1))
    dataset = TensorDataset(torch.randn(20, 4), torch.ones(20, 1))
    dataset.tensors[0][0, 0] = torch.nan
    with torch.autograd.set_detect_anomaly(True):
        assert measure_first_patient_effect(LocalTrainer(model, dataset, range(20), nn.MSELoss())) == 0


def test_kernel_whose_rounding_depends_on_position_is_not_vectorized(monkeypatch):
    def multiply_unevenly(inputs, weight, bias):
        outputs = functional.linear(inputs, weight, bias)
        outputs[-1] *= 1 + 2**-23
        return outputs

    monkeypatch.setattr(_layers, "_HAS_ONEDNN", True)
    monkeypatch.setattr(_layers, "_multiply_transposed", multiply_unevenly)
    dataset = TensorDataset(torch.randn(20, 128), torch.randn(20, 128))
    trainer = check_against_loop(nn.Linear(128, 128), dataset, range(20), nn.MSELoss())
    assert "position" in trainer.engine.sequential_reason


@pytest.mark.parametrize("max_row_count", [8, 16, 32])
def test_remainder_loop_does_not_couple_patients(max_row_count):
    model = nn.Sequential(nn.Linear(35, 7), nn.Sigmoid(), nn.Linear(7, 3))
    dataset = TensorDataset(3 * torch.randn(600, 35), torch.randint(3, (600,)))
    trainer = LocalTrainer(model, dataset, range(600), nn.CrossEntropyLoss(), max_batch_row_count=max_row_count)
    parts = [trainer.run_round(range(start, 600, 3)) for start in range(3)]
    assert np.linalg.norm(trainer.run_round() - sum(parts)) < 1e-11


def test_batch_size_whose_rounding_differs_is_not_used(monkeypatch):
    def multiply_by_size(inputs, weight, bias):
        return functional.linear(inputs, weight, bias) * (1 + 2**-23 * (len(inputs) <= 256))

    monkeypatch.setattr(_layers, "_HAS_ONEDNN", True)
    monkeypatch.setattr(_layers, "_multiply_transposed", multiply_by_size)
    dataset = TensorDataset(torch.randn(257, 128), torch.randn(257, 128))
    trainer = LocalTrainer(nn.Linear(128, 128), dataset, range(257), nn.MSELoss())
    assert np.linalg.norm(trainer.run_round() - trainer.run_round(range(256)) - trainer.run_round([256])) < 1e-12


@pytest.mark.parametrize(
    ("lengths", "expected_message"),
    [
        ([4] * 100, ""),
        ([40], ""),
        ([4] * 20_000, "0 patients count as zero {}, and 1 exceeded"),
        ([4, 4, 100_000], "0 patients count as zero {}, and 1 exceeded"),
        ([100_000], "1 patients count as zero {'TimeoutError': 1}"),
    ],
)
def test_large_patient_uses_a_tenth_of_the_window_at_most(lengths, expected_message, monkeypatch, caplog):
    clock = Clock()

    def advance_clock(layer, rows):
        """A row of length 4 takes 10 ms, and the time is quadratic in the length."""
        clock.seconds += 0.01 * len(rows) * (rows.shape[1] / 4) ** 2
        return layer(rows.mean(dim=1))

    dataset = [(torch.ones(length, 16), torch.ones(1)) for length in lengths + [4] * 10]
    ledger_indexes = [0] * len(lengths) + [*range(1, 11)]
    model = Composite(advance_clock, nn.Linear(16, 1))
    monkeypatch.setattr(timeit, "repeat", lambda *_, **__: [0.03])
    options = {"vectorize": False, "window_seconds": 100, "example_item": dataset[-1]}
    trainer = LocalTrainer(model, dataset, ledger_indexes, nn.MSELoss(), **options)
    monkeypatch.setattr(_time_limit, "time", clock)
    clock.seconds = 0
    assert trainer.run_round([0]).any() == ("TimeoutError" not in expected_message)
    assert clock.seconds <= 10
    assert expected_message in caplog.text
    assert bool(caplog.text) == bool(expected_message)


def test_measure_round_counts_invalid_patients():
    dataset = TensorDataset(torch.randn(40, 4), torch.zeros(40, dtype=torch.long))
    dataset.tensors[0][:2], dataset.tensors[1][5] = torch.nan, 3
    measurement = measure_round(nn.Linear(4, 3), dataset, [str(row % 30) for row in range(40)], nn.CrossEntropyLoss())
    assert (measurement.patient_count, measurement.sequential_reason) == (30, None)
    assert measurement.zeroed_counts == {"IndexError": 1, "non-finite gradient": 2}


@pytest.mark.parametrize("is_recurrent", [True, False])
def test_checkpointed_fused_layer_matches_plain_loop(is_recurrent):
    def compute_outputs(layer, rows):
        outputs = checkpoint(layer, rows, use_reentrant=False)
        return outputs[0] if is_recurrent else outputs

    model = Composite(compute_outputs, nn.LSTM(4, 4) if is_recurrent else nn.TransformerEncoderLayer(4, 2, 8, 0.0))
    check_against_loop(model, TensorDataset(*torch.randn(2, 6, 5, 4)), np.arange(6) % 3, nn.MSELoss())


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize(
    ("sampling_rate", "seconds_per_read", "expected_row_count"),
    [
        (1, 8, 8),
        (1, 14.5, 5),
        # With a secret sample, the round's margin covers the variance of the reads only up to 1.5% of the window.
        (0.5, 8, 2),
        pytest.param(
            0.5,
            4,
            8,
            marks=pytest.mark.xfail(
                reason="longer reads could make a charged round late", raises=AssertionError, strict=True
            ),
        ),
    ],
)
def test_reading_and_computing_share_a_tenth_of_the_window(
    sampling_rate, seconds_per_read, expected_row_count, vectorize
):
    clock, model, rows = Clock(), nn.Linear(8, 1), TensorDataset(torch.randn(8, 8), torch.ones(8, 1))

    class RemoteDataset(Dataset):
        def __getitem__(self, index):
            clock.seconds += seconds_per_read
            return rows[index]

    options = {"example_item": EXAMPLE_ITEM, "window_seconds": 1000, "vectorize": vectorize}
    options |= {"sampling_rate": sampling_rate, "load_seconds_per_patient": 0}
    trainer, limit_type = (
        LocalTrainer(model, RemoteDataset(), [0] * 8, nn.MSELoss(), **options),
        _time_limit.PatientLimit,
    )
    with (
        patch.object(_rows, "time", clock),
        patch.object(_engine, "time", clock),
        patch.object(limit_type, "run_patient", autospec=True, side_effect=limit_type.run_patient) as run_patient,
    ):
        actual = trainer.run_round()
    expected = sum_clipped_gradients(model, compute_losses(model, rows, [0] * expected_row_count, nn.MSELoss()))
    assert compute_relative_error(actual, expected) < 1e-5
    assert run_patient.called or vectorize
    assert clock.seconds + sum(call.args[0].compute_seconds for call in run_patient.call_args_list) < 100.001


@pytest.mark.parametrize(
    "backend",
    [
        SDPBackend.MATH,
        pytest.param(
            SDPBackend.FLASH_ATTENTION,
            marks=pytest.mark.xfail(reason="the kernel's gradient is wrong", raises=AssertionError, strict=True),
        ),
    ],
)
def test_attention_whose_keys_all_have_a_finite_mask_matches_plain_loop(backend):
    def compute_attention(layer, rows):
        return functional.scaled_dot_product_attention(*[layer(rows)] * 3, torch.full((5, 5), -1e9))

    model, dataset = Composite(compute_attention, nn.Linear(4, 4)), TensorDataset(*torch.randn(2, 6, 1, 5, 4))
    actual = LocalTrainer(model, dataset, range(6), nn.MSELoss(), clip_norm=100).run_round()
    with sdpa_kernel(backend):
        expected = sum_clipped_gradients(model, compute_losses(model, dataset, range(6), nn.MSELoss()), 100)
    assert compute_relative_error(actual, expected) < 1e-5


def view_attention_heads(layer, rows):
    heads = layer(rows).view(-1, 5, 2, 2).transpose(1, 2)
    return functional.scaled_dot_product_attention(heads, heads, heads).transpose(1, 2).view(-1, 5, 4)


def compute_bfloat16_attention(layer, rows):
    mask = torch.ones(5, 5, dtype=torch.bool).tril()
    return functional.scaled_dot_product_attention(*[layer(rows).bfloat16()] * 3, mask).float()


def differentiate_checkpointed_attention(layer, rows):
    heads = rows[:, None].clone().requires_grad_()
    outputs = checkpoint(functional.scaled_dot_product_attention, heads, heads, heads, use_reentrant=False)
    return layer(torch.autograd.grad(outputs.sum(), heads)[0][:, 0])


@pytest.mark.parametrize(
    "compute_outputs", [view_attention_heads, compute_bfloat16_attention, differentiate_checkpointed_attention]
)
def test_model_that_needs_the_fused_attention_result_matches_plain_loop(compute_outputs):
    model = Composite(compute_outputs, nn.Linear(4, 4))
    check_against_loop(model, TensorDataset(*torch.randn(2, 6, 5, 4)), np.arange(6) % 3, nn.MSELoss())
