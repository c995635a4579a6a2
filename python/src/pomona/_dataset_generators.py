"""Seeds a dataset's own random generators for one patient.

A dataset may have a generator for each item, so a generator's position depends on the other patients. Its seed depends
instead on the attribute that holds it, and on its rank among the generators with that attribute that the patient uses.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from random import SystemRandom
from typing import Any, TypeVar

import numpy as np
import torch

from pomona._randomness import derive_seed, seed_generator, seed_generators

_Result = TypeVar("_Result")


class DatasetGenerators:
    def __init__(self, generators: Sequence[tuple[str, Any]]) -> None:
        """`generators` is a result of `find_generators`."""
        self._groups: dict[bytes, list[Any]] = defaultdict(list)
        for name, generator in generators:
            self._groups[name.encode()].append(generator)
        self.max_read_count = 2 if any(len(group) > 1 for group in self._groups.values()) else 1

    def read_with_seed(self, read_items: Callable[[], _Result], seed: int) -> _Result:
        """Call `read_items` a second time if the first call used several generators that had the same seed."""
        with seed_generators(seed):
            self._seed_groups(self._groups, seed)
            groups = {name: group for name, group in self._groups.items() if len(group) > 1}
            initial_states = {name: _get_state(group[0]) for name, group in groups.items()}
            result = read_items()
            used = {
                name: [item for item in group if _get_state(item) != initial_states[name]]
                for name, group in groups.items()
            }
        if all(len(group) <= 1 for group in used.values()):
            return result
        with seed_generators(seed):
            # Unused generators still have their initial state, and the timing of a round seeds them only once.
            self._seed_groups([name for name in self._groups if name not in used], seed)
            for name, group in used.items():
                for rank, generator in enumerate(group, 1):
                    seed_generator(generator, derive_seed(seed.to_bytes(8) + name, rank))
            return read_items()

    def _seed_groups(self, names: Iterable[bytes], seed: int) -> None:
        for name in names:
            group_seed = derive_seed(seed.to_bytes(8) + name, 0)
            for generator in self._groups[name]:
                seed_generator(generator, group_seed)


def _get_state(generator: Any) -> object:
    """Return a value that supports ==, and that each draw changes."""
    if isinstance(generator, torch.Generator):
        return generator.get_state().numpy().tobytes()
    if isinstance(generator, np.random.Generator):
        return _convert_arrays(generator.bit_generator.state)
    if isinstance(generator, np.random.RandomState):
        return _convert_arrays(generator.get_state(legacy=False))
    return None if isinstance(generator, SystemRandom) else generator.getstate()


def _convert_arrays(state: Any) -> object:
    if isinstance(state, dict):
        return list(map(_convert_arrays, state.values()))
    return state.tobytes() if isinstance(state, np.ndarray) else state
