"""One core's part of a round."""

import signal
import threading
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from pomona._processes import use_one_thread
from pomona._randomness import BatchStreams, derive_seed
from pomona._replica import RestorationError
from pomona._rows import Rows
from pomona._sequential import SequentialRunner
from pomona._time_limit import PatientLimit
from pomona._totals import INVALID_LABEL_CAUSE, NON_FINITE_CAUSE, Total
from pomona._vectorized import BatchFormat, BatchRunner
from pomona._watchdog import Watchdog


class TableRows(NamedTuple):
    """Rows of a table that the worker already has, which saves sending them to its process."""

    table_id: int
    row_indexes: NDArray[np.intp]


@dataclass
class Outcome:
    # The number of patients who count as zero, by cause. An exception's message could quote a record, so the cause is
    # only its type.
    zeroed_counts: Counter[str] = field(default_factory=Counter)
    truncated_count: int = 0
    # The number of patients who are computed alone because their layout is not that of `example_item`.
    atypical_count: int = 0
    # The values that are in no worker's final total: evaluated rows, and the sums of processes that have exited.
    partial_totals: list[NDArray[Any]] = field(default_factory=list)
    # The number of patients with `PatientResult.is_loss_split`.
    split_loss_count: int = 0

    @property
    def has_exception(self) -> bool:
        return bool(self.zeroed_counts.keys() - {NON_FINITE_CAUSE, INVALID_LABEL_CAUSE})

    def add_outcome(self, other: "Outcome") -> None:
        self.zeroed_counts += other.zeroed_counts
        self.truncated_count += other.truncated_count
        self.atypical_count += other.atypical_count
        self.split_loss_count += other.split_loss_count
        self.partial_totals += other.partial_totals


def create_exit_outcome(cause: type[Exception], shared_total: NDArray[np.float64]) -> Outcome:
    """Return the outcome of a patient's call during which the process has ended."""
    return Outcome(Counter([cause.__name__]), partial_totals=[shared_total.copy()] if shared_total.size else [])


def is_patient_failure(error: BaseException, is_worker_process: bool) -> bool:
    """SystemExit and the like count too, unless a signal handler may have raised `error` to end the program."""
    if isinstance(error, Exception) or is_worker_process or threading.current_thread() is not threading.main_thread():
        return True
    handlers = map(signal.getsignal, signal.valid_signals())
    has_handler = any(callable(item) and item is not signal.default_int_handler for item in handlers)
    return not has_handler and not isinstance(error, KeyboardInterrupt)


@dataclass
class RoundWorker:
    """Accumulates patients from `start_round` until `finish_round`."""

    sequential: SequentialRunner
    vectorized: BatchRunner | None
    patient_limit: PatientLimit
    create_total: Callable[[], Total]
    # By id, which a fork preserves.
    tables: dict[int, Rows]
    watchdog: Watchdog = field(default_factory=Watchdog)

    def start_round(self, weights: dict[str, NDArray[np.float32]], key: bytes) -> None:
        # The copies have the memory alignment of the weights that the batch formats were checked with.
        self._weights = {name: torch.tensor(values) for name, values in weights.items()}
        self._key, self._total, self._has_sequential_weights = key, self.create_total(), False
        if self.watchdog.shared_state is not None:
            self._total.use_shared_buffer(self.watchdog.shared_state.total)

    def finish_round(self) -> NDArray[Any]:
        self.sequential.replica.release_weights()
        return self._total.get_values()

    def add_batch(
        self,
        batch_format: BatchFormat,
        ledger_indexes: list[int],
        slot_counts: list[int],
        rows: Rows | TableRows,
        is_omitted: NDArray[np.bool_] | None = None,
        is_excluded: NDArray[np.bool_] | None = None,
    ) -> Outcome:
        """No record makes a batch raise, so its time does not depend on how many of its patients fail.

        Any other error, such as a lack of memory, ends the round: the loop would give these patients other dropout
        masks and other rounding, and its time was not planned for.
        """
        assert self.vectorized is not None
        streams = BatchStreams(self._key, ledger_indexes, slot_counts)
        # The format was checked with one intra-op thread.
        with use_one_thread():
            result = self.vectorized.run_batch(
                batch_format, self._weights, self._resolve_rows(rows), slot_counts, streams, is_omitted, is_excluded
            )
            counts = Counter({self._total.zeroing_cause: self._total.add_batch(ledger_indexes, result)})
        return Outcome(counts + Counter(result.failure_counts), partial_totals=self._total.take_unshared_values())

    def add_patient(
        self, ledger_index: int, row_count: int, parts: Sequence[Rows | TableRows], load_seconds: float
    ) -> Outcome:
        """`parts` has the first of the patient's `row_count` rows, which took `load_seconds` to read."""
        if not self._has_sequential_weights:
            self.sequential.replica.set_weights(self._weights)
            self._has_sequential_weights = True
        try:
            rows, seed = [self._resolve_rows(part) for part in parts], derive_seed(self._key, ledger_index)
            with self.watchdog.limit_call(
                self.patient_limit.max_seconds, partial(self._create_last_outcome, TimeoutError)
            ):
                limit = self.patient_limit.deduct_load_time(load_seconds, row_count)
                result, used_row_count = limit.run_patient(self.sequential, rows, seed)
            zeroed_count = self._total.add_patient(ledger_index, result)
        except RestorationError:
            self.watchdog.exit_process(partial(self._create_last_outcome, RestorationError))
            raise
        except BaseException as error:
            if not is_patient_failure(error, self.watchdog.shared_state is not None):
                raise
            # Ending the round would show the operator, without noise, that such a patient was sampled.
            return Outcome(zeroed_counts=Counter([type(error).__name__]))
        counts = Counter({self._total.zeroing_cause: zeroed_count})
        return Outcome(
            counts,
            int(used_row_count < row_count),
            partial_totals=self._total.take_unshared_values(),
            split_loss_count=int(result.is_loss_split),
        )

    def _create_last_outcome(self, cause: type[Exception]) -> Outcome:
        return Outcome(Counter([cause.__name__]), partial_totals=[self._total.get_values()])

    def _resolve_rows(self, rows: Rows | TableRows) -> Rows:
        if isinstance(rows, Rows):
            return rows
        return self.tables[rows.table_id].select_rows(torch.from_numpy(rows.row_indexes))
