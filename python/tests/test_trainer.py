"""Random streams, invalid records, state and batches, without an agent."""

import copy
import itertools
import os
import random
import sys
from types import ModuleType, SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils.checkpoint import checkpoint
from torch.utils.data import Subset, TensorDataset

from local_round import (
    LocalStudy,
    LocalTrainer,
    check_study,
    compute_losses,
    compute_relative_error,
    sum_clipped_gradients,
)
from model_cases import Composite
from pomona import _planning, _vectorized, _worker
from pomona._clipping import CLIP_FRACTION
from pomona.torch import measure_round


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
    return np.linalg.norm(full_sum - trainer.run_round(trainer.ledger_indexes[1:]))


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
    for total in first + second, both_rows, first + trainer.run_round([0], key=b"2"):
        assert np.mean(total == 0) == pytest.approx(0.04, abs=0.015)


def create_constant_dataset(row_count):
    return TensorDataset(torch.ones(row_count, 8), torch.full((row_count, 1), 100.0))


def test_augmentation_does_not_couple_patients_or_change_global_generators():
    def compute_loss(model, inputs):
        return 100 * model(inputs + torch.randn(8) + random.gauss(0, 1) + np.random.randn() + generator.normal())

    model, generator = nn.Linear(8, 1), np.random.default_rng(0)
    states = torch.get_rng_state().tolist(), random.getstate(), np.random.get_state()[1].tolist()
    study = LocalStudy(model, [torch.zeros(8)] * 300, compute_loss, [torch.zeros(8)])
    assert measure_first_patient_effect(study) == pytest.approx(CLIP_FRACTION)
    assert compute_relative_error(study.run_round(key=b"2"), study.run_round()) > 1e-3
    assert states == (torch.get_rng_state().tolist(), random.getstate(), np.random.get_state()[1].tolist())


MODULE_GENERATOR = np.random.default_rng(0)


def add_module_noise(inputs):
    return inputs + torch.from_numpy(MODULE_GENERATOR.normal(size=inputs.shape)).float()


def create_closure_noise():
    generator = torch.Generator().manual_seed(0)
    return lambda inputs: inputs + torch.randn(inputs.shape, generator=generator)


@pytest.mark.parametrize("add_noise", [add_module_noise, create_closure_noise()])
@pytest.mark.parametrize("owner", ["model", "loss"])
def test_generator_in_a_global_or_closure_does_not_couple_patients(add_noise, owner):
    model, dataset = nn.Linear(8, 1), create_constant_dataset(300)
    if owner == "model":
        model.register_forward_pre_hook(lambda _, inputs: add_noise(inputs[0]))
    loss_function = (
        (lambda outputs, targets: 1e4 * outputs * add_noise(0 * targets)) if owner == "loss" else nn.MSELoss()
    )
    trainer = LocalTrainer(model, dataset, range(300), loss_function)
    assert measure_first_patient_effect(trainer) == pytest.approx(CLIP_FRACTION)


def add_imported_noise(inputs):
    import program_settings

    return inputs + program_settings.generator.normal()


@pytest.mark.parametrize("is_imported", [False, True])
def test_generator_in_another_module_does_not_couple_patients(is_imported, monkeypatch):
    settings = ModuleType("program_settings")
    settings.__file__, settings.generator = __file__, np.random.default_rng(0)
    monkeypatch.setitem(sys.modules, "program_settings", settings)
    add_noise = add_imported_noise if is_imported else lambda x: x + settings.generator.normal()
    model = Composite(lambda layer, rows: layer(add_noise(rows)), nn.Linear(8, 1))
    trainer = LocalTrainer(model, create_constant_dataset(30), range(30), nn.MSELoss())
    assert measure_first_patient_effect(trainer) == pytest.approx(CLIP_FRACTION)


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
    assert "random generator" in trainer.sequential_reason


