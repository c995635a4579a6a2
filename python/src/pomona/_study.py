"""The loop over a study's rounds, for any framework."""

import logging
import math
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from types import MappingProxyType
from typing import Any, Literal, Self, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from pomona._connection import PROTOCOL_VERSION, AgentError, AgentUnavailableError, Connection, Header

SOCKET_VARIABLE = "POMONA_AGENT_SOCKET"
STUDY_VARIABLE = "POMONA_STUDY"

_RECONNECT_DELAY_SECONDS = 0.25
_MAX_LOG_THREAD_COUNT = 16
EVALUATED_ROW = np.dtype([("loss", "<f4"), ("label", "<f4"), ("prediction", "<f4")])
GroupValue = str | bool | int | float

_AMBIGUOUS_TOKENS_MESSAGE = """\
{name}[{position}] is not the value at position {position} of {name}, as in a column of a sorted or filtered pandas \
frame, so rows could be assigned to the wrong patients. Call reset_index(drop=True) on the frame before you take the \
dataset and the tokens from it, or give each patient's rows by token:

    patients = {{token: convert_to_tensors(rows) for token, rows in frame.groupby("token")}}
    pomona.torch.train_study(study_name, model, patients, compute_loss, examples=fictitious_patients)"""

_logger = logging.getLogger("pomona")


def _index_group_values(declared_values: Sequence[str]) -> dict[object, int]:
    """Map each declared text to its index, and also the boolean or number that it spells.

    A study stores `[false, true]` and `[1, 2]` as text. A number that two texts spell, as "1.1" and "1.10", maps to -1.
    """
    indexes: dict[object, int] = {}
    for index, text in enumerate(declared_values):
        indexes[text] = index
        with suppress(ValueError):
            is_boolean = text.lower() in ("false", "true")
            number = text.lower() == "true" if is_boolean else int(text) if text.isdecimal() else float(text)
            # A float32 of 0.1 widens to another number. It represents no large integer exactly.
            for key in {number, float(np.float32(number)) if abs(number) < 2**24 else number}:
                indexes[key] = -1 if key in indexes else index
    return indexes


def _unwrap_scalar(value: Any) -> object:
    """Convert a tensor or an array of one element, which no dictionary finds by its value."""
    return value.item() if hasattr(value, "item") and math.prod(getattr(value, "shape", ())) == 1 else value


@dataclass(frozen=True, slots=True, eq=False, repr=False)
class Patient:
    """A patient of a round, with the positions of all their rows in the list of tokens."""

    row_indexes: NDArray[np.intp]
    _ledger_index: int


@dataclass(frozen=True)
class StudyResult:
    """How an agent's part in a study ended."""

    end_reason: Literal["study_ended", "round_limit"]
    # The attempts in which every patient finished before the deadline.
    submitted_attempt_count: int


def has_secret_cohort() -> bool:
    """Return whether a runner has started this program. A study's `where` then decides whether it has any patient."""
    return STUDY_VARIABLE in os.environ


def list_tokens(argument_name: str, tokens: Iterable[str]) -> list[str]:
    """Return the tokens in the order of the rows, or raise an exception if that order is ambiguous."""
    if isinstance(tokens, set | frozenset):
        raise TypeError(f"{argument_name} is a {type(tokens).__name__}, expected a sequence in the order of the rows")
    values = list(tokens)
    for position, token in enumerate(values):
        if not isinstance(token, str):
            raise TypeError(f"{argument_name}[{position}] is a {type(token).__name__}, expected a str")
    is_labeled = hasattr(tokens, "__getitem__") and not isinstance(tokens, list | tuple | np.ndarray)
    for position, token in enumerate(values if is_labeled else ()):
        with suppress(LookupError, TypeError):
            if isinstance(value := cast(Any, tokens)[position], str) and value == token:
                continue
        raise ValueError(_AMBIGUOUS_TOKENS_MESSAGE.format(name=argument_name, position=position))
    return values


def _encode_tokens(argument_name: str, tokens: Iterable[str]) -> bytes:
    """Return the payload of a resolve request."""
    lines = (token.replace("\n", " ") + "\n" for token in list_tokens(argument_name, tokens))
    return "".join(lines).encode(errors="replace")


