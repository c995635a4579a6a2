"""The loop calls the caller's model, hooks and loss function, and no patient's state reaches the next one."""

import importlib.util
import sys
import threading
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from types import ModuleType, SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import TensorDataset

from local_round import LocalStudy, LocalTrainer, check_study, compute_relative_error, sum_clipped_gradients
from model_cases import Composite
from plain_loop import check_round
from pomona._references import is_program_module
from pomona._state import StateSnapshot
from pomona.torch import get_trainable_parameters

pytestmark = pytest.mark.filterwarnings("ignore")

OWNERS = np.repeat(np.arange(24), [1, 2, 6] * 8)


@pytest.fixture
def dataset():
    torch.manual_seed(0)
    inputs = torch.randn(len(OWNERS), 4) * torch.logspace(1, 0, len(OWNERS))[:, None]
    return TensorDataset(inputs, 5 * inputs.sum(dim=1, keepdim=True))


@dataclass(slots=True)
class SlottedState:
    value: float = 1


def update_element(container, key, value):
    previous = float(container[key])
    container[key] = max(previous, value)
    return previous


def update_attribute(owner, value):
    previous, owner.value = owner.value, max(owner.value, value)
    return previous


def update_queue(queue, value):
    queue.append(value)
    return sum(queue)


def create_closure():
    maximum = 1

    def update_maximum(value):
        nonlocal maximum
        previous, maximum = maximum, max(maximum, value)
        return previous

    return update_maximum


def replace_tensor_data(tensors, value):
    previous, tensors[0].data = float(tensors[0].sum()), torch.full((3,), value)
    return previous


class ScriptedState(nn.Module):
    def __init__(self):
        super().__init__()
        self.value = 1.0

    def forward(self, value: float) -> float:
        previous, self.value = self.value, max(self.value, value)
        return previous


LARGE_SIZE = 1 << 19
# A function that creates a state, and one that records a value in it and returns a number that depends on it.
STATES = {
    "tensor in a dictionary": (lambda: {"a": torch.ones(1)}, lambda state, x: update_element(state["a"], 0, x)),
    "tensor in a tuple": (lambda: (torch.ones(1),), lambda state, x: update_element(state[0], 0, x)),
    "large tensor": (lambda: [torch.ones(LARGE_SIZE)], lambda state, x: update_element(state[0], 0, x)),
    "large tensor's data": (lambda: [torch.ones(LARGE_SIZE)], lambda state, x: update_element(state[0].data, 0, x)),
    "large tensor's array": (lambda: [torch.ones(LARGE_SIZE)], lambda state, x: update_element(state[0].numpy(), 0, x)),
    "replaced data": (lambda: [torch.ones(1)], replace_tensor_data),
    "nested containers": (lambda: {"a": [{"b": 1}]}, lambda state, x: update_element(state["a"][0], "b", x)),
    "array": (lambda: np.ones(2), lambda state, x: update_element(state, 0, x)),
    "deque": (lambda: deque([1], 5), update_queue),
    "set": (lambda: {1}, lambda state, x: state.add(x) or len(state)),
    "helper object": (lambda: SimpleNamespace(value=1), update_attribute),
    "slots": (SlottedState, update_attribute),
    "class attribute": (lambda: type("State", (), {"value": 1}), update_attribute),
    "closure": (create_closure, lambda state, x: state(x)),
    "torchscript": (lambda: [torch.jit.script(ScriptedState())], lambda state, x: state[0](x)),
}


class StatefulFunction:
    def __init__(self, name):
        self.state, self.update_state = STATES[name][0](), STATES[name][1]

    def __call__(self, values, observed):
        return values * self.update_state(self.state, float(observed.abs().max())) / 1000


@pytest.mark.parametrize("owner", ["model", "loss", "closure of the model"])
@pytest.mark.parametrize("name", STATES)
def test_state_is_restored_for_each_patient(dataset, name, owner):
    def build_pair():
        scale_values, layer = StatefulFunction(name), nn.Linear(4, 1)
        if owner == "loss":
            return layer, scale_values
        model = Composite(partial(lambda scale, layer, rows: scale(layer(rows), rows), scale_values), layer)
        return model, (lambda outputs, _: outputs) if owner == "model" else lambda outputs, _: outputs + model.training

    check_round(build_pair, dataset, OWNERS, 0.1)


GLOBAL_MAXIMUM = 1.0


def scale_by_global_maximum(outputs, targets):
    global GLOBAL_MAXIMUM
    GLOBAL_MAXIMUM = max(GLOBAL_MAXIMUM, float(targets.max()))
    return outputs / GLOBAL_MAXIMUM


