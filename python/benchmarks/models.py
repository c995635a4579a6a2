"""The models that compare.py times. Each has one logit as output."""

from collections.abc import Callable
from functools import partial

import torch
from torch import nn

MODEL_NAMES = ["dense", "mlp", "cnn", "cnn2d", "embedding", "large-embedding", "transformer", "lstm", "logistic"]


class SequenceMean(nn.Module):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return inputs.mean(dim=1)


class LastOutput(nn.Module):
    def forward(self, result: tuple[torch.Tensor, object]) -> torch.Tensor:
        return result[0][:, -1]


def build_model(name: str) -> tuple[nn.Module, Callable[[int], torch.Tensor]]:
    """Return the model, and a function that generates a given number of input rows."""
    generate_values = torch.randn
    match name:
        case "dense":
            shape, layers = (448,), [nn.Linear(448, 1024), nn.ReLU(), nn.Linear(1024, 512), nn.ReLU()]
            layers += [nn.Linear(512, 1)]
        case "mlp":
            shape, layers = (128,), [nn.Linear(128, 256), nn.ReLU(), nn.Linear(256, 256), nn.ReLU(), nn.Linear(256, 1)]
        case "cnn":
            shape, layers = (12, 128), [nn.Conv1d(12, 32, 7, 2), nn.ReLU(), nn.Conv1d(32, 64, 7, 2), nn.ReLU()]
            layers += [nn.Conv1d(64, 176, 7, 2), nn.ReLU(), nn.AdaptiveAvgPool1d(1), nn.Flatten(), nn.Linear(176, 1)]
        case "cnn2d":
            shape, layers = (1, 28, 28), [nn.Conv2d(1, 16, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)]
            layers += [nn.Conv2d(16, 32, 3, padding=1), nn.GroupNorm(4, 32), nn.ReLU(), nn.MaxPool2d(2)]
            layers += [nn.Flatten(), nn.Linear(32 * 7 * 7, 64), nn.ReLU(), nn.Linear(64, 1)]
        case "embedding":
            shape, generate_values = (20,), partial(torch.randint, 2000)
            layers = [nn.Embedding(2000, 48), SequenceMean(), nn.Linear(48, 64), nn.ReLU(), nn.Linear(64, 1)]
        case "large-embedding":
            shape, generate_values = (64,), partial(torch.randint, 30_000)
            layers = [nn.Embedding(30_000, 64), SequenceMean(), nn.Linear(64, 128), nn.ReLU(), nn.Linear(128, 1)]
        case "transformer":
            encoders = [nn.TransformerEncoderLayer(64, 4, 256, batch_first=True) for _ in range(2)]
            shape, layers = (16, 24), [nn.Linear(24, 64), *encoders, SequenceMean(), nn.Linear(64, 1)]
        case "lstm":
            shape, layers = (12, 24), [nn.LSTM(24, 128, batch_first=True), LastOutput(), nn.Linear(128, 1)]
        case "logistic":
            shape, layers = (13,), [nn.Linear(13, 1)]
    return nn.Sequential(*layers), lambda row_count: generate_values((row_count, *shape))
