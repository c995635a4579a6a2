"""Logistic regression on features that one `covariance` round has whitened.

Whitened features are uncorrelated and have a variance of 1. The loss then curves equally in every direction, so a dozen
rounds converge, at a learning rate that follows from the outcome's frequency.

Clipping would shorten the gradients of the rare outcome, and so understate its risk. Here each row's loss is divided by
the norm of its features instead. No gradient then exceeds 1, and a weight that ignores the outcome biases no risk.
"""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import torch
from torch import nn
from torch.nn import functional

from pomona.torch import Metrics

# The least value that is added to each eigenvalue, in units of the guessed scales.
MIN_RIDGE = 0.1
# A patient's rows are padded to one of these counts, so that all patients are computed in batches.
ROW_COUNTS = (1, 4, 16, 64)

Patient = dict[str, torch.Tensor]


class Column(NamedTuple):
    """What is public about a column. Rough guesses of its mean and standard deviation suffice."""

    lower: float
    upper: float
    center: float
    scale: float


BINARY_COLUMN = Column(lower=0, upper=1, center=0.2, scale=0.4)


def build_statistic(features: Mapping[str, Column], label: str) -> dict[str, Any]:
    """Return the element of a study file's `statistics` that `build_model` needs."""
    columns = {**features, label: BINARY_COLUMN}
    return {
        "function": "covariance",
        "columns": list(columns),
        "per_patient": "mean",
        "bounds": [[column.lower, column.upper] for column in columns.values()],
        "centers": [column.center for column in columns.values()],
        "scales": [column.scale for column in columns.values()],
        "max_norm": 1.5 * math.sqrt(len(columns)),
    }


class WhitenedRegression(nn.Module):
    """`mean` and `whitening` are frozen tensors, so the study's hash makes every hospital use the same ones."""

    def __init__(self, feature_count: int) -> None:
        super().__init__()
        self.register_buffer("mean", torch.zeros(feature_count))
        self.register_buffer("whitening", torch.eye(feature_count))
        self.weight = nn.Parameter(torch.zeros(feature_count))
        self.bias = nn.Parameter(torch.zeros(()))

    def whiten_features(self, features: torch.Tensor) -> torch.Tensor:
        return (features - self.mean) @ self.whitening

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        return (self.whiten_features(features) * self.weight).sum(-1) + self.bias

    def compute_coefficients(self) -> torch.Tensor:
        """Return the log odds ratio for one unit of each original feature."""
        return (self.whitening @ self.weight).detach()


def build_model(results: pd.DataFrame, features: Mapping[str, Column], label: str) -> WhitenedRegression:
    """Return a model that predicts the outcome's frequency for everybody. `results` is of `Client.fetch_results`."""
    # The round shortens a patient's distance from the centers to max_norm, which biases the means and the variances.
    if (clipped_fraction := results.loc[results["figure"] == "clipped_fraction", "lower"].item()) > 0.2:
        raise ValueError(
            f"the covariance's clipped_fraction is at least {clipped_fraction:.2f}, expected at most 0.2: "
            "repeat the round with centers nearer to its means, or with larger scales"
        )
    names, scales = list(features), np.array([column.scale for column in features.values()])
    means = results[results["figure"] == "mean"].set_index("item")["value"]

    def read_matrix(column: str) -> np.ndarray:
        triangle = results[results["figure"] == "covariance"].pivot(index="item", columns="other_item", values=column)
        return triangle.combine_first(triangle.T).loc[names, names].to_numpy() / np.outer(scales, scales)

    # The noise moves an eigenvalue by up to 2√d of its standard deviations. One that is too small would make the
    # training diverge, so the ridge is at least that. A 95% interval spans about 4 standard deviations.
    deviation = np.median(read_matrix("upper") - read_matrix("lower")) / 4
    ridge = max(MIN_RIDGE, 2 * math.sqrt(len(names)) * deviation)
    eigenvalues, eigenvectors = np.linalg.eigh(read_matrix("value"))
    model = WhitenedRegression(len(names))
    model.mean.copy_(torch.tensor(means[names].to_numpy()))
    model.whitening.copy_(torch.tensor(eigenvectors / np.sqrt(eigenvalues.clip(0) + ridge) / scales[:, None]))
    model.bias.data.fill_(torch.tensor(means[label]).logit(eps=0.001))
    return model


def build_settings(model: WhitenedRegression, round_count: int = 12) -> dict[str, Any]:
    """Return keys of the study file. The learning rate gives 40% of a Newton step."""
    risk = float(model.bias.detach().sigmoid())
    learning_rate = 0.4 * math.sqrt(len(model.weight) + 1) / (risk * (1 - risk))
    tuning = {"learning_rate": learning_rate, "averaged_version_count": max(round_count - 2, 1)}
    return {"round_count": round_count, "clip_norm": 1, "tuning": tuning}


def encode_patient(features: np.ndarray, labels: np.ndarray) -> Patient:
    """The patient's rows share a weight of 1."""
    row_count = len(labels)
    padded_count = next((count for count in ROW_COUNTS if count >= row_count), row_count)
    rows = np.zeros((padded_count, features.shape[1] + 2), np.float32)
    rows[:row_count, :-2], rows[:row_count, -2], rows[:row_count, -1] = features, labels, 1 / row_count
    return {
        "x": torch.from_numpy(rows[:, :-2]),
        "y": torch.from_numpy(rows[:, -2]),
        "weight": torch.from_numpy(rows[:, -1]),
    }


def build_examples(feature_count: int) -> list[Patient]:
    return [encode_patient(np.ones((count, feature_count)), np.ones(count)) for count in ROW_COUNTS]


def compute_loss(model: WhitenedRegression, patient: Patient) -> torch.Tensor:
    # The 1 is the feature of the bias.
    norms = (model.whiten_features(patient["x"]).square().sum(-1) + 1).sqrt()
    weights = patient["weight"] / norms
    return functional.binary_cross_entropy_with_logits(model(patient["x"]), patient["y"], weights, reduction="sum")


def compute_metrics(model: WhitenedRegression, patient: Patient) -> Metrics:
    logits, labels, weights = model(patient["x"]), patient["y"], patient["weight"]
    loss = functional.binary_cross_entropy_with_logits(logits, labels, weights, reduction="sum")
    return Metrics(loss, logits.sigmoid(), labels, is_labeled=weights > 0)
