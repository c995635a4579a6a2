"""One hospital's part in the heart-disease study."""

from pathlib import Path

import torch
from torch.nn import functional

from heart_data import FEATURE_COUNT, Table, scale_features
from pomona.torch import train_study


def build_model() -> torch.nn.Module:
    return torch.nn.Linear(FEATURE_COUNT, 1)


def compute_loss(model: torch.nn.Module, patient: dict[str, torch.Tensor]) -> torch.Tensor:
    return functional.binary_cross_entropy_with_logits(model(patient["x"]), patient["y"])


def train_hospital(study: str, training: Table, scaling: str, tokens: list[str], socket_path: Path) -> None:
    features = torch.from_numpy(scale_features(training, scaling, training)).float()
    labels = torch.from_numpy(training.labels).float()[:, None]
    patients = {token: {"x": x, "y": y} for token, x, y in zip(tokens, features, labels, strict=True)}
    examples = [{"x": torch.ones(FEATURE_COUNT), "y": torch.ones(1)}]
    options = {"training_seconds": 0.5, "socket_path": socket_path}
    train_study(study, build_model(), patients, compute_loss, examples=examples, **options)
