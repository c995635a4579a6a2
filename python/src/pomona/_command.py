"""Runs the `pomona` command, which has the study file, the accounting, the credentials and the retries."""

import logging
import os
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import IO, Any

import numpy as np

_ERROR_PREFIX = "pomona: "

_logger = logging.getLogger("pomona")


class CommandError(Exception):
    """The `pomona` command failed, or is not installed. The text is the command's own message."""


def _format_value(value: object) -> str:
    """A count that was computed from noised values is a whole float, which an integer flag must accept."""
    if isinstance(value, float | np.floating) and float(value).is_integer():
        return str(int(value))
    return str(value).lower() if isinstance(value, bool | np.bool_) else str(value)


@contextmanager
def start_command(
    words: str, arguments: Sequence[object], flags: dict[str, Any], stderr: IO[str] | int = subprocess.PIPE
) -> Iterator["subprocess.Popen[str]"]:
    """Start `pomona WORDS --json`, and end it on exit. A flag has underscores for hyphens, and None omits it."""
    if not (executable := shutil.which("pomona")):
        raise CommandError("the command pomona is not in PATH: run 'make install' in a checkout")
    options = [f"--{name.replace('_', '-')}={_format_value(item)}" for name, item in flags.items() if item is not None]
    positional = [os.fspath(item) if isinstance(item, os.PathLike) else str(item) for item in arguments]
    command = [executable, *words.split(), "--json", *options, "--", *positional]
    streams: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": stderr}
    with subprocess.Popen(command, encoding="utf-8", errors="replace", **streams) as process:
        try:
            yield process
        finally:
            process.terminate()


def check_exit_code(exit_code: int, stderr: str) -> None:
    """Raise CommandError unless `exit_code` is 0. The message follows any log records in `stderr`."""
    if exit_code != 0:
        _, separator, message = ("\n" + stderr).partition("\n" + _ERROR_PREFIX)
        message = message.partition("\nRun 'pomona ")[0].strip()
        raise CommandError(message if separator else f"pomona exited with code {exit_code}: {stderr.strip()}")


def log_warnings(stderr: str) -> None:
    """Pass the log records of a command that has not failed to the logger "pomona"."""
    for line in stderr.splitlines():
        _logger.warning("%s", line)
