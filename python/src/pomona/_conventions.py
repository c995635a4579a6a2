"""Finds how a loss function interprets the logits and the labels, from the PyTorch calls that receive them."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from numbers import Real
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from pomona._predictions import EvaluationError, LossConvention, select_tensor
from pomona._replica import Replica
from pomona._rows import Rows

# The results of these functions are values of their first argument, with the same meaning.
_SELECTING_NAMES = """
    __getitem__ bfloat16 chunk clamp clamp_ clamp_max clamp_min clip clone contiguous cpu cuda detach double dropout
    expand expand_as flatten float half index_select int long masked_select movedim narrow permute ravel reshape
    reshape_as select split squeeze squeeze_ t to transpose type type_as unbind unsqueeze unsqueeze_ view view_as
"""
_SELECTING_FUNCTIONS = frozenset(_SELECTING_NAMES.split())
_PROBABILITY_FUNCTIONS = ("sigmoid", "sigmoid_", "special_expit", "softmax")
_CLASS_LOSSES = ("cross_entropy", "nll_loss")
_LOSSES = (*_CLASS_LOSSES, "binary_cross_entropy", "binary_cross_entropy_with_logits", "soft_margin_loss")


@dataclass(eq=False)
class _Origin:
    """The call that computed a tensor's values. Tensors that only select or convert them have the same one."""

    function_name: str = ""


class _OriginRecorder(TorchFunctionMode):
    def __init__(self) -> None:
        super().__init__()
        # The reference to each tensor keeps its id from being reused.
        self._origins: dict[int, tuple[torch.Tensor, _Origin]] = {}
        # Each loss's name, the origins of its input and its target, and its ignore_index.
        self.loss_calls: list[tuple[str, _Origin, _Origin, int | None]] = []

    def get_origin(self, tensor: torch.Tensor) -> _Origin:
        return self._origins.setdefault(id(tensor), (tensor, _Origin()))[1]

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        name, keywords = getattr(function, "__name__", ""), keywords or {}
        operands = [self.get_origin(item) for item in (*arguments, *keywords.values()) if torch.is_tensor(item)]
        if name in _LOSSES:
            self.loss_calls.append((name, operands[0], operands[1], keywords.get("ignore_index")))
        result = function(*arguments, **keywords)
        origin = operands[0] if operands and name in _SELECTING_FUNCTIONS else _Origin(name)
        self._origins |= {id(leaf): (leaf, origin) for leaf in tree_leaves(result) if torch.is_tensor(leaf)}
        return result


def find_loss_convention(task: str, replica: Replica, patients: Iterable[Rows]) -> LossConvention:
    """Raise EvaluationError if the calls for the synthetic `patients` interpret a tensor in two ways."""
    if task == "regression":
        return LossConvention()
    function = replica.loss_function
    options = function.keywords if isinstance(function, partial) else getattr(function, "__dict__", {})
    # These apply if no loss of PyTorch receives the tensor.
    defaults = {"ignore_index": options["ignore_index"]} if "ignore_index" in options else {}
    observed: dict[str, set[Any]] = defaultdict(set)
    for rows in patients:
        with replica.isolate_call(0), _OriginRecorder() as recorder:
            inputs, targets = rows.copy_pair(next(iter(replica.parameters.values())).device)
            columns = list(map(recorder.get_origin, tree_leaves(inputs)))
            labels = recorder.get_origin(select_tensor(targets, "targets", "labels"))
            outputs = replica.call_model(inputs)
            logits = recorder.get_origin(select_tensor(outputs, "outputs", "logits"))
            replica.compute_loss(outputs, targets)
        defaults["has_probabilities"] = logits.function_name in _PROBABILITY_FUNCTIONS
        for name, input_origin, target_origin, ignore_index in recorder.loss_calls:
            if input_origin is logits and task == "binary" and name != "nll_loss":
                observed["has_probabilities"].add(name == "binary_cross_entropy")
            # A model that computes its own loss receives the labels as an input.
            if target_origin is labels or (input_origin is logits and target_origin in columns):
                observed["has_signed_labels"].add(name == "soft_margin_loss")
                if name in _CLASS_LOSSES:
                    observed["ignore_index"].add(ignore_index)
    attribute_value, default_index = defaults.get("ignore_index"), LossConvention().ignore_index
    if isinstance(attribute_value, Real) and attribute_value != default_index:
        # A loss that masks the rows itself leaves the ignore_index argument of its PyTorch calls at the default.
        observed["ignore_index"] = (observed["ignore_index"] - {default_index}) | {attribute_value}
    for name, values in observed.items():
        if len(values) > 1:
            raise EvaluationError(
                f"loss_function passes the logits or the labels to losses that differ in {name} {sorted(values)}, "
                "and evaluation rounds need one interpretation: use losses that agree"
            )
    return LossConvention(**defaults | {name: values.pop() for name, values in observed.items()})
