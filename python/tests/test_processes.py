"""A call that blocks, exits or is killed costs at most its own patient."""

import asyncio
import ctypes
import os
import re
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

import local_round
from dev_cluster import wait_until
from local_round import LocalStudy, LocalTrainer, compute_relative_error
from pomona import _processes, _scheduler
from pomona._clipping import ClippedSum
from pomona.torch import Metrics

TASKS = [None, "regression"]
TIMEOUT_SECONDS = 3


@pytest.fixture(autouse=True)
def restore_thread_count():
    torch.manual_seed(0)
    yield
    torch.set_num_threads(1)


def create_study(inject_fault, faulty_ids, task=None, core_count=1, patient_count=12):
    """The loss calls `inject_fault` for the patients of `faulty_ids`."""

    def compute_loss(model, inputs):
        if inputs.max() == 100:
            inject_fault()
        return model(inputs).square()

    def compute_metrics(model, inputs):
        return Metrics(compute_loss(model, inputs))

    table = torch.randn(patient_count, 4)
    table[faulty_ids] = 100
    torch.set_num_threads(core_count)
    return LocalStudy(nn.Linear(4, 1), list(table), compute_loss, [torch.ones(4)], task=task, metrics=compute_metrics)


def install_fake_clock(monkeypatch, blocked_ids, seconds_per_result=0.0):
    """Advance the scheduler's clock only for results, and while every running call is in the set `blocked_ids`."""
    clock, ids_by_connection = Mock(monotonic=Mock(return_value=0.0)), {}
    start_task, wait = _scheduler.RoundScheduler._start_task, _scheduler.wait

    def record_task(scheduler, *arguments):
        start_task(scheduler, *arguments)
        for worker, (assignment, _) in scheduler._running.items():
            ids_by_connection[worker.connection] = set(assignment.task.patient_indexes.tolist())

    def wait_for_results(connections, timeout_seconds):
        if all(ids_by_connection[connection] <= blocked_ids for connection in connections):
            # The real wait lets a call reach its fault.
            ready = wait(connections, 0.2)
        else:
            ready = wait(connections, 60)
            assert ready
        clock.monotonic.return_value += seconds_per_result if ready else timeout_seconds + 1e-9
        return ready

    monkeypatch.setattr(_scheduler.RoundScheduler, "_start_task", record_task)
    monkeypatch.setattr(_scheduler, "wait", wait_for_results)
    for module in _scheduler, local_round:
        monkeypatch.setattr(module, "time", clock)


def check_results(actual, expected):
    assert len(expected)
    assert actual.tolist() == (expected.tolist() if actual.dtype.names else pytest.approx(expected, abs=1e-12))


def list_worker_ids(study):
    return list(study.engine._pool.workers.values())


@pytest.mark.parametrize("task", [None, "multiclass"])
@pytest.mark.parametrize("vectorize", [True, False])
def test_several_workers_give_the_result_of_one(vectorize, task):
    model = nn.Sequential(nn.Linear(200, 200), nn.Dropout(0.5), nn.GELU(), nn.Linear(200, 3))
    dataset = TensorDataset(torch.randn(300, 200), torch.randint(3, (300,)))
    dataset.tensors[1][7] = 3
    results = []
    for core_count in 1, 3:
        torch.set_num_threads(core_count)
        options = {"vectorize": vectorize, "task": task, "max_batch_bytes": 1 << 20}
        trainer = LocalTrainer(model, dataset, np.arange(300) % 170, nn.CrossEntropyLoss(), **options)
        results += [trainer.run_round(), trainer.run_round()]
        assert (len(list_worker_ids(trainer)), trainer.zeroed_counts) == (core_count, {"IndexError": 1})
    for actual in results[1:]:
        assert actual.tobytes() == results[0].tobytes() if task else compute_relative_error(actual, results[0]) < 1e-12


def spin_forever():
    while True:
        pass


def suspend_forever():
    while True:
        os.kill(os.getpid(), signal.SIGSTOP)


