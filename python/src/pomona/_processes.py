"""Calls an object's methods either in this process or in forked copies of it.

Threads do not scale here: a batch makes thousands of short PyTorch calls, and each one releases and reacquires the
global interpreter lock (journal/python-trainer.md).
"""

import multiprocessing
import os
import pickle
import signal
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection, wait
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray

from pomona._randomness import global_generator_lock
from pomona._unsharing import unshare_file_offsets, unshare_memory
from pomona._watchdog import POLL_SECONDS, CallTimer, LastResult, SharedState, Watchdog

_Worker = TypeVar("_Worker")
_Result = TypeVar("_Result")


@contextmanager
def use_one_thread() -> Iterator[None]:
    """Disable PyTorch's intra-op parallelism in the calling thread."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)


class _Child(NamedTuple):
    process: Any
    shared_state: SharedState
    timer: CallTimer

    def kill_if_late(self) -> bool:
        """Kill the process if its call has outlasted the timeout, and return whether it did."""
        if not self.timer.poll_timeout():
            return False
        # The process may have exited, and the start of any other one then reaps it.
        with suppress(ProcessLookupError, ChildProcessError):
            if self.process.is_alive():
                # Stopping ends any wait for a processor, and keeps the kill from interrupting an addition to the total.
                os.kill(self.process.pid, signal.SIGSTOP)
                os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                is_late = self.timer.is_late()
                os.kill(self.process.pid, signal.SIGKILL if is_late else signal.SIGCONT)
                return is_late
        return self.timer.is_late()


class WorkerPool(Generic[_Worker]):
    """Runs tasks, which are picklable functions of a worker. Without processes, `worker` itself runs them.

    Each process has at most one task outstanding, so neither end of a pipe can block the other. The caller must exhaust
    each returned iterator, or call `stop_processes`, before it submits more tasks.
    """

    def __init__(
        self,
        worker: _Worker,
        watchdog: Watchdog | None = None,
        iterate_state: Callable[[], Iterable[Any]] = tuple,
        total_length: int = 0,
    ) -> None:
        """`iterate_state` returns the objects that tasks may modify, which no process may share with another.

        `total_length` is the length of each process's `SharedState.total`.
        """
        self._total_length = total_length
        self._worker, self._watchdog, self._iterate_state = worker, watchdog or Watchdog(), iterate_state
        self._processes: dict[Any, _Child] = {}  # By the parent's end of each one's pipe.

    @property
    def process_count(self) -> int:
        return len(self._processes)

    def start_processes(self, count: int) -> None:
        for _ in range(count):
            self._start_process()

    def stop_processes(self) -> None:
        for connection in list(self._processes):
            self._stop_process(connection)

    def _start_process(self) -> Any:
        context = multiprocessing.get_context("fork")
        shared_state = SharedState(self._total_length)
        # A child inherits the lock as its own, rather than as that of a thread which it does not have.
        with global_generator_lock, use_one_thread():
            parent_end, child_end = context.Pipe()
            arguments = child_end, os.getpid(), shared_state
            process = context.Process(target=self._serve_tasks, args=arguments, daemon=True)
            process.start()
            child_end.close()
        self._processes[parent_end] = _Child(process, shared_state, CallTimer(process.pid or 0, shared_state))
        return parent_end

    def _stop_process(self, connection: Any) -> None:
        (child := self._processes.pop(connection)).process.kill()
        child.process.join()
        child.shared_state.release_memory()
        connection.close()

    def broadcast_task(
        self, task: Callable[[_Worker], _Result], timeout_seconds: float | None = None
    ) -> Iterator[_Result]:
        """Yield the result of `task` from each worker."""
        if not self._processes:
            yield task(self._worker)
            return
        message = pickle.dumps(task, pickle.HIGHEST_PROTOCOL)
        for connection in self._processes:
            self._send_message(connection, message)
        for connection in self._processes:
            if not connection.poll(timeout_seconds):
                raise TimeoutError(f"a worker process did not answer within {timeout_seconds} s")
            if isinstance(result := self._receive_result(connection), LastResult):
                raise ChildProcessError("a worker process blocked, or left state that cannot be restored")
            yield result

    def run_tasks(
        self,
        tasks: Iterable[Callable[[_Worker], _Result]],
        start_task: Callable[[_Worker], None],
        create_exit_result: Callable[[type[Exception], NDArray[np.float64]], _Result],
    ) -> Iterator[_Result]:
        """Run each task on one worker, and yield the results in any order.

        A process that ends during a call is replaced by a new one, which first runs `start_task`. If it has sent no
        result, `create_exit_result` receives the cause and its shared total.
        """
        if not self._processes:
            yield from (task(self._worker) for task in tasks)
            return
        idle: list[Any] = list(self._processes)
        busy: list[Any] = []

        def receive_next_result() -> tuple[Any, Any]:
            while True:
                for connection in busy:
                    if (child := self._processes[connection]).kill_if_late():
                        return connection, LastResult(create_exit_result(TimeoutError, child.shared_state.total))
                for connection in wait(busy, POLL_SECONDS):
                    try:
                        return connection, self._receive_result(connection)
                    except ChildProcessError:
                        if (shared_state := self._processes[connection].shared_state).get_call_number() == 0:
                            raise
                        return connection, LastResult(create_exit_result(ChildProcessError, shared_state.total))

        def wait_for_result() -> Any:
            connection, result = receive_next_result()
            busy.remove(connection)
            if isinstance(result, LastResult):
                self._stop_process(connection)
                connection, result = self._start_process(), result.value
                self._send_message(connection, pickle.dumps(start_task, pickle.HIGHEST_PROTOCOL))
                self._receive_result(connection)
            idle.append(connection)
            return result

        for task in tasks:
            message = pickle.dumps(task, pickle.HIGHEST_PROTOCOL)
            if not idle:
                yield wait_for_result()
            busy.append(idle.pop())
            self._send_message(busy[-1], message)
        while busy:
            yield wait_for_result()

    def _send_message(self, connection: Any, message: bytes) -> None:
        with self._report_exit(connection):
            connection.send_bytes(message)

    def _receive_result(self, connection: Any) -> Any:
        with self._report_exit(connection):
            return pickle.loads(connection.recv_bytes())

    @contextmanager
    def _report_exit(self, connection: Any) -> Iterator[None]:
        try:
            yield
        except (EOFError, ConnectionError):
            (process := self._processes[connection].process).join()
            raise ChildProcessError(
                f"a worker process exited with code {process.exitcode}: if it ran out of memory, lower OMP_NUM_THREADS"
            ) from None

    def _serve_tasks(self, connection: Connection, parent_id: int, shared_state: SharedState) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        torch.set_num_threads(1)  # An OpenMP runtime may reset its thread count in a forked process.
        unshare_file_offsets()
        unshare_memory(self._iterate_state())
        self._watchdog.start_thread(connection, parent_id, shared_state)
        while True:
            result = pickle.loads(connection.recv_bytes())(self._worker)
            connection.send_bytes(pickle.dumps(result, pickle.HIGHEST_PROTOCOL))
