"""Calls an object's methods either in this process or in forked copies of it.

Threads do not scale here: a batch makes thousands of short PyTorch calls, and each one releases and reacquires the
global interpreter lock (journal/python-trainer.md).
"""

import multiprocessing
import os
import pickle
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection, wait
from typing import Any, Generic, TypeVar

import torch

from pomona._randomness import global_generator_lock

_Worker = TypeVar("_Worker")
_Result = TypeVar("_Result")

_PARENT_POLL_SECONDS = 0.2


@contextmanager
def use_one_thread() -> Iterator[None]:
    """Disable PyTorch's intra-op parallelism in the calling thread."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)


class WorkerPool(Generic[_Worker]):
    """Runs tasks, which are picklable functions of a worker. Without processes, `worker` itself runs them.

    Each process has at most one task outstanding, so neither end of a pipe can block the other. The caller must exhaust
    each returned iterator, or call `stop_processes`, before it submits more tasks.
    """

    def __init__(self, worker: _Worker) -> None:
        self._worker = worker
        self._processes: dict[Any, Any] = {}  # By the parent's end of each one's pipe.

    @property
    def process_count(self) -> int:
        return len(self._processes)

    def start_processes(self, count: int) -> None:
        context = multiprocessing.get_context("fork")
        # A child inherits the lock as its own, rather than as that of a thread which it does not have.
        with global_generator_lock, use_one_thread():
            for _ in range(count):
                parent_end, child_end = context.Pipe()
                process = context.Process(target=self._serve_tasks, args=(child_end, os.getpid()), daemon=True)
                process.start()
                child_end.close()
                self._processes[parent_end] = process

    def stop_processes(self) -> None:
        while self._processes:
            connection, process = self._processes.popitem()
            process.kill()
            process.join()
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
            yield self._receive_result(connection)

    def run_tasks(self, tasks: Iterable[Callable[[_Worker], _Result]]) -> Iterator[_Result]:
        """Run each task on one worker, and yield the results in any order."""
        if not self._processes:
            yield from (task(self._worker) for task in tasks)
            return
        idle, busy = list(self._processes), []
        for task in tasks:
            message = pickle.dumps(task, pickle.HIGHEST_PROTOCOL)
            if idle:
                busy.append(connection := idle.pop())
            else:
                yield self._receive_result(connection := wait(busy)[0])
            self._send_message(connection, message)
        yield from map(self._receive_result, busy)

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
            (process := self._processes[connection]).join()
            raise ChildProcessError(
                f"a worker process exited with code {process.exitcode}: if it ran out of memory, lower OMP_NUM_THREADS"
            ) from None

    def _serve_tasks(self, connection: Connection, parent_id: int) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        threading.Thread(target=_exit_after_parent, args=(parent_id,), daemon=True).start()
        while True:
            result = pickle.loads(connection.recv_bytes())(self._worker)
            connection.send_bytes(pickle.dumps(result, pickle.HIGHEST_PROTOCOL))


def _exit_after_parent(parent_id: int) -> None:
    """A worker holds patients' records, so it must not outlive a parent that is killed."""
    while os.getppid() == parent_id:
        time.sleep(_PARENT_POLL_SECONDS)
    os._exit(1)