BLOCKING_CALLS = {
    "sleep": lambda: time.sleep(3600),
    "loop": spin_forever,
    "regex that holds the interpreter lock": lambda: re.fullmatch(r"(a+)+", "a" * 60 + "!"),
    "extension that holds the interpreter lock": lambda: ctypes.PyDLL(None).sleep(3600),
    "suspension": suspend_forever,
}


@pytest.mark.parametrize(
    ("name", "task", "core_count"),
    [*((name, None, 1) for name in BLOCKING_CALLS), ("sleep", None, 3), ("sleep", "regression", 1)],
)
def test_patient_who_blocks_delays_nobody_and_is_left_unfinished(name, task, core_count, monkeypatch):
    study = create_study(BLOCKING_CALLS[name], [5], task, core_count)
    install_fake_clock(monkeypatch, {5})
    expected = study.run_round(others := [index for index in range(12) if index != 5])
    check_results(study.run_round(timeout_seconds=TIMEOUT_SECONDS), expected)
    # The patient is not reported as failed: only the agent may decide what lateness means.
    assert (sorted(study.gradient_norms), study.zeroed_counts) == (others, {})
    assert max(study.report_seconds) < TIMEOUT_SECONDS / 2
    assert len(list_worker_ids(study)) <= core_count
    check_results(study.run_round(others), expected)


def test_call_that_keeps_computing_is_suspended_while_others_need_the_core(tmp_path, monkeypatch):
    def compute_loss(model, value):
        if value == 1:
            (tmp_path / "pid").symlink_to(f"/proc/{os.getpid()}")
            spin_forever()
        elif value == 2:
            wait_until(lambda: "State:\tT" in (tmp_path / "pid/status").read_text(), "the first call is suspended", 15)
        return model(torch.ones(1))

    def start_task_and_wait(scheduler, *arguments):
        start_task(scheduler, *arguments)
        wait_until((tmp_path / "pid").exists, "the first call has started")

    study = LocalStudy(nn.Linear(1, 1, bias=False), [1, 2, 2, 2], compute_loss, [0], 100)
    install_fake_clock(monkeypatch, {0})
    start_task = _scheduler.RoundScheduler._start_task
    monkeypatch.setattr(_scheduler.RoundScheduler, "_start_task", start_task_and_wait)
    assert (study.run_round(timeout_seconds=TIMEOUT_SECONDS).item(), study.zeroed_counts) == (3, {})


def test_slow_patients_are_added_once_they_finish(tmp_path, monkeypatch):
    def wait_for_report():
        while not (tmp_path / "reported").exists():
            time.sleep(0.01)

    def report_and_unblock(scheduler):
        yield from create_report(scheduler)
        blocked_ids.clear()
        (tmp_path / "reported").touch()

    expected = create_study(lambda: None, [2, 5]).run_round()
    torch.manual_seed(0)
    study, create_report = create_study(wait_for_report, [2, 5]), _scheduler.RoundScheduler._create_report
    install_fake_clock(monkeypatch, blocked_ids := {2, 5})
    monkeypatch.setattr(_scheduler.RoundScheduler, "_create_report", report_and_unblock)
    check_results(study.run_round(timeout_seconds=10), expected)
    assert len(study.report_seconds) > 1
    assert study.report_seconds[0] < 2


def test_round_that_is_too_slow_reports_its_progress_and_ends_at_the_deadline(monkeypatch):
    study = create_study(lambda: None, list(range(1000)), patient_count=1000)
    install_fake_clock(monkeypatch, set(), seconds_per_result=0.05)
    total = study.run_round(timeout_seconds=TIMEOUT_SECONDS)
    assert 0 < len(study.gradient_norms) < 1000
    assert not study.zeroed_counts
    check_results(total, len(study.gradient_norms) * study.run_round([0]))


