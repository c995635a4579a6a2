"""Refuses a model or a loss before any patient is charged.

Whether a hospital joins must not depend on what the caller's code does with one patient's records, so every check runs
on fictitious patients. Each raises ValueError.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import count, pairwise
from typing import Any

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from pomona._isolation import GradientResult, PatientRunner, RestorationError, restore_keywords
from pomona._metrics import VALID_VALUES, are_rows_valid, encode_metrics
from pomona._patients import copy_patient
from pomona._tracing import KernelMode
from pomona._weights import Tensors

_REPEAT_COUNT = 4
_MIN_GRADIENT_CALL_COUNT = 16
# Terms that cancel leave a gradient of up to this norm, from rounding or from an epsilon inside a logarithm.
_MAX_ZERO_GRADIENT_NORM = 1e-4
_MEAN_REDUCTION = 1

_CANCELING_WEIGHTS_MESSAGE = """\
the loss passes weight to a PyTorch loss with reduction="mean", which divides by the sum of one patient's own weights, \
so that they cancel. Pass reduction="none" to keep the class weights, and take the mean yourself:

    def compute_loss(model, patient):
        return F.cross_entropy(model(patient["x"]), patient["y"], weight=class_weights, reduction="none").mean()

    pomona.torch.train_study(study_name, model, patients_by_token, compute_loss, examples=fictitious_patients)

train_model takes that mean for a loss_function with reduction="none"."""


def generate_weights(parameters: Tensors) -> Tensors:
    """Return random weights that keep activations near 1. The caller's values may be uninitialized or zero."""
    generator, weights = torch.Generator().manual_seed(0), {}
    for name, parameter in parameters.items():
        values = torch.randn(parameter.shape, generator=generator)
        if parameter.ndim > 1:
            weights[name] = values / parameter.shape[1:].numel() ** 0.5
        else:
            weights[name] = values / 10 + (0.1 if "bias" in name else 0.5)
    return weights


def try_patient(runner: PatientRunner, patient: Any, seed: int = 0, is_training: bool = True) -> Any:
    """Return the patient's GradientResult, or else their metrics, or the exception of their call."""
    try:
        return (runner.compute_gradient if is_training else runner.compute_metrics)(patient, seed)
    except RestorationError:
        raise
    except Exception as error:
        return error


def is_finite_result(result: GradientResult | Exception) -> bool:
    return isinstance(result, GradientResult) and all(
        tensor.to_dense().isfinite().all() for tensor in (result.loss, *result.gradients) if tensor is not None
    )


def check_examples(runner: PatientRunner, examples: Sequence[Any], evaluation_task: str | None) -> None:
    for index, example in enumerate(examples):
        for name in ["compute_loss", "metrics"] if evaluation_task else ["compute_loss"]:
            if isinstance(result := try_patient(runner, example, 0, name == "compute_loss"), Exception):
                raise ValueError(f"{name} fails for examples[{index}]: {type(result).__name__}: {result}") from result
            if isinstance(result, GradientResult):
                _check_trained_tensors(runner, result.loss)
        _check_loss_weights(runner, example)
        if evaluation_task and not are_rows_valid(evaluation_task, encode_metrics(evaluation_task, result).rows):
            expected = VALID_VALUES[evaluation_task]
            raise ValueError(
                f"the Metrics of examples[{index}] do not fit evaluation.task {evaluation_task}: {expected}"
            )
    if examples:
        _check_repeatability(runner, examples[-1])


def _check_trained_tensors(runner: PatientRunner, loss: torch.Tensor) -> None:
    pending: list[Any] = [loss.grad_fn]
    nodes = set()
    while pending:
        if (node := pending.pop()) is not None and node not in nodes:
            nodes.add(node)
            pending.extend(child for child, _ in node.next_functions)
    leaf_ids = {id(getattr(node, "variable", None)) for node in nodes} - set(map(id, runner.parameters.values()))
    if shapes := [tuple(tensor.shape) for tensor in runner.modes[True].tensors if id(tensor) in leaf_ids]:
        raise ValueError(
            f"the loss depends on trainable tensors of shapes {shapes[:10]} that are not parameters of the model, and "
            "would never be trained: register them in the model, or give them equal values at all hospitals and call "
            "requires_grad_(False)"
        )


