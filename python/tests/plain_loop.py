"""The expected result of a round, computed without the package, and rows unlike its synthetic ones."""

import math

import numpy as np
import torch
from torch.nn.attention import SDPBackend, sdpa_kernel

from local_round import LocalTrainer

SPECIAL_VALUES = torch.tensor([math.nan, math.inf, -math.inf, 0, -0.0, 1, -1, 1e4, -1e4, 1e-30])


def generate_values(owners, *shape):
    """Return normal values. By patient, they are unchanged, or rounded so that they tie, or have special values."""
    values, kinds = 2 * torch.randn(len(owners), *shape), torch.as_tensor(owners).view(-1, *[1] * len(shape)) % 4
    special_values = SPECIAL_VALUES[torch.randint(len(SPECIAL_VALUES), values.shape)]
    is_special = (kinds == 3) & (torch.rand(values.shape) < 1.5 / math.prod(shape))
    return special_values.where(is_special, values.round().where(kinds == 2, values))


def compute_patient_gradients(build_pair, weights, dataset, owners, clip_norm):
    """Return each patient's clipped gradient, from a new model and loss function. It is None if the patient fails."""
    gradients = []
    for patient in np.unique(owners):
        model, loss_function = build_pair()
        with torch.no_grad():
            for name, weight in weights.items():
                model.get_parameter(name).copy_(weight)
        inputs, targets = torch.utils.data.default_collate([dataset[row] for row in np.flatnonzero(owners == patient)])
        try:
            outputs = model(*inputs) if isinstance(inputs, list) else model(inputs)
            loss_function(outputs, targets).mean().backward()
        except (IndexError, RuntimeError):
            gradients.append(None)
            continue
        parameters = [model.get_parameter(name) for name in weights]
        tensors = [torch.zeros_like(item) if item.grad is None else item.grad for item in parameters]
        gradient = torch.cat([tensor.flatten() for tensor in tensors]).double().numpy()
        scale = 0.99 * clip_norm / max(np.linalg.norm(gradient), 0.99 * clip_norm)
        gradients.append(gradient * scale if np.isfinite(gradient).all() else None)
    return gradients


def check_round(
    build_pair, dataset, owners, weight_deviation=0.0, build_reference=None, allows_math_kernel=False, **options
):
    """Check the sum against the plain loop, and that no patient changes another's part of it. Return the trainer.

    With `allows_math_kernel`, a batched patient's reference has the math attention kernel. The default kernel's
    backward pass loses precision at large scores, and a batch does not.
    """
    model, loss_function = build_pair()
    trainer = LocalTrainer(model, dataset, owners, loss_function, **options)
    for weight in trainer.weights.values():
        weight += weight_deviation * torch.randn_like(weight)
    gradients = compute_patient_gradients(build_reference or build_pair, trainer.weights, dataset, owners, 1)
    if allows_math_kernel:
        with sdpa_kernel(SDPBackend.MATH):
            precise_gradients = compute_patient_gradients(build_pair, trainer.weights, dataset, owners, 1)
        for position in np.flatnonzero(trainer.is_batched):
            gradients[position] = precise_gradients[position]
    finite_gradients = [gradient for gradient in gradients if gradient is not None]
    assert len(finite_gradients) >= len(gradients) / 4
    full_sum, patients = trainer.run_round(), np.unique(owners)
    total_norm = sum(map(np.linalg.norm, finite_gradients))
    assert np.linalg.norm(full_sum - sum(finite_gradients)) <= 1e-4 * total_norm
    assert total_norm > 0
    # If a patient changed another's float32 rounding, the error would be above 1e-8.
    parts = [trainer.run_round(patients[start::3]) for start in range(3)]
    assert np.linalg.norm(full_sum - sum(parts)) < 1e-11
    for patient in patients[[0, 3, -1]]:
        assert np.linalg.norm(full_sum - trainer.run_round(patients[patients != patient])) <= 1
    trainer.engine.close()
    return trainer
