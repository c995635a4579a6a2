"""Random streams that belong to one patient each.

With a shared stream, one patient's row count would shift the dropout masks of all later patients, and so move the sum
by far more than the clip norm. Here a patient's stream depends only on the round's key and their ledger index.
"""

import hashlib
import os
import pickle
import random
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from types import FrameType
from typing import Any

import numpy as np
import torch

# Held from seeding the process's global generators until the patient's last draw, because several trainers may run in
# threads of one process. It also protects the state of a model that those trainers share.
global_generator_lock = threading.RLock()


def derive_seed(key: bytes, ledger_index: int) -> int:
    return int.from_bytes(hashlib.blake2b(key + ledger_index.to_bytes(8), digest_size=8).digest())


def hash_generators(generators: Sequence[Any]) -> bytes:
    """Return a digest that changes with each draw of NumPy or Python, and if PyTorch's generator is seeded."""
    own_generators = [item for item in generators if not isinstance(item, torch.Generator)]
    states = torch.initial_seed(), np.random.get_state(), random.getstate(), own_generators
    return hashlib.blake2b(pickle.dumps(states)).digest()


def detect_entropy_use(function: Callable[[], object]) -> bool:
    """Return whether `function` gets randomness from the operating system, as `np.random.default_rng()` does."""
    has_use = False

    def inspect_event(frame: FrameType, event: str, argument: Any) -> None:
        nonlocal has_use
        if event == "c_call":
            has_use |= argument is os.urandom
        elif event == "call" and frame.f_code is random.Random.seed.__code__:
            has_use |= frame.f_locals["a"] is None

    previous: Any = sys.getprofile()
    sys.setprofile(inspect_event)
    try:
        function()
    finally:
        sys.setprofile(previous if callable(previous) else None)
        if hasattr(previous, "enable"):  # The profiler of cProfile is not callable.
            previous.enable()
    return has_use


def seed_generator(generator: Any, seed: int) -> None:
    value = seed % 2**32
    if isinstance(generator, torch.Generator):
        generator.manual_seed(value)
    elif isinstance(generator, np.random.Generator):
        generator.bit_generator.state = type(generator.bit_generator)(value).state
    else:
        generator.seed(value)


@contextmanager
def seed_generators(seed: int, generators: Sequence[Any] = ()) -> Iterator[None]:
    """Seed `generators` and the global generators of PyTorch, NumPy and Python, and reserve the global ones."""
    with global_generator_lock:
        if torch.cuda.is_initialized():  # type: ignore[no-untyped-call]
            torch.cuda.manual_seed_all(seed)
        for index, generator in enumerate([torch.default_generator, np.random, random, *generators]):
            seed_generator(generator, seed + index)
        yield


@contextmanager
def preserve_global_generators() -> Iterator[None]:
    """Restore the global generators' states on exit."""
    with global_generator_lock:
        torch_state, numpy_state, python_state = torch.get_rng_state(), np.random.get_state(), random.getstate()
    try:
        yield
    finally:
        with global_generator_lock:
            torch.set_rng_state(torch_state)
            np.random.set_state(numpy_state)
            random.setstate(python_state)


class BatchStreams:
    """The streams of a batch's patients, each of whom occupies `slot_counts[i]` consecutive slots."""

    def __init__(self, key: bytes, ledger_indexes: Sequence[int], slot_counts: Sequence[int]) -> None:
        self._key, self._ledger_indexes, self._slot_counts = key, ledger_indexes, slot_counts

    @cached_property
    def _generators(self) -> list[np.random.SFC64]:
        return [np.random.SFC64(derive_seed(self._key, index)) for index in self._ledger_indexes]

    def draw_mask(self, batch_size: int, slot_length: int, drop_probability: float) -> torch.Tensor:
        """Return a dropout mask with mean 1 and dimensions (slot, value). It is zero in the padding slots."""
        is_kept, start = np.zeros(batch_size * slot_length, np.bool_), 0
        if drop_probability >= 1:
            return torch.zeros(batch_size, slot_length)
        threshold = np.uint16(drop_probability * 2**16)
        for generator, slot_count in zip(self._generators, self._slot_counts, strict=True):
            length = slot_count * slot_length
            values = generator.random_raw((length + 3) // 4).view(np.uint16)[:length]
            np.greater_equal(values, threshold, out=is_kept[start : start + length])
            start += length
        return torch.from_numpy(is_kept * np.float32(1 / (1 - drop_probability))).view(batch_size, slot_length)
