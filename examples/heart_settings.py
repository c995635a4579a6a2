"""Choose the heart-disease study's settings by cross-validation on the training rows.

This simulates the clipping and the noise in one process, and never reads a test row. The choice itself is not charged
to any allowance, which is acceptable only because the data is public.
"""

import argparse
import itertools
import json
import math
import tempfile
from pathlib import Path

import numpy as np
import torch

from dev_cluster import run_pomona, write_study_file
from heart_data import DELTA, FEATURE_COUNT, HOSPITALS, SCALINGS, Array, Table, read_hospital, scale_features

FOLD_COUNT = 5
TRIAL_COUNT = 100
# A constant of the study, near the expected number of patients. The noised count would be too noisy here.
DIVISOR = 500


def plan_noise_multiplier(epsilon: float, round_count: int) -> float:
    with tempfile.TemporaryDirectory() as directory:
        settings = {"round_count": round_count, "clip_norm": 1, "max_cohort_size": 1000}
        path = write_study_file(Path(directory, "plan.toml"), {"weight": torch.zeros(FEATURE_COUNT + 1)}, settings)
        plan = run_pomona("study", "plan", path, "--offline", "--json", "--target-epsilon", epsilon, "--delta", DELTA)
    return float(json.loads(plan)["noise_multiplier"])


def build_design_matrix(table: Table, scaling: str, training: Table) -> Array:
    return np.column_stack([scale_features(table, scaling, training), np.ones(len(table.labels))])


def cross_validate(tables: list[Table], scaling: str, noise_multiplier: float, settings: dict[str, float]) -> float:
    """Return the mean of the hospitals' validation accuracies, over the folds and TRIAL_COUNT draws of noise."""
    generator, clip_norm, accuracies = np.random.default_rng(0), settings["clip_norm"], []
    # A fold has fewer patients than the study, so its sum is scaled up before the noise is added.
    fold_scale = FOLD_COUNT / (FOLD_COUNT - 1)
    # Four clients add the noise of which three must suffice, and the count adds C/8 to the sensitivity.
    noise_deviation = noise_multiplier * clip_norm * math.sqrt(4 / 3 * 65 / 64)
    for fold in range(FOLD_COUNT):
        is_held_out = [np.arange(len(table.labels)) % FOLD_COUNT == fold for table in tables]
        parts = [table.select_rows(np.flatnonzero(~mask)) for table, mask in zip(tables, is_held_out, strict=True)]
        inputs = np.vstack([build_design_matrix(part, scaling, part) for part in parts])
        labels, input_norms = np.concatenate([part.labels for part in parts]), np.linalg.norm(inputs, axis=1)
        weights = generator.uniform(-1, 1, (TRIAL_COUNT, FEATURE_COUNT + 1)) / math.sqrt(FEATURE_COUNT)
        for _ in range(int(settings["round_count"])):
            residuals = (1 + np.tanh(weights @ inputs.T / 2)) / 2 - labels
            clipped_sum = residuals.clip(-clip_norm / input_norms, clip_norm / input_norms) @ inputs
            noised_sum = fold_scale * clipped_sum + generator.normal(0, noise_deviation, weights.shape)
            weights -= settings["optimizer.learning_rate"] * noised_sum / DIVISOR
        for table, mask, part in zip(tables, is_held_out, parts, strict=True):
            held_out = table.select_rows(np.flatnonzero(mask))
            accuracies.append(
                ((weights @ build_design_matrix(held_out, scaling, part).T > 0) == held_out.labels).mean()
            )
    return float(np.mean(accuracies))


def select_settings(tables: list[Table], scaling: str, epsilon: float) -> dict[str, float]:
    best_accuracy, best_settings = 0.0, {}
    for round_count in (5, 10, 20, 40):
        noise_multiplier = plan_noise_multiplier(epsilon, round_count)
        # The distance bounds how far the gradients move the weights over the whole study.
        for clip_norm, distance in itertools.product((0.25, 0.5, 1, 2, 4), (2, 4, 8, 16, 32, 64)):
            settings = {
                "round_count": round_count,
                "noise_multiplier": noise_multiplier,
                "clip_norm": clip_norm,
                "optimizer.learning_rate": distance / round_count / clip_norm,
                "optimizer.divisor": DIVISOR,
            }
            if (accuracy := cross_validate(tables, scaling, noise_multiplier, settings)) > best_accuracy:
                best_accuracy, best_settings = accuracy, settings
    return {"validation_accuracy": round(best_accuracy, 4), **best_settings}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    arguments = parser.parse_args()
    tables = [read_hospital(arguments.data_directory, hospital)[0] for hospital in HOSPITALS]
    choices = [
        {"scaling": scaling, "epsilon": epsilon, **select_settings(tables, scaling, epsilon)}
        for scaling in SCALINGS
        for epsilon in (1, 10)
    ]
    print(json.dumps(choices, indent=2))


if __name__ == "__main__":
    main()
