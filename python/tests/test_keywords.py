"""A call inside the package has the arguments that it has in a plain loop."""

import ast
import inspect

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import TensorDataset

from plain_loop import check_round


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize("reduction", ["mean", "sum", "none"])
@pytest.mark.parametrize("loss", [functional.l1_loss, functional.mse_loss, functional.huber_loss])
def test_weight_of_a_loss_applies(loss, reduction, vectorize):
    def compute_loss(outputs, targets):
        return loss(outputs, targets, reduction=reduction, weight=0.01 + (targets > 0))

    torch.manual_seed(0)
    dataset, owners = TensorDataset(torch.randn(60, 4), torch.randn(60, 3)), np.arange(60) % 25
    check_round(lambda: (nn.Linear(4, 3), compute_loss), dataset, owners, vectorize=vectorize)


def test_pytorch_omits_no_other_argument():
    omitted, call_count = set(), 0
    for function in ast.parse(inspect.getsource(functional)).body:
        for call in ast.walk(function):
            if isinstance(call, ast.Call) and ast.unparse(call.func) == "handle_torch_function":
                call_count += 1
                names = {getattr(node, "id", None) for item in call.args[2:] + call.keywords for node in ast.walk(item)}
                parameters = function.args.args + function.args.kwonlyargs
                omitted |= {(function.name, item.arg) for item in parameters if item.arg not in names}
    assert call_count > 50
    assert omitted <= {("l1_loss", "weight")}
