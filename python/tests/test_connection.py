import multiprocessing
import os
import random
import socket
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

import pomona
from pomona._connection import Connection


def test_missing_agent_names_the_remedy(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("POMONA_AGENT_SOCKET", raising=False)
    with pytest.raises(ValueError, match="set POMONA_AGENT_SOCKET"):
        pomona.open_study("heart", [])
    monkeypatch.chdir(tmp_path)
    with pytest.raises(pomona.AgentUnavailableError, match="start 'pomona agent'"):
        pomona.open_study("heart", [], socket_path="absent.sock")


def test_fuzzed_response_is_decoded_or_raises_agent_error() -> None:
    generator, header, outcomes = random.Random(1), b'{"round": 1, "error_count": [2]}', set()
    with tempfile.TemporaryDirectory() as directory, socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"{directory}/s")
        listener.listen()
        for _ in range(2000):
            frame = bytearray(struct.pack("<II", len(header), 4) + header + b"data")
            for _ in range(generator.randrange(3)):
                frame[generator.randrange(len(frame))] = generator.randrange(256)
            connection = Connection(f"{directory}/s")
            with listener.accept()[0] as peer:
                peer.sendall(frame[: generator.choice([len(frame), generator.randrange(len(frame))])])
                peer.shutdown(socket.SHUT_WR)
                try:
                    outcomes.add(type(connection.send_request("next")[0]))
                except pomona.AgentError as error:
                    outcomes.add(type(error))
            connection.close()
    assert outcomes == {dict, pomona.AgentError, pomona.AgentUnavailableError}


@pytest.fixture
def session() -> Iterator[tuple[Connection, socket.socket]]:
    """A connection, and the agent's non-blocking end of it."""
    with tempfile.TemporaryDirectory() as directory, socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"{directory}/s")
        listener.listen()
        connection = Connection(f"{directory}/s")
        with listener.accept()[0] as peer:
            peer.setblocking(False)
            yield connection, peer
        connection.close()


def test_close_ends_the_session_while_another_descriptor_is_open(session: tuple[Connection, socket.socket]) -> None:
    connection, peer = session
    descriptor = os.dup(connection._socket.fileno())
    connection.close()
    assert peer.recv(1) == b""
    os.close(descriptor)


def test_forked_child_neither_keeps_nor_ends_the_session(session: tuple[Connection, socket.socket]) -> None:
    connection, peer = session
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pool.apply(os.getpid)
        with pytest.raises(BlockingIOError):
            peer.recv(1)
        connection._socket.close()  # The kernel does only this for a process that is killed.
        assert peer.recv(1) == b""
