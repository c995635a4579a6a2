"""One hospital's program for the regression of diabetes_study.py, and for its evaluation."""

import argparse
from pathlib import Path
from typing import Any

import pandas as pd
from safetensors.torch import load_file

from diabetes_data import LABEL, list_features
from pomona.torch import load_weights, train_study
from recipes import whitened_regression
from recipes.whitened_regression import Patient, WhitenedRegression

GROUP_BY = {"gender": ["Female", "Male"], "age_group": ["under 60", "60 to 79", "80 or over"]}


def encode_patients(encounters: pd.DataFrame) -> dict[str, Patient]:
    features, labels = encounters[list(list_features(encounters))].to_numpy(), encounters[LABEL].to_numpy()
    rows_by_token = encounters.groupby("token").indices
    return {
        token: whitened_regression.encode_patient(features[rows], labels[rows]) for token, rows in rows_by_token.items()
    }


def build_arguments(encounters: pd.DataFrame) -> dict[str, Any]:
    """Return the arguments that `train_study` and `simulate` share."""
    held_out = encounters[encounters["held_out"] == 1]
    return {
        "patients": encode_patients(encounters[encounters["held_out"] == 0]),
        "evaluation_patients": encode_patients(held_out),
        "groups": held_out.groupby("token")[list(GROUP_BY)].first().to_dict("index"),
        "compute_loss": whitened_regression.compute_loss,
        "metrics": whitened_regression.compute_metrics,
        "examples": whitened_regression.build_examples(len(list_features(encounters))),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", help="the study's name")
    parser.add_argument("table", type=Path, help="the hospital's encounters")
    parser.add_argument("frozen_tensors", type=Path, help="the researcher's whitening")
    arguments = parser.parse_args()
    encounters = pd.read_csv(arguments.table, dtype={"token": str})
    model = WhitenedRegression(len(list_features(encounters)))
    load_weights(model, load_file(arguments.frozen_tensors))
    train_study(arguments.study, model, training_seconds=2, **build_arguments(encounters))


if __name__ == "__main__":
    main()
