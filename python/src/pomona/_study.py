"""The loop over a study's rounds, for any framework."""

import logging
import math
import os
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from types import MappingProxyType
from typing import Literal, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from pomona._connection import PROTOCOL_VERSION, AgentError, AgentUnavailableError, Connection, Header

SOCKET_VARIABLE = "POMONA_AGENT_SOCKET"

_RECONNECT_DELAY_SECONDS = 0.25
_EVALUATED_ROW = np.dtype([("patient", "<u4"), ("loss", "<f4"), ("label", "<f4"), ("prediction", "<f4")])

_logger = logging.getLogger("pomona")


@dataclass(frozen=True, slots=True, eq=False, repr=False)
class Patient:
    """A sampled patient, with the positions of all their rows in the list of tokens."""

    row_indexes: NDArray[np.intp]
    _ledger_index: int


@dataclass(frozen=True)
class StudyResult:
    """How an agent's part in a study ended."""

    end_reason: Literal["study_ended", "round_limit"]
    submitted_attempt_count: int


def encode_evaluations(
    ledger_indexes: Sequence[int], losses: ArrayLike, labels: ArrayLike, predictions: ArrayLike
) -> NDArray[np.void]:
    """Return the rows of an add_evaluation request. Like `labels`, they have dimensions (patient, row)."""
    rows = np.zeros(np.shape(labels), _EVALUATED_ROW)
    with np.errstate(over="ignore"):
        rows["patient"] = np.reshape(ledger_indexes, (-1, 1))
        rows["loss"] = np.asarray(losses).reshape(-1, 1)
        rows["label"], rows["prediction"] = np.asarray(labels), np.asarray(predictions)
    return rows


def check_token_order(argument_name: str, tokens: Iterable[str]) -> None:
    """Raise TypeError for a set, whose order would assign the rows to arbitrary patients."""
    if isinstance(tokens, set | frozenset):
        raise TypeError(f"{argument_name} is a {type(tokens).__name__}, expected a sequence in the order of the rows")


def _encode_tokens(argument_name: str, tokens: Iterable[str]) -> bytes:
    """Return the payload of a resolve request."""
    check_token_order(argument_name, tokens)
    lines = bytearray()
    for position, token in enumerate(tokens):
        if not isinstance(token, str):
            raise TypeError(f"{argument_name}[{position}] is a {type(token).__name__}, expected a str")
        lines += token.replace("\n", " ").encode(errors="replace") + b"\n"
    return bytes(lines)


class _Cohort:
    """The rows of a table, grouped by the ledger's patient index."""

    def __init__(self, ledger_indexes: NDArray[np.uint32]) -> None:
        self._row_indexes = np.argsort(ledger_indexes, kind="stable")
        self.ledger_indexes, starts = np.unique(ledger_indexes[self._row_indexes], return_index=True)
        self._offsets = np.append(starts, len(ledger_indexes))

    def count_rows(self) -> NDArray[np.intp]:
        return np.diff(self._offsets)

    def find_patients(self, ledger_indexes: NDArray[np.uint32]) -> list[Patient]:
        positions = np.searchsorted(self.ledger_indexes, ledger_indexes)
        # A copy, so that a caller who modifies row_indexes cannot regroup later rounds.
        rows, starts, ends = self._row_indexes.copy(), self._offsets[positions], self._offsets[positions + 1]
        return [
            Patient(rows[start:end], ledger_index)
            for start, end, ledger_index in zip(starts.tolist(), ends.tolist(), ledger_indexes.tolist(), strict=True)
        ]


