"""Bounds the time and the memory that one patient adds to a round.

A round that one patient makes late loses every patient's gradient. A running PyTorch operator cannot be interrupted, so
a patient who is much larger than a typical one is first computed on a prefix of their data. That gives the time for the
next, larger prefix.
"""

import math
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from pomona._rows import Layout, Rows
from pomona._sequential import PatientResult, SequentialRunner
from pomona._study import Patient

# Up to this factor, time is extrapolated linearly. Beyond it, quadratically, as for attention between rows.
_MAX_LINEAR_GROWTH = 8
_MIN_GROWTH = 1.5
# Reading leaves this multiple of a patient's expected time for computing.
_RESERVE_FACTOR = 4


class _Prefix(NamedTuple):
    parts: list[Rows]
    has_cropped_row: bool


class PatientLimit(NamedTuple):
    """Sizes are in rows of `typical_layout`. A row's cost is the square of its size, as for attention within it."""

    load_seconds: float
    compute_seconds: float
    max_size: float
    typical_layout: Layout
    typical_row_count: int
    typical_seconds: float
    has_secret_sample: bool

    @property
    def max_seconds(self) -> float:
        """The read that is in progress after `load_seconds` still finishes."""
        return 2 * self.load_seconds + self.compute_seconds

    def get_load_timeout(self, row_count: int) -> float:
        """Reading may use the part of `compute_seconds` that `row_count` typical rows do not need."""
        return self.load_seconds + self.compute_seconds - self._get_reserved_seconds(row_count)

    def deduct_load_time(self, elapsed_seconds: float, row_count: int) -> "PatientLimit":
        remaining_seconds = max(self.max_seconds - elapsed_seconds, self._get_reserved_seconds(row_count))
        return self._replace(compute_seconds=min(remaining_seconds, self.compute_seconds))

    def _get_reserved_seconds(self, row_count: int) -> float:
        if self.has_secret_sample:  # Longer reads would raise the variance of a charged round's time above its margin.
            return self.compute_seconds
        expected_seconds = self.typical_seconds * max(row_count / self.typical_row_count, 1)
        return min(max(_RESERVE_FACTOR * expected_seconds, self.load_seconds), self.compute_seconds)

    def select_row_indexes(self, patient: Patient) -> NDArray[np.intp]:
        return patient.row_indexes[: int(self.max_size)]

    def run_patient(self, runner: SequentialRunner, parts: Sequence[Rows], seed: int) -> tuple[PatientResult, int]:
        """Return the result for as many of the patient's first rows as fit, and their number.

        Raises:
            TimeoutError: Not even the first row fits.
        """
        deadline = time.monotonic() + self.compute_seconds
        # The model's stream must differ from the dataset's, which uses the low 32 bits.
        model_seed = seed >> 32
        cost, seconds = float(self.typical_row_count), self.typical_seconds
        result, row_count, is_first = None, 0, True
        while True:
            start_time = time.monotonic()
            time_ratio = max(deadline - start_time, 0) / (2 * seconds)
            growth = min(time_ratio, max(math.sqrt(time_ratio), _MAX_LINEAR_GROWTH))
            if not is_first and (growth < _MIN_GROWTH or cost > self.max_size**2):
                break
            timeout_seconds = self.compute_seconds if is_first else deadline - start_time
            cost, is_first = cost * max(growth, 1), False
            prefix = self._select_prefix(parts, cost)
            try:
                trial = runner.run_patient(prefix.parts, model_seed, timeout_seconds)
            except TimeoutError:
                break
            seconds = time.monotonic() - start_time
            if not prefix.has_cropped_row:
                result, row_count = trial, _count_rows(prefix.parts)
                if row_count == _count_rows(parts):
                    break
            elif _count_rows(whole_parts := prefix.parts[:-1]) > row_count:
                with suppress(TimeoutError):
                    result = runner.run_patient(whole_parts, model_seed, deadline - time.monotonic())
                    row_count = _count_rows(whole_parts)
        if result is None:
            raise TimeoutError("the patient exceeded the time limit")
        return result, row_count

    def _select_prefix(self, parts: Sequence[Rows], max_cost: float) -> _Prefix:
        selected: list[Rows] = []
        max_size = self.max_size
        for part in parts:
            row_size = max(part.layout.value_count / self.typical_layout.value_count, 1)
            row_count = min(part.row_count, int(max_cost / row_size**2), int(max_size / row_size))
            if row_count == 0 and row_size > 1:
                return _Prefix([*selected, self._crop_row(part, min(math.sqrt(max_cost), max_size) / row_size)], True)
            if row_count > 0:
                selected.append(part.select_rows(slice(row_count)))
            if row_count < part.row_count:
                break
            max_cost, max_size = max(max_cost - row_count * row_size**2, 0), max_size - row_count * row_size
        return _Prefix(selected, False)

    def _crop_row(self, rows: Rows, fraction: float) -> Rows:
        """Return about `fraction` of the first row, by cropping the dimensions that are larger than typical."""
        columns = []
        for column, typical_shape in zip(rows.columns, self.typical_layout.shapes, strict=True):
            pairs = list(zip(column.shape[1:], typical_shape, strict=True))
            factor = fraction ** (1 / max(sum(size > typical for size, typical in pairs), 1))
            columns.append(column[:1, *(slice(max(int(size * factor), typical)) for size, typical in pairs)])
        return Rows(rows.structure, columns)


def _count_rows(parts: Sequence[Rows]) -> int:
    return sum(part.row_count for part in parts)
