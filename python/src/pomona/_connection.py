"""The framing of the agent's socket protocol, which docs/reference/agent-socket.md describes."""

import json
import os
import socket
import struct
from contextlib import suppress
from typing import Any
from weakref import WeakSet

PROTOCOL_VERSION = 3

_LENGTHS = struct.Struct("<II")
_MAX_HEADER_BYTES = 16 << 20
_MAX_PAYLOAD_BYTES = 1 << 30

Header = dict[str, Any]


class AgentError(Exception):
    """The agent refused a request."""


class NotApprovedError(AgentError):
    """The hospital has not approved the study, or has revoked its approval."""


class AgentUnavailableError(AgentError):
    """The agent is not running, or cannot reach the ledger."""


_ERRORS_BY_CODE = {"not_approved": NotApprovedError, "unavailable": AgentUnavailableError}

_sockets: WeakSet[socket.socket] = WeakSet()


def _close_inherited_sockets() -> None:
    """The agent ends a session at EOF, which a forked child's descriptor would delay past the parent's exit."""
    for inherited in _sockets:
        inherited.close()


os.register_at_fork(after_in_child=_close_inherited_sockets)


class Connection:
    """A connection to the agent, with at most one request in progress."""

    def __init__(self, path: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX)
        _sockets.add(self._socket)
        try:
            self._socket.connect(path)
        except OSError as error:
            self.close()
            if isinstance(error, FileNotFoundError | ConnectionRefusedError):
                raise AgentUnavailableError(f"no agent listens on {path}: start 'pomona agent'") from error
            raise AgentError(f"cannot open {path}, which only the agent's user can: {error}") from error

    def close(self) -> None:
        # This also ends the session for a child that native code forked, which runs no Python fork handler.
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()

    def send_request(
        self, operation: str, payload: bytes | memoryview = b"", **fields: object
    ) -> tuple[Header, bytearray]:
        """Return the response's header and payload, or raise the error that it holds."""
        if len(payload) > _MAX_PAYLOAD_BYTES:
            raise ValueError(f"{operation} payload has {len(payload)} bytes, expected at most {_MAX_PAYLOAD_BYTES}")
        if self._socket.fileno() < 0:
            raise AgentUnavailableError("the connection to the agent is closed")
        encoded_header = json.dumps({"operation": operation, **fields}).encode()
        try:
            self._socket.sendall(_LENGTHS.pack(len(encoded_header), len(payload)) + encoded_header)
            if payload:
                self._socket.sendall(payload)
            header, response_payload = self._read_response()
        except BaseException as error:
            # After any interruption the next response would belong to this request.
            self.close()
            if isinstance(error, OSError):
                raise AgentUnavailableError(f"lost the connection to the agent: {error}") from error
            raise
        if "error" in header:
            raise _ERRORS_BY_CODE.get(str(header["error"]), AgentError)(header.get("message"))
        return header, response_payload

    def _read_response(self) -> tuple[Header, bytearray]:
        header_length, payload_length = _LENGTHS.unpack(self._read_bytes(_LENGTHS.size))
        if header_length > _MAX_HEADER_BYTES or payload_length > _MAX_PAYLOAD_BYTES:
            raise AgentError(f"response has lengths {header_length} and {payload_length}: the peer is not an agent")
        try:
            header = json.loads(self._read_bytes(header_length))
        except ValueError:
            header = None
        if not isinstance(header, dict):
            raise AgentError("response header is not a JSON object: the peer is not an agent")
        return header, self._read_bytes(payload_length)

    def _read_bytes(self, byte_count: int) -> bytearray:
        received = bytearray()
        while len(received) < byte_count:
            chunk = self._socket.recv(min(byte_count - len(received), 1 << 20))
            if not chunk:
                raise ConnectionResetError("the agent closed the socket")
            received += chunk
        return received
