"""Random streams that belong to one patient each.

With a shared stream, one patient's row count would shift the dropout masks of all later patients, and so move the sum
by far more than the clip norm. Here a patient's stream depends only on the round's key and their stream ID, which is
their index in the ledger.
"""

import hashlib
import os
import pickle
import random
import sys
from collections.abc import Callable, Sequence
from functools import cached_property
from types import FrameType
from typing import Any

import numpy as np
import torch


def derive_round_key(program_seed: int, round_number: int, attempt: int) -> bytes:
    """The key depends on no earlier round, so a restarted program continues with new streams."""
    return hashlib.blake2b(f"{program_seed} {round_number} {attempt}".encode(), digest_size=16).digest()


def derive_seed(key: bytes, stream_id: int) -> int:
    return int.from_bytes(hashlib.blake2b(key + stream_id.to_bytes(8), digest_size=8).digest())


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


def seed_generators(seed: int, generators: Sequence[Any] = ()) -> None:
    """Seed `generators` and the global generators of PyTorch, NumPy and Python."""
    for index, generator in enumerate([torch.default_generator, np.random, random, *generators]):
        value = (seed + index) % 2**32
        if isinstance(generator, torch.Generator):
            generator.manual_seed(value)
        elif isinstance(generator, np.random.Generator):
            generator.bit_generator.state = type(generator.bit_generator)(value).state
        else:
            generator.seed(value)


class BatchStreams:
    """The streams of the patients in a batch's first slots."""

    def __init__(self, key: bytes, stream_ids: Sequence[int]) -> None:
        self._key, self._stream_ids = key, stream_ids

    @cached_property
    def _generators(self) -> list[np.random.SFC64]:
        return [np.random.SFC64(derive_seed(self._key, stream_id)) for stream_id in self._stream_ids]

    def draw_mask(self, batch_size: int, slot_length: int, drop_probability: float) -> torch.Tensor:
        """Return a dropout mask with mean 1 and dimensions (slot, value). It is zero in the padding slots."""
        if drop_probability >= 1:
            return torch.zeros(batch_size, slot_length)
        is_kept, threshold = np.zeros((batch_size, slot_length), np.bool_), np.uint16(drop_probability * 2**16)
        for generator, slot in zip(self._generators, is_kept, strict=False):
            values = generator.random_raw((slot_length + 3) // 4).view(np.uint16)[:slot_length]
            np.greater_equal(values, threshold, out=slot)
        return torch.from_numpy(is_kept * np.float32(1 / (1 - drop_probability)))