def test_global_variable_is_restored_for_each_patient(dataset):
    trainer = LocalTrainer(nn.Linear(4, 1), dataset, OWNERS, scale_by_global_maximum)
    assert np.linalg.norm(trainer.run_round() - sum(trainer.run_round([index]) for index in range(24))) < 1e-12
    assert GLOBAL_MAXIMUM == 1


def test_buffer_that_accumulates_activations_keeps_no_graph(dataset):
    def build_pair():
        model = Composite(lambda layer, rows: layer.total.add_(layer(rows).square().sum()) * 1, nn.Linear(4, 1))
        model.layers[0].register_buffer("total", torch.zeros(1))
        return model, lambda outputs, _: outputs

    check_round(build_pair, dataset, OWNERS)


@pytest.mark.parametrize("initial_length", [1, 2])
def test_array_that_some_patients_resize_is_restored(dataset, initial_length):
    def resize_state(layer, rows):
        if rows.max() > 3:
            layer.history.resize(len(layer.history) + 1, refcheck=False)
        return layer(rows) * len(layer.history) / 1000

    def build_pair():
        model = Composite(resize_state, nn.Linear(4, 1))
        model.layers[0].history = np.zeros(initial_length)
        return model, lambda outputs, _: outputs

    check_round(build_pair, dataset, OWNERS)


@pytest.mark.parametrize("is_read_through_base", [False, True])
def test_view_that_a_call_gives_a_gradient_function_is_restored(dataset, is_read_through_base):
    def build_pair():
        total = (base := torch.zeros(2))[:1]

        def compute_loss(outputs, targets):
            if targets.max() > 3:
                total.add_(outputs.sum())
            return outputs + (base.sum() if is_read_through_base else total).square()

        return nn.Linear(4, 1), compute_loss

    assert not check_round(build_pair, dataset, OWNERS).zeroed_counts


def create_irreversible_loss(min_target):
    """A view of a read-only array cannot be made writable again."""
    total = np.zeros(2)[:1]

    def compute_loss(outputs, targets):
        if targets.max() > min_target:
            total.flags.writeable = total.base.flags.writeable = False
        return outputs

    return compute_loss


def test_dtype_that_some_patients_change_is_restored(dataset):
    def build_pair():
        total = np.zeros(2)[:1]

        def compute_loss(outputs, targets):
            if targets.max() > 3:
                total.dtype = np.int8
            return functional.mse_loss(outputs * len(total), targets)

        return nn.Linear(4, 1), compute_loss

    assert not check_round(build_pair, dataset, OWNERS).zeroed_counts


def test_array_that_views_a_parameter_has_the_rounds_weights(dataset):
    def build_pair():
        model = nn.Linear(4, 1)
        bias = model.bias.detach().numpy()
        return model, lambda outputs, targets: functional.mse_loss(outputs * float(bias[0]), targets)

    check_round(build_pair, dataset, OWNERS, 1.0)


def test_state_that_cannot_be_restored_stops_training(dataset):
    with pytest.raises(ValueError, match="cannot be restored"):
        LocalTrainer(nn.Linear(4, 1), dataset, OWNERS, create_irreversible_loss(-1))


def test_patient_whose_state_cannot_be_restored_does_not_end_training(dataset):
    trainer = LocalTrainer(nn.Linear(4, 1), dataset, OWNERS, create_irreversible_loss(3))
    failing_patients = np.unique(np.asarray(OWNERS)[dataset.tensors[1].flatten().numpy() > 3])
    expected = trainer.run_round(np.setdiff1d(OWNERS, failing_patients))
    for _ in range(2):
        assert trainer.run_round() == pytest.approx(expected, abs=1e-12)
        assert trainer.zeroed_counts == {"RestorationError": len(failing_patients)}
    assert expected.any()
    assert len(failing_patients) > 8


def test_model_on_another_device_is_refused(dataset):
    with pytest.raises(ValueError, match=r"'weight' is on device meta, expected the CPU"):
        LocalTrainer(nn.Linear(4, 1, device="meta"), dataset, OWNERS, nn.MSELoss())


def test_other_platform_is_refused(dataset, monkeypatch):
    monkeypatch.setattr(sys, "platform", "darwin")
    with pytest.raises(ValueError, match="training needs Linux"):
        LocalTrainer(nn.Linear(4, 1), dataset, OWNERS, nn.MSELoss())


