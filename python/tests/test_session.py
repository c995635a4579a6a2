"""A Session against a scripted study. What a round logs cannot end or delay it, and quotes no record."""

import threading
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch import nn

import pomona
from pomona import _study
from pomona._engine import DEFAULT_MAX_BATCH_BYTES, Trainer, create_cohort
from pomona._session import Session
from pomona._study import Grouping, Round, _logger


class ScriptedStudy(pomona.Study):
    """Has one round for each list of ledger indexes, and records the sum of each."""

    name, clip_norm, result, first_round = "study", 100, None, 1

    def __init__(self, rounds):
        self.shapes, self.sums, self.is_over = {"1.weight": (1, 8)}, [], threading.Event()
        self._groupings = dict.fromkeys([False, True], Grouping(np.arange(2, dtype=np.uint32)))
        self._rounds, self._connection = rounds, Mock(send_request=self._record_request)
        self._log_threads = []

    def _record_request(self, operation, payload, **fields):
        if operation == "add_clipped_sum":
            self.sums.append(np.frombuffer(payload, offset=4 * fields["patient_count"]).tolist())
        return {"is_expired": False}, b""

    def __iter__(self):
        for number, indexes in enumerate(self._rounds, self.first_round):
            header = {"round": number, "attempt": 1, "is_evaluation": False, "seconds_left": 3600}
            payload = bytearray(32) + np.array(indexes, "<u4").tobytes() + b"\1" * len(indexes)
            yield Round(self, header | {"patient_count": len(indexes)}, payload)
        self.is_over.set()


def run_session(study):
    """The first patient is valid, and the second raises an exception that quotes their record."""
    model = nn.Sequential(nn.Dropout(0.5), nn.Linear(8, 1, bias=False))
    cohort = create_cohort(["1", "secret"], ["2"])

    def compute_loss(model, text):
        return model(torch.full((8,), float(text)))

    trainer = Trainer(model, compute_loss, None, None, {False: cohort}, [], True, DEFAULT_MAX_BATCH_BYTES)
    with study:
        Session(study, trainer, None).run_rounds()
    return study.sums


def test_warning_has_only_the_type_of_an_exception(caplog):
    assert len(run_session(ScriptedStudy([[0, 1]]))) == 1
    assert "1 patients count as zero {'ValueError': 1}" in caplog.text
    assert "secret" not in caplog.text


def test_blocked_log_does_not_delay_a_round(monkeypatch):
    study, results = ScriptedStudy([[0, 1], [0]]), []
    monkeypatch.setattr(_logger, "warning", lambda *_: results.append(study.is_over.wait(30)))
    run_session(study)
    assert results == [True]


def test_round_ends_although_no_thread_can_start(monkeypatch):
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError))
    assert len(run_session(ScriptedStudy([[0, 1]]))) == 1


def test_empty_round_does_not_shift_the_masks_of_later_rounds():
    torch.manual_seed(0)
    first_sums, second_sums = (run_session(ScriptedStudy([indexes, [0], [0]])) for indexes in ([], [0]))
    assert first_sums == second_sums[1:]
    assert first_sums[0] != first_sums[1]


def test_restarted_program_continues_with_new_masks():
    torch.manual_seed(0)
    (restarted := ScriptedStudy([[0]])).first_round = 2
    first_sum, second_sum = run_session(ScriptedStudy([[0], [0]]))
    assert run_session(restarted) == [second_sum] != [first_sum]


def test_new_ledger_indexes_keep_each_patients_records():
    def change_indexes(study, row_ledger_indexes):
        yield [0]
        study._groupings = dict.fromkeys([False, True], Grouping(np.array(row_ledger_indexes, np.uint32)))
        yield from ([7], [5])

    study = ScriptedStudy(None)
    study._rounds = change_indexes(study, [7, 5])
    assert len(run_session(study)) == 2
    study = ScriptedStudy(None)
    study._rounds = change_indexes(study, [7, 7])
    with pytest.raises(pomona.AgentError, match="groups the tokens into other patients"):
        run_session(study)


def test_loop_reports_a_patient_without_labels_and_continues():
    study = ScriptedStudy([[0]])
    study.evaluation_task, study.evaluation_groups, study._connection = "binary", {}, Mock()
    study._connection.send_request.return_value = {"is_expired": False}, b""
    current = next(iter(study))
    with pytest.raises(ValueError, match="expected one of each for every row"):
        current.add_evaluation(current.patients[0], 0.5)
    current.add_evaluation(current.patients[0], np.nan, [], [])
    operation, payload = study._connection.send_request.call_args.args
    assert (operation, np.frombuffer(payload, "<u4")[:2].tolist(), len(payload)) == (
        "add_evaluated_patients",
        [0, 0],
        12,
    )


def test_blocked_log_of_an_unfinished_patient_does_not_delay_the_next_join(monkeypatch):
    has_joined_again, results = threading.Event(), []
    settings = "round_count", "clip_norm", "sampling_rate", "min_training_seconds", "max_training_seconds"
    header = {"tensors": [], "round": 1, "attempt": 1, "is_evaluation": False, "patient_count": 1, "seconds_left": 0}
    header |= dict.fromkeys(settings, 1) | {"is_expired": True}
    offers = [(header, bytes(5))]

    def send_request(operation, payload=b"", **_):
        if operation != "next":
            return header, bytes(4)
        if offers:
            return offers.pop()
        has_joined_again.set()
        return {"end": "study_ended"}, b""

    monkeypatch.setattr(_study, "Connection", lambda _: Mock(send_request=send_request))
    monkeypatch.setattr(_logger, "warning", lambda *_: results.append(has_joined_again.wait(10)))
    with pomona.open_study("study", ["token"], socket_path="unused") as study:
        assert len(list(study)) == 1
    assert results == [True]
