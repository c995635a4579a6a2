"""The service sees whether a program joins, so no refusal depends on the records that a study's `where` selects."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

import pomona
from local_round import LocalTrainer
from pomona._session import encode_groups
from pomona._study import STUDY_VARIABLE, Grouping

pytestmark = pytest.mark.parametrize("patient_count", [0, 1])


@pytest.fixture(autouse=True)
def run_as_bundle(monkeypatch):
    monkeypatch.setenv(STUDY_VARIABLE, "study")


def test_groups_are_refused_only_if_they_are_omitted(patient_count, caplog):
    study, tokens = object.__new__(pomona.Study), ["token"] * patient_count
    study.name, study.evaluation_task, study.evaluation_groups = "study", "binary", {"sex": ["F", "M"]}
    study._groupings = {True: Grouping(np.arange(patient_count, dtype=np.uint32))}
    with pytest.raises(ValueError, match="evaluated by 'sex'"):
        encode_groups(study, tokens, None)
    assert encode_groups(study, tokens, {"token": {"sex": "f"}}).tolist() == [[-1]] * patient_count
    assert caplog.text.count("1 patients have no declared value of 'sex'") == patient_count


def test_train_model_checks_a_dataset_without_rows_too(patient_count):
    dataset = TensorDataset(torch.ones(patient_count, 1), torch.zeros(patient_count, dtype=torch.long))

    def create_trainer(rows, task):
        return LocalTrainer(nn.Linear(1, 3), rows, range(patient_count), nn.CrossEntropyLoss(), task=task)

    with pytest.raises(ValueError, match=r"does not fit evaluation\.task binary"):
        create_trainer(dataset, "binary")
    with pytest.raises(TypeError, match="expected a TensorDataset in a bundle"):
        create_trainer(list(dataset), "multiclass")
    assert len(create_trainer(dataset, "multiclass").run_round()) == patient_count
