"""A hospital's training program for the acceptance check. It trains only through the documented package.

Arguments: INTERFACE (loop, torch or vectorized), STUDY, COORDINATE, TOKEN_FILE, EVENT_FILE.

Each patient has two rows and the gradient 5 at COORDINATE, which must be clipped to 1. Before an attempt is submitted,
EVENT_FILE gets one line for each patient: the monotonic time in nanoseconds, the SHA-256 of the weights, and the
patient's line index in TOKEN_FILE. An attempt without patients gets one line with the index -1. An empty line
separates two attempts.
"""

import hashlib
import logging
import multiprocessing
import os
import sys
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np

import pomona

PARAMETER_COUNT = 100
interface, study_name, coordinate_text, token_path, event_path = sys.argv[1:]
coordinate = int(coordinate_text)
tokens = Path(token_path).read_text().split()
event_descriptor = os.open(event_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
# Both flags are in shared memory: the model runs in a worker process, which has only a copy of every other variable.
has_trained = multiprocessing.RawValue("b")
# True while the package checks the model, before it joins. Its first log message ends that.
is_checking = multiprocessing.RawValue("b")


def record_patient(weights, patient_index):
    if is_checking.value:
        return
    has_trained.value = True
    digest = hashlib.sha256(weights.astype("<f4").tobytes()).hexdigest()
    os.write(event_descriptor, f"{time.monotonic_ns()} {digest} {patient_index}\n".encode())


def record_empty_attempt(current):
    if not current.patients:
        record_patient(current.weights["weights"], -1)


def record_separator():
    os.write(event_descriptor, b"\n")


def train_with_loop():
    gradient = np.zeros(PARAMETER_COUNT, np.float32)
    gradient[coordinate] = 5
    with pomona.open_study(study_name, tokens * 2) as study:
        for current in study:
            record_separator()
            record_empty_attempt(current)
            for position, patient in enumerate(current.patients):
                if position == len(current.patients) // 2:
                    time.sleep(0.3)  # Limits the rate of rounds, and makes most faults interrupt a partial sum.
                current.add_gradient(patient, {"weights": gradient})
                record_patient(current.weights["weights"], min(patient.row_indexes))


def train_with_torch():
    import torch

    from pomona import _worker
    from pomona._session import Session
    from pomona.torch import train_model, train_study

    run_batch, run_round = _worker.run_batch, Session._run_round

    def record_rows(weights, row_values):
        for index in np.unique(row_values.tolist()):
            record_patient(np.array(weights.tolist()), int(index))

    def run_recorded_batch(program, is_training, weights, columns, streams):
        """A batch runs a trace of forward, which therefore cannot record. A patient in two batches counts twice."""
        record_rows(weights["weights"], columns[0])
        return run_batch(program, is_training, weights, columns, streams)

    def run_recorded_round(session, engine, current):
        record_empty_attempt(current)
        run_round(session, engine, current)

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.weights = torch.nn.Parameter(torch.ones(PARAMETER_COUNT))

        def forward(self, inputs):
            return 5 * self.weights[coordinate].expand(len(inputs))

    def compute_loss(model, rows):
        record_rows(model.weights, rows)
        return model(rows).mean()

    with (
        patch.object(_worker, "run_batch", run_recorded_batch),
        patch.object(Session, "_run_round", run_recorded_round),
    ):
        if interface == "vectorized":
            indexes = torch.arange(len(tokens)).repeat(2)
            dataset = torch.utils.data.TensorDataset(indexes, indexes)
            train_model(study_name, Model(), dataset, tokens * 2, lambda outputs, _: outputs.mean())
        else:
            patients = {token: torch.tensor([index] * 2) for index, token in enumerate(tokens)}
            examples = [torch.zeros(2, dtype=torch.int64)]
            train_study(study_name, Model(), patients, compute_loss, examples=examples, vectorize=False)


class SeparatorHandler(logging.Handler):
    """The package logs each submitted or missed attempt, which is its only sign of an attempt's end."""

    def emit(self, record):
        is_checking.value = False
        record_separator()


logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
if interface != "loop":
    logging.getLogger("pomona").addHandler(SeparatorHandler())
while True:
    has_trained.value, is_checking.value = False, interface != "loop"
    record_separator()
    try:
        (train_with_loop if interface == "loop" else train_with_torch)()
        sys.exit(f"study {study_name} ended before its round_count")
    except pomona.NotApprovedError as error:
        logging.warning("%s", error)
    except pomona.AgentUnavailableError as error:
        if has_trained.value:
            raise  # The package must reconnect by itself during a study.
        logging.warning("%s", error)
    time.sleep(0.5)
