"""Lets a batch include patients whose dictionaries have the keys of `example_item` in another order.

That is equivalent only if the call does not iterate over them, as `torch.cat(list(inputs.values()))` does.
"""

import inspect
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

from torch.utils._pytree import TreeSpec, tree_flatten, tree_unflatten

from pomona._replica import Replica
from pomona._rows import Rows

_MAPPING_TYPES = (dict, OrderedDict)
_ITERATING_METHODS = ("__iter__", "__reversed__", "__repr__", "copy", "items", "keys", "popitem", "values")


def has_key_order(structure: TreeSpec) -> bool:
    """Return whether `structure` contains a dictionary with several keys."""
    has_several_keys = structure.type in _MAPPING_TYPES and structure.num_children > 1
    return has_several_keys or any(map(has_key_order, structure.children()))


def reorder_keys(rows: Rows, structure: TreeSpec) -> Rows:
    """Give each dictionary of `rows` the key order that it has in `structure`, if their keys are equal."""
    columns, result_structure = tree_flatten(_reorder_value(tree_unflatten(rows.columns, rows.structure), structure))
    return Rows(result_structure, columns)


def _reorder_value(value: Any, structure: TreeSpec) -> Any:
    if type(value) in _MAPPING_TYPES and structure.type in _MAPPING_TYPES and value.keys() == set(structure.context):
        pairs = zip(structure.context, structure.children(), strict=True)
        return structure.type((key, _reorder_value(value[key], child)) for key, child in pairs)
    if isinstance(value, list | tuple) and len(value) == structure.num_children:
        return getattr(value, "_make", type(value))(map(_reorder_value, value, structure.children()))
    return value


def reads_key_order(replica: Replica, rows: Rows) -> bool:
    """Return whether the call iterates over a dictionary of `rows`. If it has a trace, that holds for any values."""
    iterated_lengths = []

    def create_method(name: str) -> Callable[..., Any]:
        def record_iteration(mapping: Any) -> Any:
            iterated_lengths.append(len(mapping))
            return getattr(dict, name)(mapping)

        return record_iteration

    monitored_type = type("MonitoredDictionary", (dict,), {name: create_method(name) for name in _ITERATING_METHODS})

    def monitor_value(value: Any) -> Any:
        if type(value) in _MAPPING_TYPES:
            return monitored_type({key: monitor_value(item) for key, item in value.items()})
        if isinstance(value, list | tuple):
            return getattr(value, "_make", type(value))(map(monitor_value, value))
        return value

    with replica.isolate_call(0):
        inputs, targets = rows.copy_pair(rows.columns[0].device)
        if type(inputs) in _MAPPING_TYPES and replica.accepts_arguments((), inputs):
            parameters = replica.signature.parameters.values()
            names = {item.name for item in parameters if item.kind is not inspect.Parameter.VAR_KEYWORD}
            # Only **keywords preserves the order of keyword arguments.
            iterated_lengths.append(len(inputs.keys() - names))
            inputs = {key: monitor_value(item) for key, item in inputs.items()}
        else:
            inputs = monitor_value(inputs)
        # call_model would iterate to find out again that forward does not accept the keys.
        call_model = replica.model if type(inputs) is monitored_type else replica.call_model
        try:
            replica.compute_loss(call_model(inputs), monitor_value(targets))
        except Exception:  # The call requires the exact type, as the functions of pytree do.
            return True
    return max(iterated_lengths, default=0) > 1
