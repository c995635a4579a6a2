import numpy as np
import pytest
import torch
from safetensors.torch import load, save
from torch import nn
from torch.utils.data import TensorDataset

from local_round import LocalTrainer
from model_cases import DETERMINISTIC_CASES
from pomona.torch import get_frozen_tensors, get_trainable_parameters, load_weights


@pytest.mark.parametrize("name", ["tied embedding", "shared module", "frozen backbone", "plain parameters", "lstm"])
def test_saved_tensors_load_into_a_new_model(name):
    case = DETERMINISTIC_CASES[name]
    source, destination, inputs = case.build_model(), case.build_model(), case.generate_row()[None]
    load_weights(destination, load(save(get_frozen_tensors(source))))
    load_weights(destination, load(save(get_trainable_parameters(source))))
    assert torch.equal(destination(inputs), source(inputs))


@pytest.mark.parametrize(
    "add_tensor",
    [
        lambda model, value: model.register_parameter("extra", nn.Parameter(value, requires_grad=False)),
        lambda model, value: model.register_buffer("extra", value.bfloat16()),
        lambda model, value: model.register_buffer("extra", value.long(), persistent=False),
        lambda model, value: setattr(model, "extra", value),
    ],
)
def test_weights_do_not_load_over_other_frozen_tensors(add_tensor):
    source, destination = nn.Linear(2, 1), nn.Linear(2, 1)
    add_tensor(source, torch.ones(()))
    add_tensor(destination, torch.zeros(()))
    with pytest.raises(ValueError, match=r"\['extra'\] have SHA-256 .* get_frozen_tensors"):
        load_weights(destination, get_trainable_parameters(source))
    assert not torch.equal(destination.weight, source.weight)
    load_weights(destination, get_trainable_parameters(source) | get_frozen_tensors(source))
    assert torch.equal(destination.weight, source.weight)
    assert destination.extra == 1


NESTED_VALUES = {
    "list": lambda value: [1, torch.tensor([value])],
    "dictionary": lambda value: {"scales": (torch.tensor([value]),)},
    "array": lambda value: np.array([0, value])[::-1],
    "array in a list": lambda value: [np.array(["text"]), np.array(value)],
    "module in a list": lambda value: [nn.PReLU(init=value)],
}


@pytest.mark.parametrize("name", NESTED_VALUES)
def test_digest_covers_arrays_and_tensors_in_containers(name):
    source, destination = nn.Linear(2, 1), nn.Linear(2, 1)
    source.extra, destination.extra = NESTED_VALUES[name](1.0), NESTED_VALUES[name](2.0)
    with pytest.raises(ValueError, match=r"\['extra.*'\] have SHA-256 .* get_frozen_tensors"):
        load_weights(destination, get_trainable_parameters(source))
    load_weights(destination, load(save(get_frozen_tensors(source))))
    load_weights(destination, get_trainable_parameters(source))
    torch.testing.assert_close(get_frozen_tensors(destination), get_frozen_tensors(source))


def test_files_without_nested_values_load():
    source, destination = nn.BatchNorm1d(2).eval(), nn.BatchNorm1d(2).eval()
    source.running_mean += 1
    destination.extra = [torch.ones(2)]
    load_weights(destination, get_frozen_tensors(source))
    load_weights(destination, get_trainable_parameters(source))
    assert destination.running_mean.tolist() == [1, 1]


def test_missing_and_misshapen_tensors_are_refused():
    with pytest.raises(ValueError, match=r"\['bias', 'other', 'weight'\]"):
        load_weights(nn.Linear(2, 1), {"weight": torch.zeros(2), "other": torch.zeros(1)})


class GradSampleModule(nn.Module):
    """Like Opacus's wrapper, it prefixes the names and adds hooks to the wrapped layers."""

    def __init__(self, module):
        super().__init__()
        self._module = module
        module[0].register_forward_hook(self.capture_activations)
        module[0].register_full_backward_hook(self.capture_activations)

    def capture_activations(self, *_):
        raise AssertionError("the hook was called")

    capture_activations.__module__ = "opacus.grad_sample.grad_sample_module"


WRAPPERS = {
    "opacus": GradSampleModule,
    "data parallel": nn.DataParallel,
    "compiled": lambda model: torch.compile(nn.DataParallel(model), backend="eager"),
    "compiled layer": lambda model: nn.Sequential(torch.compile(model[0], backend="eager"), *model[1:]),
}


@pytest.mark.parametrize("name", WRAPPERS)
def test_wrapped_model_has_the_same_names_and_sum(name):
    model = nn.Sequential(nn.Linear(6, 8), nn.Tanh(), nn.Linear(8, 1))
    arguments = TensorDataset(torch.randn(20, 6), torch.ones(20, 1)), range(20), nn.MSELoss()
    expected, wrapped = LocalTrainer(model, *arguments).run_round(), WRAPPERS[name](model)
    assert list(get_trainable_parameters(wrapped)) == ["0.weight", "0.bias", "2.weight", "2.bias"]
    assert LocalTrainer(wrapped, *arguments).run_round().tolist() == expected.tolist()


def test_expanded_buffer_is_loaded_or_refused_without_a_change():
    model = nn.Linear(2, 1)
    model.register_buffer("offset", torch.zeros(1))
    model.register_buffer("scale", torch.zeros(1).expand(2))
    with pytest.raises(ValueError, match="expanded"):
        load_weights(model, {"offset": torch.ones(1), "scale": torch.arange(2.0)})
    assert model.offset.tolist() == [0]
    load_weights(model, {"offset": torch.ones(1), "scale": torch.ones(2)})
    assert model.scale.tolist() == [1, 1]


@pytest.mark.filterwarnings("ignore:Sparse CSR")
@pytest.mark.parametrize("layout", [torch.sparse_coo, torch.sparse_csr])
def test_sparse_buffer_is_saved_and_loaded(layout):
    source, destination = nn.Linear(2, 1), nn.Linear(2, 1)
    source.register_buffer("adjacency", torch.eye(3).to_sparse(layout=layout))
    destination.register_buffer("adjacency", torch.ones(3, 3).to_sparse(layout=layout))
    load_weights(destination, load(save(get_frozen_tensors(source))))
    assert destination.adjacency.layout == layout
    assert destination.adjacency.to_dense().equal(torch.eye(3))
