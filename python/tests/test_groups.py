"""A patient's value finds its group in the form in which the study file declares it."""

import numpy as np
import pytest
import torch

import pomona


@pytest.mark.parametrize(
    ("declared_values", "patient_values", "expected_indexes"),
    [
        (["false", "true"], [False, True, np.True_, torch.tensor(True), 0.0, "true", 2], [0, 1, 1, 1, 0, 1, -1]),
        (["1", "2", "-3"], [1, 2.0, np.float64(1), np.array(2), torch.tensor(-3.0), "2", 4], [0, 1, 0, 1, 2, 1, -1]),
        (["0.5", "1e+06", str(2**53 + 1)], [0.5, 10**6, 2**53 + 1, 2**53], [0, 1, 2, -1]),
        (["0.1", "1"], [np.float32(0.1), torch.tensor([0.1]), 0.1, torch.ones(1), np.ones((1, 1))], [0, 0, 0, 1, 1]),
        (["250.1", "250.10", "01"], [250.1, "250.1", "250.10", 1, "1"], [-1, 0, 1, 2, -1]),
        (["F", "nan"], ["F", np.str_("F"), "nan", float("nan"), None, torch.ones(2)], [0, 0, 1, -1, -1, -1]),
    ],
)
def test_group_value_matches_its_declared_text_boolean_or_number(declared_values, patient_values, expected_indexes):
    study = object.__new__(pomona.Study)
    study.evaluation_groups = {"attribute": declared_values}
    encoded = study._encode_groups([{"attribute": value} for value in patient_values])
    assert encoded[:, 0].tolist() == expected_indexes
