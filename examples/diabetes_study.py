"""A whole research project on a local cluster of four hospitals: who is readmitted within 30 days?

It counts the patients, describes them, simulates and trains a logistic regression, evaluates that by subgroup, and
writes a report with plots. The cluster, the masking, the noise and the charges are real.

The data set is public, which allows two things that real patients do not: the simulation uses the hospitals' own rows,
and the report compares the model with a pooled fit that has no privacy. diabetes_data.py has the source.
"""

import argparse
import json
import time
from pathlib import Path
from typing import Any

import pandas as pd
import tomli_w
from safetensors.torch import save_file

import pomona
from dev_cluster import HOSPITAL_COUNT, start_cluster
from diabetes_consortium import DELTA, TABLE, Consortium
from diabetes_data import LABEL, list_features, read_encounters
from diabetes_hospital import GROUP_BY, build_arguments
from diabetes_report import Findings, compare_with_pooled_fit, write_report
from pomona.torch import get_frozen_tensors, get_trainable_parameters, load_weights, simulate
from recipes import baseline_table, whitened_regression
from recipes.whitened_regression import WhitenedRegression

# Each study's share of a patient's lifetime allowance. Only the held-out patients pay for the evaluation.
SHARES = {
    "counts": 0.0005,
    "baseline": 0.005,
    "covariance": 0.15 / 150,
    "regression": 0.85 / 150,
    "evaluation": 0.05,
}
# A round needs every hospital. To tolerate the dropout of one in four would add a fifth to the noise.
ROSTER = {
    "client_count": HOSPITAL_COUNT,
    "min_client_count": HOSPITAL_COUNT,
    "max_dropout": 0,
    "join_timeout": "20s",
    "upload_timeout": "40s",
}
STUDY_TIMEOUT_SECONDS = 900


class Project:
    """The researcher's steps. Only `consortium` acts for the hospitals."""

    def __init__(self, consortium: Consortium, directory: Path) -> None:
        self.client = pomona.Client(consortium.get_researcher_config())
        self._consortium, self._directory = consortium, directory

    def write_study_file(self, name: str, settings: dict[str, Any]) -> Path:
        path = self._directory / f"{name}.toml"
        path.write_text(tomli_w.dumps({"name": name, "allowance_share": SHARES[name], **ROSTER, **settings}))
        return path

    def write_model_study(self, name: str, model: WhitenedRegression, settings: dict[str, Any]) -> Path:
        save_file(get_trainable_parameters(model), self._directory / f"{name}.safetensors")
        save_file(get_frozen_tensors(model), self._directory / "frozen.safetensors")
        return self.write_study_file(name, {"initial_weights": f"{name}.safetensors", **settings})

    def start_study(self, path: Path) -> str:
        study = self.client.create_study(path)
        self._consortium.approve_study(study["name"], study["hash"])
        return study["name"]

    def run_statistics(self, name: str, statistics: list[dict[str, Any]], **data: str) -> pd.DataFrame:
        """The agents compute statistics themselves, so no hospital starts a program."""
        settings = {"kind": "statistics", "data": {"table": TABLE, **data}, "statistics": statistics}
        self.start_study(self.write_study_file(name, settings))
        self.client.wait_for_study(name, timeout_seconds=STUDY_TIMEOUT_SECONDS)
        return self.client.fetch_results(name)

    def run_model_study(self, path: Path) -> None:
        name = self.start_study(path)
        with self._consortium.run_programs(name, self._directory / "frozen.safetensors"):
            self.client.wait_for_study(name, timeout_seconds=STUDY_TIMEOUT_SECONDS)


def count_patients(project: Project) -> pd.DataFrame:
    counts = project.run_statistics(
        "counts",
        [
            {"function": "count", "name": "patients"},
            {"function": "count", "name": "ever readmitted", "where": f"{LABEL} == 1"},
            {"function": "count", "name": "held out", "where": "held_out == 1"},
        ],
    )
    return counts.query("figure == 'patient_count'").set_index("statistic")[["value", "lower", "upper"]]


