"""A model's tensors under the names that a study uses."""

import hashlib
from collections.abc import Collection, Iterator, Mapping
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.nn.modules.batchnorm import _BatchNorm

Tensors = dict[str, torch.Tensor]

# A study's hash covers its tensors' names, so a placeholder tensor with this prefix binds the study to the digest of
# the frozen tensors. The placeholder's value is unused.
DIGEST_PREFIX = "pomona.frozen_sha256."

# The attribute that holds the wrapped module, by class name, so that neither Opacus nor torch._dynamo is imported.
_WRAPPED_ATTRIBUTES = {
    "AbstractGradSampleModule": "_module",
    "DataParallel": "module",
    "DifferentiallyPrivateDistributedDataParallel": "module",
    "DistributedDataParallel": "module",
    "GradSampleModule": "_module",
    "OptimizedModule": "_orig_mod",
}
# A recurrent layer's _flat_weights repeats its parameters, or caches tensors that it derives from them.
_INTERNAL_ATTRIBUTES = {*vars(nn.Module()), "_flat_weights"}


def unwrap_module(module: nn.Module) -> nn.Module:
    """Return the module inside any wrappers of Opacus, `torch.compile` or `DataParallel`."""
    for base_class in type(module).__mro__:
        if attribute := _WRAPPED_ATTRIBUTES.get(base_class.__name__):
            return unwrap_module(getattr(module, attribute))
    return module


def walk_modules(module: nn.Module, prefix: str = "") -> Iterator[tuple[str, nn.Module]]:
    """Yield each unwrapped module with the prefix of its tensors' names. A shared module appears once for each name."""
    module = unwrap_module(module)
    yield prefix, module
    for name, child in module._modules.items():
        if child is not None:
            yield from walk_modules(child, f"{prefix}{name}.")


def split_tensors(model: nn.Module) -> tuple[Tensors, Tensors]:
    """Return the model's own trainable and frozen tensors. A tied tensor has only its first name."""
    trainable: dict[int, tuple[str, torch.Tensor]] = {}
    frozen: dict[int, tuple[str, torch.Tensor]] = {}
    for prefix, module in walk_modules(model):
        for name, value in (*module._parameters.items(), *module._buffers.items(), *vars(module).items()):
            # weight_norm, spectral_norm and prune recompute such an attribute before each call.
            is_derived = f"{name}_v" in module._parameters or f"{name}_orig" in module._parameters
            if isinstance(value, torch.Tensor) and not (is_derived and name in vars(module)):
                is_trainable = value.requires_grad and name in module._parameters
                (trainable if is_trainable else frozen).setdefault(id(value), (prefix + name, value))
    return dict(trainable.values()), dict(pair for key, pair in frozen.items() if key not in trainable)


def find_frozen_tensors(model: nn.Module) -> Tensors:
    """Return the frozen tensors of `split_tensors`, those in containers, and a copy of each numeric NumPy array."""
    return split_tensors(model)[1] | {
        name: value if isinstance(value, torch.Tensor) else torch.from_numpy(value.copy())
        for name, value in _find_nested_values(model).items()
    }


def _find_nested_values(model: nn.Module) -> dict[str, Any]:
    """Return the NumPy arrays in the modules' attributes, and the tensors in their lists, tuples and dictionaries."""
    (trainable, frozen), modules = split_tensors(model), list(walk_modules(model))
    visited = {id(value): value for value in (*trainable.values(), *frozen.values(), *(item for _, item in modules))}
    values: dict[str, Any] = {}

    def add_value(name: str, value: Any) -> None:
        if id(value) in visited:
            return
        visited[id(value)] = value
        if isinstance(value, torch.Tensor):
            if value.is_leaf and not any(share_memory(value, parameter) for parameter in trainable.values()):
                values[name] = value
        elif isinstance(value, np.ndarray) and value.dtype.kind in "biuf" and value.dtype.isnative:
            values[name] = value
        elif isinstance(value, nn.Module):
            add_value(name, {**value._parameters, **value._buffers, **value._modules})
            add_attributes(f"{name}.", value, (torch.Tensor,))
        elif isinstance(value, list | tuple | dict):
            for key, item in value.items() if isinstance(value, dict) else enumerate(value):
                if isinstance(key, str | int) and not isinstance(item, str | int | float):
                    add_value(f"{name}.{key}", item)

    def add_attributes(prefix: str, module: nn.Module, other_types: tuple[type, ...] = ()) -> None:
        for name, value in vars(module).items():
            if name not in _INTERNAL_ATTRIBUTES and isinstance(value, (list, tuple, dict, np.ndarray, *other_types)):
                add_value(prefix + name, value)

    for prefix, module in modules:
        add_attributes(prefix, module)
    return values


