"""Other implementations of a round's clipped sum. Each returns it as one vector, without noise."""

import copy
from collections.abc import Callable

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits
from torch.utils.data import DataLoader, TensorDataset

CLIP_NORM = 0.99
OPACUS_MODES = ["hooks", "functorch", "ew", "ghost"]

# Each group has the inputs and the targets of the patients with one row count, with dimensions (patient, row).
Groups = list[list[torch.Tensor]]


def sum_with_plain_loop(model: nn.Sequential, groups: Groups, batch_size: int) -> torch.Tensor:
    """Patient-level DP-SGD for a dense network in float32, with norms from layer inputs and output gradients."""
    totals = [torch.zeros_like(parameter) for parameter in model.parameters()]
    for columns in groups:
        for hidden, targets in zip(*(column.split(batch_size) for column in columns), strict=True):
            layer_inputs, layer_outputs = [], []
            for layer in model:
                inputs, hidden = hidden, layer(hidden)
                if isinstance(layer, nn.Linear):
                    layer_inputs.append(inputs.detach())
                    layer_outputs.append(hidden)
            loss = binary_cross_entropy_with_logits(hidden, targets, reduction="sum") / targets.shape[1]
            pairs = list(zip(torch.autograd.grad(loss, layer_outputs), layer_inputs, strict=True))
            squares = sum(((left @ left.mT) * (right @ right.mT + 1)).sum(dim=(1, 2)) for left, right in pairs)
            scales = (CLIP_NORM / squares.sqrt()).clamp(max=1)[:, None, None]
            for index, (output_gradients, inputs) in enumerate(pairs):
                scaled = (output_gradients * scales).flatten(0, 1)
                totals[2 * index].addmm_(scaled.T, inputs.flatten(0, 1))
                totals[2 * index + 1] += scaled.sum(dim=0)
    return nn.utils.parameters_to_vector(totals)


def prepare_opacus(model: nn.Module, dataset: TensorDataset, mode: str) -> Callable[[int], torch.Tensor]:
    """Return a function of the batch size. Each row is one patient."""
    from opacus import PrivacyEngine
    from opacus.validators import ModuleValidator

    # This replaces attention and recurrent layers with Opacus's own.
    model, criterion = ModuleValidator.fix(copy.deepcopy(model)), nn.BCEWithLogitsLoss(reduction="sum")
    module, optimizer, *others = PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0),
        criterion=criterion,
        data_loader=DataLoader(dataset),
        noise_multiplier=0,
        max_grad_norm=CLIP_NORM,
        loss_reduction="sum",
        poisson_sampling=False,
        grad_sample_mode=mode,
    )
    compute_loss = others[0] if mode == "ghost" else criterion

    def sum_gradients(batch_size: int) -> torch.Tensor:
        for parameter in optimizer.params:
            parameter.summed_grad = None
        for inputs, targets in zip(*(column.split(batch_size) for column in dataset.tensors), strict=True):
            compute_loss(module(inputs)[:, 0], targets[:, 0]).backward()
            # A skipped step clips and accumulates, and neither adds noise nor updates the weights.
            optimizer.signal_skip_step()
            optimizer.step()
            optimizer.zero_grad()
        return torch.cat([parameter.summed_grad.flatten() for parameter in optimizer.params])

    return sum_gradients
