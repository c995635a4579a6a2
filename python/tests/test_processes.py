import asyncio
import ctypes
import multiprocessing
import os
import re
import select
import signal
import subprocess
import sys
import threading
import time
from contextlib import closing
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import Dataset, TensorDataset

from local_round import LocalTrainer, compute_relative_error
from model_cases import Composite
from pomona import _engine
from pomona._processes import _Child
from pomona._watchdog import CallTimer, SharedState

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="worker processes are forked only on Linux")


class ParentOnlyDataset(Dataset):
    def __init__(self, *tensors):
        self.tensors, self.process_id = tensors, os.getpid()

    def __getitem__(self, index):
        assert os.getpid() == self.process_id
        return tuple(tensor[index] for tensor in self.tensors)


def create_trainer(compute_outputs):
    arguments = TensorDataset(torch.randn(200, 4), torch.ones(200, 1)), range(200), nn.MSELoss()
    return LocalTrainer(Composite(compute_outputs, nn.Linear(4, 1)), *arguments, vectorize=False)


@pytest.mark.parametrize("task", [None, "multiclass"])
@pytest.mark.parametrize("dataset_class", [TensorDataset, ParentOnlyDataset])
@pytest.mark.parametrize("vectorize", [True, False])
def test_processes_give_the_result_of_one_process(vectorize, dataset_class, task, caplog):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(200, 200), nn.Dropout(0.5), nn.GELU(), nn.Linear(200, 3))
    dataset = dataset_class(torch.randn(300, 200), torch.randint(3, (300,)))
    dataset.tensors[1][7] = 3
    options = {"vectorize": vectorize, "task": task, "max_batch_row_count": 32, "example_item": dataset[0]}
    local = LocalTrainer(model, dataset, np.arange(300) % 170, nn.CrossEntropyLoss(), **options)
    expected = local.run_round()
    with closing(local.trainer):
        local.engine.start_processes(3)
        assert len(multiprocessing.active_children()) == 3
        for actual in local.run_round(), local.run_round():
            if task:
                assert np.sort(actual).tolist() == np.sort(expected).tolist()
            else:
                assert compute_relative_error(actual, expected) < 1e-12
    assert not multiprocessing.active_children()
    assert caplog.text.count("{'IndexError': 1}") == 3


def test_long_round_uses_every_allowed_core(tmp_path):
    def record_process(layer, rows):
        (tmp_path / str(os.getpid())).touch()
        time.sleep(0.01)
        return layer(rows)

    local = create_trainer(record_process)
    torch.set_num_threads(3)
    try:
        assert local.prepare_rounds().expected_seconds >= 200 * 0.01 / 4
        for path in tmp_path.iterdir():
            path.unlink()
        local.run_round()
        assert (len(list(tmp_path.iterdir())), torch.get_num_threads()) == (3, 3)
    finally:
        torch.set_num_threads(1)
        local.trainer.close()


@pytest.mark.parametrize("inject_fault", [lambda: time.sleep(60), lambda: 1 / 0, lambda: os._exit(1)])
def test_training_continues_in_one_process_if_forked_ones_fail(inject_fault, monkeypatch, caplog):
    parent_id = os.getpid()
    local = create_trainer(lambda layer, rows: layer(rows) if os.getpid() == parent_id else inject_fault())
    expected = local.run_round()
    monkeypatch.setattr(_engine, "_PROCESS_START_TIMEOUT_SECONDS", 1)
    local.engine.start_processes(2)
    assert "training in one process" in caplog.text
    assert not multiprocessing.active_children()
    assert local.run_round().tolist() == expected.tolist()


@pytest.mark.parametrize("process_count", [1, 3])
@pytest.mark.parametrize("task", [None, "binary"])
@pytest.mark.parametrize("is_computing", [False, True])
def test_call_that_never_returns_loses_only_its_patient(is_computing, task, process_count, caplog):
    def block_for_patient(layer, rows):
        if rows.max() == 100:
            while is_computing:
                pass
            time.sleep(3600)
        return layer(rows)

    dataset = TensorDataset(torch.randn(12, 4), torch.ones(12, 1))
    dataset.tensors[0][[5, 11]] = 100
    model = Composite(block_for_patient, nn.Linear(4, 1))
    local = LocalTrainer(model, dataset, range(12), nn.BCEWithLogitsLoss(), task=task, window_seconds=5)
    expected = local.run_round([index for index in range(11) if index != 5])
    local.engine.start_processes(process_count)
    assert local.engine.pool.process_count == process_count
    actual = local.run_round()
    assert np.sort(actual).tolist() == (
        np.sort(expected).tolist() if task else pytest.approx(np.sort(expected), abs=1e-12)
    )
    assert "2 patients count as zero {'TimeoutError': 2}" in caplog.text
    assert len(multiprocessing.active_children()) == process_count