class Grouping:
    """The rows of a table, grouped by the ledger's patient index.

    The patient `ledger_indexes[i]` has the rows `row_indexes[offsets[i] : offsets[i + 1]]`.
    """

    def __init__(self, row_ledger_indexes: NDArray[np.uint32]) -> None:
        self.row_indexes = np.argsort(row_ledger_indexes, kind="stable")
        self.ledger_indexes, starts = np.unique(row_ledger_indexes[self.row_indexes], return_index=True)
        self.offsets = np.append(starts, len(row_ledger_indexes))

    def get_first_rows(self) -> NDArray[np.intp]:
        return self.row_indexes.take(self.offsets[:-1])

    def find_row_owners(self) -> NDArray[np.intp]:
        """Return each row's patient, as an index in `ledger_indexes`."""
        owners = np.empty_like(self.row_indexes)
        owners[self.row_indexes] = np.repeat(np.arange(len(self.ledger_indexes)), np.diff(self.offsets))
        return owners


class Round:
    """One attempt at a round. A retry of the same `number` is a new Round.

    What was added is submitted when the loop asks for the next Round, and a patient for whom nothing was added is
    skipped. Leaving the loop discards the Round.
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
        self._grouping = study._groupings[self.is_evaluation]
        self._ledger_indexes = np.frombuffer(payload, "<u4", header["patient_count"], offset)
        # With a sampling_rate below 1, these must not leave the hospital.
        self._is_sampled = np.frombuffer(payload, np.uint8, offset=offset + self._ledger_indexes.nbytes) != 0
        self._study = study
        self._deadline: float = time.monotonic() + header["seconds_left"]
        self._has_shared_cores: bool = header.get("has_shared_cores", False)
        self._added_indexes: list[int] = []
        self._is_lost = False
        self._is_closed = False

    @cached_property
    def patients(self) -> Sequence[Patient]:
        """Every admitted patient, whom the agent weights by a sampling coin. With skip_unsampled, only the sampled."""
        positions = np.searchsorted(self._grouping.ledger_indexes, self._ledger_indexes)
        offsets = self._grouping.offsets
        rows = self._grouping.row_indexes.copy()  # A caller who modifies it must not regroup later rounds.
        columns = (column.tolist() for column in (offsets[positions], offsets[positions + 1], self._ledger_indexes))
        return [Patient(rows[start:end], ledger_index) for start, end, ledger_index in zip(*columns, strict=True)]

    @property
    def is_expired(self) -> bool:
        """Whether the deadline has passed, or the attempt or agent has ended. Further additions have no effect."""
        return self._is_lost or time.monotonic() >= self._deadline

    def add_gradient(self, patient: Patient, gradient: Mapping[str, ArrayLike]) -> None:
        """Add the gradient at `weights` over all of one patient's rows, and nothing else, by tensor name.

        The agent clips it, leaves it out if it is not finite, and refuses a second one for the patient.
        """
        with np.errstate(over="ignore"):
            arrays = {name: np.asarray(values, "<f4") for name, values in gradient.items()}
        self._study.check_shapes({name: array.shape for name, array in arrays.items()})
        payload = b"".join(arrays[name].tobytes() for name in self._study.shapes)
        self._send_request("add_gradient", payload, patient=patient._ledger_index)
        self._added_indexes.append(patient._ledger_index)

    def add_evaluation(
        self,
        patient: Patient,
        loss: float,
        labels: ArrayLike | None = None,
        predictions: ArrayLike = (),
        *,
        gradient_norm: float = math.nan,
        groups: Mapping[str, GroupValue] | None = None,
    ) -> None:
        """Add one patient's loss, with a label and a prediction for each row unless the task is regression.

        A binary label is 0 or 1, and its prediction the probability of 1. Multiclass ones are class indexes.
        A patient whose `labels` is empty is in no figure.
        `gradient_norm` is that of the patient's gradient before clipping, for the study's clipped fraction. `groups`
        has the patient's value of each attribute of `Study.evaluation_groups`.
        """
        label_array, prediction_array = np.ravel(() if labels is None else labels), np.ravel(predictions)
        needs_labels = self._study.evaluation_task in ("binary", "multiclass")
        if label_array.size != prediction_array.size or (needs_labels and labels is None):
            raise ValueError(
                f"labels has {label_array.size} values and predictions {prediction_array.size}, "
                "expected one of each for every row"
            )
        rows = np.zeros(label_array.size if needs_labels else 1, EVALUATED_ROW)
        with np.errstate(over="ignore"):
            rows["loss"] = loss
            if needs_labels:
                rows["label"], rows["prediction"] = label_array, prediction_array
        indexes, group_indexes = np.array([patient._ledger_index]), self._study._encode_groups([groups or {}])
        self._add_evaluated_patients(indexes, [gradient_norm], group_indexes, np.array([len(rows)]), rows)

    def _add_evaluated_patients(
        self, ledger_indexes: NDArray[Any], norms: ArrayLike, groups: NDArray[Any], row_counts: NDArray[Any], rows: Any
    ) -> None:
        """The payload has each patient's fields, followed by their rows."""
        norm_bits = np.minimum(norms, np.finfo(np.float32).max).astype("<f4").view("<u4")
        fields = np.column_stack([ledger_indexes, row_counts, norm_bits, groups]).astype("<u4")
        row_offsets = EVALUATED_ROW.itemsize // 4 * (np.cumsum(row_counts) - row_counts)
        words = np.insert(rows.view("<u4"), row_offsets.repeat(fields.shape[1]), fields.ravel())
        self._send_request("add_evaluated_patients", words.tobytes())
        self._added_indexes += ledger_indexes.tolist()

    def _add_clipped_sum(self, ledger_indexes: NDArray[Any], parts: Iterable[NDArray[np.float64]]) -> None:
        """Private because the agent cannot verify that each patient in a sum was clipped and weighted by a coin."""
        sums = (part.astype("<f8", copy=False).data for part in parts)
        payload = b"".join([ledger_indexes.astype("<u4").data, *sums])
        self._send_request("add_clipped_sum", payload, patient_count=len(ledger_indexes))
        self._added_indexes += ledger_indexes.tolist()

    def _add_failed_patients(self, ledger_indexes: NDArray[Any], operation: str = "add_failed") -> None:
        """Report patients who have no result. `operation` says why, and the agent decides how they count."""
        if len(ledger_indexes):
            self._send_request(operation, ledger_indexes.astype("<u4").tobytes())
            self._added_indexes += ledger_indexes.tolist()

    def _poll_expiry(self) -> bool:
        """Ask the agent whether the attempt has ended early, with a report of no patients."""
        self._send_request("add_failed")
        return self.is_expired

    def _count_unfinished_patients(self) -> int:
        return len(self._ledger_indexes) - len(self._added_indexes)

    def _send_request(self, operation: str, payload: bytes | memoryview = b"", **fields: object) -> None:
        if self._is_closed:
            raise ValueError(f"round {self.number}, attempt {self.attempt} is already submitted")
        if not self._is_lost:
            try:
                self._is_lost = self._study._connection.send_request(operation, payload, **fields)[0]["is_expired"]
            except AgentUnavailableError:
                self._is_lost = True

    def _submit(self) -> bool:
        """Return whether the agent got every patient in time."""
        # A caller that saw is_expired may have stopped early, so its other patients are unfinished and not skipped.
        if not self.is_expired and self._count_unfinished_patients():
            self._add_failed_patients(np.setdiff1d(self._ledger_indexes, self._added_indexes), "add_skipped")
        self._is_closed = True
        try:
            return not self._study._connection.send_request("finish")[0]["is_expired"]
        except AgentUnavailableError:
            return False