def test_state_outside_the_model_is_refused():
    model, counter = nn.Linear(8, 1), itertools.count()
    model.register_forward_pre_hook(lambda _, inputs: inputs[0] + next(counter))
    with pytest.raises(ValueError, match="attribute of a module"):
        LocalTrainer(model, create_constant_dataset(20), range(20), nn.MSELoss())


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize("shape", [(4,), (300,), (40, 300)], ids=["stored", "factored", "deferred"])
def test_unsampled_patients_are_computed_and_add_nothing(shape, vectorize):
    model = nn.Sequential(nn.Linear(shape[-1], shape[-1]), nn.Dropout(0.5), nn.Linear(shape[-1], 1))
    dataset = TensorDataset(torch.randn(50, *shape), torch.randn(50, *shape[:-1], 1))
    dataset.tensors[0][[3, 4]] = torch.nan
    trainer = LocalTrainer(model, dataset, range(50), nn.MSELoss(), vectorize=vectorize)
    expected = trainer.run_round(range(0, 50, 3))
    assert compute_relative_error(trainer.run_round(sampled_ids=range(0, 50, 3)), expected) < 1e-12
    assert not trainer.run_round(sampled_ids=[]).any()
    assert np.count_nonzero(np.array([*trainer.gradient_norms.values()]) > 0) == 48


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
    actual = LocalTrainer(model, dataset, range(20), nn.MSELoss()).run_round()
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
    check_against_loop(model, dataset, range(20), lambda outputs, _: outputs + dataset.weight.square().sum())


LOSS_FUNCTIONS = {
    "sum": nn.CrossEntropyLoss(reduction="sum"),
    "unreduced": nn.CrossEntropyLoss(reduction="none", label_smoothing=0.1),
    "class weights": nn.CrossEntropyLoss(torch.tensor([1.0, 5, 20]), reduction="none"),
    "ignored class": nn.CrossEntropyLoss(ignore_index=2),
    "last row": lambda outputs, targets: functional.cross_entropy(outputs[-1], targets[-1]),
    "boolean mask": lambda outputs, targets: outputs[targets > 0].square().sum(),
}


@pytest.mark.parametrize("name", LOSS_FUNCTIONS)
def test_loss_function_receives_all_rows_of_one_patient(name):
    dataset = TensorDataset(torch.randn(150, 6) / 3, torch.randint(3, (150,)))
    trainer = check_against_loop(nn.Linear(6, 3), dataset, torch.randint(50, (150,)).numpy(), LOSS_FUNCTIONS[name])
    assert trainer.get_strategy() == ("sequential" if name == "boolean mask" else "batched")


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
        assert trainer.get_strategy() == ("batched" if vectorize else "sequential")
        assert compute_relative_error(trainer.run_round(), expected.run_round()) < 1e-6


def test_patients_of_varying_length_are_batched_only_with_the_shapes_of_the_example():
    model = Composite(lambda layer, rows: layer(rows).tanh().mean(dim=1), nn.Linear(6, 1))
    dataset = [(torch.randn(1 + row % 4, 6), torch.rand(1)) for row in range(40)]
    trainer = check_against_loop(model, dataset, [*range(20)] * 2, nn.MSELoss(), example_item=dataset[2])
    assert np.flatnonzero(trainer.is_batched).tolist() == list(range(2, 20, 4))
    assert "no example consists of tensors with their" in trainer.sequential_reason


def test_patient_with_another_key_order_gets_that_order():
    def compute_loss(model, patient):
        return model(torch.cat(list(patient.values()))).square()

    patients = [{"a": torch.randn(2), "b": torch.randn(2)} for _ in range(9)] + [
        {"b": torch.ones(2), "a": -torch.ones(2)}
    ]
    study = check_study(nn.Linear(4, 1), patients, compute_loss, patients[:1])
    assert study.is_batched.tolist() == [True] * 9 + [False]


def test_patients_of_any_type_and_strides_match_plain_loop():
    def compute_loss(model, patient):
        inputs = torch.from_numpy(patient["x"]) if isinstance(patient["x"], np.ndarray) else patient["x"]
        return patient["factor"] * model(inputs).square().mean()

    images = torch.randn(9, 3, 2, 4, 4)
    columns = [*images[:3], *images[3:6].numpy(), *(item.to(memory_format=torch.channels_last) for item in images[6:])]
    patients = [{"x": item, "factor": 2.0 if index == 0 else torch.tensor(2.0)} for index, item in enumerate(columns)]
    study = check_study(nn.Conv2d(2, 2, 3), patients, compute_loss, patients[:2])
    assert np.flatnonzero(study.is_batched).tolist() == [1, 2, 6, 7, 8]