@pytest.mark.parametrize(
    "hold_lock",
    [
        pytest.param(lambda: re.fullmatch(r"(a+)+", "a" * 60 + "!"), id="regex"),
        pytest.param(lambda: ctypes.PyDLL(None).sleep(60), id="extension"),
    ],
)
def test_call_that_holds_the_interpreter_lock_is_ended(hold_lock, tmp_path, caplog):
    def block_for_patient(layer, rows):
        if rows.max() == 100:
            hold_lock()
            (tmp_path / "returned").touch()
        return layer(rows)

    dataset = TensorDataset(torch.randn(3, 4), torch.ones(3, 1))
    dataset.tensors[0][1] = 100
    model = Composite(block_for_patient, nn.Linear(4, 1))
    local = LocalTrainer(model, dataset, range(3), nn.MSELoss(), window_seconds=10)
    expected = local.run_round([0, 2])
    local.engine.start_processes(1)
    actual = local.run_round()
    assert not (tmp_path / "returned").exists()
    assert actual == pytest.approx(expected, abs=1e-12)
    assert "1 patients count as zero {'TimeoutError': 1}" in caplog.text


def cancel_call():
    raise asyncio.CancelledError


def exit_for_patient(rows, exit_process):
    if rows.max() == 100:
        exit_process()
    return rows


@pytest.mark.parametrize("task", [None, "binary"])
@pytest.mark.parametrize(
    ("exit_process", "process_count", "expected_cause"),
    [
        (sys.exit, 0, "SystemExit"),
        (sys.exit, 2, "SystemExit"),
        (cancel_call, 0, "CancelledError"),
        (cancel_call, 1, "CancelledError"),
        (lambda: signal.default_int_handler(0, None), 1, "KeyboardInterrupt"),
        (lambda: os._exit(3), 1, "ChildProcessError"),
        (lambda: os.kill(os.getpid(), signal.SIGKILL), 2, "ChildProcessError"),
    ],
)
def test_call_that_exits_loses_only_its_patient(exit_process, process_count, expected_cause, task, caplog):
    dataset = TensorDataset(torch.randn(12, 4), torch.ones(12, 1))
    dataset.tensors[0][[5, 11]] = 100
    model = Composite(lambda layer, rows: layer(exit_for_patient(rows, exit_process)), nn.Linear(4, 1))
    local = LocalTrainer(model, dataset, range(12), nn.BCEWithLogitsLoss(), task=task)
    expected = np.sort(local.run_round([index for index in range(11) if index != 5]))
    with closing(local.trainer):
        local.engine.pool.start_processes(process_count)
        for _ in range(2):
            actual = np.sort(local.run_round())
            assert actual.tolist() == (expected.tolist() if task else pytest.approx(expected, abs=1e-12))
    assert caplog.text.count(f"2 patients count as zero {{'{expected_cause}': 2}}") == 2


def test_read_that_exits_loses_only_its_patient_unless_a_signal_handler_may_have(caplog):
    class ExitingDataset(Dataset):
        def __getitem__(self, index):
            return exit_for_patient(torch.full((4,), 50.0 * index), sys.exit), torch.ones(1)

    local = LocalTrainer(nn.Linear(4, 1), ExitingDataset(), range(3), nn.MSELoss(), example_item=ExitingDataset()[0])
    assert local.run_round().tolist() == local.run_round([0, 1]).tolist()
    assert "1 patients count as zero {'SystemExit': 1}" in caplog.text
    previous_handler = signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        with pytest.raises(SystemExit):
            local.run_round()
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


def test_late_worker_that_has_been_reaped_is_replaced():
    shared_state, process = SharedState(0), multiprocessing.get_context("fork").Process()
    process.start()
    process.join()
    shared_state.start_call(1)
    timer = CallTimer(process.pid, shared_state)
    timer.call_number, timer._seconds = 1, 5
    assert _Child(process, shared_state, timer).kill_if_late()


