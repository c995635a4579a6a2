"""Runs the package's rounds without an agent, and the plain loop that they must match."""

import math
import time
from collections import Counter

import numpy as np
import torch
from torch.utils.data import default_collate

from pomona._adapter import Options, Rows, create_trainer
from pomona._clipping import CLIP_FRACTION
from pomona._engine import DEFAULT_MAX_BATCH_BYTES, Engine, Participants, Trainer, create_cohort
from pomona._study import EVALUATED_ROW, Grouping
from pomona._weights import split_tensors

# conftest.py closes these after each test.
open_engines = []


class LocalEngine:
    """A patient's ID is their ledger index."""

    def __init__(self, trainer, ledger_indexes, clip_norm):
        self.weights = {name: value.detach().clone() for name, value in split_tensors(trainer.model)[0].items()}
        self.ledger_indexes, self.is_evaluation = np.asarray(ledger_indexes, np.uint32), True in trainer.cohorts
        open_engines.append(engine := Engine(trainer, clip_norm))
        self.engine, self.summary = engine, engine.summaries[self.is_evaluation]
        self.is_batched, self.sequential_reason = self.summary.plan_indexes >= 0, self.summary.sequential_reason

    def get_strategy(self):
        return "batched" if self.is_batched.any() else "sequential"

    def run_round(self, patient_ids=None, key=b"", sampled_ids=None, timeout_seconds=math.inf, has_ended=lambda: False):
        """Return the clipped sum, or the evaluated rows, of `patient_ids`. The default is all patients.

        It sets `zeroed_counts`, `gradient_norms` by ID for each finished patient, and each report's `report_seconds`.
        """
        ids = self.ledger_indexes if patient_ids is None else np.array(patient_ids, np.uint32)
        is_sampled = np.isin(ids, ids if sampled_ids is None else sampled_ids)
        participants = Participants(np.searchsorted(self.ledger_indexes, ids), ids, is_sampled)
        weights, start_time = {name: value.numpy() for name, value in self.weights.items()}, time.monotonic()
        total, rows = np.zeros(sum(value.size for value in weights.values())), []
        self.zeroed_counts, self.gradient_norms, self.report_seconds = Counter(), {}, []
        for report in self.engine.run_round(
            weights, participants, key, self.is_evaluation, start_time + timeout_seconds, has_ended
        ):
            self.report_seconds.append(time.monotonic() - start_time)
            finished_ids, outcome = ids[report.round_indexes].tolist(), report.outcome
            assert self.gradient_norms.keys().isdisjoint(finished_ids), "a patient is reported twice"
            self.gradient_norms |= zip(finished_ids, outcome.gradient_norms, strict=True)
            self.zeroed_counts.update(filter(None, outcome.causes))
            total += report.clipped_sum
            owners = np.repeat(finished_ids, outcome.row_counts)
            rows += [(owner, *row) for owner, row in zip(owners, outcome.rows.tolist(), strict=True)]
        assert len(self.gradient_norms) == len(ids) or timeout_seconds < math.inf
        if self.is_evaluation:
            return np.array(sorted(rows, key=lambda row: row[0]), [("patient", "<u4"), *EVALUATED_ROW.descr])
        return total


class LocalStudy(LocalEngine):
    """`train_study`, for a list of patients."""

    def __init__(self, model, patients, compute_loss, examples, clip_norm=1.0, task=None, metrics=None, vectorize=True):
        cohorts = dict.fromkeys([False, True] if task else [False], create_cohort(patients, examples))
        trainer = Trainer(model, compute_loss, task, metrics, cohorts, [patients], vectorize, DEFAULT_MAX_BATCH_BYTES)
        super().__init__(trainer, range(len(patients)), clip_norm)


class LocalTrainer(LocalEngine):
    """`train_model`. `ledger_indexes` has the patient of each row of `dataset`."""

    def __init__(self, model, dataset, ledger_indexes, loss_function, clip_norm=1.0, task=None, **options):
        rows = Rows("dataset", dataset, Grouping(np.asarray(ledger_indexes, np.uint32)))
        trainer = create_trainer(model, loss_function, task, [rows], Options(**options))
        super().__init__(trainer, rows.grouping.ledger_indexes, clip_norm)
        self.batched_row_counts = set(np.diff(rows.grouping.offsets)[self.is_batched].tolist())


def compute_losses(model, dataset, ledger_indexes, loss_function):
    """Yield each patient's loss, in order of ledger index."""
    for patient in np.unique(ledger_indexes):
        inputs, targets = default_collate([dataset[row] for row in np.flatnonzero(np.equal(ledger_indexes, patient))])
        yield loss_function(model(inputs), targets).mean()


def sum_clipped_gradients(model, losses, clip_norm=1.0):
    parameters, total = [parameter for parameter in model.parameters() if parameter.requires_grad], 0
    for loss in losses:
        model.zero_grad()
        loss.backward()
        tensors = [torch.zeros_like(item) if item.grad is None else item.grad.to_dense() for item in parameters]
        gradient = torch.cat([tensor.flatten() for tensor in tensors]).double()
        if gradient.isfinite().all():
            total += gradient * min(1, CLIP_FRACTION * clip_norm / gradient.norm())
    return total.numpy()


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


def check_study(model, patients, compute_loss, examples, clip_norm=1.0, **options):
    """Check the sum of `train_study` against the plain loop, and return the LocalStudy."""
    study = LocalStudy(model, patients, compute_loss, examples, clip_norm, **options)
    actual = study.run_round()
    expected = sum_clipped_gradients(model, (compute_loss(model, patient) for patient in patients), clip_norm)
    assert compute_relative_error(actual, expected) < 1e-5
    return study
