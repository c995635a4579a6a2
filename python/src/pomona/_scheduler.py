"""Distributes a round's tasks to the workers, and reports which patients have finished.

No timer here omits a patient: the agent alone decides what an unfinished one means. A slow call only stops counting
toward the number of workers, and is suspended while the others need every core, so that they do not wait for it.
"""

import math
import os
import signal
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from multiprocessing.connection import wait
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from pomona._patients import Indexes
from pomona._processes import Channel, WorkerPool
from pomona._worker import Outcome, Task, create_outcome

# A call for one patient is slow once it has taken this share of the round's time.
_SLOW_CALL_SHARE = 1 / 16
# The bound on the additional workers, which is one on memory.
_MAX_SLOW_CALL_COUNT = 4
# A round that is still running after this share of its time reports its progress, so that the agent can tell the
# hospital how much time it lacks.
_PROGRESS_REPORT_SHARE = 0.9
# A slow call delays the retry of an attempt that has ended by at most this long.
_END_POLL_SECONDS = 0.05


class Assignment(NamedTuple):
    task: Task
    # The patients' indexes in the round's list.
    round_indexes: Indexes
    is_retry: bool = False


class Report(NamedTuple):
    """The patients who have finished since the previous report."""

    round_indexes: Indexes
    outcome: Outcome
    # The concatenated sums of the sampled patients' clipped gradients.
    clipped_sum: NDArray[np.float64]


class RoundScheduler:
    def __init__(self, pool: WorkerPool, core_count: int, total_length: int, assignments: Sequence[Assignment]) -> None:
        self._pool, self._core_count, self._total_length = pool, core_count, total_length
        self._queue, self._idle = deque(assignments), list(pool.workers)
        # Each busy worker's assignment, and the time at which it becomes slow.
        self._running: dict[Channel, tuple[Assignment, float]] = {}
        # The unreported results, by the worker whose total has their gradients. It may have exited.
        self._finished: dict[Channel, list[tuple[Assignment, Outcome]]] = defaultdict(list)
        # Such a worker may hold its total's lock, or have sent a part of its result.
        self._suspended: set[Channel] = set()

    def run_tasks(self, deadline: float, has_ended: Callable[[], bool]) -> Iterator[Report]:
        """Yield a report whenever no call but a slow one remains, until `deadline` or `has_ended()`.

        Then call `stop_tasks`.
        """
        window_seconds = deadline - (start_time := time.monotonic())
        progress_time = start_time + _PROGRESS_REPORT_SHARE * window_seconds
        poll_time = start_time + _END_POLL_SECONDS
        while (self._queue or self._running or self._finished) and (now := time.monotonic()) < deadline:
            slow_times = [slow_time for _, slow_time in self._running.values() if slow_time > now]
            has_capacity = len(self._running) < self._core_count + _MAX_SLOW_CALL_COUNT
            if now >= poll_time:
                if has_ended():
                    return
                poll_time = time.monotonic() + _END_POLL_SECONDS
            elif self._queue and len(slow_times) < self._core_count and has_capacity:
                self._start_task(self._queue.popleft(), _SLOW_CALL_SHARE * window_seconds)
            elif self._finished and not slow_times:
                yield from self._create_report()
            elif now >= progress_time:
                progress_time = math.inf
                yield from self._create_report()
            else:
                slow_workers = {worker for worker, (_, slow_time) in self._running.items() if slow_time <= now}
                self._set_suspended_workers(slow_workers if len(slow_times) >= self._core_count else set())
                workers = {worker.connection: worker for worker in self._running}
                wake_time = min(deadline, progress_time, poll_time, *slow_times)
                for connection in wait(workers, wake_time - now):
                    self._receive_result(workers[connection])  # type: ignore[index]

    def stop_tasks(self) -> None:
        """Stop every worker that is busy or has an unreported total, and those beyond the number of cores."""
        reusable = [worker for worker in self._idle if worker not in self._finished][: self._core_count]
        for worker in self._pool.workers.keys() - reusable:
            self._pool.stop_worker(worker)

    def _set_suspended_workers(self, workers: set[Channel]) -> None:
        """A lower priority could not be raised again, and other programs would then starve a call that is only long."""
        for worker in workers ^ self._suspended:
            os.kill(self._pool.workers[worker], signal.SIGSTOP if worker in workers else signal.SIGCONT)
        self._suspended = workers

    def _start_task(self, assignment: Assignment, slow_call_seconds: float) -> None:
        while self._idle and self._idle[-1].connection.poll():  # An idle worker sends nothing but its exit.
            self._pool.stop_worker(self._idle.pop())
        worker = self._idle.pop() if self._idle else self._pool.start_worker()
        with suppress(ConnectionError):  # `_receive_result` handles the worker's exit.
            worker.connection.send(assignment.task)
        slow_time = math.inf if assignment.task.batch_size else time.monotonic() + slow_call_seconds
        self._running[worker] = assignment, slow_time

    def _receive_result(self, worker: Channel) -> None:
        self._set_suspended_workers(self._suspended - {worker})
        assignment = self._running.pop(worker)[0]
        try:
            outcome, is_last = worker.connection.recv()
        except (EOFError, OSError):
            self._handle_exit(worker, assignment, self._pool.stop_worker(worker))
            return
        self._finished[worker].append((assignment, outcome))
        if is_last:
            with worker.lock_total():  # The worker may still be inside `write_total`.
                pass
            self._pool.stop_worker(worker)
        else:
            self._idle.append(worker)

    def _handle_exit(self, worker: Channel, assignment: Assignment, exit_code: int) -> None:
        """A patient counts as zero only if their own call ends the process.

        SIGKILL may instead come from outside, as when another patient's call exhausts the memory, so it gets one retry.
        """
        is_own_call = not assignment.task.batch_size and not worker.is_total_damaged
        if exit_code in (-signal.SIGKILL, -signal.SIGTERM) and not assignment.is_retry:
            self._queue.append(assignment._replace(is_retry=True))
        elif is_own_call:
            self._finished[worker].append((assignment, create_outcome([ChildProcessError.__name__], [math.nan])))
        else:
            raise ChildProcessError(
                f"a worker process exited with code {exit_code}: if it ran out of memory, lower max_batch_bytes or "
                "OMP_NUM_THREADS"
            )

    def _create_report(self) -> Iterator[Report]:
        """Yield at most one report."""
        self._set_suspended_workers(set())
        clipped_sum, results = np.zeros(self._total_length), []
        for worker in list(self._finished):
            if self._take_total(worker, clipped_sum):
                results += self._finished.pop(worker)
        if results:
            round_indexes = np.concatenate([assignment.round_indexes for assignment, _ in results])
            columns = zip(*(outcome for _, outcome in results), strict=True)
            yield Report(round_indexes, Outcome(*map(np.concatenate, columns)), clipped_sum)

    def _take_total(self, worker: Channel, clipped_sum: NDArray[np.float64]) -> bool:
        """Move the worker's total to `clipped_sum`, and return True, or else queue its tasks again if it is damaged."""
        with worker.lock_total():
            is_damaged, has_message = worker.is_total_damaged, worker in self._running and worker.connection.poll()
            if not is_damaged and not has_message:
                clipped_sum += worker.total
                worker.total.fill(0)
                return True
        if has_message:
            self._receive_result(worker)
            return self._take_total(worker, clipped_sum)
        self._queue.extend(assignment for assignment, _ in self._finished.pop(worker))
        return False