def test_worker_that_only_waited_for_a_processor_is_resumed(monkeypatch):
    shared_state, process = SharedState(0), multiprocessing.get_context("fork").Process(target=time.sleep, args=(60,))
    process.start()
    try:
        shared_state.start_call(1)
        timer = CallTimer(process.pid, shared_state)
        timer.call_number, timer._seconds = 1, 5
        # The kernel reports a wait only once the process has run again.
        monkeypatch.setattr(timer, "_read_wait_seconds", lambda: 5 * timer._is_suspended())
        assert not _Child(process, shared_state, timer).kill_if_late()
        assert process.is_alive()
        assert not timer._is_suspended()
    finally:
        process.kill()
        process.join()


def test_suspended_worker_loses_no_patient(caplog):
    def suspend_for_patient(layer, rows):
        if rows.max() == 100:
            os.kill(os.getpid(), signal.SIGSTOP)
        return layer(rows)

    def resume_process(process_id):
        os.waitid(os.P_PID, process_id, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        time.sleep(3)
        os.kill(process_id, signal.SIGCONT)

    dataset = TensorDataset(torch.full((1, 4), 100.0), torch.ones(1, 1))
    model = Composite(suspend_for_patient, nn.Linear(4, 1))
    with closing((local := LocalTrainer(model, dataset, [0], nn.MSELoss(), window_seconds=15)).trainer):
        local.engine.start_processes(1)
        (child,) = local.engine.pool._processes.values()
        (thread := threading.Thread(target=resume_process, args=(child.process.pid,))).start()
        assert local.run_round().any()
        thread.join()
    assert not caplog.text


def test_worker_has_one_intra_op_thread():
    program = f"""
import sys; sys.path = {sys.path}
import torch
from pomona._processes import WorkerPool
def get_thread_count(_): return torch.get_num_threads()
(pool := WorkerPool(None)).start_processes(1)
print(*pool.broadcast_task(get_thread_count))
"""
    assert subprocess.check_output([sys.executable, "-c", program], env=os.environ | {"OMP_NUM_THREADS": "4"}) == b"1\n"


def test_killed_worker_raises_instead_of_losing_patients():
    local = create_trainer(lambda layer, rows: layer(rows))
    with closing(local.trainer):
        local.engine.start_processes(2)
        multiprocessing.active_children()[0].kill()
        with pytest.raises(ChildProcessError, match="exited with code -9"):
            local.run_round()


def test_workers_exit_when_the_parent_is_killed():
    program = f"""
import sys; sys.path = {sys.path}
from pomona._processes import WorkerPool
WorkerPool(None).start_processes(2)
print(flush=True)
input()
"""
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == b"\n"
        parent.kill()
        # The pipe closes once no process has it open.
        assert select.select([parent.stdout], [], [], 60)[0]
        assert parent.stdout.read() == b""


@pytest.mark.parametrize("kind", ["parameter", "tensor", "memmap"])
def test_worker_does_not_write_to_shared_memory(kind, tmp_path):
    model = nn.Linear(4, 1)
    scales = np.memmap(tmp_path / "scales", np.float32, "w+", shape=(3000,))[:100:-2]
    if kind != "memmap":
        scales = (model.bias if kind == "parameter" else torch.zeros(1)).detach().share_memory_()
    scales[:] = 2

    def compute_loss(outputs, targets):
        if targets.max() == 100:
            scales[:] = 5
            time.sleep(3600)  # The worker ends without restoring anything.
        return (float(scales[0] * scales[-1]) * outputs - targets).square() + model.weight.square().sum()

    dataset = TensorDataset(torch.randn(4, 4), torch.tensor([[100.0], [1], [1], [1]]))
    local = LocalTrainer(model, dataset, range(4), compute_loss, window_seconds=5, vectorize=False)
    expected = local.run_round([1, 2, 3])
    with closing(local.trainer):
        local.engine.start_processes(1)
        assert local.engine.pool.process_count == 1
        actual = local.run_round()
    assert (scales == 2).all()
    assert actual.tolist() == expected.tolist()


@pytest.mark.parametrize(("mode", "expected_offset"), [("rb", 3), ("r+b", 3), ("wb", 7)])
def test_worker_has_its_own_offset_in_readable_files(mode, expected_offset, tmp_path):
    (path := tmp_path / "constants").write_bytes(bytes(16))
    with path.open(mode, buffering=0) as file:
        file.seek(3)
        with closing((local := create_trainer(lambda layer, rows: layer(rows))).trainer):
            local.engine.start_processes(1)
            assert list(local.engine.pool.broadcast_task(partial(advance_offset, file.fileno()))) == [7]
        assert file.tell() == expected_offset


def advance_offset(descriptor, worker):
    return os.lseek(descriptor, 4, os.SEEK_CUR)
