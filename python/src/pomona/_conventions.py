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
# If all tensor operands derive from probabilities, the results may be probabilities too. Names have no outer "_".
_TRANSFORMING_NAMES = "add amax amin cat concat div max mean min mul nan_to_num rsub stack sub sum"
_TRANSFORMING_FUNCTIONS = frozenset(_TRANSFORMING_NAMES.split())
_CLASS_LOSSES = ("cross_entropy", "nll_loss")
_LOSSES = (*_CLASS_LOSSES, "binary_cross_entropy", "binary_cross_entropy_with_logits", "soft_margin_loss")


@dataclass(eq=False)
class _Origin:
    """The call that computed a tensor's values. Tensors that only select or convert them have the same one."""

    function_name: str = ""
    # Whether the values are probabilities, or only `_TRANSFORMING_FUNCTIONS` have been applied to probabilities.
    derives_from_probabilities: bool = False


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
        derives_from_probabilities = name in _PROBABILITY_FUNCTIONS
        if name.strip("_") in _TRANSFORMING_FUNCTIONS:
            tensors = filter(torch.is_tensor, tree_leaves((arguments, keywords)))
            derives_from_probabilities = all(self.get_origin(item).derives_from_probabilities for item in tensors)
        result = function(*arguments, **keywords)
        origin = operands[0] if operands and name in _SELECTING_FUNCTIONS else _Origin(name, derives_from_probabilities)
        self._origins |= {id(leaf): (leaf, origin) for leaf in tree_leaves(result) if torch.is_tensor(leaf)}
        return result


def find_loss_convention(task: str, replica: Replica, patients: Iterable[Rows]) -> LossConvention:
    """Raise EvaluationError if the calls for the synthetic `patients` leave the meaning of a tensor ambiguous."""
    if task == "regression":
        return LossConvention()
    function = replica.loss_function
    options = function.keywords if isinstance(function, partial) else getattr(function, "__dict__", {})
    # These apply if no loss of PyTorch receives the tensor.
    defaults = {"ignore_index": options["ignore_index"]} if "ignore_index" in options else {}
    observed: dict[str, set[Any]] = defaultdict(set)
    has_ambiguous_outputs = False
    for rows in patients:
        with replica.isolate_call(0), _OriginRecorder() as recorder:
            inputs, targets = rows.copy_pair(next(iter(replica.parameters.values())).device)
            columns = list(map(recorder.get_origin, tree_leaves(inputs)))
            labels = recorder.get_origin(select_tensor(targets, "targets", "labels"))
            outputs = replica.call_model(inputs)
            logits = recorder.get_origin(select_tensor(outputs, "outputs", "logits"))
            replica.compute_loss(outputs, targets)
        defaults["has_probabilities"] = logits.function_name in _PROBABILITY_FUNCTIONS
        has_ambiguous_outputs |= logits.derives_from_probabilities and not defaults["has_probabilities"]
        for name, input_origin, target_origin, ignore_index in recorder.loss_calls:
            if input_origin is logits and task == "binary" and name != "nll_loss":
                observed["has_probabilities"].add(name == "binary_cross_entropy")
            # A model that computes its own loss receives the labels as an input.
            if target_origin is labels or (input_origin is logits and target_origin in columns):
                observed["has_signed_labels"].add(name == "soft_margin_loss")
                if name in _CLASS_LOSSES:
                    observed["ignore_index"].add(ignore_index)
    if task == "binary" and has_ambiguous_outputs and "has_probabilities" not in observed:
        raise EvaluationError(
            "the model transforms the result of a sigmoid or softmax, and loss_function does not show whether the "
            "outputs are probabilities or logits: pass the outputs unchanged to nn.BCELoss or nn.BCEWithLogitsLoss, "
            "or return torch.logit of the probabilities and apply the sigmoid in loss_function"
        )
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