class Study:
    """A session with the agent. Use it in a `with` statement, and iterate over it once to take part."""

    def __init__(
        self, name: str, token_lines: dict[str, bytes], path: str, timeout: float, start_fields: Header
    ) -> None:
        self.name = name
        self.result: StudyResult | None = None
        self._socket_path, self._reconnect_timeout, self._start_fields = path, timeout, start_fields
        # Each connection resolves the tokens again, because a restore of the ledger can change their indexes.
        self._token_lines = token_lines
        self._is_started = self._is_closed = False
        self._log_threads: list[threading.Thread] = []
        self._connection = Connection(path)
        try:
            self._description = self._open_study()
            try:
                self._resolve_tokens()
            except AgentUnavailableError as error:
                self._reconnect(error)
        except BaseException:
            self.close()
            raise
        fields = self._description
        # The study's tensors, in order of name.
        self.shapes = MappingProxyType({name: tuple(shape) for name, shape in fields["tensors"]})
        self.round_count: int = fields["round_count"]
        self.clip_norm: float = fields["clip_norm"]
        self.sampling_rate: float = fields["sampling_rate"]
        # The time that a round allows for training if joining lasts until join_timeout, and if it closes at once.
        self.min_training_seconds: float = fields["min_training_seconds"]
        self.max_training_seconds: float = fields["max_training_seconds"]
        self.evaluation_task: Literal["binary", "multiclass", "regression"] | None = fields.get("evaluation_task")
        # The values of each attribute of the study file's `evaluation.group_by`.
        self.evaluation_groups = {item["attribute"]: item["values"] for item in fields.get("evaluation_groups") or ()}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._connection.close()
        for thread in self._log_threads:
            thread.join()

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
                number = (current := Round(self, *response)).number
                yield current
                if current._submit():
                    submitted_attempt_count += 1
                    self._queue_log(_logger.info, "%s: submitted round %d of %d", self.name, number, self.round_count)
                else:
                    message = "%s: round %d reached its deadline, or lost the agent, with %d patients unfinished"
                    self._queue_log(_logger.warning, message, self.name, number, current._count_unfinished_patients())
            self.result = StudyResult(response[0]["end"], submitted_attempt_count)
        finally:
            self.close()

    def _queue_log(self, write_log: Callable[..., None], *arguments: object) -> None:
        """A record decides what a round logs, and the service sees the next join, so this neither blocks nor raises."""
        self._log_threads = [thread for thread in self._log_threads if thread.is_alive()]
        if len(self._log_threads) < _MAX_LOG_THREAD_COUNT:
            with suppress(RuntimeError):  # No thread can start.
                (thread := threading.Thread(target=write_log, args=arguments)).start()
                self._log_threads.append(thread)

    def _encode_groups(self, groups: Sequence[Mapping[str, GroupValue]]) -> NDArray[np.int32]:
        """Return the index of each patient's value of each attribute, or -1 if it is missing or undeclared."""
        declared = self.evaluation_groups
        encoded = np.empty((len(groups), len(declared)), np.int32)
        for column, (attribute, values) in enumerate(declared.items()):
            indexes = _index_group_values(values)
            encoded[:, column] = [indexes.get(_unwrap_scalar(patient.get(attribute)), -1) for patient in groups]
        return encoded

    def _open_study(self) -> Header:
        return self._connection.send_request("open", protocol_version=PROTOCOL_VERSION, study=self.name)[0]

    def _resolve_tokens(self) -> None:
        """The agent decodes the tokens, so two spellings of one are the same patient."""
        groupings = []
        for argument_name, lines in self._token_lines.items():
            try:
                groupings.append(Grouping(np.frombuffer(self._connection.send_request("resolve", lines)[1], "<u4")))
            except AgentError as error:
                raise type(error)(f"{argument_name}: {error}") from None
        # By is_evaluation.
        self._groupings = {False: groupings[0], True: groupings[-1]}

    def _start_training(self) -> None:
        training, evaluation = (grouping.ledger_indexes for grouping in self._groupings.values())
        payload = training.tobytes() + evaluation.tobytes()
        self._connection.send_request("start", payload, patient_count=len(training), **self._start_fields)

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
                self._resolve_tokens()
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
    training_seconds: float | None = None,
    skip_unsampled: bool = False,
    socket_path: str | os.PathLike[str] | None = None,
    reconnect_timeout_seconds: float = 300,
) -> Study:
    """Open an approved study. The agent joins no round until iteration starts.

    Args:
        name: The study's name.
        tokens: The patient token of each row, as text. The hospital must have enrolled them all.
        evaluation_tokens: The same for the rows of evaluation rounds. The default is `tokens`.
        training_seconds: The time from the start of a round to its deadline. The upload waits for the deadline however
            early the round ends, so declare about three times what a round needs. The agent has a default.
        skip_unsampled: Whether a round lists only the sampled patients. That saves computation with a sampling_rate
            below 1, but a late round is then charged, and uploads only noise.
        socket_path: The agent's socket. The default is $POMONA_AGENT_SOCKET.
        reconnect_timeout_seconds: How long to wait for an agent that stops during the study.
    """
    path = socket_path or os.environ.get(SOCKET_VARIABLE)
    if not path:
        raise ValueError(f"pass socket_path or set {SOCKET_VARIABLE} to the socket that 'pomona agent check' shows")
    if training_seconds is not None and not 0 < training_seconds < math.inf:
        raise ValueError(f"training_seconds is {training_seconds}, expected a finite value above 0")
    start_fields = {"training_seconds": float(training_seconds or 0), "skip_unsampled": bool(skip_unsampled)}
    token_lines = {"tokens": _encode_tokens("tokens", tokens)}
    if evaluation_tokens is not None:
        token_lines["evaluation_tokens"] = _encode_tokens("evaluation_tokens", evaluation_tokens)
    return Study(name, token_lines, os.fspath(path), reconnect_timeout_seconds, start_fields)