@pytest.mark.parametrize("wrap_tensor", [lambda tensor: {"x": tensor}, lambda tensor: SimpleNamespace(x=tensor)])
def test_call_that_modifies_its_patient_changes_no_record(wrap_tensor):
    def compute_loss(model, patient):
        inputs = patient["x"] if isinstance(patient, dict) else patient.x
        assert inputs.untyped_storage().nbytes() == 16, "the whole table was copied"
        return model(inputs.mul_(2))

    table = torch.ones(3, 4)
    patients = [wrap_tensor(table[row]) for row in (0, 0, 1)]
    study = LocalStudy(nn.Linear(4, 1, bias=False), patients, compute_loss, [wrap_tensor(torch.ones(4))], 100)
    assert study.run_round().tolist() == study.run_round().tolist() == [6] * 4


def build_parametrized_model():
    return nn.Sequential(nn.utils.parametrizations.weight_norm(nn.Linear(4, 8)), nn.Tanh(), nn.Linear(8, 1))


@pytest.mark.parametrize("has_hook", [False, True])
@pytest.mark.parametrize("create_context", [partial(torch.autocast, "cpu"), nn.utils.parametrize.cached])
def test_cache_of_an_enclosing_block_keeps_no_weights(dataset, create_context, has_hook):
    model, inputs = build_parametrized_model(), dataset.tensors[0]
    if has_hook:
        model[2].weight.register_hook(lambda gradient: gradient)
    with create_context():
        expected_outputs = model(inputs)
        trainer = LocalTrainer(model, dataset, OWNERS, nn.MSELoss())
        sums = []
        for _ in range(2):
            for weight in trainer.weights.values():
                weight += torch.randn_like(weight)
            sums.append((trainer.run_round(), {name: value.clone() for name, value in trainer.weights.items()}))
        assert torch.equal(model(inputs), expected_outputs)

    def compute_loss(patient):
        with create_context():
            rows, targets = dataset[patient == OWNERS]
            return functional.mse_loss(model(rows), targets)

    for actual, weights in sums:
        model.load_state_dict(weights)
        assert compute_relative_error(actual, sum_clipped_gradients(model, map(compute_loss, range(24)))) < 1e-5


class Experiment:
    def __init__(self, items):
        self.items = items

    def compute_loss(self, outputs, targets):
        return functional.mse_loss(outputs, targets)


def test_list_of_items_is_not_saved_as_state(dataset, monkeypatch):
    def check_snapshot(snapshot, graph, *arguments):
        assert len(graph.select_instances(torch.Tensor)) == 2
        create_snapshot(snapshot, graph, *arguments)

    items, create_snapshot = list(dataset), StateSnapshot.__init__
    monkeypatch.setattr(StateSnapshot, "__init__", check_snapshot)
    assert LocalTrainer(nn.Linear(4, 1), items, OWNERS, Experiment(items).compute_loss).run_round().any()


@pytest.mark.parametrize(("name", "is_program"), [("transformers", False), ("transformers_of_mine", True)])
def test_only_named_distributions_are_libraries(tmp_path, monkeypatch, name, is_program):
    (tmp_path / f"{name}-1.dist-info").mkdir()
    (tmp_path / f"{name}-1.dist-info/RECORD").write_text(f"{name}/__init__.py,,\n")
    monkeypatch.syspath_prepend(tmp_path)
    specification = importlib.util.spec_from_file_location(name, tmp_path / name / "__init__.py")
    assert is_program_module(importlib.util.module_from_spec(specification)) == is_program


def clamp_gradients(gradients):
    return tuple(None if gradient is None else gradient.clamp(-5, 5) for gradient in gradients)


def scale_accumulated_gradient(weight):
    weight.grad *= 0.01


HOOK_REGISTRATIONS = {
    "parameter": lambda layer: layer.weight.register_hook(lambda gradient: gradient * (torch.arange(8) < 4)),
    "accumulated": lambda layer: layer.weight.register_post_accumulate_grad_hook(scale_accumulated_gradient),
    "full": lambda layer: layer.register_full_backward_hook(lambda _, gradients, __: clamp_gradients(gradients)),
    "pre": lambda layer: layer.register_full_backward_pre_hook(lambda _, gradients: clamp_gradients(gradients)),
    "legacy": lambda layer: layer.register_backward_hook(lambda _, gradients, __: clamp_gradients(gradients)),
    "in forward": lambda layer: layer.register_forward_pre_hook(
        lambda module, _: module.weight.register_hook(lambda gradient: gradient / 2) and None
    ),
}


