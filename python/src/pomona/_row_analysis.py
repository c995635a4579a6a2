"""Decides whether a model computes each of a patient's rows as it would compute that row alone.

It compares the model's program for several rows with that for one. They must have the same operations and arguments,
apart from sizes, and each operation must keep the rows apart according to its RowRule.
"""

from typing import Any, NamedTuple

from torch import Size

from pomona._allowlist import Call, RowRule, VectorizationError
from pomona._tracing import Trace, Value, map_arguments


class _RowAxis(NamedTuple):
    """Index i of `dimension`, which is counted from the end, belongs to row `i // stride % row_count`."""

    dimension: int
    stride: int


def is_row_wise(single: Trace, multiple: Trace, row_count: int, parameter_count: int) -> bool:
    """`single` is the trace of one row, and `multiple` that of `row_count` rows."""
    try:
        _check_programs(single, multiple, row_count, parameter_count)
    except VectorizationError:
        return False
    return True


def _require_condition(is_true: object) -> None:
    if not is_true:
        raise VectorizationError("the model combines rows")


def _check_programs(single: Trace, multiple: Trace, row_count: int, parameter_count: int) -> None:
    def summarize_trace(trace: Trace) -> tuple[object, ...]:
        constants = [(value, id(tensor)) for value, tensor in trace.model.constants.items()]
        output_indexes = [value.index for value in trace.model.outputs]
        return (
            trace.pair_structure,
            trace.differentiated_indexes,
            len(trace.model.operations),
            constants,
            output_indexes,
        )

    _require_condition(summarize_trace(single) == summarize_trace(multiple))
    # By the index of a value. A value without an axis is the same for any rows.
    axes = {value.index: _RowAxis(-len(value.shape), 1) for value in single.model.inputs[parameter_count:]}
    for expected, actual in zip(single.model.operations, multiple.model.operations, strict=True):
        (description, operands), rule = _describe_call(expected.call), expected.call.row_rule
        _require_condition(description == _describe_call(actual.call)[0] and rule == actual.call.row_rule)
        _require_condition(expected.is_grad_enabled == actual.is_grad_enabled)
        _require_condition(len(expected.results) == len(actual.results))
        row_operands = [(value, axes[value.index]) for value in operands if value.index in axes]
        if rule == RowRule.FIRST_OPERAND:
            _require_condition(not any(value.index in axes for value in operands[1:]))
        _require_condition(rule != RowRule.EVERY_OPERAND or len(row_operands) == len(operands))
        _require_condition(rule != RowRule.COMBINE or not row_operands)
        combined_dimensions = expected.call.combined_dimensions + actual.call.combined_dimensions
        _require_condition(not any(axis.dimension in combined_dimensions for _, axis in row_operands))
        for result, actual_result in zip(expected.results, actual.results, strict=True):
            _require_condition(result.dtype == actual_result.dtype)
            if row_operands or result.shape != actual_result.shape:
                dimension = _find_row_dimension(result.shape, actual_result.shape, row_count)
                axes[result.index] = _RowAxis(dimension, _compute_stride(rule, row_operands, result.shape, dimension))
    for value in single.model.outputs:
        _require_condition(value.shape and axes.get(value.index) == _RowAxis(-len(value.shape), value.shape[0]))


def _describe_call(call: Call) -> tuple[object, list[Value]]:
    """Return a description of `call` that omits the sizes that may depend on the row count, and its operands."""
    operands = []

    def describe_argument(argument: Any) -> object:
        if isinstance(argument, Value):
            operands.append(argument)
            return f"value {argument.index}"
        is_size = isinstance(argument, Size) and call.row_rule in (RowRule.RESHAPE, RowRule.BROADCAST)
        return None if is_size else repr(argument)

    return (call.function, map_arguments(describe_argument, (call.arguments, call.keywords))), operands


def _find_row_dimension(shape: Size, actual_shape: Size, row_count: int) -> int:
    """Return the only dimension in which the shapes for one row and for `row_count` rows differ."""
    _require_condition(len(shape) == len(actual_shape))
    dimensions = [index for index in range(-len(shape), 0) if shape[index] != actual_shape[index]]
    _require_condition(len(dimensions) == 1 and actual_shape[dimensions[0]] == row_count * shape[dimensions[0]])
    return dimensions[0]


def _compute_stride(rule: RowRule, operands: list[tuple[Value, _RowAxis]], shape: Size, dimension: int) -> int:
    """Return the stride of the rows in `dimension` of a result, which has `shape` for one row."""
    size = shape[dimension]
    if not operands:
        _require_condition(rule == RowRule.BROADCAST)
        return size
    operand, axis = operands[0]
    if rule == RowRule.RESHAPE:
        flat_stride = axis.stride * operand.shape[len(operand.shape) + axis.dimension + 1 :].numel()
        stride, remainder = divmod(flat_stride, shape[len(shape) + dimension + 1 :].numel())
        _require_condition(remainder == 0 and size % stride == 0)
        return stride
    if rule == RowRule.INTERLEAVE:
        return axis.stride * size // operand.shape[axis.dimension]
    _require_condition(
        all((value.shape[item.dimension], item.stride) == (size, axis.stride) for value, item in operands)
    )
    return axis.stride
