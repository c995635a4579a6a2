"""Gives a forked process its own copy of what fork leaves shared on Linux: descriptors, and shared memory."""

import ctypes
import mmap
import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import torch

from pomona._state import has_plain_storage

_MAP_FIXED = 0x10


def unshare_descriptors(kept_descriptor: int) -> None:
    """Reopen each readable regular file. Logs keep their common offset, so that no process overwrites another's.

    Pipes and sockets become unusable, because their peers, such as another thread's subprocess, may wait for EOF.
    """
    import fcntl  # Windows lacks this module.

    output_stats = []
    for descriptor in 1, 2:
        with suppress(OSError):
            output_stats.append(os.fstat(descriptor))
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        # The listing's own descriptor is closed by now, and this user may lack the permission to open a file again.
        with suppress(OSError):
            status, flags = os.fstat(descriptor), fcntl.fcntl(descriptor, fcntl.F_GETFL)
            access_mode = flags & os.O_ACCMODE
            if descriptor == kept_descriptor or any(os.path.samestat(status, item) for item in output_stats):
                continue
            if stat.S_ISFIFO(status.st_mode) or stat.S_ISSOCK(status.st_mode):
                with open(os.devnull, "rb") as replacement:  # Closing would let a new file take the descriptor.
                    os.dup2(replacement.fileno(), descriptor)
            elif stat.S_ISREG(status.st_mode) and access_mode != os.O_WRONLY:
                offset = os.lseek(descriptor, 0, os.SEEK_CUR)
                reopened = os.open(f"/proc/self/fd/{descriptor}", access_mode | flags & os.O_APPEND)
                os.lseek(reopened, offset, os.SEEK_SET)
                os.dup2(reopened, descriptor, os.get_inheritable(descriptor))
                os.close(reopened)


def unshare_memory(objects: Iterable[Any]) -> None:
    """Replace the writable shared pages of the tensors and arrays among `objects` by private ones at the same address.

    That keeps every view and alias valid. The process must have no other thread.
    """
    shared_ranges = []
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, permissions = line.split()[:2]
        if permissions == b"rw-s":
            shared_ranges.append([int(address, 16) for address in addresses.split(b"-")])
    for start, end in set(_iterate_address_ranges(objects)) if shared_ranges else ():
        for shared_start, shared_end in shared_ranges:
            if (first := max(start, shared_start)) < (last := min(end, shared_end)):
                _replace_pages(first - first % mmap.PAGESIZE, last + -last % mmap.PAGESIZE)


def _iterate_address_ranges(objects: Iterable[Any]) -> Iterator[tuple[int, int]]:
    for value in objects:
        if issubclass(type(value), torch.Tensor) and has_plain_storage(value):
            storage = value.untyped_storage()
            yield storage.data_ptr(), storage.data_ptr() + storage.nbytes()
        elif issubclass(type(value), np.ndarray) and value.flags.writeable and value.size:
            extents = [(length - 1) * stride for length, stride in zip(value.shape, value.strides, strict=True)]
            start = value.ctypes.data + sum(extent for extent in extents if extent < 0)
            yield start, start + sum(map(abs, extents)) + value.itemsize


def _replace_pages(start: int, end: int) -> None:
    map_memory = ctypes.CDLL(None, use_errno=True).mmap
    map_memory.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
    map_memory.restype = ctypes.c_void_p
    content = bytes((ctypes.c_char * (end - start)).from_address(start))
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED
    if map_memory(start, len(content), mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0) != start:
        raise OSError(ctypes.get_errno(), f"mmap cannot replace {len(content)} bytes of shared memory")
    ctypes.memmove(start, content, len(content))