def test_progress_is_reported_although_a_further_result_has_arrived(monkeypatch):
    def start_task_and_wait(scheduler, *arguments):
        """On a busy machine, the worker can finish before the calling process runs again."""
        start_task(scheduler, *arguments)
        assert all(worker.connection.poll(60) for worker in scheduler._running)
        clock.monotonic.return_value += 1000

    study = create_study(lambda: None, list(range(100)), patient_count=100)
    patient_sum, start_task = study.run_round([0]), _scheduler.RoundScheduler._start_task
    monkeypatch.setattr(_scheduler.RoundScheduler, "_start_task", start_task_and_wait)
    # Each patient takes 1000 s of this clock, so 90% of the time is over after the 19th.
    monkeypatch.setattr(_scheduler, "time", clock := Mock(monotonic=Mock(return_value=time.monotonic())))
    total = study.run_round(timeout_seconds=20_500)
    assert len(study.gradient_norms) == 19
    check_results(total, 19 * patient_sum)


def test_ended_attempt_stops_a_slow_call():
    study, answers = create_study(BLOCKING_CALLS["sleep"], [5]), iter([False, False, True])
    expected = study.run_round([0])
    study.run_round([5], timeout_seconds=3600, has_ended=lambda: next(answers))
    assert (study.gradient_norms, list(answers), list_worker_ids(study)) == ({}, [], [])
    check_results(study.run_round([0]), expected)


def cancel_call():
    raise asyncio.CancelledError


@pytest.mark.parametrize("task", TASKS)
@pytest.mark.parametrize(
    ("exit_process", "core_count", "expected_cause"),
    [
        (sys.exit, 2, "SystemExit"),
        (cancel_call, 1, "CancelledError"),
        (lambda: signal.default_int_handler(0, None), 1, "KeyboardInterrupt"),
        (lambda: os._exit(3), 1, "ChildProcessError"),
        (lambda: os.kill(os.getpid(), signal.SIGKILL), 2, "ChildProcessError"),
    ],
)
def test_call_that_exits_loses_only_its_patient(exit_process, core_count, expected_cause, task):
    study = create_study(exit_process, [5, 11], task, core_count)
    expected = study.run_round([index for index in range(11) if index != 5])
    for _ in range(2):
        actual = study.run_round()
        if task:
            has_failed = np.isnan(actual["loss"])
            assert actual["patient"][has_failed].tolist() == [5, 11]
            actual = actual[~has_failed]
        check_results(actual, expected)
        assert study.zeroed_counts == {expected_cause: 2}


def test_many_calls_that_exit_lose_no_other_patient():
    study = create_study(lambda: os._exit(1), list(range(0, 40, 2)), patient_count=40)
    check_results(study.run_round(), study.run_round(range(1, 40, 2)))


def kill_once(path):
    if not path.exists():
        path.touch()
        os.kill(os.getpid(), signal.SIGKILL)


def test_worker_that_is_killed_during_a_call_loses_no_patient(tmp_path):
    study = create_study(lambda: kill_once(tmp_path / "killed"), [5])
    actual = study.run_round()
    assert (tmp_path / "killed").exists()
    assert not study.zeroed_counts
    check_results(actual, study.run_round())


def test_worker_that_is_killed_while_it_adds_loses_no_patient(tmp_path, monkeypatch):
    def add_gradient_and_exit(total, *arguments):
        norm = add_gradient(total, *arguments)
        if norm > 1000:
            kill_once(tmp_path / "killed")
        return norm

    add_gradient = ClippedSum.add_gradient
    monkeypatch.setattr(ClippedSum, "add_gradient", add_gradient_and_exit)
    study = create_study(lambda: None, [5])
    actual = study.run_round()
    assert (tmp_path / "killed").exists()
    assert not study.zeroed_counts
    check_results(actual, study.run_round())


def test_idle_workers_that_are_killed_lose_no_patient():
    study = create_study(lambda: None, [], core_count=3)
    expected = study.run_round()
    for worker, process_id in zip(study.engine._pool.workers, list_worker_ids(study), strict=True):
        os.kill(process_id, signal.SIGKILL)
        assert worker.connection.poll(60)
    check_results(study.run_round(), expected)
    assert not study.zeroed_counts


