"""The process from which the agent's runner forks every study's program, so that they share PyTorch's memory.

It is process 1 of its PID namespace, so every program ends with it, and it ends when the agent closes its socket. It
never reads a request, a bundle or a record, because each later program would inherit that memory.

For each request it forks a launcher. The launcher has bubblewrap build a sandbox around an idle process, joins that
process's namespaces, forks the program, and exits. internal/training/sandbox/server_linux.go describes the messages.
"""

import base64
import ctypes
import gc
import importlib
import json
import logging
import os
import pkgutil
import resource
import runpy
import select
import signal
import socket
import subprocess
import sys
import traceback
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

_PROTOCOL_VERSION = 1
_AGENT_DESCRIPTOR = 3
_NOBODY_ID = 65534
# A program yields the CPU to the agent, whose uploads have fixed times.
_NICENESS = 5
_MAX_DESCRIPTOR_COUNT = 256

# PyTorch imports these on first use, which would be in each program's private memory.
_PRELOADED_MODULES = (
    "numpy.ma",
    "pomona.bundle",
    "pomona.torch",
    "torch._dynamo",
    "torch.func",
    "torch.fx.experimental.symbolic_shapes",
)

# Constants of Linux, which are equal on x86-64 and ARM64.
_PIDFD_OPEN = 434
# The mount, cgroup, UTS, IPC, user, PID and network namespaces.
_ALL_NAMESPACES = 0x00020000 | 0x7E000000
_SET_DUMPABLE, _SET_SECCOMP, _DROP_BOUNDING_CAPABILITY, _SET_NO_NEW_PRIVILEGES = 4, 22, 24, 38
_SECCOMP_MODE_FILTER = 2
_CAPABILITY_VERSION = 0x20080522
_FILTER_INSTRUCTION_BYTES = 8

_libc = ctypes.CDLL(None, use_errno=True)


class _FilterProgram(ctypes.Structure):
    _fields_ = (("instruction_count", ctypes.c_ushort), ("instructions", ctypes.c_char_p))


