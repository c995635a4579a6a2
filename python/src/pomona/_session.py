"""Connects an Engine to the rounds of a study."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import closing
from typing import cast

import numpy as np
import torch
from numpy.typing import NDArray

from pomona._connection import AgentError
from pomona._engine import Engine, Participants, Trainer
from pomona._patients import Indexes
from pomona._processes import fork_lock
from pomona._randomness import derive_round_key
from pomona._scheduler import Report
from pomona._study import GroupValue, Round, Study, StudyResult, _logger, has_secret_cohort
from pomona._weights import (
    DIGEST_PREFIX,
    check_digest,
    find_digest,
    find_frozen_tensors,
    get_trainable_parameters,
    split_tensors,
)
from pomona._worker import NON_FINITE_CAUSE

# By token, the patient's value of each attribute of the study's `evaluation.group_by`.
Groups = Mapping[str, Mapping[str, GroupValue]]


def check_tensors(study: Study, model: torch.nn.Module, frozen_sha256: str | None) -> None:
    """Raise ValueError unless the model's trainable and frozen tensors are those of the study."""
    with fork_lock:
        model_digest, study_digest = find_digest(get_trainable_parameters(model)), find_digest(study.shapes)
        trainable, frozen = split_tensors(model)[0], find_frozen_tensors(model)
        placeholders = {name: shape for name, shape in study.shapes.items() if name.startswith(DIGEST_PREFIX)}
        study.check_shapes({name: tuple(parameter.shape) for name, parameter in trainable.items()} | placeholders)
        if expected_digest := study_digest or frozen_sha256:
            check_digest(model, frozen, expected_digest)
        elif frozen:
            raise ValueError(
                f"study {study.name!r} does not cover the model's frozen parameters and buffers {sorted(frozen)[:10]}: "
                f"confirm with the researcher that theirs have SHA-256 {model_digest}, and pass it as frozen_sha256"
            )


def encode_groups(study: Study, evaluation_tokens: Sequence[str], groups: Groups | None) -> NDArray[np.int32]:
    """Return the groups of each evaluation patient, or raise ValueError if the study needs `groups` and has none.

    The service sees a refusal, so no patient's value may decide one.
    """
    first_rows = study._groupings[True].get_first_rows().tolist() if study.evaluation_task else []
    encoded = study._encode_groups([(groups or {}).get(evaluation_tokens[row], {}) for row in first_rows])
    for (attribute, values), column in zip(study.evaluation_groups.items(), encoded.T, strict=True):
        if groups is None and (len(column) or has_secret_cohort()):
            raise ValueError(
                f"study {study.name!r} is evaluated by {attribute!r}, but groups gives no patient one of its values "
                f"{list(values)}: pass groups={{token: {{{attribute!r}: {values[0]!r}}}, ...}}"
            )
        if missing_count := np.count_nonzero(column < 0):
            message = "%s: %d patients have no declared value of %r in groups, and count only in the overall figures"
            _logger.warning(message, study.name, missing_count, attribute)
    return encoded


class Session:
    """The trainer's patients must be in the order of the study's groupings."""

    def __init__(self, study: Study, trainer: Trainer, groups: NDArray[np.int32]) -> None:
        self._study, self._trainer, self._groups = study, trainer, groups
        # By is_evaluation, the engine's patient of each row.
        self._row_owners = {key: grouping.find_row_owners() for key, grouping in study._groupings.items()}
        self._seed = torch.initial_seed()

    def run_rounds(self) -> StudyResult:
        with closing(Engine(self._trainer, self._study.clip_norm)) as engine:
            self._log_plans(engine)
            for current in self._study:
                self._run_round(engine, current)
        return cast(StudyResult, self._study.result)

    def _log_plans(self, engine: Engine) -> None:
        for is_evaluation, (plan_indexes, _, reason) in engine.summaries.items():
            _logger.info(
                "%s: %d of %d %s patients are computed in batches%s",
                self._study.name,
                np.count_nonzero(plan_indexes >= 0),
                len(plan_indexes),
                "evaluation" if is_evaluation else "training",
                f", and the others one at a time: {reason}" if reason else "",
            )

    def _find_patient_indexes(self, current: Round) -> Indexes:
        """A restore of the ledger can change the ledger indexes, so each connection has its own grouping."""
        grouping, row_owners = current._grouping, self._row_owners[current.is_evaluation]
        indexes = row_owners[grouping.get_first_rows()]
        if len(indexes) != row_owners.max(initial=-1) + 1 or (indexes[grouping.find_row_owners()] != row_owners).any():
            raise AgentError("the agent now groups the tokens into other patients: start the program again")
        return indexes[np.searchsorted(grouping.ledger_indexes, current._ledger_indexes)]

    def _run_round(self, engine: Engine, current: Round) -> None:
        key = derive_round_key(self._seed, current.number, current.attempt)
        causes = Counter[str]()
        participants = Participants(self._find_patient_indexes(current), current._ledger_indexes, current._is_sampled)
        for report in engine.run_round(
            current.weights, participants, key, current.is_evaluation, current._deadline, current._poll_expiry
        ):
            self._send_report(engine, current, participants, report)
            causes.update(report.outcome.causes[report.outcome.causes != ""].tolist())
        if current._has_shared_cores:
            engine.stop_workers()
        if causes:
            effect = "incorrect" if current.is_evaluation else "zero"
            message = f"%s: %d patients count as {effect} %s; these counts must not leave the hospital"
            self._study._queue_log(_logger.warning, message, self._study.name, causes.total(), dict(causes))

    def _send_report(self, engine: Engine, current: Round, participants: Participants, report: Report) -> None:
        outcome, ledger_indexes = report.outcome, current._ledger_indexes[report.round_indexes]
        if current.is_evaluation:
            groups, norms = self._groups[participants.patient_indexes[report.round_indexes]], outcome.gradient_norms
            current._add_evaluated_patients(ledger_indexes, norms, groups, outcome.row_counts, outcome.rows)
            return
        if (has_result := outcome.causes == "").any():
            offsets = np.cumsum([math.prod(shape) for shape in engine.shapes.values()])
            sums = dict(zip(engine.shapes, np.split(report.clipped_sum, offsets[:-1]), strict=True))
            # Only the placeholder tensor is not among the model's parameters.
            parts = [sums[name] if name in sums else np.zeros(item.size) for name, item in current.weights.items()]
            current._add_clipped_sum(ledger_indexes[has_result], parts)
        is_non_finite = outcome.causes == NON_FINITE_CAUSE
        current._add_failed_patients(ledger_indexes[is_non_finite], "add_non_finite")
        current._add_failed_patients(ledger_indexes[~has_result & ~is_non_finite])