def test_suspended_worker_loses_no_patient():
    def resume_worker():
        with suppress(ProcessLookupError):  # The scheduler resumes a slow worker too, and may have stopped it since.
            os.kill(process_id, signal.SIGCONT)

    study = create_study(lambda: None, [])
    expected, (process_id,) = study.run_round(), list_worker_ids(study)
    os.kill(process_id, signal.SIGSTOP)
    (timer := threading.Timer(1, resume_worker)).start()
    check_results(study.run_round(timeout_seconds=8), expected)
    timer.join()


def test_template_that_inherits_a_lock_is_replaced(tmp_path, monkeypatch):
    def block_once(*arguments):
        if not (tmp_path / "blocked").exists():
            (tmp_path / "blocked").touch()
            time.sleep(3600)
        serve_template(*arguments)

    serve_template = _processes._serve_template
    monkeypatch.setattr(_processes, "_serve_template", block_once)
    assert create_study(lambda: None, []).run_round().any()


def test_call_that_exits_for_an_example_is_refused():
    with pytest.raises(ChildProcessError, match="the process that checks the model"):
        LocalStudy(nn.Linear(4, 1), [torch.ones(4)], lambda *_: os._exit(0), [torch.ones(4)])


PROGRAM = f"""
import sys; sys.path = {sys.path}
import torch
import local_round
from local_round import LocalStudy
def compute_loss(model, inputs):
    return model(inputs) * torch.get_num_threads()
model, patients = torch.nn.Linear(1, 1, bias=False), [torch.ones(1)] * 9
study = LocalStudy(model, patients, compute_loss, patients, clip_norm=9, vectorize=False)
print(study.run_round(), len(study.engine._pool.workers), flush=True)
input()
"""


def test_workers_have_one_intra_op_thread_and_exit_when_the_parent_is_killed():
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": os.environ | {"OMP_NUM_THREADS": "2"}}
    with subprocess.Popen([sys.executable, "-c", PROGRAM], **options) as parent:
        line = parent.stdout.readline()
        parent.kill()
        # The pipe closes once no process has it open.
        assert select.select([parent.stdout], [], [], 60)[0]
        assert (line, parent.stdout.read()) == (b"[9.] 2\n", b"")


def test_processes_do_not_keep_the_callers_pipes_and_sockets_open():
    """subprocess.run in another thread has such a pipe for a moment, and then waits for its end."""
    (read_end, write_end), (near_end, far_end) = os.pipe(), socket.socketpair()
    study = create_study(lambda: None, [])
    os.close(write_end)
    far_end.close()
    with near_end, open(read_end) as pipe:
        assert len(select.select([pipe, near_end], [], [], 0)[0]) == 2
    assert study.run_round().any()


def test_closed_engine_leaves_no_descriptor():
    descriptor_count = len(list(Path("/proc/self/fd").iterdir()))
    study = create_study(lambda: os._exit(1), [3, 4], core_count=2)
    study.run_round()
    study.engine.close()
    assert len(list(Path("/proc/self/fd").iterdir())) <= descriptor_count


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
            os._exit(1)  # The worker ends without restoring anything.
        return (float(scales[0] * scales[-1]) * outputs - targets).square() + model.weight.square().sum()

    dataset = TensorDataset(torch.randn(4, 4), torch.tensor([[100.0], [1], [1], [1]]))
    trainer = LocalTrainer(model, dataset, range(4), compute_loss, vectorize=False)
    expected = trainer.run_round([1, 2, 3])
    assert trainer.run_round().tolist() == expected.tolist()
    assert (scales == 2).all()


@pytest.mark.parametrize(("mode", "expected_offset"), [("rb", 3), ("r+b", 3), ("wb", 7)])
def test_worker_has_its_own_offset_in_readable_files(mode, expected_offset, tmp_path):
    def advance_offset():
        assert os.lseek(descriptor, 4, os.SEEK_CUR) == 7

    (path := tmp_path / "constants").write_bytes(bytes(16))
    with path.open(mode, buffering=0) as file:
        file.seek(3)
        descriptor = file.fileno()
        (study := create_study(advance_offset, [5])).run_round()
        assert (file.tell(), study.zeroed_counts) == (expected_offset, {})
