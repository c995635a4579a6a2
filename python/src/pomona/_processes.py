"""The processes that run the caller's code.

The calling process forks one template process, which checks the model and then forks a worker on each request. So the
caller's objects never change, every worker starts from the same state, and no worker inherits a lock from one of the
caller's threads. Threads would not scale instead: each short PyTorch call releases and reacquires the interpreter lock.
"""

import ctypes
import gc
import mmap
import os
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing.connection import Connection, Pipe
from multiprocessing.reduction import recv_handle, send_handle
from tempfile import TemporaryFile
from typing import Any, TypeVar, cast

import numpy as np
import torch
from numpy.typing import NDArray

from pomona._study import _logger
from pomona._unsharing import unshare_descriptors

# Held while the package uses PyTorch in the calling process, and while it forks that process. A child would otherwise
# inherit the locks of a trainer in another thread.
fork_lock = threading.RLock()

# A template that inherits a lock from another of the caller's threads is replaced, after each of these timeouts.
_START_TIMEOUTS_SECONDS = (1, 1, 2, 2, 4, 4, 8, 8, 30)
_SLOW_CHECK_SECONDS = 120
# The total then has the alignment of PyTorch's allocations.
_HEADER_BYTES = 64
_SET_PARENT_DEATH_SIGNAL = 1

_Result = TypeVar("_Result")


class Channel:
    """One end of the link between a worker and the calling process: a socket, and the worker's float64 total.

    The total is in shared memory, so that it outlasts a call that blocks or crashes. Whenever the lock is free, it is
    the sum of exactly the tasks whose results have been sent since it was last cleared.
    """

    def __init__(self, socket_descriptor: int, memory_descriptor: int) -> None:
        self.connection, self._memory_descriptor = Connection(socket_descriptor), memory_descriptor
        memory = mmap.mmap(memory_descriptor, 0)
        self._is_writing = np.frombuffer(memory, np.bool_, 1)
        self.total: NDArray[np.float64] = np.frombuffer(memory, np.float64, offset=_HEADER_BYTES)

    @property
    def is_total_damaged(self) -> bool:
        """Whether the worker has exited inside `write_total`. Only the holder of the lock may read it."""
        return bool(self._is_writing[0])

    @contextmanager
    def lock_total(self) -> Iterator[None]:
        """The kernel releases the lock if its process exits."""
        if self.connection.closed:  # The worker has been stopped.
            yield
            return
        os.lockf(self._memory_descriptor, os.F_LOCK, 0)
        try:
            yield
        finally:
            os.lockf(self._memory_descriptor, os.F_ULOCK, 0)

    @contextmanager
    def write_total(self) -> Iterator[None]:
        """The worker adds to the total, and sends that task's result, inside this block."""
        with self.lock_total():
            self._is_writing[0] = True
            yield
            self._is_writing[0] = False

    def send_result(self, result: object, is_last: bool = False) -> None:
        self.connection.send((result, is_last))

    def close(self) -> None:
        self.connection.close()
        os.close(self._memory_descriptor)


# It runs in the template, and returns a picklable value for the calling process and the main function of a worker.
Preparation = Callable[[], tuple[Any, Callable[[Channel], None]]]


class WorkerPool:
    """The thread that creates it must outlive it, because Linux ends the processes when that thread exits."""

    def __init__(self, prepare: Preparation, total_length: int) -> None:
        """Raise ValueError if `prepare` raises an exception."""
        if sys.platform != "linux":
            raise ValueError(f"the platform is {sys.platform}, and training needs Linux: use WSL or a container")
        # Each worker's process ID.
        self.workers: dict[Channel, int] = {}
        self._template_id = 0
        try:
            self._start_template(prepare, total_length)
            if not self._control.poll(_SLOW_CHECK_SECONDS):
                _logger.warning("still checking the model in a forked process, where the program's threads do not run")
            self.preparation_result, failure = self._receive_reply()
            if failure:
                raise ValueError(failure[0]) from ChildProcessError(failure[1])
        except BaseException:
            self.close()
            raise

    def _start_template(self, prepare: Preparation, total_length: int) -> None:
        for timeout_seconds in _START_TIMEOUTS_SECONDS:
            with fork_lock:
                self._control, template_end = Pipe()
                run_template = partial(_serve_template, template_end, prepare, total_length)
                self._template_id = _fork_process(template_end.fileno(), run_template)
                template_end.close()
            if self._control.poll(timeout_seconds):
                self._receive_reply()
                return
            self.close()
        raise ChildProcessError("a forked process cannot use PyTorch: stop the program's other threads from using it")

    def _receive_reply(self) -> Any:
        try:
            return self._control.recv()
        except (EOFError, ConnectionError):
            raise ChildProcessError("the process that checks the model and starts the workers has exited") from None

    def start_worker(self) -> Channel:
        self._control.send(None)
        process_id = self._receive_reply()
        channel = Channel(recv_handle(self._control), recv_handle(self._control))
        self.workers[channel] = process_id
        return channel

    def stop_worker(self, channel: Channel) -> int:
        """Return the worker's exit code, or its signal's number negated. Its total stays readable."""
        self._control.send(self.workers.pop(channel))
        channel.close()
        exit_code: int = self._receive_reply()
        return exit_code

    def close(self) -> None:
        """The workers end with the template."""
        while self.workers:
            self.workers.popitem()[0].close()
        if self._template_id:
            self._control.close()
            _stop_process(self._template_id)
            self._template_id = 0


