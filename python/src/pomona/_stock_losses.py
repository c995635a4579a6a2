"""Metrics for PyTorch's own losses, whose documentation defines what the outputs and the labels mean."""

import copy
import math
from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from pomona._metrics import Metrics

# Each loss's function, and the tasks for which it defines the metrics.
_LOSSES: dict[type[nn.Module], tuple[object, str]] = {
    nn.BCEWithLogitsLoss: (functional.binary_cross_entropy_with_logits, "binary"),
    nn.BCELoss: (functional.binary_cross_entropy, "binary"),
    nn.CrossEntropyLoss: (functional.cross_entropy, "binary multiclass"),
    nn.NLLLoss: (functional.nll_loss, "binary multiclass"),
    nn.MSELoss: (functional.mse_loss, "regression"),
    nn.L1Loss: (functional.l1_loss, "regression"),
    nn.HuberLoss: (functional.huber_loss, "regression"),
    nn.SmoothL1Loss: (functional.smooth_l1_loss, "regression"),
    nn.PoissonNLLLoss: (functional.poisson_nll_loss, "regression"),
}
_METRICS_REMEDY = """State what the outputs and the labels mean:

    def compute_metrics(model, patient):
        logits, labels = model(patient["x"]), patient["y"]
        scores = logits.softmax(1)[:, 1]  # In a multiclass task, logits.argmax(1).
        return Metrics(compute_loss(model, patient), scores=scores, labels=labels, is_labeled=labels != -100)

    pomona.torch.train_study(
        study_name, model, patients_by_token, compute_loss, metrics=compute_metrics, examples=fictitious_patients
    )"""


def create_metrics_function(task: str, loss_function: Any) -> Callable[[Any, Any], Metrics]:
    """Return a function of the outputs and the targets, or raise ValueError unless the loss is a stock one."""
    kinds = [kind for kind, (_, tasks) in _LOSSES.items() if task in tasks.split()]
    loss: Any = next((kind() for kind in kinds if _LOSSES[kind][0] is loss_function), loss_function)
    if type(loss) not in kinds or "forward" in vars(loss) or loss._forward_hooks or loss._forward_pre_hooks:
        names = ", ".join(f"nn.{kind.__name__}" for kind in kinds)
        raise ValueError(f"for evaluation.task {task}, loss_function must be one of {names}. {_METRICS_REMEDY}")
    (unreduced := copy.copy(loss)).reduction = "none"
    return partial(_compute_metrics, task, unreduced, loss.reduction == "sum")


def _require_fit(is_fitting: bool, task: str, expected: str) -> None:
    if not is_fitting:
        raise ValueError(f"the model does not fit evaluation.task {task}, which needs {expected}. {_METRICS_REMEDY}")


def _compute_metrics(task: str, loss: Any, is_summed: bool, outputs: Any, targets: Any) -> Metrics:
    """The patient's loss covers only the labeled entries."""
    _require_fit(isinstance(outputs, Tensor) and isinstance(targets, Tensor), task, "one output and one target tensor")
    scores = labels = None
    if isinstance(loss, nn.CrossEntropyLoss | nn.NLLLoss):
        _require_fit(outputs.ndim > 1 and (task != "binary" or outputs.shape[1] == 2), task, "an output for each class")
        if task == "multiclass":
            scores = outputs.argmax(1).float().masked_fill(outputs.isnan().any(1), math.nan)
        else:
            scores = outputs.softmax(1)[:, 1] if isinstance(loss, nn.CrossEntropyLoss) else outputs[:, 1].exp()
        if targets.is_floating_point():  # They are the probabilities of the classes.
            labels, is_labeled = targets.argmax(1), targets.sum(1) > 0
        else:
            labels, is_labeled = targets, targets != loss.ignore_index
        losses = loss(outputs, targets)
    else:
        _require_fit(outputs.shape == targets.shape, task, "outputs with the shape of the targets")
        is_labeled = ~targets.isnan()
        # BCELoss raises for a NaN output, which would remove the patient from the figures.
        is_number, targets = ~outputs.isnan(), targets.where(is_labeled, 0)
        losses = loss(outputs.where(is_number, 0), targets).where(is_number, math.nan)
        if task == "binary":
            _require_fit(outputs.numel() == len(outputs), task, "one output for each row")
            scores = outputs.sigmoid() if isinstance(loss, nn.BCEWithLogitsLoss) else outputs
            # A target is the probability of class 1. Any other value stays, and makes the row incorrect.
            labels = torch.where((targets >= 0) & (targets <= 1), (targets > 0.5).to(targets.dtype), targets)
    total = losses.where(is_labeled, 0).sum()
    return Metrics(total if is_summed else total / is_labeled.sum().clamp(min=1), scores, labels, is_labeled)