def describe_patients(project: Project) -> pd.DataFrame:
    statistics = baseline_table.build_statistics(
        {"age": [20, 100], "time_in_hospital": [1, 14], "num_medications": [0, 40]},
        {"gender": ["Female", "Male"], "race": ["Caucasian", "AfricanAmerican", "Hispanic"]},
        group_by={LABEL: ["0", "1"]},
    )
    return baseline_table.format_table(project.run_statistics("baseline", statistics))


def run_project(
    consortium: Consortium, encounters: pd.DataFrame, directory: Path, round_count: int, simulation_count: int
) -> Findings:
    """The researcher's steps use the rows of `encounters` only to simulate."""
    project, features = Project(consortium, directory), list_features(encounters)
    counts, baseline = count_patients(project), describe_patients(project)

    earlier_share = consortium.fetch_spent_share()
    statistic = whitened_regression.build_statistic(features, LABEL)
    covariance = project.run_statistics("covariance", [statistic], where="held_out == 0")
    model = whitened_regression.build_model(covariance, features, LABEL)
    path = project.write_model_study("regression", model, whitened_regression.build_settings(model, round_count))

    # A simulation costs nothing, so this is the time to try other settings.
    cohort_size = round(covariance.query("figure == 'patient_count'")["value"].item())
    arguments = build_arguments(encounters) | {"task": "binary", "config_path": consortium.get_researcher_config()}
    simulations = [simulate(path, model, cohort_size=cohort_size, **arguments) for _ in range(simulation_count)]

    project.run_model_study(path)
    load_weights(model, project.client.fetch_weights("regression"))
    regression_share = consortium.fetch_spent_share() - earlier_share

    evaluation = {"round_count": 1, "clip_norm": 1, "evaluation": {"group_by": GROUP_BY}}
    project.run_model_study(project.write_model_study("evaluation", model, evaluation))
    return Findings(
        counts=counts,
        baseline=baseline,
        simulated=pd.DataFrame([simulation.figures for simulation in simulations]),
        coefficients=pd.Series(model.compute_coefficients().numpy(), features),
        evaluation=project.client.fetch_results("evaluation"),
        histograms=project.client.fetch_score_histograms("evaluation"),
        reports={name: project.client.fetch_report(name, DELTA) | {"share": share} for name, share in SHARES.items()},
        regression_share=regression_share,
        exact=compare_with_pooled_fit(model, encounters),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="directory with diabetic_data.csv, which may be compressed")
    parser.add_argument("--output", type=Path, default=Path("diabetes-report"), help="directory for the report")
    parser.add_argument("--seed", type=int, default=0, help="sets the tokens, and so the held-out patients")
    parser.add_argument("--epsilon", type=float, default=8, help=f"the lifetime allowance, at delta {DELTA}")
    parser.add_argument("--round-count", type=int, default=12)
    parser.add_argument("--simulation-count", type=int, default=3)
    arguments, start_time = parser.parse_args(), time.monotonic()

    encounters = read_encounters(arguments.directory, b"%d" % arguments.seed, HOSPITAL_COUNT)
    arguments.output.mkdir(parents=True, exist_ok=True)
    with start_cluster() as cluster:
        consortium = Consortium(cluster, encounters, arguments.epsilon)
        findings = run_project(
            consortium, encounters, arguments.output, arguments.round_count, arguments.simulation_count
        )
    write_report(findings, arguments.output)
    summary = {
        **findings.exact,
        "simulated_aurocs": findings.simulated["auroc"].tolist(),
        "regression_share": findings.regression_share,
        "seconds": round(time.monotonic() - start_time),
        "report": str(arguments.output / "report.md"),
    }
    print(json.dumps(summary, indent=2))


if __name__ == "__main__":
    main()
