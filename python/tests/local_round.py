"""Runs train_model's rounds without an agent, and the plain loop that they must match."""

import multiprocessing
from dataclasses import fields
from types import SimpleNamespace

import numpy as np
import torch
from torch.utils.data import default_collate

from pomona._clipping import CLIP_FRACTION
from pomona._engine import Options
from pomona._study import _Cohort
from pomona._weights import split_tensors
from pomona.torch import _Trainer, train_model


class Clock:
    """A simulated time, in memory that the trainer does not restore after each patient."""

    def __init__(self):
        self._value = multiprocessing.RawValue("d")

    @property
    def seconds(self):
        return self._value.value

    @seconds.setter
    def seconds(self, seconds):
        self._value.value = seconds

    def monotonic(self):
        return self.seconds


class LocalTrainer:
    """`ledger_indexes` has the patient of each row of `dataset`."""

    def __init__(self, model, dataset, ledger_indexes, loss_function, clip_norm=1.0, task=None, **options):
        self.weights = {name: value.detach().clone() for name, value in split_tensors(model)[0].items()}
        self.dataset, self.cohort = dataset, _Cohort(np.asarray(ledger_indexes, np.uint32))
        study = SimpleNamespace(
            name="local",
            clip_norm=clip_norm,
            evaluation_task=task,
            shapes={name: value.shape for name, value in self.weights.items()},
            _training_cohort=self.cohort,
            _evaluation_cohort=self.cohort,
        )
        defaults = train_model.__kwdefaults__
        values = [options.pop(item.name, defaults.get(item.name, item.default)) for item in fields(Options)]
        assert not options
        self.trainer = _Trainer(study, model, loss_function, *values)
        self.is_evaluation = task is not None
        self.engine = self.trainer.get_engine(dataset, self.is_evaluation)

    def prepare_rounds(self):
        return self.engine.prepare_rounds(self.cohort.count_rows())

    def get_strategy(self):
        formats = self.engine.plan.formats
        return "sequential" if not formats else "rows" if formats[max(formats)].rows_per_slot == 1 else "patients"

    def run_round(self, sample=None, is_same_key=True, waits_for_log=True):
        """Return the clipped sum, or the evaluated rows, of the patients in `sample`. The default is all."""
        results = []
        current = SimpleNamespace(
            weights={name: value.numpy() for name, value in self.weights.items()},
            patients=self.cohort.find_patients(self.cohort.ledger_indexes if sample is None else np.array(sample)),
            is_expired=False,
            is_evaluation=self.is_evaluation,
            _add_clipped_sum=lambda vector, _: results.append(vector),
            _add_encoded_evaluations=results.append,
            _add_unlabeled_patients=lambda patients: setattr(self, "unlabeled_count", len(patients)),
        )
        if is_same_key:
            self.trainer._key_generator = np.random.default_rng(0)
        (self.trainer.evaluate_round if self.is_evaluation else self.trainer.train_round)(current, self.dataset)
        if waits_for_log:
            self.trainer.wait_for_warnings()
        return results[0]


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
