"""Ends a worker process whose call blocks, or whose parent has exited.

No exception is safe at an arbitrary point of the caller's code. So a thread sends the worker's last result and exits
the process, which discards the call together with any state that it has changed.

The thread cannot run while a call holds the interpreter lock. A CPU timer's signal handler then does the same, if the
call checks for signals, as a regular expression does.
"""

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

_POLL_SECONDS = 0.02


class LastResult(NamedTuple):
    """The result of a task after which the process has exited."""

    value: Any


class _Call(NamedTuple):
    timeout_seconds: float
    create_result: Callable[[], object]
    initial_cpu_seconds: float


class Watchdog:
    """It has no effect until a worker process calls `start_thread`."""

    def __init__(self) -> None:
        self._connection: Connection | None = None
        self._lock = threading.RLock()  # Guards _call, and is held while the last result is sent.
        self._call: _Call | None = None

    def start_thread(self, connection: Connection, parent_id: int) -> None:
        self._connection = connection
        signal.signal(signal.SIGVTALRM, self._check_cpu_time)
        threading.Thread(target=self._monitor_process, args=(parent_id,), daemon=True).start()

    @contextmanager
    def limit_call(self, timeout_seconds: float, create_result: Callable[[], object]) -> Iterator[None]:
        """Exit with the result of `create_result` if the block outlasts `timeout_seconds`."""
        self._call = _Call(timeout_seconds, create_result, time.thread_time())
        self._set_cpu_timer(timeout_seconds)
        try:
            yield
        finally:
            with self._lock:
                self._call = None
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
            signal.setitimer(signal.ITIMER_VIRTUAL, seconds, _POLL_SECONDS)

    def _check_cpu_time(self, *_: object) -> None:
        """The timer also counts the time of other threads, so it can expire early."""
        with self._lock:
            if (call := self._call) and time.thread_time() - call.initial_cpu_seconds > call.timeout_seconds:
                self._call = None  # The next signal may interrupt this handler.
                # Another thread does not have the interrupted call's PyTorch modes.
                (thread := threading.Thread(target=self.exit_process, args=(call.create_result,))).start()
                thread.join()

    def _monitor_process(self, parent_id: int) -> None:
        """A call's time excludes suspensions and waits for a processor, which no patient causes."""
        timed_call, seconds, initial_wait_seconds = None, 0.0, 0.0
        # A worker holds patients' records, so it must not outlive a parent that is killed.
        while os.getppid() == parent_id:
            start_time = time.monotonic()
            time.sleep(_POLL_SECONDS)
            with self._lock:
                if (call := self._call) is None:
                    continue
                if call is not timed_call:
                    timed_call, seconds, initial_wait_seconds = call, 0, _read_processor_wait_seconds()
                    continue
                seconds += min(time.monotonic() - start_time, 2 * _POLL_SECONDS)
                if seconds - (_read_processor_wait_seconds() - initial_wait_seconds) > call.timeout_seconds:
                    self.exit_process(call.create_result)
        os._exit(1)


def _read_processor_wait_seconds() -> float:
    """Return the time that the main thread has spent in a run queue, or 0 if the kernel does not report it."""
    with suppress(OSError):
        return int(Path("/proc/self/schedstat").read_bytes().split()[1]) / 1e9
    return 0
