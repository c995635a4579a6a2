"""Interrupts a call before it runs code whose state no snapshot has: a new module, or a method that no example uses.

The patient is then computed from the start, by a worker that has loaded and saved exactly the code that this patient's
calls have required. So which code a call finds depends on no other patient.
"""

import sys
import traceback
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from importlib.machinery import PathFinder
from itertools import takewhile
from types import FrameType, FunctionType
from typing import Any, NoReturn

from torch import nn

from pomona._references import is_program_class, is_program_path

# A requirement is the name of a module, or one of these.
UNUSED_METHODS = "<unused methods>"
# The required code has state that cannot be saved, so the worker intercepts nothing, and ends after one patient.
OWN_PROCESS = "<own process>"


class _Interruption(BaseException):
    """The call's result is discarded also if the program catches this."""


class _GuardedMethod:
    """Replaces a class's method. An ObjectGraph does not enter it, and so omits what only that method reaches."""

    def __init__(self, interceptor: "Interceptor", owner: type, name: str) -> None:
        self._interceptor, self._owner, self._name, self._method = interceptor, owner, name, vars(owner)[name]
        self.is_used = False
        type.__setattr__(owner, name, self)

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        self.is_used = True
        if self._interceptor.is_active:
            self._interceptor.interrupt_call(UNUSED_METHODS)
        return self._method.__get__(instance, owner)

    def restore_method(self) -> None:
        type.__setattr__(self._owner, self._name, self._method)


class Interceptor:
    def __init__(self, example_roots: Iterable[object]) -> None:
        """Guard every method of the classes among `example_roots`. Only a forked process may do so."""
        classes = [root for root in example_roots if isinstance(root, type) and not issubclass(root, nn.Module)]
        self.guards = [
            _GuardedMethod(self, owner, name)
            for owner in dict.fromkeys(base for kind in classes for base in kind.__mro__ if is_program_class(base))
            for name, member in list(vars(owner).items())
            if type(member) in (FunctionType, classmethod, staticmethod)
        ]
        self.is_active = False
        # What the latest call was interrupted for, or "".
        self.requirement = ""
        self._outer_frames: set[FrameType] = set()

    def remove_guards(self, is_removed: Sequence[bool] | None = None) -> None:
        """`is_removed` has a value for each guard. The default removes all."""
        guards, self.guards = self.guards, []
        for index, guard in enumerate(guards):
            guard.restore_method() if is_removed is None or is_removed[index] else self.guards.append(guard)

    @contextmanager
    def intercept_call(self) -> Iterator[None]:
        self.requirement, self.is_active = "", True
        # The program itself may train during an import.
        self._outer_frames = self._outer_frames or {frame for frame, _ in traceback.walk_stack(sys._getframe())}
        sys.meta_path.insert(0, self)
        try:
            yield
        finally:
            self.is_active = False
            sys.meta_path.remove(self)

    def interrupt_call(self, requirement: str) -> NoReturn:
        self.requirement = self.requirement or requirement
        raise _Interruption

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> None:
        """As a finder of `sys.meta_path`, interrupt the import of a new package, or of a module of the program."""
        if name.partition(".")[0] in sys.stdlib_module_names or not (spec := PathFinder.find_spec(name, path)):
            return
        if path is not None and not any(map(is_program_path, spec.submodule_search_locations or [spec.origin or ""])):
            return
        stack = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        frames = list(takewhile(lambda frame: frame not in self._outer_frames, stack))
        # A search alone has no such frame. An import inside another continues, or it would leave that one half done.
        imports = [frame for frame in frames if frame.f_code.co_name == "_find_and_load"]
        if imports and not any(frame.f_code.co_name == "_load_unlocked" for frame in frames):
            self.interrupt_call(imports[-1].f_locals["name"])
