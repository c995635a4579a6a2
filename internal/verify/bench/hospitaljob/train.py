"""The program of every study in the hospital benchmark: a perceptron with 100,136 parameters."""

import numpy as np
import torch

import pomona.bundle
import pomona.torch

FEATURE_COUNT = 32
MAX_ROW_COUNT = 3


def convert_rows(rows):
    features = np.column_stack([rows[f"x{index}"] for index in range(FEATURE_COUNT)])
    return {"x": torch.tensor(features, dtype=torch.float32), "y": torch.tensor(rows["y"], dtype=torch.int64)}


def compute_loss(model, patient):
    return torch.nn.functional.cross_entropy(model(patient["x"]), patient["y"])


layers = torch.nn.Linear(FEATURE_COUNT, 256), torch.nn.ReLU(), torch.nn.Linear(256, 354), torch.nn.ReLU()
model = torch.nn.Sequential(*layers, torch.nn.Linear(354, 2))
patients = {key: convert_rows(rows) for key, rows in pomona.bundle.read_patients().items()}
examples = [
    {"x": torch.randn(row_count, FEATURE_COUNT), "y": torch.ones(row_count, dtype=torch.int64)}
    for row_count in range(1, MAX_ROW_COUNT + 1)
]
pomona.torch.train_study(pomona.bundle.get_study_name(), model, patients, compute_loss, examples=examples)