def _call_libc(name: str, *arguments: Any) -> int:
    result: int = getattr(_libc, name)(*(ctypes.c_long(item) if isinstance(item, int) else item for item in arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result


def _send_message(agent: socket.socket, descriptors: Sequence[int] = (), **fields: object) -> None:
    socket.send_fds(agent, [json.dumps(fields).encode()], descriptors)


def serve_agent() -> None:
    if os.getuid() == 0:
        # Linux exempts root from the bound on processes, and root owns the system's files.
        os.setgroups([])
        os.setgid(_NOBODY_ID)
        os.setuid(_NOBODY_ID)
        _call_libc("prctl", _SET_DUMPABLE, 1, 0, 0, 0)
    os.nice(_NICENESS)
    for name in _PRELOADED_MODULES:
        importlib.import_module(name)
    # A collection in a program would otherwise write to, and so copy, every inherited page.
    gc.collect()
    gc.freeze()
    agent, (wakeup_reader, wakeup_writer) = socket.socket(fileno=_AGENT_DESCRIPTOR), os.pipe2(os.O_NONBLOCK)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(wakeup_writer)
    _send_message(agent, protocol_version=_PROTOCOL_VERSION)
    while True:
        if wakeup_reader in select.select([agent.fileno(), wakeup_reader], [], [])[0]:
            os.read(wakeup_reader, 4096)
            _report_exits(agent)
            continue
        message, descriptors, _, _ = socket.recv_fds(agent, 64, 2)
        if not message:
            os._exit(0)
        try:
            if os.fork() == 0:
                _run_launcher(agent, int(message), *descriptors)
        except OSError as error:
            _send_message(agent, request_id=int(message), error=f"fork: {error}")
        for descriptor in descriptors:
            os.close(descriptor)


def _report_exits(agent: socket.socket) -> None:
    """A program becomes this process's child when its launcher exits, so its exit follows the launcher's message."""
    with suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            _send_message(agent, process_id=result[0], exit_code=os.waitstatus_to_exitcode(result[1]))


def _run_launcher(agent: socket.socket, request_id: int, request_descriptor: int, output_descriptor: int) -> NoReturn:
    descriptors: list[int] = []
    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for descriptor in 1, 2:
            os.dup2(output_descriptor, descriptor)
        with open(request_descriptor, "rb") as file:
            request = json.load(file)
        seccomp_filter = base64.b64decode(request["seccomp_filter"])
        descriptors.append(_create_sandbox(request["bubblewrap_command"], seccomp_filter))
        # If memory runs out, the kernel then ends a program, and not the agent.
        Path("/proc/self/oom_score_adj").write_text("1000")
        _call_libc("setns", descriptors[0], _ALL_NAMESPACES)
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(request["socket_path"])
        listener.listen()
        descriptors += [listener.fileno(), *(os.open(path, os.O_RDONLY) for path in ("/proc", "/tmp"))]
        if (process_id := os.fork()) == 0:
            for inherited in agent, listener:
                inherited.close()
            _run_program(request, seccomp_filter)
        descriptors.append(_call_libc("syscall", _PIDFD_OPEN, process_id, 0))
        _send_message(agent, descriptors, request_id=request_id, process_id=process_id)
    except BaseException as error:
        _send_message(agent, descriptors[:1], request_id=request_id, error=str(error)[:2000])
    finally:
        os._exit(0)


def _create_sandbox(command: list[str], seccomp_filter: bytes) -> int:
    """Return a pidfd of the sandbox's process 1, once it runs. Killing that process ends all others of the sandbox."""
    (filter_reader, filter_writer), (info_reader, info_writer) = os.pipe(), os.pipe()
    os.write(filter_writer, seccomp_filter)
    os.close(filter_writer)
    options = ["--seccomp", str(filter_reader), "--info-fd", str(info_writer)]
    bubblewrap = subprocess.Popen(
        [command[0], *options, *command[1:], "/bin/sh", "-c", "echo && exec sleep infinity"],
        pass_fds=(filter_reader, info_writer),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    assert bubblewrap.stdout
    if (line := bubblewrap.stdout.readline()) != b"\n":
        raise ChildProcessError(line.decode(errors="replace").strip() or f"{command[0]} exited without a message")
    return _call_libc("syscall", _PIDFD_OPEN, json.loads(os.read(info_reader, 4096))["child-pid"], 0)


def _run_program(request: dict[str, Any], seccomp_filter: bytes) -> NoReturn:
    exit_code = 1
    try:
        _restrict_process(request, seccomp_filter)
        _prepare_interpreter(request)
        runpy.run_path(sys.argv[0], run_name="__main__")
        exit_code = 0
    except SystemExit as error:
        if isinstance(error.code, int | None):
            exit_code = error.code or 0
        else:
            print(error.code, file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        with suppress(BaseException):
            sys.stdout.flush()
        os._exit(exit_code)


def _restrict_process(request: dict[str, Any], seccomp_filter: bytes) -> None:
    """Give up what bubblewrap takes from a process that it starts. Joining a user namespace grants every capability."""
    os.closerange(3, max(map(int, os.listdir("/proc/self/fd"))) + 1)
    os.setsid()
    # The sixth field counts the pages that RLIMIT_DATA does.
    inherited_bytes = int(Path("/proc/self/statm").read_text().split()[5]) * resource.getpagesize()
    for name, limit in (
        (resource.RLIMIT_DATA, inherited_bytes + request["max_memory_bytes"]),
        (resource.RLIMIT_NPROC, request["max_process_count"]),
        (resource.RLIMIT_NOFILE, _MAX_DESCRIPTOR_COUNT),
        (resource.RLIMIT_CORE, 0),
    ):
        resource.setrlimit(name, (limit, limit))
    for capability in range(int(Path("/proc/sys/kernel/cap_last_cap").read_text()) + 1):
        _call_libc("prctl", _DROP_BOUNDING_CAPABILITY, capability, 0, 0, 0)
    _call_libc("capset", (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)())
    _call_libc("prctl", _SET_NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    program = _FilterProgram(len(seccomp_filter) // _FILTER_INSTRUCTION_BYTES, seccomp_filter)
    _call_libc("prctl", _SET_SECCOMP, _SECCOMP_MODE_FILTER, ctypes.byref(program), 0, 0)


def _prepare_interpreter(request: dict[str, Any]) -> None:
    """Make the process look as `python ENTRY_POINT` does."""
    import numpy as np
    import torch

    os.environ.update(request["environment"] or {})
    os.chdir(request["working_directory"])
    sys.argv[:] = [os.path.abspath(request["entry_point"])]
    sys.path.insert(0, os.path.dirname(sys.argv[0]))
    # An import would return the inherited module, and so run other code than the hospital has reviewed.
    for module in pkgutil.iter_modules(sys.path[:1]):
        if module.name in sys.modules and module.name != "__main__":
            sys.exit(f"the bundle's module {module.name!r} has the name of one that the runner has imported: rename it")
    # Every program would otherwise have this process's random streams.
    np.random.seed()
    torch.default_generator.seed()
    torch.set_num_threads(request["thread_count"])
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")


if __name__ == "__main__":
    serve_agent()
