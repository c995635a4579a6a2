"""Ends a worker process whose call blocks, or whose parent has exited.

No exception is safe at an arbitrary point of the caller's code. So a thread sends the worker's last result and exits
the process, which discards the call together with any state that it has changed.

The thread cannot run while a call holds the interpreter lock. A CPU timer's signal handler then does the same, if the
call checks for signals, as a regular expression does. Otherwise the parent kills the process, and reads its total from
shared memory, as it does if the call itself ends the process.
"""

import mmap
import os
import pickle
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

POLL_SECONDS = 0.02
# The total then has the alignment of PyTorch's allocations.
_HEADER_BYTES = 64


class LastResult(NamedTuple):
    """The result of a task after which the process has exited."""

    value: Any


class _Call(NamedTuple):
    timeout_seconds: float
    create_result: Callable[[], object]
    initial_cpu_seconds: float


class SharedState:
    """Memory that one worker process writes and its parent reads. `total` does not change during a call."""

    def __init__(self, total_length: int) -> None:
        self._memory = mmap.mmap(-1, _HEADER_BYTES + 8 * total_length)
        self._header = np.frombuffer(self._memory, np.float64, 2)
        self.total = np.frombuffer(self._memory, np.float64)[_HEADER_BYTES // 8 :]
        self._call_count = 0

    def release_memory(self) -> None:
        """Free the pages, which the processes that were forked later still map."""
        with suppress(OSError):  # Some sandboxes lack MADV_REMOVE.
            self._memory.madvise(mmap.MADV_REMOVE)

    def start_call(self, timeout_seconds: float) -> None:
        self._call_count += 1
        self._header[1] = timeout_seconds
        self._header[0] = self._call_count

    def finish_call(self) -> None:
        self._header[0] = 0

    def get_call_number(self) -> int:
        """Return 0 between calls."""
        return int(self._header[0])

    def get_timeout_seconds(self) -> float:
        return float(self._header[1])


class CallTimer:
    """Times a process's calls, without suspensions and waits for a processor, which no patient causes."""

    def __init__(self, process_id: int, shared_state: SharedState) -> None:
        self._directory, self._shared_state = Path(f"/proc/{process_id}"), shared_state
        self.call_number, self._poll_time, self._seconds, self._initial_wait_seconds = 0, 0.0, 0.0, 0.0

    def poll_timeout(self) -> bool:
        """Return whether the current call has outlasted its timeout."""
        if (seconds := time.monotonic() - self._poll_time) < POLL_SECONDS / 2:
            return False
        self._poll_time += seconds
        if (call_number := self._shared_state.get_call_number()) != self.call_number or call_number == 0:
            self.call_number, self._seconds, self._initial_wait_seconds = call_number, 0, self._read_wait_seconds()
            return False
        if not self._is_suspended():
            self._seconds += min(seconds, 2 * POLL_SECONDS)
        return self.is_late()

    def is_late(self) -> bool:
        """The kernel reports a wait for a processor only once it has ended."""
        wait_seconds = self._read_wait_seconds() - self._initial_wait_seconds
        is_in_call = self._shared_state.get_call_number() == self.call_number
        return is_in_call and self._seconds - wait_seconds > self._shared_state.get_timeout_seconds()

    def _is_suspended(self) -> bool:
        with suppress(OSError):
            return (self._directory / "stat").read_bytes().rpartition(b")")[2].split()[0] in (b"T", b"t")
        return False

    def _read_wait_seconds(self) -> float:
        """Return the time that the main thread has spent in a run queue, or 0 if the kernel does not report it."""
        with suppress(OSError):
            return int((self._directory / "schedstat").read_bytes().split()[1]) / 1e9
        return 0


class Watchdog:
    """It has no effect until a worker process calls `start_thread`."""

    def __init__(self) -> None:
        self._connection: Connection | None = None
        self._lock = threading.RLock()  # Guards _call, and is held while the last result is sent.
        self._call: _Call | None = None
        self.shared_state: SharedState | None = None

    def start_thread(self, connection: Connection, parent_id: int, shared_state: SharedState) -> None:
        self._connection, self.shared_state = connection, shared_state
        signal.signal(signal.SIGVTALRM, self._check_cpu_time)
        timer = CallTimer(os.getpid(), shared_state)
        threading.Thread(target=self._monitor_process, args=(parent_id, timer), daemon=True).start()

    @contextmanager
    def limit_call(self, timeout_seconds: float, create_result: Callable[[], object]) -> Iterator[None]:
        """Exit with the result of `create_result` if the block outlasts `timeout_seconds`."""
        self._call = _Call(timeout_seconds, create_result, time.thread_time())
        self._set_cpu_timer(timeout_seconds)
        if self.shared_state is not None:
            self.shared_state.start_call(timeout_seconds)
        try:
            yield
        finally:
            with self._lock:
                self._call = None
                if self.shared_state is not None:
                    self.shared_state.finish_call()
            self._set_cpu_timer(0)

    def exit_process(self, create_result: Callable[[], object]) -> None:
        """Return only if this is not a worker process."""
        if self._connection is not None:
            try:
                self._connection.send_bytes(pickle.dumps(LastResult(create_result()), pickle.HIGHEST_PROTOCOL))
            finally:
                os._exit(1)

    def _set_cpu_timer(self, seconds: float) -> None:
        if self._connection is not None:
            signal.setitimer(signal.ITIMER_VIRTUAL, seconds, POLL_SECONDS)

    def _check_cpu_time(self, *_: object) -> None:
        """The timer also counts the time of other threads, so it can expire early."""
        with self._lock:
            if (call := self._call) and time.thread_time() - call.initial_cpu_seconds > call.timeout_seconds:
                self._call = None  # The next signal may interrupt this handler.
                # Another thread does not have the interrupted call's PyTorch modes.
                (thread := threading.Thread(target=self.exit_process, args=(call.create_result,))).start()
                thread.join()

    def _monitor_process(self, parent_id: int, timer: CallTimer) -> None:
        # A worker holds patients' records, so it must not outlive a parent that is killed.
        while os.getppid() == parent_id:
            time.sleep(POLL_SECONDS)
            with self._lock:
                if (call := self._call) is not None and timer.poll_timeout():
                    self.exit_process(call.create_result)
        os._exit(1)
