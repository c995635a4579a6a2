"""Finds the random generators that a dataset, a model or a loss function can reach, to seed them for each patient."""

import random
import site
import sysconfig
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from types import FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
import torch

from pomona._replica import collect_names

_GENERATOR_TYPES = (torch.Generator, np.random.Generator, np.random.RandomState, random.Random)
_LIBRARY_PATHS = (sysconfig.get_path("stdlib"), *site.getsitepackages())
# These bounds keep the search out of a dataset's records.
_MAX_DEPTH = 10
_MAX_ELEMENT_COUNT = 64
_MAX_OBJECT_COUNT = 100_000


def find_generators(owners: Iterable[object]) -> list[Any]:
    """Return, in breadth-first order, the generators other than PyTorch's global one that `owners` reference."""
    found = {id(owner): owner for owner in owners}
    level = list(found.values())
    for _ in range(_MAX_DEPTH):
        references = (item for value in level for item in _iterate_references(value) if id(item) not in found)
        level = [found.setdefault(id(item), item) for item in islice(references, _MAX_OBJECT_COUNT)]
    found.pop(id(torch.default_generator), None)
    return [value for value in found.values() if isinstance(value, _GENERATOR_TYPES)]


def _iterate_references(value: Any) -> Iterator[object]:
    if isinstance(value, (ModuleType, str, int, float, np.ndarray, torch.Tensor, *_GENERATOR_TYPES)):
        return
    if isinstance(value, list | tuple | dict):
        yield from islice(value.values() if isinstance(value, dict) else value, _MAX_ELEMENT_COUNT)
    elif isinstance(value, partial):
        yield from (value.func, value.args, value.keywords)
    elif isinstance(value, MethodType):
        yield from (value.__self__, value.__func__)
    elif isinstance(value, FunctionType):
        yield from (value.__defaults__, value.__kwdefaults__)
        for cell in value.__closure__ or ():
            with suppress(ValueError):  # The cell is empty.
                yield cell.cell_contents
        if not value.__code__.co_filename.startswith(_LIBRARY_PATHS):
            yield from map(value.__globals__.get, sorted(collect_names(value.__code__)))
    elif isinstance(value, type):
        yield from (getattr(member, "__func__", member) for base in value.__mro__ for member in vars(base).values())
    else:
        yield from (type(value), *getattr(value, "__dict__", {}).values())
