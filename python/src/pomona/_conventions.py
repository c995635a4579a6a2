"""Finds how a loss function interprets the logits and the labels, from the PyTorch calls that receive them."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import partial
from numbers import Real
from types import MethodType
from typing import Any

import torch
from torch.nn.functional import gaussian_nll_loss, poisson_nll_loss
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from pomona._constants import get_operator_name
from pomona._keywords import restore_keywords
from pomona._loss_agreement import check_loss_agreement
from pomona._lower_bounds import LowerBoundTracker
from pomona._markers import find_counted_markers
from pomona._predictions import EvaluationError, LossConvention, select_tensor
from pomona._replica import Replica
from pomona._rows import Rows

# The results of these functions are values of their first argument, with the same meaning. Names have no outer "_".
_SELECTING_NAMES = """
    alias bfloat16 chunk clamp clamp_max clamp_min clip clone contiguous cpu cuda detach double dropout expand
    expand_as flatten float getitem half index_select int long masked_select movedim narrow permute ravel reshape
    reshape_as select slice split squeeze t to to_copy transpose type type_as unbind unsafe_view unsqueeze view view_as
"""
_SELECTING_FUNCTIONS = frozenset(_SELECTING_NAMES.split())
_PROBABILITY_FUNCTIONS = ("sigmoid", "special_expit", "softmax")
# If all tensor operands derive from probabilities, the results may be probabilities too.
_TRANSFORMING_NAMES = "add amax amin cat concat div max mean min mul nan_to_num neg rsub stack sub sum"
_TRANSFORMING_FUNCTIONS = frozenset(_TRANSFORMING_NAMES.split())
# The results of these functions are weighted sums of an operand.
_PRODUCT_NAMES = """
    addmm addmv baddbmm bilinear bmm conv1d conv2d conv3d convolution dot einsum linear matmul mm mv rmatmul tensordot
"""
_PRODUCT_FUNCTIONS = frozenset(_PRODUCT_NAMES.split())
# The results of these functions are logits, or log probabilities of all classes.
_LOGIT_NAMES = "batch_norm embedding embedding_bag group_norm layer_norm log_softmax logit special_logit"
_LOGIT_FUNCTIONS = _PRODUCT_FUNCTIONS | frozenset(_LOGIT_NAMES.split())
# A loss function that passes the outputs to one of these treats them as logits.
_LOGIT_CONSUMERS = (*_PROBABILITY_FUNCTIONS, "log_sigmoid", "log_softmax", "logsumexp", "nll_loss", "softplus")
# A loss function that passes an exponential to one of these, as in 1 - exp(x), treats it as a probability.
_PROBABILITY_CONSUMERS = frozenset({"binary_cross_entropy", "neg", "rsub"})
_LOGARITHM_FUNCTIONS = ("log", "log10", "log1p", "log2", "special_xlog1py", "special_xlogy", "xlogy")
_CLAMPING_FUNCTIONS = ("clamp", "clamp_min", "clip")
_CLASS_LOSSES = ("cross_entropy", "nll_loss")
_LOSSES = (*_CLASS_LOSSES, "binary_cross_entropy", "binary_cross_entropy_with_logits", "soft_margin_loss")


@dataclass(eq=False)
class _Origin:
    """The call that computed a tensor's values. Tensors that only select or convert them have the same one."""

    function_name: str = ""
    # Whether the values are probabilities, or only `_TRANSFORMING_FUNCTIONS` have been applied to probabilities.
    derives_from_probabilities: bool = False
    # Whether the values are results of `_LOGIT_FUNCTIONS`, or sums, multiples or gated values of them.
    has_logits: bool = False
    # Whether the values are those of an input, a parameter or a buffer.
    is_source: bool = False
    # The names of the functions that have received the values as their first operand.
    consumer_names: set[str] = field(default_factory=set)


