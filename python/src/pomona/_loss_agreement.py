"""Refuses a loss function that transforms the labels or the outputs, which evaluation rounds read unchanged."""

from contextlib import suppress
from typing import Any, NamedTuple

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves, tree_map

from pomona._keywords import restore_keywords
from pomona._predictions import EvaluationError, LossConvention, select_tensor
from pomona._replica import Replica
from pomona._rows import Rows

_CLASS_LOSSES = (functional.cross_entropy, functional.nll_loss)
# Each class takes one synthetic call.
_MAX_CHECKED_CLASS_COUNT = 256
# The target above which each binary loss has class 1.
_BINARY_THRESHOLDS = {
    functional.binary_cross_entropy: 0.5,
    functional.binary_cross_entropy_with_logits: 0.5,
    functional.soft_margin_loss: 0,
}


class _LossCall(NamedTuple):
    # It has dimensions (row, score).
    scores: torch.Tensor
    classes: torch.Tensor


class _LossRecorder(TorchFunctionMode):
    """Records the classification losses whose target depends on `labels`, for outputs with `score_count` columns."""

    def __init__(self, labels: torch.Tensor, score_count: int) -> None:
        super().__init__()
        self._dependents, self._score_count = {id(labels): labels}, score_count
        self.calls: list[_LossCall] = []

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        keywords = restore_keywords(function, keywords)
        if (function in _CLASS_LOSSES or function in _BINARY_THRESHOLDS) and id(arguments[1]) in self._dependents:
            self._record_loss(function, arguments[0], arguments[1], keywords.get("ignore_index"))
        result = function(*arguments, **keywords)
        if any(id(leaf) in self._dependents for leaf in tree_leaves((arguments, keywords))):
            self._dependents |= {id(leaf): leaf for leaf in tree_leaves(result) if torch.is_tensor(leaf)}
        return result

    def _record_loss(self, function: Any, scores: torch.Tensor, target: torch.Tensor, ignore_index: Any) -> None:
        if function in _CLASS_LOSSES:
            dimension = min(scores.ndim - 1, 1)
            classes = target.argmax(dimension) if target.is_floating_point() else target[target != ignore_index]
            self.calls.append(_LossCall(scores.movedim(dimension, -1).reshape(-1, scores.shape[dimension]), classes))
        elif self._score_count > 1 and scores.ndim > 1 and scores.shape[-1] == self._score_count:
            self.calls.append(_LossCall(scores.reshape(-1, self._score_count), target.argmax(-1)))
        elif self._score_count <= 2:
            self.calls.append(_LossCall(scores.reshape(-1, 1), (target > _BINARY_THRESHOLDS[function]).long()))


def check_loss_agreement(replica: Replica, rows: Rows, convention: LossConvention, class_count: int) -> None:
    """Raise EvaluationError if PyTorch's losses receive the outputs and the labels, and none with their meaning.

    A change that keeps each class and the direction of its score is accepted, such as smoothing or a temperature.
    """
    for label in range(min(class_count, _MAX_CHECKED_CLASS_COUNT)):
        if label == convention.ignore_index:
            continue
        problems: list[str] = []
        # The model and the loss function need not support this label, or gradients with respect to the outputs.
        with replica.isolate_call(0), suppress(Exception):
            problems = _compare_losses(replica, rows, label, convention.has_probabilities)
        if problems and all(problems):
            raise EvaluationError(
                f"loss_function passes {problems[0]} to its loss, but evaluation rounds read the model's outputs and "
                "the dataset's labels: transform the labels in the dataset and the logits in the model, and return "
                "other outputs beside them in a dictionary, in which they have the name 'logits'"
            )


def _compare_losses(replica: Replica, rows: Rows, label: int, has_probabilities: bool) -> list[str]:
    """Return how each loss differs, or "" if it does not, when all rows have the class `label`."""
    inputs, targets = rows.copy_pair(next(iter(replica.parameters.values())).device)
    labels = select_tensor(targets, "targets", "labels")
    label_count = labels.numel() // rows.row_count
    labels.view(rows.row_count, -1)[:] = label if label_count == 1 else torch.arange(label_count) == label
    outputs = replica.call_model(inputs)
    logits = select_tensor(outputs, "outputs", "logits").requires_grad_()
    score_count, problems = logits.numel() // rows.row_count, []
    with torch.enable_grad():
        # Autograd refuses an in-place operation on a leaf.
        outputs = tree_map(lambda item: item.clone() if item is logits else item, outputs)
        with _LossRecorder(labels, score_count) as recorder, suppress(Exception):
            replica.compute_loss(outputs, targets)
        for scores, classes in recorder.calls:
            margin = (scores[:, 0] if scores.shape[1] == 1 else scores[:, 1] - scores[:, 0]).sum()
            if not margin.requires_grad:
                continue
            (gradient,) = torch.autograd.grad(margin, logits, retain_graph=True, allow_unused=True)
            if gradient is None:
                continue
            signs = gradient.reshape(rows.row_count, -1).sum(0).sign().nan_to_num().tolist()
            # Either of two probabilities determines the other, and a saturated function has no gradient.
            expected_signs: list[list[int]] = [[1], [0]] if score_count == 1 else [[-1, 1], [0, 0]]
            expected_signs += [[0, 1], [-1, 0]] if has_probabilities else []
            if max(scores.shape[1], 2) != max(score_count, 2) or signs[:2] not in expected_signs:
                problems.append("only some of the outputs, or their negation,")
            else:
                problems.append("" if (classes == label).all() else "other classes than those of the labels")
    return problems