def _check_repeatability(runner: PatientRunner, example: Any) -> None:
    """If equal records and seeds give different losses, state escapes the restoration and could couple patients."""
    losses = (runner.compute_gradient(example).loss for _ in range(_REPEAT_COUNT))
    if not any(torch.allclose(left, right, 0, 0, equal_nan=True) for left, right in pairwise(losses)):
        raise ValueError(
            "the loss differs in each call with the same patient and seed: keep each counter and random generator in "
            "an attribute of a module, where it is reset for each patient"
        )


class _ClassWeightDetector(KernelMode):  # type: ignore[no-untyped-call]
    """Every classification loss with class indexes ends in these kernels, also from TorchScript."""

    has_canceling_weights, supports_higher_order_operators = False, True

    def __torch_dispatch__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if function in (torch.ops.aten.nll_loss_forward.default, torch.ops.aten.nll_loss2d_forward.default):
            weight, reduction = arguments[2:4]
            if weight is not None and reduction == _MEAN_REDUCTION:
                self.has_canceling_weights |= len(set(weight.tolist())) > 1
        return function(*arguments, **keywords or {})


class _RowWeightDetector(TorchFunctionMode):
    """The means of these two losses divide by the sum of the weights, which cancels a patient's only weight."""

    has_canceling_weights = False

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        keywords = restore_keywords(function, keywords)
        if function in (functional.mse_loss, functional.l1_loss) and keywords.get("weight") is not None:
            self.has_canceling_weights |= keywords["reduction"] == "mean" and keywords["weight"].numel() == 1
        return function(*arguments, **keywords)


def _check_loss_weights(runner: PatientRunner, example: Any) -> None:
    patient, detectors = copy_patient(example), (_ClassWeightDetector(), _RowWeightDetector())  # type: ignore[no-untyped-call]
    # The call has succeeded without the detectors, which a few operations do not support.
    with runner.isolate_call(True, 0), suppress(Exception), detectors[0], detectors[1]:
        runner.call_function(True, patient)
    if any(detector.has_canceling_weights for detector in detectors):
        raise ValueError(_CANCELING_WEIGHTS_MESSAGE)


def check_gradient(
    runner: PatientRunner, examples: Sequence[Any], description: str, weights: Tensors, own_weights: Tensors
) -> None:
    """The gradient must not be zero at all of `weights`, `own_weights` and a mixture. This changes the runner's."""
    seeds = count()
    for candidate in weights, own_weights, {name: own_weights[name] + weights[name] / 10 for name in weights}:
        runner.set_weights(candidate, False)
        # Dropout can zero a gradient too, so each call has its own seed.
        for example in list(examples) * (1 + _MIN_GRADIENT_CALL_COUNT // max(len(examples), 1)):
            result = try_patient(runner, example, next(seeds))
            if is_finite_result(result):  # The model may reject these weights.
                gradients = (item.to_dense() for item in result.gradients if item is not None)
                if any(gradient.norm() > _MAX_ZERO_GRADIENT_NORM for gradient in gradients):
                    return
    if examples:
        raise ValueError(
            f"the gradient of the loss is not finite or zero for {description}, also at perturbed weights, so the "
            f"study would charge patients for noise. A norm below {_MAX_ZERO_GRADIENT_NORM} counts as zero. Each "
            "patient's loss is computed alone, and cannot compare patients as a Cox, ranking or contrastive loss does. "
            'For time-to-event data, use train_study with the recipe under "Survival" in docs/hospital/python.md'
        )
