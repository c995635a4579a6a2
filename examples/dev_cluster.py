"""A local cluster with one agent for each hospital, driven through the `pomona` command."""

import json
import secrets
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file, save_file

HOSPITAL_COUNT = 4


def run_pomona(*arguments: object) -> str:
    completed = subprocess.run(["pomona", *map(str, arguments)], capture_output=True, text=True)
    if completed.returncode != 0:
        raise RuntimeError(f"pomona {arguments} exited with code {completed.returncode}: {completed.stderr}")
    return completed.stdout


def wait_until(is_true: Callable[[], object], description: str, timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_true():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.05)


def generate_tokens(count: int) -> list[str]:
    """Return new pseudonyms. A real hospital gets its tokens from the consortium's linkage tool."""
    return [secrets.token_hex(32) for _ in range(count)]


def write_study_file(path: Path, weights: dict[str, torch.Tensor], settings: Mapping[str, object]) -> Path:
    """Write a study, named after `path`, and its initial weights. A table's keys are dotted."""
    save_file(weights, path.with_suffix(".safetensors"))
    defaults = {"name": path.stem, "initial_weights": f"{path.stem}.safetensors", "client_count": HOSPITAL_COUNT}
    defaults["clip_norm"] = 1
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in {**defaults, **settings}.items()))
    return path


class DevCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.agents: dict[int, subprocess.Popen[bytes]] = {}

    def run_command(self, user: str, *arguments: object) -> Any:
        """Run a command as "admin", "researcher", "hospital-N" or "agent-N", and return its JSON result."""
        return json.loads(run_pomona(*arguments, "--json", "--config", self.directory / f"{user}.toml"))

    def get_socket_path(self, hospital: int) -> Path:
        return self.directory / "data" / f"agent-{hospital}" / "agent.sock"

    def start_agent(self, hospital: int) -> None:
        with (self.directory / "logs" / f"agent-{hospital}.log").open("ab") as log:
            command = ["pomona", "agent", "--config", str(self.directory / f"agent-{hospital}.toml")]
            self.agents[hospital] = subprocess.Popen(command, stderr=log)

        def is_listening() -> bool:
            with socket.socket(socket.AF_UNIX) as probe:
                return probe.connect_ex(str(self.get_socket_path(hospital))) == 0

        wait_until(is_listening, f"agent {hospital} listens")

    def enroll_patients(self, hospital: int, tokens: Sequence[str], policy: str) -> Path:
        path = self.directory / f"tokens-{hospital}.csv"
        path.write_text("\n".join(["token", *tokens]) + "\n")
        self.run_command(f"hospital-{hospital}", "patients", "import", path, "--policy", policy)
        return path

    def create_study(self, name: str, weights: dict[str, torch.Tensor], settings: Mapping[str, object]) -> str:
        """Create a study, approve it at every hospital, and return its hash."""
        path = write_study_file(self.directory / f"{name}.toml", weights, settings)
        study_hash: str = self.run_command("researcher", "study", "create", path)["hash"]
        for hospital in range(HOSPITAL_COUNT):
            self.run_command(f"agent-{hospital}", "agent", "approve", name, "--hash", study_hash)
        return study_hash

    def download_model(self, study: str) -> dict[str, torch.Tensor]:
        path = self.directory / f"{study}-latest.safetensors"
        self.run_command("researcher", "model", "download", study, "--output", path)
        return {name: tensor.clone() for name, tensor in load_file(path).items()}


@contextmanager
def start_cluster(*dev_up_flags: object) -> Iterator[DevCluster]:
    with tempfile.TemporaryDirectory(prefix="pomona-") as directory:
        cluster = DevCluster(Path(directory))
        run_pomona("dev", "up", "--dir", directory, "--hospitals", HOSPITAL_COUNT, *dev_up_flags)
        try:
            for hospital in range(HOSPITAL_COUNT):
                cluster.start_agent(hospital)
            yield cluster
        finally:
            for agent in cluster.agents.values():
                agent.terminate()
                agent.wait()
            run_pomona("dev", "down", "--dir", directory)