class _OriginRecorder(TorchFunctionMode):
    def __init__(self, sources: Iterable[torch.Tensor]) -> None:
        super().__init__()
        # The reference to each tensor keeps its id from being reused.
        self._origins = {id(tensor): (tensor, _Origin(is_source=True)) for tensor in sources}
        self._is_in_call = False
        # During the loss function: the origins of the outputs, and of their results of `_TRANSFORMING_FUNCTIONS`.
        self.output_origins: set[_Origin] = set()
        # Whether the loss function takes the logarithm of one of those, which it cannot do for a logit.
        self.has_output_logarithm = False
        # The origin of each exponential that the loss function takes, and that of its operand.
        self.exponentials: list[tuple[_Origin, _Origin]] = []
        # Each loss's name, the origins of its input and its target, and its ignore_index.
        self.loss_calls: list[tuple[str, _Origin, _Origin, int | None]] = []

    def get_origin(self, tensor: torch.Tensor) -> _Origin:
        return self._origins.setdefault(id(tensor), (tensor, _Origin()))[1]

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        return self.record_call(function, arguments, restore_keywords(function, keywords))

    def record_call(self, function: Any, arguments: Any, keywords: Any) -> Any:
        if self._is_in_call:
            return function(*arguments, **keywords)
        name = get_operator_name(function)
        operands = [self.get_origin(item) for item in tree_leaves((arguments, keywords)) if torch.is_tensor(item)]
        if name in _LOSSES:
            self.loss_calls.append((name, operands[0], operands[1], keywords.get("ignore_index")))
        if operands:
            operands[0].consumer_names.add(name)
        self._is_in_call = True
        try:
            result = function(*arguments, **keywords)
        finally:
            self._is_in_call = False
        lower_bound = keywords.get("min", arguments[1] if len(arguments) > 1 else None)
        is_rectified = name in _CLAMPING_FUNCTIONS and isinstance(lower_bound, int | float) and lower_bound >= 0
        # A clamp in the loss function guards a logarithm, and keeps the meaning of the outputs.
        is_rectified &= not self.output_origins
        is_selected = operands and name in _SELECTING_FUNCTIONS and not (is_rectified and operands[0].has_logits)
        origin = operands[0] if is_selected else _derive_origin(name, operands)
        if name in _TRANSFORMING_FUNCTIONS and self.output_origins.intersection(operands):
            self.output_origins.add(origin)
        self.has_output_logarithm |= name in _LOGARITHM_FUNCTIONS and operands[-1] in self.output_origins
        if name == "exp" and self.output_origins:
            self.exponentials.append((origin, operands[0]))
        outputs = tree_leaves(result)
        if name == "setitem":
            outputs, origin = [arguments[0]], _Origin(name, has_logits=operands[-1].has_logits)
        if not is_selected and arguments and outputs and outputs[0] is arguments[0]:
            outputs.append(getattr(arguments[0], "_base", None))  # A write to a view changes its base.
        self._origins |= {id(leaf): (leaf, origin) for leaf in outputs if torch.is_tensor(leaf)}
        return result


class _OperatorRecorder(TorchDispatchMode):
    """Passes the operators of TorchScript, which calls no Python function, to an _OriginRecorder."""

    def __init__(self, recorder: _OriginRecorder) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._recorder = recorder

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # True would import torch._dynamo, which takes seconds.

    def __torch_dispatch__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        return self._recorder.record_call(function, arguments, keywords or {})


def _derive_origin(name: str, operands: Sequence[_Origin]) -> _Origin:
    is_mixture = name in _PRODUCT_FUNCTIONS and all(item.derives_from_probabilities for item in operands)
    if name not in _TRANSFORMING_FUNCTIONS and not is_mixture:
        # A weighted sum of probabilities is either an ensemble's probability, or a logit after a hidden sigmoid.
        is_ambiguous = (
            name in _PRODUCT_FUNCTIONS
            and any(item.derives_from_probabilities for item in operands)
            and not any(item.has_logits for item in operands)
        )
        return _Origin(name, name in _PROBABILITY_FUNCTIONS, name in _LOGIT_FUNCTIONS and not is_ambiguous)
    # Another factor could bound the result, as in x / (1 + abs(x)).
    has_other_factor = name in ("div", "mul") and not all(
        item.has_logits or item.is_source or item.derives_from_probabilities for item in operands
    )
    has_logits = any(item.has_logits for item in operands) and not has_other_factor
    return _Origin(
        name,
        all(item.derives_from_probabilities for item in operands),
        has_logits,
        all(item.is_source for item in operands),
    )


