"""Leaves out of the snapshots what only a patient's constructor reaches, such as the table that it reads.

A call that uses such a constructor still starts from the initial state, and runs to its end. Its worker then ends.
"""

from collections.abc import Iterable
from contextlib import suppress
from types import FunctionType
from typing import Any

from torch import nn

from pomona._references import is_program_class


class ConstructorGuard:
    """Replaces a constructor in its class, and records its use. An ObjectGraph does not enter it."""

    def __init__(self, owner: type, name: str) -> None:
        self._owner, self._name, self._function = owner, name, vars(owner)[name]
        self.is_used = False
        type.__setattr__(owner, name, self)

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        self.is_used = True
        return self._function.__get__(instance, owner)

    def restore_constructor(self) -> None:
        type.__setattr__(self._owner, self._name, self._function)


def install_guards(example_roots: Iterable[object]) -> list[ConstructorGuard]:
    """Guard the constructors of the classes among `example_roots`. Only a forked process may do so."""
    classes = [root for root in example_roots if isinstance(root, type) and not issubclass(root, nn.Module)]
    guards = []
    for owner in dict.fromkeys(base for kind in classes for base in kind.__mro__ if is_program_class(base)):
        for name in "__init__", "__post_init__":
            if type(vars(owner).get(name)) is FunctionType:
                with suppress(TypeError):  # A native metaclass may refuse it. That constructor's state is then saved.
                    guards.append(ConstructorGuard(owner, name))
    return guards
