"""A Study against a scripted agent that restarts once."""

from typing import Any

import numpy as np
import pytest

import pomona
from pomona import _study

SETTING_NAMES = "round_count", "clip_norm", "sampling_rate", "min_training_seconds", "max_training_seconds"
DESCRIPTION = {"tensors": [], **dict.fromkeys(SETTING_NAMES, 1)}


@pytest.mark.parametrize("failed_operation", ["resolve", "start", "next"])
def test_restart_is_outlasted_and_tokens_are_resolved_again(
    failed_operation: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    restart_count, named_indexes = 0, []

    class ScriptedConnection:
        def __init__(self, _path: str) -> None:
            pass

        def close(self) -> None:
            pass

        def send_request(self, operation: str, payload: bytes = b"", **_: object) -> tuple[dict[str, Any], bytes]:
            nonlocal restart_count, named_indexes
            if operation == failed_operation and restart_count == 0:
                restart_count += 1
                raise pomona.AgentUnavailableError("lost the connection to the agent")
            if operation == "start":
                named_indexes = np.frombuffer(payload, "<u4").tolist()
            return DESCRIPTION | {"end": "study_ended"}, np.array([7 + restart_count], "<u4").tobytes()

    monkeypatch.setattr(_study, "Connection", ScriptedConnection)
    with pomona.open_study("study", iter(["token"]), socket_path="unused") as study:
        assert list(study) == []
    assert named_indexes == [8, 8]