@pytest.mark.parametrize("name", HOOK_REGISTRATIONS)
def test_gradient_hooks_take_effect(dataset, name):
    def build_pair():
        model = nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 1))
        HOOK_REGISTRATIONS[name](model[2])
        return model, nn.MSELoss()

    check_round(build_pair, dataset, OWNERS, 0.1)


class PenalizedModel(nn.Linear):
    def __init__(self):
        super().__init__(4, 1)
        self.penalty = 0

    def forward(self, inputs):
        self.penalty = (inputs * self.weight).square().mean()
        return super().forward(inputs)


GLOBAL_MODELS = {}


def add_global_penalty(outputs, targets, factor):
    return functional.mse_loss(outputs, targets) + factor * GLOBAL_MODELS["main"].penalty


class PenalizedLoss(nn.Module):
    def forward(self, outputs, targets):
        return add_global_penalty(outputs, targets, 20)


def add_imported_penalty(outputs, targets):
    import program_settings

    return functional.mse_loss(outputs, targets) + 20 * program_settings.model.penalty


LOSS_BUILDERS = {
    "partial": lambda _: partial(add_global_penalty, factor=20),
    "module": lambda _: PenalizedLoss(),
    "bound method": lambda _: PenalizedLoss().forward,
    "keyword default": lambda model: lambda outputs, _, *, source=model: outputs.sum() + source.penalty,
    "argument of a partial": lambda model: partial(lambda source, outputs, _: outputs.sum() + source.penalty, model),
    "imported module": lambda _: add_imported_penalty,
}


@pytest.mark.parametrize("name", LOSS_BUILDERS)
def test_loss_reads_the_model_that_ran(dataset, name, monkeypatch):
    settings, model = ModuleType("program_settings"), PenalizedModel()
    settings.__file__, settings.model, GLOBAL_MODELS["main"] = __file__, model, model
    monkeypatch.setitem(sys.modules, "program_settings", settings)
    initial_weight, model.weight.grad = model.weight.tolist(), torch.ones(1, 4)
    trainer = LocalTrainer(model, dataset, OWNERS, LOSS_BUILDERS[name](model))
    trainer.weights["weight"] += 1
    trainer.run_round()
    assert (model.weight.tolist(), model.weight.grad.tolist(), model.penalty) == (initial_weight, [[1] * 4], 0)
    model.zero_grad()
    check_round(lambda: (model.zero_grad() or model, LOSS_BUILDERS[name](model)), dataset, OWNERS, 0.1)


def test_checks_keep_the_writes_of_another_thread(dataset):
    events, stop_request = [], threading.Event()

    def compute_loss(outputs, targets):
        events.append("call")
        return functional.mse_loss(outputs, targets)

    def draw_values():
        """Return the number of draws."""
        count = 0
        while not stop_request.wait(0.001):
            events.append(torch.rand(1).item())
            count += 1
        return count

    torch.manual_seed(1)
    expected = [torch.rand(1).item() for _ in range(100_000)]
    model = nn.Linear(4, 1)
    torch.manual_seed(1)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(draw_values)
        try:
            assert LocalTrainer(model, dataset, OWNERS, compute_loss, vectorize=False).run_round().any()
        finally:
            stop_request.set()
    assert events == expected[: future.result()] != []


def test_trainers_in_threads_share_a_model(dataset):
    model = GLOBAL_MODELS["main"] = PenalizedModel()
    trainers = [LocalTrainer(model, dataset, OWNERS, PenalizedLoss()) for _ in range(3)]
    for offset, trainer in enumerate(trainers):
        trainer.weights["weight"] += offset
    expected = [trainer.run_round().tolist() for trainer in trainers]
    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(lambda trainer: trainer.run_round().tolist(), trainers)) == expected


@pytest.mark.parametrize(
    "select_rows", [lambda count: torch.randperm(count)[:4], lambda count: np.random.permutation(count)[:4].tolist()]
)
def test_loss_that_draws_for_some_patients_has_a_stream_for_each(dataset, select_rows):
    def compute_loss(outputs, targets):
        rows = select_rows(len(targets)) if len(targets) > 4 else slice(None)
        return functional.mse_loss(outputs[rows], targets[rows])

    trainer = LocalTrainer(nn.Linear(4, 1), dataset, OWNERS, compute_loss, clip_norm=1e6)
    assert trainer.batched_row_counts == {1, 2}
    full_sum = trainer.run_round()
    assert compute_relative_error(sum(trainer.run_round([index]) for index in range(24)), full_sum) < 1e-12
    assert compute_relative_error(trainer.run_round(key=b"2"), full_sum) > 1e-3