def share_memory(left: torch.Tensor, right: torch.Tensor) -> bool:
    """Return whether two tensors have a byte in common."""
    (left_start, left_end), (right_start, right_end) = _get_address_range(left), _get_address_range(right)
    if left_start >= right_end or right_start >= left_end:
        return False
    return bool(np.shares_memory(_create_address_array(left), _create_address_array(right)))


def _create_address_array(tensor: torch.Tensor) -> Any:
    """Return an array with the addresses of `tensor`. It must not be read, because they may be a device's."""
    size = tensor.element_size()
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "typestr": f"|V{size}",
        "shape": tuple(tensor.shape),
        "strides": tuple(size * stride for stride in tensor.stride()),
    }
    return np.asarray(SimpleNamespace(__array_interface__=interface))


def _get_address_range(tensor: torch.Tensor) -> tuple[int, int]:
    if tensor.layout != torch.strided or tensor.is_nested or tensor.is_meta or tensor.numel() == 0:
        return 0, 0
    last_offset = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return tensor.data_ptr(), tensor.data_ptr() + (last_offset + 1) * tensor.element_size()


def get_trainable_parameters(model: nn.Module) -> Tensors:
    """Return a copy of the tensors that a study trains, for `safetensors.torch.save_file`.

    If the model has frozen parameters or buffers, the result also has one placeholder tensor whose name holds their
    SHA-256 digest. The study's hash then covers them.

    Raises:
        ValueError: A module computes statistics over its batch, or a trainable parameter is not float32 or shares its
            memory with another tensor.
    """
    for prefix, module in walk_modules(model):
        has_running_statistics = getattr(module, "track_running_stats", False)
        if module.training if has_running_statistics else isinstance(module, _BatchNorm):
            raise ValueError(
                f"module {prefix[:-1]!r} is a {type(module).__name__}, whose statistics would mix patients' records: "
                "use GroupNorm or LayerNorm, or call eval() on it to freeze pretrained running statistics"
            )
    trainable, frozen = split_tensors(model)
    if not trainable:
        raise ValueError("the model has no parameter with requires_grad")
    checked: Tensors = {}
    for name, parameter in trainable.items():
        if parameter.dtype != torch.float32:
            raise ValueError(f"parameter {name!r} has dtype {parameter.dtype}, expected torch.float32")
        for other_name, other in (checked | frozen).items():
            if share_memory(parameter, other):
                raise ValueError(
                    f"{other_name!r} and parameter {name!r} share memory: to tie them, use one nn.Parameter, and take "
                    "any view of it in forward; to separate them, clone() one"
                )
        checked[name] = parameter
    frozen = find_frozen_tensors(model)
    placeholder = {DIGEST_PREFIX + _compute_digest(frozen): torch.zeros(1)} if frozen else {}
    return _copy_tensors(trainable) | placeholder


def get_frozen_tensors(model: nn.Module) -> Tensors:
    """Return a copy of the frozen parameters, buffers, tensors and NumPy arrays, for `safetensors.torch.save_file`.

    They include those in a module's lists, tuples and dictionaries.
    Every hospital needs the researcher's exact values, and sets them with `load_weights`.
    """
    return _copy_tensors(find_frozen_tensors(model))


