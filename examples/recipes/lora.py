"""Low-rank adaptation (LoRA) of a pretrained model.

A round's noise has the same size in every trained parameter, so its norm grows with the square root of their number.
LoRA freezes the model, and trains two thin matrices beside some of its linear layers. Only those are in the study's
`initial_weights` and in its rounds. The hospitals get the frozen tensors once, and the study's hash covers them.
"""

from collections.abc import Iterable

import torch
from torch import nn


class LoraLinear(nn.Module):
    """Computes `base(x) + up(down(x))`. It starts equal to `base`, because `up` starts at zero.

    The adapter is float32, as every trained parameter must be, whatever the dtype of `base`.
    """

    def __init__(self, base: nn.Linear, rank: int) -> None:
        super().__init__()
        self.base = base
        self.down = nn.Linear(base.in_features, rank, bias=False)
        self.up = nn.Linear(rank, base.out_features, bias=False)
        nn.init.zeros_(self.up.weight)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        outputs = self.base(inputs)
        return outputs + self.up(self.down(inputs.float())).to(outputs.dtype)

    # PyTorch's attention and transformer layers read these two instead of calling the module.

    @property
    def weight(self) -> torch.Tensor:
        return self.base.weight + (self.up.weight @ self.down.weight).to(self.base.weight.dtype)

    @property
    def bias(self) -> torch.Tensor | None:
        return self.base.bias


def add_adapters(model: nn.Module, layer_names: Iterable[str], rank: int) -> nn.Module:
    """Freeze `model`, give each named `nn.Linear` an adapter, and return `model`."""
    model.requires_grad_(False)
    for name in layer_names:
        model.set_submodule(name, LoraLinear(model.get_submodule(name), rank))
    return model
