"""Discrete-time survival. A Cox loss compares patients, so it has no gradient for one patient alone. This loss has.

Follow-up is divided into fixed intervals. The model has one output for each: the logit of the hazard, which is the
probability of an event in that interval for a patient who has had none before.
"""

import torch
from torch import nn
from torch.nn import functional

from pomona.torch import Metrics

Patient = dict[str, torch.Tensor]


class HazardModel(nn.Module):
    """A baseline hazard for each interval, and one coefficient for each feature, as in a Cox model."""

    def __init__(self, feature_count: int, interval_count: int, initial_hazard: float = 0.1) -> None:
        super().__init__()
        self.coefficients = nn.Parameter(torch.zeros(feature_count))
        self.baseline = nn.Parameter(torch.full((interval_count,), initial_hazard).logit())

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        return self.baseline + (features * self.coefficients).sum(-1, keepdim=True)


def encode_patient(features: torch.Tensor, time: float, has_event: bool, interval_ends: torch.Tensor) -> Patient:
    """`time` is that of the event, or else of the censoring. Follow-up starts at 0.

    An interval that the censoring cuts short counts with its observed fraction, as in a life table. To leave it out
    would overstate the hazard, because the same patient would have been counted with an event before the censoring.
    """
    interval_starts = functional.pad(interval_ends[:-1], (1, 0))
    is_ended = time <= interval_ends
    is_event = is_ended & (is_ended.cumsum(0) == 1) & bool(has_event)
    observed_fractions = ((time - interval_starts) / (interval_ends - interval_starts)).clamp(0, 1)
    return {"x": features, "is_event": is_event.float(), "exposure": observed_fractions.masked_fill(is_event, 1)}


def compute_loss(model: nn.Module, patient: Patient) -> torch.Tensor:
    logits, is_event = model(patient["x"]), patient["is_event"]
    return functional.binary_cross_entropy_with_logits(logits, is_event, patient["exposure"], reduction="sum")


def predict_survival(model: nn.Module, features: torch.Tensor) -> torch.Tensor:
    """Return the probability of having no event by the end of each interval."""
    return functional.logsigmoid(-model(features)).cumsum(-1).exp()


def compute_metrics(model: nn.Module, patient: Patient) -> Metrics:
    """Score an event by the end of the last interval.

    A patient who is censored earlier has no label, so the observed risk is too high unless such patients are few.
    """
    label = patient["is_event"].sum()
    is_labeled = (label > 0) | (patient["exposure"][-1] == 1)
    return Metrics(compute_loss(model, patient), 1 - predict_survival(model, patient["x"])[-1], label, is_labeled)