def find_loss_convention(
    task: str, replica: Replica, patients: Iterable[Rows], returns_probabilities: bool | None
) -> LossConvention:
    """Raise EvaluationError if the calls for the synthetic `patients` leave the meaning of a tensor ambiguous."""
    patients = list(patients)
    has_row_losses = {_has_row_losses(replica, rows) for rows in patients} == {True}
    if task == "regression":
        return LossConvention(has_row_losses=has_row_losses)
    attribute_value = _find_ignore_index(replica.loss_function)
    # These apply if no loss of PyTorch receives the tensor.
    defaults: dict[str, Any] = {} if attribute_value is None else {"ignore_index": attribute_value}
    observed: dict[str, set[Any]] = defaultdict(set)
    has_ambiguous_outputs = has_single_probability = False
    for rows in patients:
        inputs, targets = rows.copy_pair(next(iter(replica.parameters.values())).device)
        recorder = _OriginRecorder([*replica.tensors, *tree_leaves((inputs, targets))])
        without_fusion = torch.jit.optimized_execution(False)  # type: ignore[attr-defined]
        with replica.isolate_call(0), without_fusion, recorder, _OperatorRecorder(recorder):
            columns = list(map(recorder.get_origin, tree_leaves(inputs)))
            labels = recorder.get_origin(select_tensor(targets, "targets", "labels"))
            outputs = replica.call_model(inputs)
            logits = recorder.get_origin(scores := select_tensor(outputs, "outputs", "logits"))
            score_count = scores.numel() // rows.row_count
            logits.consumer_names.clear()
            recorder.output_origins.add(logits)
            replica.compute_loss(outputs, targets)
        is_log_probability = logits.function_name == "log_softmax" or any(
            operand is logits and result.consumer_names & _PROBABILITY_CONSUMERS
            for result, operand in recorder.exponentials
        )
        if task == "binary" and score_count == 1 and is_log_probability:
            raise EvaluationError(
                "the outputs are a log probability, like one column of log_softmax, which is no logit: return both "
                "columns, or the probability"
            )
        defaults["has_probabilities"] = logits.function_name in _PROBABILITY_FUNCTIONS
        is_used_as_logits = not logits.derives_from_probabilities and logits.consumer_names & set(_LOGIT_CONSUMERS)
        has_logits = logits.has_logits and not recorder.has_output_logarithm
        has_ambiguous_outputs |= not (defaults["has_probabilities"] or has_logits or is_used_as_logits)
        # Two columns keep their order under a second softmax.
        has_single_probability |= score_count == 1 and logits.derives_from_probabilities
        for name, input_origin, target_origin, ignore_index in recorder.loss_calls:
            if input_origin is logits and task == "binary" and name != "nll_loss":
                observed["has_probabilities"].add(name == "binary_cross_entropy")
            # A model that computes its own loss receives the labels as an input.
            if target_origin is labels or (input_origin is logits and target_origin in columns):
                observed["has_signed_labels"].add(name == "soft_margin_loss")
                if name in _CLASS_LOSSES:
                    observed["ignore_index"].add(ignore_index)
    if task == "binary" and returns_probabilities is not None:
        if observed["has_probabilities"] - {returns_probabilities}:
            raise EvaluationError(
                f"returns_probabilities is {returns_probabilities}, but loss_function passes the outputs to a loss "
                f"that takes {'logits' if returns_probabilities else 'probabilities'}"
            )
        observed["has_probabilities"].add(returns_probabilities)
    elif has_single_probability and observed.get("has_probabilities") == {False}:
        raise EvaluationError(
            "the outputs come from a sigmoid or softmax, but loss_function passes them to a loss that takes logits: "
            "return logits in eval mode too, use nn.BCELoss, or pass returns_probabilities=False if they are logits"
        )
    if task == "binary" and has_ambiguous_outputs and "has_probabilities" not in observed:
        raise EvaluationError(
            "neither the model's last operations nor loss_function show whether the outputs are probabilities or "
            "logits: pass returns_probabilities=True for probabilities, or False for logits"
        )
    default_index = LossConvention().ignore_index
    if isinstance(attribute_value, Real) and attribute_value != default_index:
        # A loss that masks the rows itself leaves the ignore_index argument of its PyTorch calls at the default.
        observed["ignore_index"] = (observed["ignore_index"] - {default_index}) | {attribute_value}
    for name, values in observed.items():
        if len(values) > 1:
            raise EvaluationError(
                f"loss_function passes the logits or the labels to losses that differ in {name} {sorted(values)}, "
                "and evaluation rounds need one interpretation: use losses that agree"
            )
    defaults["applies_ignore_index"] = "ignore_index" in observed or isinstance(attribute_value, Real)
    defaults["has_row_losses"] = has_row_losses
    convention = LossConvention(**defaults | {name: values.pop() for name, values in observed.items()})
    check_loss_agreement(replica, rows, convention, max(score_count, 2))
    return convention._replace(
        counted_markers=find_counted_markers(replica, rows, convention.ignore_index, max(score_count, 2))
    )