def load_weights(model: nn.Module, tensors: Mapping[str, torch.Tensor]) -> None:
    """Copy into `model` a version of a study's weights, the result of `get_frozen_tensors`, or the union of both.

    Raises:
        ValueError: The names or shapes differ from the model's, or the weights were trained with other frozen tensors.
            The model is then unchanged.
    """
    trainable, frozen, nested = split_tensors(model)[0], find_frozen_tensors(model), _find_nested_values(model)
    values = {name: tensor for name, tensor in tensors.items() if not name.startswith(DIGEST_PREFIX)}
    # A file of an earlier release has no nested values.
    destinations = frozen if values.keys() & nested.keys() else split_tensors(model)[1]
    if values.keys() & trainable.keys():
        destinations = destinations | trainable if values.keys() & frozen.keys() else trainable
    shapes, expected_shapes = ({(name, item.shape) for name, item in group.items()} for group in (values, destinations))
    if names := sorted({name for name, _ in shapes ^ expected_shapes}):
        raise ValueError(f"tensors and model differ in the names or shapes of {names[:10]}")
    if (digest := find_digest(tensors)) is not None:
        loaded = {name: values.get(name, tensor).to(tensor.dtype) for name, tensor in frozen.items()}
        check_digest(model, loaded, digest)
    arrays = {
        name: array
        for name, array in nested.items()
        if isinstance(array, np.ndarray) and name in values and not np.array_equal(array, values[name], equal_nan=True)
    }
    if names := sorted(name for name, array in arrays.items() if not array.flags.writeable):
        raise ValueError(f"the model's NumPy arrays {names[:10]} are read-only, and differ from those of tensors")
    # An expanded tensor stores one element for each dimension whose stride is 0.
    indexes = {name: _index_stored_elements(destinations[name]) for name in values}
    for name, index in indexes.items():
        if index and not torch.allclose(values[name], values[name][index], 0, 0, equal_nan=True):
            raise ValueError(f"the model's {name!r} is expanded, and cannot hold the value in tensors: clone it")
    with torch.no_grad():
        for name, index in indexes.items():
            if index:
                destinations[name][index].copy_(values[name][index])
            elif (layout := destinations[name].layout) != torch.strided:
                value = values[name].to(destinations[name].dtype).to_sparse(layout=layout)
                destinations[name].zero_().resize_as_sparse_(value).copy_(value)
            else:
                destinations[name].copy_(values[name])
    for name, array in arrays.items():
        np.copyto(array, frozen[name].numpy())


def _index_stored_elements(tensor: torch.Tensor) -> tuple[slice, ...]:
    """Return an empty tuple unless `tensor` is expanded."""
    if tensor.layout != torch.strided or all(tensor.stride()):
        return ()
    return tuple(slice(None) if stride else slice(1) for stride in tensor.stride())


def find_digest(names: Collection[str]) -> str | None:
    """Return the digest in the name of the placeholder tensor, if there is one."""
    return next((name.removeprefix(DIGEST_PREFIX) for name in names if name.startswith(DIGEST_PREFIX)), None)


def check_digest(model: nn.Module, frozen: Tensors, expected_digest: str) -> None:
    """`frozen` has a value for each name of `find_frozen_tensors(model)`."""
    if (digest := _compute_digest(frozen)) == expected_digest:
        return
    # A study of an earlier release has a digest without the nested values.
    if _compute_digest({name: frozen[name] for name in split_tensors(model)[1]}) != expected_digest:
        raise ValueError(
            f"the model's frozen parameters and buffers {sorted(frozen)[:10]} have SHA-256 {digest}, expected the "
            f"researcher's {expected_digest}: pass the researcher's get_frozen_tensors(model) to load_weights first"
        )


def _copy_tensors(tensors: Tensors) -> Tensors:
    return {
        name: item.detach().to_dense().clone(memory_format=torch.contiguous_format) for name, item in tensors.items()
    }


def _compute_digest(tensors: Tensors) -> str:
    digest = hashlib.sha256()
    for name, tensor in sorted(tensors.items()):
        digest.update(f"{name}\0{tensor.dtype}\0{list(tensor.shape)}\0".encode())
        values = tensor.detach().cpu().to_dense().flatten().clone(memory_format=torch.contiguous_format)
        digest.update(values.view(torch.uint8).numpy().data)
    return digest.hexdigest()
