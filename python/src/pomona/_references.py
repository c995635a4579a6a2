"""Finds the objects that a model or a loss function can reach from Python code."""

import dis
import gc
import os
import random
import sys
import sysconfig
import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import _lru_cache_wrapper, cache, partial, partialmethod
from types import (
    BuiltinMethodType,
    CellType,
    CodeType,
    FunctionType,
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn
from torch.jit._script import RecursiveScriptModule
from torch.utils.data import DataLoader, Dataset

from pomona._weights import unwrap_module

GENERATOR_TYPES = (torch.Generator, np.random.Generator, np.random.RandomState, random.Random)

# The global variables and class attributes of these packages, and of the standard library, are trusted to carry no
# record to the next call. All other code is the program's, wherever it is installed.
_TRUSTED_PACKAGES = frozenset(
    """
    PIL _pytest accelerate attr dateutil einops functorch huggingface_hub joblib lightning matplotlib monai mpmath numpy
    opacus opt_einsum optree packaging pandas peft polars pyarrow pydantic pydantic_core pytest pytorch_lightning pytz
    safetensors scipy sklearn sympy timm tokenizers torch torch_geometric torchaudio torchgen torchmetrics torchvision
    tqdm transformers typing_extensions
    """.split()  # noqa: SIM905
)
_STANDARD_LIBRARY_PATH = sysconfig.get_path("stdlib") + os.sep
# These are trusted also if they are not on the search path, as after an editable installation.
_LIBRARY_PATHS = ("<frozen", *(os.path.dirname(path) + os.sep for path in (np.__file__, torch.__file__, __file__)))
# deepcopy returns these unchanged, and they may reference state.
_UNCOPIED_TYPES = (FunctionType, BuiltinMethodType, ModuleType, weakref.ref, property, _lru_cache_wrapper)
_COPY_METHODS = frozenset({"__deepcopy__", "__reduce__", "__reduce_ex__"})
_CONTAINER_TYPES = frozenset({list, tuple, dict})
_SCALAR_TYPES = frozenset({str, bytes, int, float, bool, type(None)})
# Instances of these packages' classes belong to the process, and other threads depend on their state.
_PROCESS_PACKAGES = (
    *("_io.", "asyncio.", "concurrent.", "logging.", "multiprocessing.", "socket.", "subprocess.", "threading."),
    *("pomona.", "torch._dynamo.", "torch._ops.", "typing."),
)


class ObjectGraph:
    """The objects that `roots` reach through attributes, containers, closures, and the program's own globals.

    It leaves out datasets, `excluded`, and the globals and class attributes of trusted libraries.
    """

    def __init__(self, roots: Iterable[object], excluded: Iterable[object] = ()) -> None:
        excluded_ids = set(map(id, excluded))
        self.objects: dict[int, Any] = {}
        # The namespace and the name of each global variable that the program's functions may use.
        self.variables: dict[tuple[int, str], tuple[dict[str, Any], str]] = {}
        self._pending: deque[Any] = deque(roots)
        # The names that the functions use, and those of attributes that they may add.
        names: set[str] = set()
        assigned_names: set[str] = set()
        modules: dict[int, ModuleType] = {}
        while self._pending:
            while self._pending:
                kind: Any = type(value := self._pending.popleft())
                if kind in _SCALAR_TYPES or id(value) in self.objects or id(value) in excluded_ids:
                    continue
                if kind in _CONTAINER_TYPES:
                    self.objects[id(value)] = value
                    self._pending.extend((*value.values(), *value) if kind is dict else value)
                elif issubclass(kind, ModuleType):
                    if is_program_module(value):
                        modules[id(value)] = value
                elif issubclass(kind, nn.Module) and unwrap_module(value) is not value:
                    self._pending.append(unwrap_module(value))
                elif not _is_process_resource(kind) and not issubclass(kind, Dataset | DataLoader):
                    self.objects[id(value)] = value
                    self._pending.extend(_iterate_references(value))
                    if kind is FunctionType and is_program_code(value.__code__):
                        names |= _collect_names(value.__code__)
                        assigned_names.update(_collect_operands(value.__code__, "STORE_ATTR"))
                        self._add_function(value)
            for module in modules.values():
                self._add_variables(vars(module), sorted(names & vars(module).keys() | assigned_names))

    def select_instances(self, kinds: Any) -> list[Any]:
        return [value for value in self.objects.values() if issubclass(type(value), kinds)]

    def _add_function(self, function: FunctionType) -> None:
        self._add_variables(function.__globals__, _collect_operands(function.__code__, "_GLOBAL"))
        for name in _collect_operands(function.__code__, "IMPORT_NAME"):
            self._pending.append(sys.modules.get(name))
            # The import may be relative to any enclosing package.
            package = function.__globals__.get("__package__") or ""
            while package:
                self._pending.extend(map(sys.modules.get, (package, f"{package}.{name}")))
                package = package.rpartition(".")[0]

    def _add_variables(self, namespace: dict[str, Any], names: Iterable[str]) -> None:
        for name in names:
            if (id(namespace), name) not in self.variables:
                self.variables[id(namespace), name] = namespace, name
                self._pending.append(namespace.get(name))


class PatientReferences(NamedTuple):
    # What a copy of the patient may share with other patients, such as the program's classes and functions.
    shared: list[Any]
    # The patient's own random generators.
    generators: list[Any]
    tensors: list[torch.Tensor]


def find_patient_references(patient: object) -> PatientReferences:
    """This runs none of the program's code."""
    references, visited = PatientReferences([], [], []), {}
    pending: list[Any] = [patient]
    while pending:
        kind: Any = type(value := pending.pop())
        if kind is torch.Tensor:
            references.tensors.append(value)
            continue
        if kind in _SCALAR_TYPES or id(value) in visited:
            continue
        visited[id(value)] = value
        if kind in _CONTAINER_TYPES:
            pending.extend((*value.values(), *value) if kind is dict else value)
        elif issubclass(kind, type):
            references.shared.extend([value] if is_program_class(value) else ())
        elif issubclass(kind, GENERATOR_TYPES):
            references.generators.append(value)
        elif kind is weakref.ref and id(value()) in visited and _has_library_copy_method(type(value())):
            continue  # A pandas frame references itself, and its copy references the copy.
        elif issubclass(kind, _UNCOPIED_TYPES) or _has_own_copy_method(kind):
            references.shared.append(value)
        elif not _is_process_resource(kind):
            pending.extend(_iterate_references(value))
    return references


@cache
def _has_own_copy_method(kind: type) -> bool:
    return any(is_program_class(base) and not _COPY_METHODS.isdisjoint(vars(base)) for base in kind.__mro__)


def _has_library_copy_method(kind: type) -> bool:
    return hasattr(kind, "__deepcopy__") and not _has_own_copy_method(kind)


@cache
def _is_program_path(path: str) -> bool:
    if path.startswith(_LIBRARY_PATHS):
        return False
    for directory in _STANDARD_LIBRARY_PATH, *(os.path.join(os.path.abspath(item), "") for item in sys.path):
        if path.startswith(directory):
            name = path.removeprefix(directory).partition(os.sep)[0].removesuffix(".py")
            is_standard = directory == _STANDARD_LIBRARY_PATH and name not in ("site-packages", "dist-packages")
            if is_standard or name in _TRUSTED_PACKAGES:
                return False
    return True


def is_program_code(code: CodeType) -> bool:
    return _is_program_path(code.co_filename)


def is_program_module(module: ModuleType | None) -> bool:
    namespace = getattr(module, "__dict__", {})
    # A package without __init__.py has only directories.
    paths = [namespace["__file__"]] if namespace.get("__file__") else namespace.get("__path__") or ()
    is_main = namespace.get("__name__") == "__main__"
    return is_main or any(isinstance(path, str) and _is_program_path(path) for path in paths)


def is_program_class(kind: type) -> bool:
    return kind.__module__ not in sys.modules or is_program_module(sys.modules[kind.__module__])


def _is_program_cache(value: object) -> bool:
    """Return whether `value` is a result of `functools.lru_cache` that no trusted library defines."""
    if type(value) is not _lru_cache_wrapper:
        return False
    definition = module = sys.modules.get(value.__module__)
    for name in vars(value).get("__qualname__", "").split("."):
        definition = getattr(definition, "__dict__", {}).get(name)
    return is_program_module(module) or getattr(definition, "__func__", definition) is not value


def is_bounded_cache(value: Any) -> bool:
    return _is_program_cache(value) and value.cache_info().maxsize is not None


@cache
def list_slots(kind: type) -> list[MemberDescriptorType]:
    members = (member for base in kind.__mro__ if "__slots__" in vars(base) for member in vars(base).values())
    return [member for member in members if isinstance(member, MemberDescriptorType)]


def get_script_attributes(module: Any) -> dict[str, Any]:
    """Return the attributes that a TorchScript module keeps outside Python, other than its submodules."""
    names = torch._C._jit_debug_module_iterators(module._c)["named_attributes"]  # type: ignore[attr-defined]
    return {name: value for name, value in names if not isinstance(value, torch.ScriptModule)}


@cache
def _is_process_resource(kind: type) -> bool:
    """A class is none, although its metaclass may be of such a package, as that of a Protocol is."""
    bases = (base for base in kind.__mro__ if base.__name__ not in ("Generic", "Protocol"))
    return not issubclass(kind, type) and any(f"{base.__module__}.".startswith(_PROCESS_PACKAGES) for base in bases)


def _iterate_references(value: Any) -> Iterator[object]:
    """Yield what `value` references, other than global variables."""
    kind: Any = type(value)
    if kind in _SCALAR_TYPES or issubclass(kind, (ModuleType, *GENERATOR_TYPES)):
        return
    if issubclass(kind, type):
        yield from (*value.__bases__, kind)
        yield from vars(value).values() if is_program_class(value) else _iterate_methods(value)
        return
    if issubclass(kind, dict | MappingProxyType | list | tuple | set | frozenset | deque):
        # Iteration would run a subclass's own methods, which may read records.
        yield from gc.get_referents(value)
    elif issubclass(kind, np.ndarray):
        yield from value.flat if value.dtype == object else ()
    elif issubclass(kind, torch.Tensor):
        yield from (value._backward_hooks, value._post_accumulate_grad_hooks, value.grad if value.is_leaf else None)
    elif issubclass(kind, partial | partialmethod):
        yield from (value.func, value.args, value.keywords)
    elif issubclass(kind, MethodType | BuiltinMethodType | staticmethod | classmethod):
        yield from (getattr(value, "__self__", None), getattr(value, "__func__", None))
    elif issubclass(kind, property):
        yield from (value.fget, value.fset)
    elif kind is FunctionType:
        yield from (value.__defaults__, value.__kwdefaults__, value.__closure__)
    elif kind is CellType:
        with suppress(ValueError):  # The cell is empty.
            yield value.cell_contents
    elif _is_program_cache(value):
        # A bounded cache's dictionary is no state to restore, because a linked list must agree with it.
        for item in gc.get_referents(value):
            yield from item.values() if type(item) is dict and is_bounded_cache(value) else (item,)
    elif issubclass(kind, weakref.ref):
        yield value()
    elif issubclass(kind, RecursiveScriptModule):
        yield from (*value.children(), *get_script_attributes(value).values())
    for slot in list_slots(kind):
        with suppress(AttributeError):  # The slot is empty.
            yield slot.__get__(value)
    yield kind
    with suppress(TypeError, ReferenceError):  # The object has no attributes.
        yield vars(value)


def _iterate_methods(kind: type) -> Iterator[FunctionType]:
    """Yield the functions that the program has assigned to a library's class."""
    members = vars(kind).values()
    return (member for member in members if type(member) is FunctionType and is_program_code(member.__code__))


def _iterate_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _iterate_code(constant)


def _collect_names(code: CodeType) -> set[str]:
    return {name for item in _iterate_code(code) for name in item.co_names}


@cache
def _collect_named_operations(code: CodeType) -> set[tuple[str, str]]:
    """Disassembling is most of the time that a large package's graph takes, so it happens once for each function."""
    instructions = (instruction for item in _iterate_code(code) for instruction in dis.get_instructions(item))
    return {(item.opname, item.argval) for item in instructions if item.opcode in dis.hasname}


@cache
def _collect_operands(code: CodeType, opcode_suffix: str) -> list[str]:
    return sorted({name for opname, name in _collect_named_operations(code) if opname.endswith(opcode_suffix)})
