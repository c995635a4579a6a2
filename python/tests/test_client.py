"""`pomona.Client`, and the examples that use it, on a real cluster."""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
import torch
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import pomona
from attempts import FULL_ROSTER
from conftest import REPOSITORY
from dev_cluster import HOSPITAL_COUNT, generate_tokens, run_pomona, write_study_file
from log_to_tensorboard import log_study
from recipes import baseline_table, whitened_regression

SETTINGS = {
    "round_count": 4,
    "noise_multiplier": 0.1,
    "max_allowance_share": 1,
    "max_cohort_size": 1000,
    "optimizer.learning_rate": 1,
    "optimizer.divisor": 400,
    **FULL_ROSTER,
}


@pytest.fixture
def client(cluster):
    return pomona.Client(cluster.directory / "researcher.toml")


def test_update_reaches_hospitals_that_approved_earlier(cluster, client, tmp_path, capsys):
    settings = {**SETTINGS, "evaluation.task": "binary", "tuning.averaged_version_count": 2}
    study_hash = cluster.create_study("tuned", {"weight": torch.zeros(1)}, settings)
    tokens = [generate_tokens(100) for _ in range(HOSPITAL_COUNT)]
    for hospital in range(HOSPITAL_COUNT):
        cluster.enroll_patients(hospital, tokens[hospital], "large")

    def run_hospital(hospital):
        options = {"socket_path": cluster.get_socket_path(hospital), "training_seconds": 4}
        with pomona.open_study("tuned", tokens[hospital], **options) as study:
            for current in study:
                if hospital == 0 and current.number == 2:
                    updated = client.update_study("tuned", learning_rate=np.float32(10))
                    assert (updated["hash"], updated["tuning"]["averaged_version_count"]) == (study_hash, 2)
                for index, patient in enumerate(current.patients):
                    if current.is_evaluation:
                        current.add_evaluation(patient, 1, [index % 2], [0.25 + index % 2 / 2])
                    else:
                        current.add_gradient(patient, {"weight": [-0.5]})

    with ThreadPoolExecutor(HOSPITAL_COUNT) as executor:
        futures = [executor.submit(run_hospital, hospital) for hospital in range(HOSPITAL_COUNT)]
        log_study(client, "tuned", tmp_path)
        assert [future.result() for future in futures] == [None] * HOSPITAL_COUNT
    assert "4/4" in capsys.readouterr().err

    # The weights after the training rounds are 0.5, 5.5 and 10.5.
    assert float(client.fetch_weights("tuned", 2)["weight"]) == pytest.approx(5.5, abs=0.05)
    assert float(client.fetch_weights("tuned")["weight"]) == pytest.approx(8, abs=0.05)
    assert client.fetch_report("tuned", delta=1e-7)["model_version"] == 4

    results = client.fetch_results("tuned").set_index("figure")
    assert results.loc["observed_risk", "value"] == pytest.approx(0.5, abs=0.02)
    assert (results["lower"] <= results["upper"]).all()
    histograms = client.fetch_score_histograms("tuned")
    assert histograms.query("min_score > 0.5")["positive_count"].sum() == pytest.approx(200, abs=10)
    (logged,) = EventAccumulator(str(tmp_path / "tuned")).Reload().Scalars("auroc/value")
    assert (logged.step, logged.value) == (4, pytest.approx(results.loc["auroc", "value"]))


def test_study_is_planned_and_controlled(client, tmp_path):
    path = write_study_file(tmp_path / "idle study.toml", {"weight": torch.zeros(1)}, {**SETTINGS, "name": "idle"})
    shares = {policy["allowance_share"] for policy in client.plan_study(path, target_share=1e-3)["policies"]}
    assert max(shares) == pytest.approx(1e-3, rel=0.01)
    assert client.create_study(path)["hash"] == client.run_command("study hash", path)["hash"]
    events = []
    with pytest.raises(TimeoutError, match="'idle' is not complete"):
        client.wait_for_study("idle", timeout_seconds=0)
    assert next(client.watch_study("idle"))["waits_for_hospitals"]

    assert client.pause_study("idle")["state"] == "paused"
    with pytest.raises(pomona.CommandError, match=r'^study "idle" is paused$'):
        client.wait_for_study("idle", on_event=events.append)
    assert [event["state"] for event in events] == ["paused"]
    assert client.resume_study("idle", allow_noisy_rounds=True)["allow_noisy_rounds"]
    with pytest.raises(pomona.CommandError, match=r"^--schedule is \"step\", expected constant, linear or cosine$"):
        client.update_study("idle", schedule="step")
    assert client.stop_study("idle")["state"] == "stopped"
    with pytest.raises(pomona.CommandError, match="--help"):
        client.fetch_study("--help")


