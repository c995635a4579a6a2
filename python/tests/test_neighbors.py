"""Neighboring datasets, through real agents and every public way to train and to evaluate.

Each release must be the sum of what each patient's own record adds, which is at most one clip norm and a count of 1.
"""

import logging
import math
from dataclasses import dataclass
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

import pomona
from attempts import FULL_ROSTER, STUDY_TIMEOUT_SECONDS, list_released_attempts
from dev_cluster import HOSPITAL_COUNT, DevCluster
from pomona._clipping import CLIP_FRACTION
from pomona.torch import Metrics, get_trainable_parameters, train_model, train_study
from test_training import enroll_new_patients, start_thread

PATIENT_COUNT, LEARNING_RATE = 12, 1e-3
SETTINGS = {"round_count": 2, "noise_multiplier": 0.03, "max_allowance_share": 1, "max_cohort_size": 1000}
SETTINGS |= {"optimizer.learning_rate": LEARNING_RATE, "evaluation.task": "regression", **FULL_ROSTER}
SETTINGS |= {"evaluation.noise_multiplier": 0.032}
# Each is over six standard deviations of the noise.
COUNT_TOLERANCE, SUM_TOLERANCE, EVALUATION_TOLERANCE = 2.1, 0.27, 0.95

# The value, the index in an embedding of one entry, and the target. Any four consecutive kinds include a gradient.
RECORDS = {
    "valid": (0.5, 0, -0.5),
    "skipped": (0.0, 0, -0.5),
    "failing": (0.5, 1, -0.5),
    "stateful": (1000.0, 0, -0.5),
    "nan": (math.nan, 0, -0.5),
    "unlabeled": (0.5, 0, math.nan),
}
KINDS = list(RECORDS)
GRADIENTS = {"valid": 0.5, "stateful": CLIP_FRACTION}
STATE = {"max_value": torch.ones(())}


def scale_values(values: torch.Tensor) -> torch.Tensor:
    """If the maximum outlasted the call, a stateful patient would shrink the gradients of all later ones."""
    STATE["max_value"] = torch.maximum(STATE["max_value"], values.max())
    return values / STATE["max_value"]


class HospitalModel(nn.Module):
    """Each hospital trains its own coordinate."""

    def __init__(self, hospital: int, scale_inputs: Any = scale_values) -> None:
        super().__init__()
        self.weight, self.hospital, self.scale_inputs = (
            nn.Parameter(torch.zeros(HOSPITAL_COUNT)),
            hospital,
            scale_inputs,
        )

    def forward(self, rows: torch.Tensor) -> torch.Tensor:
        factors = nn.functional.embedding(rows[:, 1].long(), torch.ones(1, 1))[:, 0]
        return self.weight[self.hospital] * self.scale_inputs(rows[:, 0]) * factors


@dataclass
class ObjectPatient:
    """Only this class reaches the state."""

    rows: torch.Tensor

    def read_rows(self) -> torch.Tensor:
        return torch.cat([scale_values(self.rows[:, :1]), self.rows[:, 1:]], 1)


def compute_metrics(model: nn.Module, patient: Any) -> Metrics:
    rows = patient if isinstance(patient, torch.Tensor) else patient.read_rows()
    return Metrics((model(rows) - rows[:, 2]).square().mean(), is_labeled=~rows[:, 2].isnan())


def compute_loss(model: nn.Module, patient: Any) -> torch.Tensor:
    return compute_metrics(model, patient).loss


def run_loop(study_name: str, tokens: list[str], kinds: list[str], **options: Any) -> None:
    with pomona.open_study(study_name, tokens, **options) as study:
        for current in study:
            for patient in current.patients:
                if (kind := kinds[patient.row_indexes[0]]) in ("skipped", "failing", "unlabeled"):
                    continue
                if current.is_evaluation:
                    current.add_evaluation(patient, math.nan if kind == "nan" else 0.25)
                else:
                    current.add_gradient(patient, {"weight": [GRADIENTS.get(kind, math.nan), 0, 0, 0]})