class Round:
    """One attempt at a round. A retry of the same `number` is a new Round, with a new sample.

    What was added is submitted when the loop asks for the next Round. Leaving the loop discards it.
    """

    def __init__(self, study: "Study", header: Header, payload: bytearray) -> None:
        self.number: int = header["round"]
        self.attempt: int = header["attempt"]
        self.is_evaluation: bool = header["is_evaluation"]
        self.weights: dict[str, NDArray[np.float32]] = {}
        offset = 0
        for name, shape in study.shapes.items():
            self.weights[name] = np.frombuffer(payload, "<f4", math.prod(shape), offset).reshape(shape)
            offset += self.weights[name].nbytes
        cohort = study._evaluation_cohort if self.is_evaluation else study._training_cohort
        # With a sampling_rate below 1, this list and its length must not leave the hospital.
        self.patients: Sequence[Patient] = cohort.find_patients(np.frombuffer(payload, "<u4", offset=offset))
        self._study = study
        self._deadline: float = time.monotonic() + header["seconds_left"]
        self._is_lost = False
        self._is_closed = False

    @property
    def is_expired(self) -> bool:
        """Whether the deadline has passed or the agent has stopped. Further additions have no effect."""
        return self._is_lost or time.monotonic() >= self._deadline

    def add_gradient(self, patient: Patient, gradient: Mapping[str, ArrayLike]) -> None:
        """Add the gradient at `weights` over all of one patient's rows, and nothing else, by tensor name.

        The agent clips it, counts it as zero if it is not finite, and refuses a second one for the patient.
        """
        with np.errstate(over="ignore"):
            arrays = {name: np.asarray(values, "<f4") for name, values in gradient.items()}
        self._study.check_shapes({name: array.shape for name, array in arrays.items()})
        payload = b"".join(arrays[name].tobytes() for name in self._study.shapes)
        self._send_request("add_gradient", payload, patient=patient._ledger_index)

    def add_evaluation(
        self, patient: Patient, loss: float, labels: ArrayLike = (), predictions: ArrayLike = ()
    ) -> None:
        """Add one patient's loss, with a label and a prediction for each row unless the task is regression.

        A binary label is 0 or 1, and its prediction the probability of 1. Multiclass ones are class indexes.
        """
        label_array, prediction_array = np.ravel(labels), np.ravel(predictions)
        needs_labels = self._study.evaluation_task in ("binary", "multiclass")
        if label_array.size != prediction_array.size or (needs_labels and label_array.size == 0):
            raise ValueError(
                f"labels has {label_array.size} values and predictions {prediction_array.size}, "
                "expected one of each for every row"
            )
        columns = (label_array[None], prediction_array[None]) if needs_labels else ([[0]], [[0]])
        self._add_encoded_evaluations(encode_evaluations([patient._ledger_index], [loss], *columns))

    def _add_encoded_evaluations(self, rows: NDArray[np.void]) -> None:
        self._send_request("add_evaluation", rows.tobytes())

    def _add_unlabeled_patients(self, ledger_indexes: NDArray[np.uint32]) -> None:
        # An agent of version 2 refuses the operation, and does not need it, because it counts no failures.
        with suppress(AgentError):
            self._send_request("add_unlabeled", ledger_indexes.astype("<u4").tobytes())

    def _add_clipped_sum(self, clipped_sum: NDArray[np.float64], patient_count: int) -> None:
        """Private because the agent cannot verify that each patient in a sum was clipped."""
        payload = np.ascontiguousarray(clipped_sum, "<f8").view(np.uint8).data
        self._send_request("add_clipped_sum", payload, patient_count=patient_count)

    def _send_request(self, operation: str, payload: bytes | memoryview = b"", **fields: object) -> None:
        if self._is_closed:
            raise ValueError(f"round {self.number}, attempt {self.attempt} is already submitted")
        if not self._is_lost:
            try:
                self._is_lost = self._study._connection.send_request(operation, payload, **fields)[0]["is_expired"]
            except AgentUnavailableError:
                self._is_lost = True

    def _submit(self) -> bool:
        """Return whether the agent got the whole update in time."""
        # A caller that saw is_expired may have stopped early, and a partial sum depends on timing.
        self._is_lost = self.is_expired
        self._send_request("finish")
        self._is_closed = True
        return not self._is_lost