def test_missing_command_is_named(monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(pomona.CommandError, match="not in PATH"):
        pomona.Client().fetch_study("heart")


def test_regression_refuses_a_covariance_with_wrong_guesses():
    results = pd.DataFrame({"figure": ["clipped_fraction"], "lower": [0.5]})
    with pytest.raises(ValueError, match=r"clipped_fraction is at least 0\.50"):
        whitened_regression.build_model(results, {"x": whitened_regression.BINARY_COLUMN}, "y")


def test_results_state_the_denied_fraction(monkeypatch):
    result = {"study": "baseline", "version": 1, "note": "", "min_denied_fraction": 0.05, "denied_fraction": 0.1}
    monkeypatch.setattr(pomona.Client, "run_command", lambda *_, **__: result | {"rows": [{"value": 1}]})
    assert pomona.Client().fetch_results("baseline").attrs == result


@pytest.mark.parametrize(
    ("value", "half_width", "expected"),
    [(0.14, 0.006, "0.140 [0.134, 0.146]"), (4.27, 0.02, "4.27 [4.25, 4.29]"), (1599.6, 30, "1,600 [1,570, 1,630]")],
)
def test_baseline_table_has_the_decimals_of_its_intervals(value, half_width, expected):
    row = {"statistic": "x", "function": "mean", "attribute": "", "group": "", "figure": "mean", "item": ""}
    results = pd.DataFrame([row | {"value": value, "lower": value - half_width, "upper": value + half_width}])
    assert baseline_table.format_table(results).loc["x, mean", "all"] == expected


def write_diabetes_data(path, patient_count):
    """Write synthetic encounters in the format of the public data set. Earlier admissions and age raise the risk."""
    generator, row_count = np.random.default_rng(0), patient_count * 3 // 2

    def choose_values(*values):
        return generator.choice(values, row_count)

    mean_counts = {"num_lab_procedures": 40, "num_procedures": 1, "num_medications": 15, "number_diagnoses": 7}
    mean_counts |= {"number_outpatient": 0.3, "number_emergency": 0.2}
    drugs = ["insulin", "metformin", "glipizide", "glyburide", "glimepiride"]
    decades, admission_counts = generator.integers(3, 10, row_count), generator.poisson(1, row_count)
    logits = -2 + 1.5 * np.log1p(admission_counts) + 0.2 * (decades - 7)
    frame = pd.DataFrame(
        {
            "encounter_id": generator.permutation(row_count),
            "patient_nbr": np.append(np.arange(patient_count), generator.integers(0, 500, row_count - patient_count)),
            "race": choose_values("Caucasian", "AfricanAmerican", "Hispanic", "?"),
            "gender": choose_values("Female", "Male"),
            "age": [f"[{decade}0-{decade + 1}0)" for decade in decades],
            "admission_type_id": choose_values(1, 2, 3),
            "discharge_disposition_id": choose_values(1, 1, 2, 3, 6, 11, 18, 22),
            "admission_source_id": choose_values(1, 7),
            "time_in_hospital": generator.integers(1, 15, row_count),
            **{name: generator.poisson(mean, row_count) for name, mean in mean_counts.items()},
            "number_inpatient": admission_counts,
            "diag_1": choose_values("250.83", "428", "486", "V57", "?"),
            "max_glu_serum": choose_values("None", ">200"),
            "A1Cresult": choose_values("None", "Norm", ">8"),
            **{name: choose_values(*["No"] * 6, "Steady", "Up") for name in drugs},
            "change": choose_values("No", "Ch"),
            "diabetesMed": choose_values("No", "Yes"),
            "readmitted": np.where(generator.logistic(size=row_count) < logits, "<30", choose_values("NO", ">30")),
        }
    )
    frame.to_csv(path, index=False)
    return frame[frame["discharge_disposition_id"] != 11].sort_values("encounter_id").groupby("patient_nbr").head(1)


def test_diabetes_example_runs_the_whole_project(binary, tmp_path):
    """It also tests the recipes for a baseline table and a whitened regression."""
    first_rows = write_diabetes_data(tmp_path / "diabetic_data.csv", 4000)
    flags = ["--epsilon", "1000", "--round-count", "5", "--simulation-count", "1", "--output", tmp_path]
    command = [sys.executable, REPOSITORY / "examples/diabetes_study.py", tmp_path, *flags]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")}
    completed = subprocess.run(command, stdout=subprocess.PIPE, env=environment, check=True, timeout=600)
    summary = json.loads(completed.stdout)
    assert 1 / 160 < summary["regression_share"] <= 1 / 150
    assert summary["pooled_auroc"] > 0.66
    assert summary["auroc"] == pytest.approx(summary["pooled_auroc"], abs=0.03)
    assert summary["auroc"] == pytest.approx(summary["simulated_aurocs"][0], abs=0.03)
    assert summary["calibration"] == pytest.approx(summary["pooled_calibration"], abs=0.1)

    report = (tmp_path / "report.md").read_text()
    stays = re.search(r"\| time_in_hospital, mean \| (\S+) .*?\| (\S+) .*?\| (\S+) ", report).groups()
    stays_by_label = first_rows.groupby(first_rows["readmitted"] == "<30")["time_in_hospital"].mean()
    assert list(map(float, stays)) == pytest.approx([first_rows["time_in_hospital"].mean(), *stays_by_label], abs=0.15)
    assert "\n| 80 or over | " in report
    assert all((tmp_path / name).read_bytes()[1:4] == b"PNG" for name in re.findall(r"\((\S+\.png)\)", report))


def test_package_version_follows_the_release(binary: None) -> None:
    cluster_version = json.loads(run_pomona("version", "--json"))["cluster_version"]
    assert pomona.__version__.startswith(f"{cluster_version}.")