def run_hospital(cluster: DevCluster, study: str, hospital: int, tokens: list[str], kinds: list[str]) -> None:
    options: Any = {"socket_path": cluster.get_socket_path(hospital), "training_seconds": 3}
    table, example = torch.tensor([RECORDS[kind] for kind in kinds]), torch.tensor([RECORDS["valid"]])
    if hospital == 0:
        run_loop(study, tokens, kinds, **options)
    elif hospital == 1:
        dataset, item = TensorDataset(table, table[:, 2]), (example[0], example[0, 2])
        train_model(study, HospitalModel(hospital), dataset, tokens, nn.MSELoss(), example_item=item, **options)
    else:
        # Tensors are computed in batches, and objects alone.
        convert_rows: Any = torch.clone if hospital == 2 else ObjectPatient
        model = HospitalModel(hospital, scale_values if hospital == 2 else torch.clone)
        patients = dict(zip(tokens, map(convert_rows, table[:, None]), strict=True))
        train_study(
            study, model, patients, compute_loss, metrics=compute_metrics, examples=[convert_rows(example)], **options
        )


def check_releases(cluster: DevCluster, study: str, kinds_by_hospital: list[list[str]]) -> None:
    sums = np.array([sum(GRADIENTS.get(kind, 0) for kind in kinds) for kinds in kinds_by_hospital])
    # Only the loop can skip a patient. Elsewhere that record has a zero gradient and a loss.
    counted = [kind for kinds in kinds_by_hospital for kind in kinds if kind in ("valid", "stateful")]
    count = len(counted) + sum(kinds.count("skipped") for kinds in kinds_by_hospital[1:])
    # A failure is evaluated as a NaN is. The loop skips those patients instead.
    nan_count = sum(kinds.count("nan") for kinds in kinds_by_hospital)
    nan_count += sum(kinds.count("failing") for kinds in kinds_by_hospital[1:])

    means = -cluster.download_model(study)["weight"].numpy() / LEARNING_RATE
    released_count = sums.max() / means[sums.argmax()]
    assert released_count == pytest.approx(count, abs=COUNT_TOLERANCE + count * SUM_TOLERANCE / sums.max())
    assert means * released_count == pytest.approx(sums, abs=2 * SUM_TOLERANCE)
    figures = cluster.run_command("researcher", "study", "results", study)["groups"][0]["figures"]
    evaluated_count = figures["patient_count"]["value"]
    assert evaluated_count == pytest.approx(count + nan_count, abs=EVALUATION_TOLERANCE)
    clamped_count = figures["clamped_loss_fraction"].get("value", 0) * evaluated_count
    assert clamped_count == pytest.approx(nan_count, abs=EVALUATION_TOLERANCE)
    assert len(list_released_attempts(cluster, study)) == 2


@pytest.mark.parametrize("seed", range(len(KINDS)))
def test_each_patients_effect_depends_only_on_their_own_record(
    cluster: DevCluster, seed: int, caplog: pytest.LogCaptureFixture
) -> None:
    """In the first study all patients of a hospital have one kind, and in the second all but one."""
    generator = np.random.default_rng(seed)
    uniform = [[KINDS[(seed + hospital) % len(KINDS)]] * PATIENT_COUNT for hospital in range(HOSPITAL_COUNT)]
    neighboring = [list(kinds) for kinds in uniform]
    for kinds in neighboring:
        # This kind differs most from every other: it has a result, and it writes the state.
        kinds[generator.integers(PATIENT_COUNT // 2)] = "valid" if kinds[0] == "stateful" else "stateful"
    studies, futures = {f"uniform-{seed}": uniform, f"neighboring-{seed}": neighboring}, []
    with caplog.at_level(logging.INFO, "pomona"):
        for study, kinds_by_hospital in studies.items():
            cluster.create_study(study, get_trainable_parameters(HospitalModel(0)), SETTINGS)
            for hospital, tokens in enumerate(enroll_new_patients(cluster, PATIENT_COUNT)):
                futures.append(
                    start_thread(run_hospital, cluster, study, hospital, tokens, kinds_by_hospital[hospital])
                )
        for future in futures:
            future.result(timeout=STUDY_TIMEOUT_SECONDS)
    assert caplog.text.count(f"{PATIENT_COUNT} of {PATIENT_COUNT} training patients are computed in batches") == 4
    # A slow machine may make a hospital late, and FULL_ROSTER then retries the attempt.
    assert not [line for line in caplog.messages if "train for" in line and "too slow" not in line]
    for study, kinds_by_hospital in studies.items():
        check_releases(cluster, study, kinds_by_hospital)
