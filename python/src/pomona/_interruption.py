"""Interrupts a call that blocks, such as a read from a database, which would otherwise make the whole round late."""

import math
import signal
import threading
import time
from collections.abc import Callable
from typing import TypeVar

_Result = TypeVar("_Result")

# The second half of the timeout is counted in expirations of a timer. A suspension of the process merges them, so it
# costs no patient.
_EXPIRATION_COUNT = 4
_MIN_INTERVAL_SECONDS = 0.001


class _Interruption(BaseException):
    """Unlike TimeoutError, it passes through the exception handlers and retry loops of the interrupted code."""


def call_with_timeout(function: Callable[[], _Result], timeout_seconds: float) -> _Result:
    """Raise TimeoutError if `function` has not returned after `timeout_seconds`.

    Python handles signals only in the main thread, and only once native code returns or checks for them.
    """
    is_main_thread = threading.current_thread() is threading.main_thread()
    if timeout_seconds == math.inf or not is_main_thread or signal.getsignal(signal.SIGALRM) is None:
        return function()
    expiration_count, is_running = 0, True

    def count_expiration(*_: object) -> None:
        nonlocal expiration_count
        expiration_count += 1
        if is_running and expiration_count > _EXPIRATION_COUNT:
            raise _Interruption

    start_time, interval = time.monotonic(), max(timeout_seconds / 2 / _EXPIRATION_COUNT, _MIN_INTERVAL_SECONDS)
    previous_delay, previous_interval = signal.setitimer(signal.ITIMER_REAL, 0)
    previous_handler = signal.signal(signal.SIGALRM, count_expiration)
    try:
        try:
            signal.setitimer(signal.ITIMER_REAL, _EXPIRATION_COUNT * interval, interval)
            return function()
        finally:
            is_running = False
    except _Interruption:
        is_running = False
        raise TimeoutError("the patient exceeded the time limit") from None
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
        if previous_delay:
            delay = max(previous_delay - (time.monotonic() - start_time), _MIN_INTERVAL_SECONDS)
            signal.setitimer(signal.ITIMER_REAL, delay, previous_interval)
