import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import torch

from dev_cluster import DevCluster, start_cluster
from local_round import open_engines

REPOSITORY = Path(__file__).parents[2]

# Several hospitals share this machine's cores.
os.environ["OMP_NUM_THREADS"] = "1"
torch.set_num_threads(1)


@pytest.fixture(autouse=True)
def stop_worker_processes() -> Iterator[None]:
    yield
    while open_engines:
        open_engines.pop().close()


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Puts the checkout's `pomona` in PATH."""
    binary_directory = tmp_path_factory.mktemp("bin")
    subprocess.run(["go", "build", "-o", binary_directory, "./cmd/pomona"], cwd=REPOSITORY, check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(binary_directory), prepend=os.pathsep)
        yield


@pytest.fixture(scope="session")
def cluster(binary: None) -> Iterator[DevCluster]:
    """A running cluster of the checkout's binary, with four agents and the policy "large"."""
    with start_cluster("--ledger-nodes", 1, "--shards", 2, "--decision-groups", 1, "--aggregators", 1) as started:
        started.run_command("admin", "policy", "create", "large", "--epsilon", 9000, "--delta", 1e-5)
        started.run_command("admin", "project", "update", "researcher/researcher", "--share", 1000)
        yield started
