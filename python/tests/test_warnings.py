"""What a round reports about its records cannot end or delay it."""

import threading
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

import pomona
from local_round import LocalTrainer
from pomona._study import Round, _Cohort, _logger


@pytest.mark.parametrize(("task", "target"), [(None, torch.nan), ("regression", -1.0)])
def test_blocked_log_does_not_delay_a_round(task, target, monkeypatch):
    dataset = TensorDataset(torch.eye(2), torch.tensor([[1], [target]]))
    trainer = LocalTrainer(nn.Linear(2, 1), dataset, range(2), lambda x, y: x.exp() * y, task=task)
    round_end, results = threading.Event(), []
    monkeypatch.setattr(_logger, "handle", lambda _: results.append(round_end.wait(30)))
    trainer.run_round(waits_for_log=False)
    round_end.set()
    trainer.trainer.close()
    assert results == [True]


def test_agent_of_version_2_may_refuse_unlabeled_patients():
    def send_request(operation, _):
        if operation == "add_unlabeled":
            raise pomona.AgentError("the operation does not apply")
        return {"is_expired": False}, b""

    connection, cohort = SimpleNamespace(send_request=send_request), _Cohort(np.zeros(1, np.uint32))
    study = SimpleNamespace(shapes={}, _evaluation_cohort=cohort, _connection=connection)
    current = Round(study, {"round": 1, "attempt": 1, "is_evaluation": True, "seconds_left": 3600}, bytearray(4))
    current._add_unlabeled_patients(cohort.ledger_indexes)
    assert current._submit()


def test_round_ends_although_no_thread_can_start(monkeypatch):
    trainer = LocalTrainer(
        nn.Linear(2, 1), TensorDataset(torch.eye(2), torch.tensor([[1], [torch.nan]])), range(2), nn.MSELoss()
    )
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError))
    assert trainer.run_round().any()