def test_patient_whose_loss_is_a_constant_has_a_zero_gradient():
    def compute_loss(model, rows):
        return model(rows).sum() if len(rows) > 1 else torch.zeros(())

    for vectorize in True, False:
        patients = [torch.ones(1, 2), torch.ones(2, 2)]
        study = LocalStudy(nn.Linear(2, 1, bias=False), patients, compute_loss, patients, 100, vectorize=vectorize)
        assert (study.run_round().tolist(), study.zeroed_counts) == ([2, 2], {})


def test_subset_of_a_table_has_its_rows():
    model, table, indexes = nn.Linear(4, 1), TensorDataset(torch.randn(20, 4), torch.randn(20, 1)), [7, 2, -1]
    assert check_against_loop(model, Subset(table, indexes), [5, 1, 5], nn.MSELoss()).is_batched.all()


def test_table_is_checked_with_its_own_layout():
    dataset, example_item = TensorDataset(torch.randn(20, 3, 4), torch.ones(20, 3, 1)), (torch.zeros(8, 4), 0)
    assert check_against_loop(
        nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), example_item=example_item
    ).is_batched.all()
    dataset = TensorDataset(torch.ones(20, 4, dtype=torch.float64), torch.ones(20, 1))
    with pytest.raises(ValueError, match=r"of dtypes \[torch.float64, torch.float32\]"):
        LocalTrainer(nn.Linear(4, 1), dataset, range(20), nn.MSELoss(), example_item=(torch.ones(4), torch.ones(1)))


def test_each_item_is_read_before_the_first_round_and_only_by_the_caller():
    class CountingDataset(list):
        def __getitem__(self, index):
            assert os.getpid() == process_id
            read_indexes.append(index)
            return super().__getitem__(index)

    process_id, read_indexes = os.getpid(), []
    trainer = LocalTrainer(nn.Linear(8, 1), CountingDataset(create_constant_dataset(200)), range(200), nn.MSELoss())
    assert set(read_indexes) == set(range(200))
    read_indexes.clear()
    assert trainer.run_round().any()
    assert (read_indexes, trainer.zeroed_counts) == ([], {})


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


@pytest.mark.parametrize("column", [1, 0], ids=["label", "embedding index"])
def test_invalid_patients_count_as_zero_and_stay_in_their_batch(column):
    model = nn.Sequential(nn.Embedding(3, 8), nn.Linear(8, 3))
    dataset = TensorDataset(torch.randint(3, (1024,)), torch.randint(3, (1024,)))
    dataset.tensors[column][::16] = 987654
    trainer = LocalTrainer(model, dataset, range(1024), nn.CrossEntropyLoss())
    expected = trainer.run_round([index for index in range(1024) if index % 16])
    assert compute_relative_error(trainer.run_round(), expected) < 1e-12
    assert trainer.is_batched.all()
    assert trainer.zeroed_counts == {"IndexError": 64}


def test_embedding_index_out_of_range_does_not_reach_other_patients():
    # The product gives each slot a separate table.
    model = Composite(lambda table, codes: functional.embedding(codes, 2 * table.weight).sum(dim=1), nn.Embedding(4, 1))
    rows = [torch.arange(1, 400, 4)] + 20 * [torch.zeros(100, dtype=torch.int64)]
    dataset = [(row, torch.tensor([-1000.0])) for row in rows]
    trainer = LocalTrainer(model, dataset, range(21), nn.MSELoss(), example_item=dataset[1])
    assert trainer.get_strategy() == "batched"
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
    assert trainer.summary.batch_sizes[0].sizes[-1] == 32


def test_batch_that_runs_out_of_memory_is_not_recomputed_with_other_masks(monkeypatch):
    def raise_memory_error(*_):
        raise MemoryError

    monkeypatch.setattr(_worker, "run_batch", raise_memory_error)
    trainer = LocalTrainer(nn.Linear(8, 1), create_constant_dataset(20), range(20), nn.MSELoss())
    with pytest.raises(ChildProcessError, match="lower max_batch_bytes"):
        trainer.run_round()


