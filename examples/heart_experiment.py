"""Train a logistic regression on the UCI Heart Disease data, with four agents on a local cluster.

Each run enrolls the patients under new tokens, so that it can spend a whole allowance. That is acceptable only because
the data is public. The seed sets the initial weights; the noise cannot be seeded.
"""

import argparse
import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch

from dev_cluster import DevCluster, generate_tokens, start_cluster
from heart_data import DELTA, HOSPITALS, Table, read_hospital, scale_features
from heart_hospital import build_model, train_hospital
from pomona.torch import get_trainable_parameters

COMMON_SETTINGS = {"max_allowance_share": 1, "max_dropout": 0, "max_cohort_size": 1000}


def run_study(
    cluster: DevCluster, splits: list[tuple[Table, Table]], scaling: str, policy: str, settings: Any, seed: int
) -> tuple[float, float]:
    """Return the mean of the hospitals' test accuracies, and the share of a patient's allowance that was spent."""
    name = f"{policy}-seed-{seed}"
    torch.manual_seed(seed)
    model = build_model()
    cluster.create_study(name, get_trainable_parameters(model), {**COMMON_SETTINGS, **settings})
    tokens = [generate_tokens(len(training.labels)) for training, _ in splits]
    for hospital, hospital_tokens in enumerate(tokens):
        cluster.enroll_patients(hospital, hospital_tokens, policy)

    def run_hospital(hospital: int) -> None:
        train_hospital(name, splits[hospital][0], scaling, tokens[hospital], cluster.get_socket_path(hospital))

    with ThreadPoolExecutor(len(splits)) as executor:
        list(executor.map(run_hospital, range(len(splits))))

    model.load_state_dict(cluster.download_model(name))
    accuracies = []
    for training, test in splits:
        logits = model(torch.from_numpy(scale_features(test, scaling, training)).float())[:, 0]
        accuracies.append(float(((logits > 0).numpy() == test.labels).mean()))
    budget = cluster.run_command("admin", "budget", "show", tokens[0][0])
    return statistics.mean(accuracies), budget["committed"] / budget["capacity"]


def run_experiment(cluster: DevCluster, data_directory: Path, choices: Any, seed_count: int) -> list[float]:
    """Print and return the mean accuracy of each of `choices`, a result of heart_settings.py."""
    splits, means = [read_hospital(data_directory, hospital) for hospital in HOSPITALS], []
    for choice in choices:
        settings = dict(choice)
        scaling, epsilon, _ = (settings.pop(key) for key in ("scaling", "epsilon", "validation_accuracy"))
        policy = f"{scaling}-epsilon-{epsilon}"
        # Each study has patients of its own, and measures the accuracy at their whole allowance.
        allowance = ("--epsilon", epsilon, "--delta", DELTA, "--max-allowance-share", 1)
        cluster.run_command("admin", "policy", "create", policy, *allowance)
        results = [run_study(cluster, splits, scaling, policy, settings, seed) for seed in range(seed_count)]
        accuracies, spent_shares = zip(*results, strict=True)
        means.append(statistics.mean(accuracies))
        listing = " ".join(f"{accuracy:.3f}" for accuracy in accuracies)
        print(f"{policy}: mean accuracy {means[-1]:.3f} ({listing}); spent {max(spent_shares):.2%}", flush=True)
    return means


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="directory with processed.cleveland.data and the other three")
    parser.add_argument("--settings", type=Path, default=Path(__file__).with_name("heart_settings.json"))
    parser.add_argument("--seed-count", type=int, default=5)
    arguments = parser.parse_args()
    with start_cluster() as cluster:
        choices = json.loads(arguments.settings.read_text())
        run_experiment(cluster, arguments.data_directory, choices, arguments.seed_count)


if __name__ == "__main__":
    main()