@pytest.mark.parametrize(
    "create_alias",
    [lambda weight: weight.t(), lambda weight: weight.data[1:], lambda weight: nn.Parameter(weight.detach()[1:])],
)
def test_tensor_that_shares_memory_with_a_parameter_is_refused(create_alias):
    model = nn.Linear(4, 2)
    model.tied = create_alias(model.weight)
    with pytest.raises(ValueError, match=r"share memory: .* view of it in forward"):
        get_trainable_parameters(model)


@pytest.mark.parametrize("vectorize", [True, False])
def test_disjoint_blocks_of_one_matrix_are_separate_parameters(dataset, vectorize):
    def build_pair():
        model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4), nn.Linear(4, 1))
        model[0].weight, model[1].weight = map(nn.Parameter, torch.randn(4, 8).chunk(2, dim=1))
        return model, nn.MSELoss()

    assert len(get_trainable_parameters(build_pair()[0])) == 6
    check_round(build_pair, dataset, OWNERS, 0.1, vectorize=vectorize)


def test_view_of_a_parameter_in_a_list_follows_it(dataset):
    def build_pair():
        model = Composite(lambda layer, rows: layer(rows) @ layer.views[0], nn.Linear(4, 2))
        model.layers[0].views = [model.layers[0].weight[:, :1]]
        return model, nn.MSELoss()

    check_round(build_pair, dataset, OWNERS, 0.1)


def test_compiled_function_runs_eagerly(dataset):
    def fail_compilation(*_):
        raise AssertionError("a function was compiled")

    activation = torch.compile(lambda values: values.tanh(), backend=fail_compilation)
    model = Composite(lambda layer, rows: activation(layer(rows)), nn.Linear(4, 1))
    assert LocalTrainer(model, dataset, OWNERS, nn.MSELoss(), vectorize=False).run_round().any()


def create_strided_patients():
    """Return contiguous, column-major and transposed rows, and slices of wider and of column-major tables."""
    wide, column_major = torch.rand(4, 5), torch.rand(3, 12).T
    return [torch.rand(4, 3), torch.rand(3, 4).T, torch.rand(3, 4).T, wide[:, :3], column_major[4:8], column_major[8:]]


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize("convert", [torch.Tensor.contiguous, lambda rows: rows.T.contiguous().T, torch.flatten])
def test_contiguous_copies_a_column_major_record(convert, vectorize):
    def compute_loss(model, rows):
        shifted = convert(rows)
        shifted -= 1
        return (model(shifted.reshape(4, 3)) + model(rows)).square().mean()

    model, patients, example = nn.Linear(3, 1), create_strided_patients(), torch.rand(4, 3)
    study = check_study(model, patients, compute_loss, [example], 100, vectorize=vectorize)
    assert study.is_batched.all() == (vectorize and convert is torch.Tensor.contiguous)


def test_contiguous_copies_a_column_major_record_whose_example_is_column_major():
    def compute_loss(model, rows):
        shifted = rows.contiguous()
        shifted -= 1
        return (model(shifted) + model(rows)).square().mean()

    check_study(nn.Linear(3, 1), [torch.rand(3, 4).T for _ in range(5)], compute_loss, [torch.rand(3, 4).T], 100)


@pytest.mark.parametrize("vectorize", [True, False])
def test_result_of_an_expanded_record_is_row_major(vectorize):
    def compute_loss(model, rows):
        doubled = rows * 2
        doubled.contiguous().sub_(1)
        return model(doubled).square().mean()

    patients = [torch.rand(1, 3).expand(4, 3), torch.rand(4, 1).expand(4, 3)]
    check_study(nn.Linear(3, 1), patients, compute_loss, [torch.rand(4, 3)], 100, vectorize=vectorize)


@pytest.mark.parametrize("vectorize", [True, False])
def test_view_that_the_examples_accept_fails_for_no_strides(vectorize):
    def compute_loss(model, rows):
        return model(rows.view(-1)).square().sum()

    model, patients = nn.Linear(12, 1), create_strided_patients()
    study = LocalStudy(model, patients, compute_loss, [torch.rand(4, 3)], vectorize=vectorize)
    expected = sum_clipped_gradients(model, (compute_loss(model, rows.contiguous()) for rows in patients))
    assert compute_relative_error(study.run_round(), expected) < 1e-5
    assert study.is_batched.all() == vectorize