@pytest.mark.parametrize("max_padding_count", [0, 100, 2000])
@pytest.mark.parametrize("sizes", [(32,), (1024,), (32, 256), _planning._BATCH_SIZES])
def test_batches_cover_every_patient_and_only_the_last_has_padding(sizes, max_padding_count):
    for count in range(2100):
        batch_sizes = list(_planning.BatchSizes(sizes, max_padding_count).split_patients(count))
        assert set(batch_sizes) <= set(sizes)
        assert sum(batch_sizes[:-1]) < max(count, 1)
        assert count <= sum(batch_sizes)
        assert sum(batch_sizes) - count <= max(max_padding_count, sizes[0] - 1, 31)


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

    monkeypatch.setattr(_vectorized, "_HAS_ONEDNN", True)
    monkeypatch.setattr(_vectorized, "_multiply_transposed", multiply_unevenly)
    dataset = TensorDataset(torch.randn(20, 128), torch.randn(20, 128))
    trainer = check_against_loop(nn.Linear(128, 128), dataset, range(20), nn.MSELoss())
    assert "position" in trainer.sequential_reason


@pytest.mark.parametrize("max_batch_bytes", [4 << 10, 8 << 10, 64 << 10, 1 << 20])
def test_remainder_loop_does_not_couple_patients(max_batch_bytes):
    model = nn.Sequential(nn.Linear(35, 7), nn.Sigmoid(), nn.Linear(7, 3))
    dataset = TensorDataset(3 * torch.randn(600, 35), torch.randint(3, (600,)))
    trainer = LocalTrainer(model, dataset, range(600), nn.CrossEntropyLoss(), max_batch_bytes=max_batch_bytes)
    parts = [trainer.run_round(range(start, 600, 3)) for start in range(3)]
    assert np.linalg.norm(trainer.run_round() - sum(parts)) < 1e-11


def test_batch_size_whose_rounding_differs_is_not_used(monkeypatch):
    def multiply_by_size(inputs, weight, bias):
        return functional.linear(inputs, weight, bias) * (1 + 2**-23 * (len(inputs) <= 256))

    monkeypatch.setattr(_vectorized, "_HAS_ONEDNN", True)
    monkeypatch.setattr(_vectorized, "_multiply_transposed", multiply_by_size)
    dataset = TensorDataset(torch.randn(257, 128), torch.randn(257, 128))
    trainer = LocalTrainer(nn.Linear(128, 128), dataset, range(257), nn.MSELoss())
    assert np.linalg.norm(trainer.run_round() - trainer.run_round(range(256)) - trainer.run_round([256])) < 1e-12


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


def compute_masked_attention(layers, rows):
    heads = layers[0](rows).view(-1, 5, 2, 2).transpose(1, 2)
    return functional.scaled_dot_product_attention(heads, heads, heads, torch.full((5, 5), -1e9)).transpose(1, 2)


def compute_masked_encoding(layers, rows):
    return layers[1](rows, src_key_padding_mask=torch.full((len(rows), 5), -1e9))


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize("compute_outputs", [compute_masked_attention, compute_masked_encoding])
def test_attention_whose_keys_all_have_a_finite_mask_has_the_exact_gradient(compute_outputs, vectorize):
    """PyTorch's fused kernel has a wrong one, so the reference uses its formula."""
    layers = nn.ModuleList([nn.Linear(4, 4), nn.TransformerEncoderLayer(4, 2, 8, 0.0, batch_first=True)])
    model = Composite(lambda layers, rows: compute_outputs(layers, rows).reshape(-1, 5, 4), layers)
    dataset = TensorDataset(*torch.randn(2, 6, 5, 4))
    trainer = LocalTrainer(model, dataset, range(6), nn.MSELoss(), clip_norm=100, vectorize=vectorize)
    with sdpa_kernel(SDPBackend.MATH):
        expected = sum_clipped_gradients(model, compute_losses(model, dataset, range(6), nn.MSELoss()), 100)
    assert trainer.is_batched.all() == vectorize
    assert compute_relative_error(trainer.run_round(), expected) < 1e-5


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