def call_in_fork(function: Callable[[], _Result]) -> _Result:
    """Return the picklable result of `function`, or raise ChildProcessError with its exception's message.

    Whatever the call allocates or caches ends with its process, which has the state that a worker would have.
    """
    receiver, sender = Pipe(duplex=False)

    def send_result() -> None:
        try:
            sender.send((function(), None))
        except Exception as error:
            sender.send((None, str(error) or type(error).__name__))

    with receiver:
        with sender:
            process_id = _fork_process(sender.fileno(), send_result)
        try:
            result, failure = receiver.recv()
        except EOFError:
            result, failure = None, "the process that checks a batch has exited"
        finally:
            _stop_process(process_id)
    if failure:
        raise ChildProcessError(failure)
    return cast(_Result, result)


def _stop_process(process_id: int) -> int:
    # A program that ignores SIGCHLD, or waits for any child, has no process left to wait for.
    with suppress(ProcessLookupError, ChildProcessError):
        os.kill(process_id, signal.SIGKILL)
        return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    return 0


def _fork_process(socket_descriptor: int, run_child: Callable[[], None]) -> int:
    """Return the child's ID. The child holds patients' records, so it ends with its parent."""
    parent_id, exit_code = os.getpid(), 1
    for stream in sys.stdout, sys.stderr:
        with suppress(Exception):  # The child would write the buffered text again.
            stream.flush()
    if process_id := os.fork():
        return process_id
    try:
        gc.freeze()  # The finalizers of the parent's garbage must not run here.
        ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() == parent_id:
            torch.set_num_threads(1)
            with suppress(OSError):  # LLVM's OpenMP has just created this file, and deletes it only at a normal exit.
                os.unlink(f"/dev/shm/__KMP_REGISTERED_LIB_{os.getpid()}_{os.getuid()}")
            unshare_descriptors(socket_descriptor)
            run_child()
        exit_code = 0
    except (EOFError, ConnectionError):
        pass  # The parent has exited.
    except BaseException as error:
        # The message could quote a record.
        frames = "".join(traceback.format_tb(error.__traceback__))
        os.write(2, f"pomona: a worker process failed with {type(error).__name__}:\n{frames}".encode())
    finally:
        os._exit(exit_code)


def _serve_template(control: Connection, prepare: Preparation, total_length: int) -> None:
    signal.set_wakeup_fd(-1)
    for number in signal.valid_signals():
        if callable(signal.getsignal(number)) or number == signal.SIGCHLD:
            signal.signal(number, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # These take the locks that another thread is most likely to have held.
    np.random.seed(0)
    torch.rand(1, requires_grad=True).sum().backward()  # type: ignore[no-untyped-call]
    control.send(None)
    try:
        result, serve_worker = prepare()
    except BaseException as error:
        message = str(error) if isinstance(error, ValueError) else f"{type(error).__name__}: {error}"
        control.send((None, (message, "\n" + "".join(traceback.format_exception(error)))))
        return
    control.send((result, None))
    while True:
        if (process_id := control.recv()) is None:
            _fork_worker(control, serve_worker, total_length)
        else:
            control.send(_stop_process(process_id))


def _fork_worker(control: Connection, serve_worker: Callable[[Channel], None], total_length: int) -> None:
    """Send the worker's ID, and then the descriptors of its Channel."""
    parent_end, worker_end = socket.socketpair()
    # Some builds of Python lack os.memfd_create. A runner's sandbox denies it, and has its temporary files in memory.
    memory_descriptor = ctypes.CDLL(None).memfd_create(b"pomona-total", 0)
    with parent_end, worker_end, open(memory_descriptor, "wb") if memory_descriptor >= 0 else TemporaryFile() as memory:
        memory.truncate(_HEADER_BYTES + 8 * total_length)
        descriptor = worker_end.fileno()
        control.send(_fork_process(descriptor, lambda: serve_worker(Channel(descriptor, memory.fileno()))))
        for file in parent_end, memory:
            send_handle(control, file.fileno(), os.getppid())
