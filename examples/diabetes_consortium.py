"""Plays the operator and the four hospitals of diabetes_study.py, on a local cluster."""

import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pandas as pd

from dev_cluster import HOSPITAL_COUNT, DevCluster

POLICY = "standard"
TABLE = "encounters"
DELTA = 1e-8


class Consortium:
    def __init__(self, cluster: DevCluster, encounters: pd.DataFrame, epsilon: float) -> None:
        """Give every patient a lifetime allowance of `epsilon`, and register each hospital's table with its agent."""
        self._cluster = cluster
        self._training_token = encounters.loc[encounters["held_out"] == 0, "token"].iloc[0]
        cluster.run_command("admin", "policy", "create", POLICY, "--epsilon", epsilon, "--delta", DELTA)
        for hospital, table in encounters.groupby("hospital"):
            path, table = self._get_table_path(hospital), table.drop(columns="hospital")
            table.to_csv(path, index=False)
            cluster.enroll_patients(hospital, table["token"].unique().tolist(), POLICY)
            numbers = table.select_dtypes("number").columns
            types = "--number", ",".join(numbers), "--text", ",".join(table.columns.drop([*numbers, "token"]))
            cluster.run_command(
                f"agent-{hospital}", "agent", "table", "register", TABLE, path, *types, "--missing", "?"
            )

    def _get_table_path(self, hospital: int) -> Path:
        return self._cluster.directory / f"encounters-{hospital}.csv"

    def get_researcher_config(self) -> Path:
        return self._cluster.directory / "researcher.toml"

    def approve_study(self, name: str, study_hash: str) -> None:
        for hospital in range(HOSPITAL_COUNT):
            self._cluster.run_command(f"agent-{hospital}", "agent", "approve", name, "--hash", study_hash)

    @contextmanager
    def run_programs(self, study_name: str, frozen_tensors_path: Path) -> Iterator[None]:
        """Run diabetes_hospital.py at each hospital, on one core. Any failure stops the study, which ends the rest."""
        stop_study = partial(self._cluster.run_command, "admin", "study", "stop", study_name)

        def run_program(hospital: int) -> None:
            variables = {"POMONA_AGENT_SOCKET": str(self._cluster.get_socket_path(hospital)), "OMP_NUM_THREADS": "1"}
            program = Path(__file__).with_name("diabetes_hospital.py")
            command = [sys.executable, program, study_name, self._get_table_path(hospital), frozen_tensors_path]
            if subprocess.run(command, env=os.environ | variables).returncode != 0:
                stop_study()

        with ThreadPoolExecutor(HOSPITAL_COUNT) as executor:
            executor.map(run_program, range(HOSPITAL_COUNT))
            try:
                yield
            except BaseException:
                stop_study()
                raise

    def fetch_spent_share(self) -> float:
        """Return the share of the allowance that the ledger has charged a training patient. All pay the same."""
        budget = self._cluster.run_command("admin", "budget", "show", self._training_token)
        return float(budget["committed"] / budget["capacity"])
