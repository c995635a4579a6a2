"""The acceptance check derives the charges of Python rounds from what acceptance/trainer.py records."""

import hashlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch

from conftest import REPOSITORY
from dev_cluster import HOSPITAL_COUNT, DevCluster
from test_training import SETTINGS, enroll_new_patients


@pytest.mark.parametrize("empty_hospital", [0, 1])
def test_each_interface_records_each_trained_patient_once(
    cluster: DevCluster, tmp_path: Path, empty_hospital: int
) -> None:
    interfaces, tokens = ["loop", "torch", "loop", "vectorized"], enroll_new_patients(cluster, 5)
    weights = torch.ones(100)
    digest = hashlib.sha256(weights.numpy().tobytes()).hexdigest()
    name, withdrawal_path = f"acceptance-{empty_hospital}", cluster.directory / f"tokens-{empty_hospital}.csv"
    cluster.run_command(f"hospital-{empty_hospital}", "patients", "withdraw", "--tokens", withdrawal_path)
    cluster.create_study(name, {"weights": weights}, SETTINGS)

    def run_trainer(hospital: int) -> list[list[str]]:
        """Return the weights' digest and the patient's index of each event of the last attempt."""
        token_path, event_path = tmp_path / f"{hospital}.tokens", tmp_path / f"{hospital}.events"
        token_path.write_text("\n".join(tokens[hospital]))
        arguments = [interfaces[hospital], name, str(hospital), token_path, event_path]
        environment = {
            "PYTHONPATH": str(REPOSITORY / "python/src"),
            "POMONA_AGENT_SOCKET": str(cluster.get_socket_path(hospital)),
        }
        completed = subprocess.run(
            [sys.executable, REPOSITORY / "acceptance/trainer.py", *arguments],
            env=os.environ | environment,
            capture_output=True,
            text=True,
            timeout=300,
        )
        assert completed.stderr.endswith(f"study {name} ended before its round_count\n"), completed.stderr
        last_attempt = event_path.read_text().strip().split("\n\n")[-1]
        assert {line.split()[1] for line in event_path.read_text().splitlines() if line} <= {digest}
        return sorted(line.split()[1:] for line in last_attempt.splitlines())

    with ThreadPoolExecutor(HOSPITAL_COUNT) as executor:
        events = list(executor.map(run_trainer, range(HOSPITAL_COUNT)))
    expected = [[[digest, str(index)] for index in range(5)]] * HOSPITAL_COUNT
    expected[empty_hospital] = [[digest, "-1"]]
    assert events == expected