class Study:
    """A session with the agent. Use it in a `with` statement, and iterate over it once to take part."""

    def __init__(
        self, name: str, tokens: Iterable[str], evaluation_tokens: Iterable[str] | None, path: str, timeout: float
    ) -> None:
        self.name = name
        self.result: StudyResult | None = None
        # The time that a round needs. Set it before iterating, from synthetic inputs and public values. The agent
        # refuses a value above max_training_seconds, and drops out, uncharged, of an attempt that has less time left.
        # A sampling_rate below 1 requires it, unless min_training_seconds leaves a second for each sampled patient.
        self.training_seconds = 0.0
        self._socket_path, self._reconnect_timeout = path, timeout
        # Each connection resolves the tokens again, because a restore of the ledger can change their indexes.
        self._token_lines = {"tokens": _encode_tokens("tokens", tokens)}
        if evaluation_tokens is not None:
            self._token_lines["evaluation_tokens"] = _encode_tokens("evaluation_tokens", evaluation_tokens)
        self._is_started = self._is_closed = False
        self._connection = Connection(path)
        try:
            self._description = self._open_study()
            try:
                self._resolve_cohorts()
            except AgentUnavailableError as error:
                self._reconnect(error)
        except BaseException:
            self.close()
            raise
        self._shapes = MappingProxyType({name: tuple(shape) for name, shape in self._description["tensors"]})

    @property
    def shapes(self) -> Mapping[str, tuple[int, ...]]:
        """The study's tensors, in order of name."""
        return self._shapes

    @property
    def round_count(self) -> int:
        return int(self._description["round_count"])

    @property
    def clip_norm(self) -> float:
        return float(self._description["clip_norm"])

    @property
    def sampling_rate(self) -> float:
        return self._get_setting("sampling_rate")

    @property
    def min_training_seconds(self) -> float:
        """The time that a round allows for training if joining lasts until join_timeout."""
        return self._get_setting("min_training_seconds")

    @property
    def max_training_seconds(self) -> float:
        """The time that a round allows for training if all clients join at once."""
        return self._get_setting("max_training_seconds")

    @property
    def evaluation_task(self) -> Literal["binary", "multiclass", "regression"] | None:
        return self._description.get("evaluation_task")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._connection.close()

    def check_shapes(self, shapes: Mapping[str, Sequence[int]]) -> None:
        """Raise ValueError unless `shapes` has exactly the names and shapes of the study's tensors."""
        problems = [f"{name!r} is missing" for name in self.shapes if name not in shapes]
        for name, shape in shapes.items():
            if name not in self.shapes:
                problems.append(f"{name!r} is not in the study")
            elif tuple(shape) != self.shapes[name]:
                problems.append(f"{name!r} has shape {tuple(shape)}, expected {self.shapes[name]}")
        if problems:
            if {name.partition(".")[2] for name in shapes} == set(self.shapes):
                problems = [f"each name has the prefix {next(iter(shapes)).partition('.')[0]!r}: unwrap the model"]
            raise ValueError(f"the tensors differ from those of study {self.name!r}: " + "; ".join(problems[:10]))

    def __iter__(self) -> Iterator[Round]:
        self._is_started = True
        try:
            self._start_training()
        except AgentUnavailableError as error:
            self._reconnect(error)
        submitted_attempt_count = 0
        try:
            while "end" not in (response := self._await_round())[0]:
                current = Round(self, *response)
                yield current
                if current._submit():
                    submitted_attempt_count += 1
                    _logger.info("%s: submitted round %d of %d", self.name, current.number, self.round_count)
                else:
                    _logger.warning("%s: missed round %d: it expired or the agent stopped", self.name, current.number)
            self.result = StudyResult(response[0]["end"], submitted_attempt_count)
        finally:
            self.close()

    def _get_setting(self, name: str) -> float:
        if name not in self._description:
            raise AgentError(f"the agent does not report {name}: upgrade it to the release of this package")
        return float(self._description[name])

    def _open_study(self) -> Header:
        return self._connection.send_request("open", protocol_version=PROTOCOL_VERSION, study=self.name)[0]

    def _resolve_cohorts(self) -> None:
        """The agent decodes the tokens, so two spellings of one are the same patient."""
        cohorts = []
        for argument_name, lines in self._token_lines.items():
            try:
                cohorts.append(_Cohort(np.frombuffer(self._connection.send_request("resolve", lines)[1], "<u4")))
            except AgentError as error:
                raise type(error)(f"{argument_name}: {error}") from None
        self._training_cohort, self._evaluation_cohort = cohorts[0], cohorts[-1]

    def _start_training(self) -> None:
        training, evaluation = self._training_cohort.ledger_indexes, self._evaluation_cohort.ledger_indexes
        self._connection.send_request(
            "start",
            training.tobytes() + evaluation.tobytes(),
            patient_count=len(training),
            training_seconds=self.training_seconds,
        )

    def _await_round(self) -> tuple[Header, bytearray]:
        reported_cause = None
        while True:
            try:
                header, payload = self._connection.send_request("next", report_misses=True)
                if "missed" not in header:
                    return header, payload
                # The text before the cause has the attempt's number.
                if (cause := header["missed"].rpartition(": ")[2]) != reported_cause:
                    _logger.warning("%s: waiting for the next attempt: %s", self.name, header["missed"])
                    reported_cause = cause
            except AgentUnavailableError as error:
                self._reconnect(error)

    def _reconnect(self, cause: AgentUnavailableError) -> None:
        if self._is_closed:
            raise cause
        _logger.warning("%s: %s; reconnecting", self.name, cause)
        deadline = time.monotonic() + self._reconnect_timeout
        while True:
            self._connection.close()
            time.sleep(_RECONNECT_DELAY_SECONDS)
            try:
                self._connection = Connection(self._socket_path)
                if self._open_study() != self._description:
                    raise AgentError(f"the agent now has a different study named {self.name!r}")
                self._resolve_cohorts()
                if self._is_started:
                    self._start_training()
                return
            except AgentUnavailableError:
                if time.monotonic() >= deadline:
                    raise


def open_study(
    name: str,
    tokens: Iterable[str],
    *,
    evaluation_tokens: Iterable[str] | None = None,
    socket_path: str | os.PathLike[str] | None = None,
    reconnect_timeout_seconds: float = 300,
) -> Study:
    """Open an approved study. The agent joins no round until iteration starts.

    Args:
        name: The study's name.
        tokens: The patient token of each row, as text. The hospital must have enrolled them all.
        evaluation_tokens: The same for the rows of evaluation rounds. The default is `tokens`.
        socket_path: The agent's socket. The default is $POMONA_AGENT_SOCKET.
        reconnect_timeout_seconds: How long to wait for an agent that stops during the study.
    """
    path = socket_path or os.environ.get(SOCKET_VARIABLE)
    if not path:
        raise ValueError(f"pass socket_path or set {SOCKET_VARIABLE} to the socket that 'pomona agent check' shows")
    return Study(name, tokens, evaluation_tokens, os.fspath(path), reconnect_timeout_seconds)
