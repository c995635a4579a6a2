"""Makes a cluster test's result independent of the machine's speed.

A hospital that is paused for its training time drops out, and by default the round is then released without it.
"""

import json
from typing import Any

from dev_cluster import HOSPITAL_COUNT, DevCluster, run_pomona

# An attempt that lacks a hospital is aborted uncharged, and retried after at most upload_timeout.
FULL_ROSTER = {"min_client_count": HOSPITAL_COUNT, "max_dropout": 0, "join_timeout": "10s", "upload_timeout": "30s"}
# A round is released without one of the hospitals, for tests of a dropout.
ONE_DROPOUT = {"min_client_count": HOSPITAL_COUNT - 1, "max_dropout": 0.3}
# This allows for the five late attempts after which an agent ends a program.
STUDY_TIMEOUT_SECONDS = 300


def list_attempts(cluster: DevCluster, study: str) -> list[Any]:
    lines = run_pomona("study", "watch", study, "--once", "--json", "--config", cluster.directory / "admin.toml")
    return [event for event in map(json.loads, lines.splitlines()) if event["event"] == "attempt"]


def list_released_attempts(cluster: DevCluster, study: str) -> list[Any]:
    """Also assert that no other attempt was charged."""
    attempts = list_attempts(cluster, study)
    assert not [event for event in attempts if event["state"] != "model_released" and event.get("charged_count")]
    return [event for event in attempts if event["state"] == "model_released"]


def check_upload_count(cluster: DevCluster, study: str, upload_count: int, round_count: int) -> None:
    """Assert one upload for each of `round_count` released attempts, and at most one for each aborted attempt."""
    assert len(list_released_attempts(cluster, study)) == round_count
    assert round_count <= upload_count <= len(list_attempts(cluster, study))