class _SignedLossRecorder(TorchFunctionMode):
    """Records the result of a loss of PyTorch that can be negative."""

    def __init__(self, tracker: LowerBoundTracker | None) -> None:
        super().__init__()
        self.signed_loss: torch.Tensor | None = None
        self._tracker = tracker

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        keywords = restore_keywords(function, keywords)
        result = function(*arguments, **keywords)
        if self._tracker is not None:
            self._tracker.record_function(function, arguments)
        if function is gaussian_nll_loss:
            variance = max(keywords.get("eps", 0), self._tracker.get_lower_bound(arguments[2]) if self._tracker else 0)
            if variance * (math.tau if keywords.get("full") else 1) < 1:
                self.signed_loss = result
        elif function is poisson_nll_loss and not keywords.get("full"):
            self.signed_loss = result
        return result


def _compute_unsigned_losses(replica: Replica, rows: Rows, tracker: LowerBoundTracker | None) -> torch.Tensor | None:
    """Return None if the loss function returns an unchanged signed loss."""
    inputs, targets = rows.copy_pair(next(iter(replica.parameters.values())).device)
    with replica.isolate_call(0), tracker or nullcontext():
        with _SignedLossRecorder(tracker):  # The tracker must see the model's functions too.
            outputs = replica.call_model(inputs)
        with _SignedLossRecorder(tracker) as recorder:
            losses = replica.loss_function(outputs, targets)
    return None if losses is recorder.signed_loss else losses


def _has_row_losses(replica: Replica, rows: Rows) -> bool:
    """Raise EvaluationError if the loss function returns an unchanged signed loss."""
    # A dispatch mode disables some kernels, so only a loss that would be refused runs under one.
    if (losses := _compute_unsigned_losses(replica, rows, None)) is None:
        parameter_ids = set(map(id, replica.parameters.values()))
        tracker = LowerBoundTracker(item for item in replica.tensors if id(item) not in parameter_ids)
        losses = _compute_unsigned_losses(replica, rows, tracker)
    if losses is None:
        raise EvaluationError(
            "loss_function can be negative, and evaluation rounds count a negative loss as 0: all hospitals must pass "
            "full=True to a Poisson loss, or add a constant to a Gaussian one, in a study whose max_loss is higher by "
            "that constant; -log(eps) / 2 suffices; if the variance has a lower bound, pass that as eps"
        )
    return losses.shape[:1] == (rows.row_count,)


def _find_ignore_index(function: Any) -> Any:
    """Return the attribute or keyword `ignore_index` of a loss function, or of the object that it calls, or None."""
    if isinstance(function, partial):
        return function.keywords.get("ignore_index", _find_ignore_index(function.func))
    if isinstance(function, MethodType):
        function = function.__self__
    return getattr(function, "ignore_index", None)
