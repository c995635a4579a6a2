"""Time one hospital's round through the package and a real agent, alternately with a plain loop or with Opacus.

Run it with `pomona` on PATH, the package installed, and examples/ on PYTHONPATH.
"""

import argparse
import multiprocessing
import os
import time
import warnings
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import torch
from baselines import OPACUS_MODES, prepare_opacus, sum_with_plain_loop
from models import MODEL_NAMES, build_model
from torch.utils.data import TensorDataset

import pomona
from dev_cluster import HOSPITAL_COUNT, generate_tokens, start_cluster
from pomona.torch import get_trainable_parameters, train_model

Baselines = dict[str, Callable[[], torch.Tensor]]


def create_baselines(
    kind: str, model: torch.nn.Sequential, dataset: TensorDataset, row_counts: list[int], batch_sizes: list[int]
) -> Baselines:
    functions = {}
    if kind == "loop":
        counts = torch.tensor(row_counts).repeat_interleave(torch.tensor(row_counts))
        groups = [[item.unflatten(0, (-1, count)) for item in dataset[counts == count]] for count in set(row_counts)]
        functions["plain loop"] = partial(sum_with_plain_loop, model, groups)
    for mode in OPACUS_MODES if kind == "opacus" else ():
        try:
            (function := prepare_opacus(model, dataset, mode))(batch_sizes[0])
            functions[f"Opacus {mode}"] = function
        except Exception as error:
            print(f"Opacus {mode} fails: {error!r:.150}")
    return {f"{name}, batch {size}": partial(item, size) for name, item in functions.items() for size in batch_sizes}


def get_cpu_seconds(process_id: int | None = None) -> float:
    """Return the CPU time of a process's main thread, and of the forks of it that are the package's processes."""
    directory = Path(f"/proc/{process_id or os.getpid()}")
    seconds = int((directory / "schedstat").read_text().split()[0]) / 1e9 if process_id else time.process_time()
    for child_id in map(int, (directory / "task" / directory.name / "children").read_text().split()):
        if Path(f"/proc/{child_id}/cmdline").read_bytes() == (directory / "cmdline").read_bytes():
            seconds += get_cpu_seconds(child_id)
    return seconds


def join_without_gradients(socket_path: str, tokens: list[str]) -> None:
    with pomona.open_study("comparison", tokens, training_seconds=1, socket_path=socket_path) as study:
        for _ in study:
            pass


def time_rounds(
    model: torch.nn.Module,
    dataset: TensorDataset,
    tokens: list[str],
    baselines: Baselines,
    arguments: argparse.Namespace,
) -> dict[str, list[float]]:
    """Return each implementation's process CPU time in each round, and the package's elapsed time."""
    seconds: dict[str, list[float]] = {name: [] for name in ("package", "package, elapsed", *baselines)}
    iterate_rounds = pomona.Study.__iter__

    def iterate_timed_rounds(study: pomona.Study) -> object:
        print(f"the checks before joining took {get_cpu_seconds() - initial_cpu_time:.1f} s of CPU")
        # The package's time includes receiving, parsing and submitting a round.
        cpu_time = get_cpu_seconds()
        for current in iterate_rounds(study):
            start_time = time.monotonic()
            yield current
            seconds["package"].append(get_cpu_seconds() - cpu_time)
            seconds["package, elapsed"].append(time.monotonic() - start_time)
            for name, baseline in baselines.items():
                cpu_time = get_cpu_seconds()
                baseline()
                seconds[name].append(get_cpu_seconds() - cpu_time)
            cpu_time = get_cpu_seconds()

    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor, start_cluster() as cluster:
        cluster.run_command("admin", "policy", "create", "standard", "--epsilon", 8, "--delta", 1e-5)
        settings = {
            "round_count": arguments.round_count + 1,
            "noise_multiplier": 100,
            "clip_norm": 1,
            "allow_noisy_rounds": True,
        }
        settings |= {"join_timeout": "10m", "upload_timeout": "1h", "max_cohort_size": len(tokens) + HOSPITAL_COUNT}
        cluster.create_study(
            "comparison", get_trainable_parameters(model), {**settings, "optimizer.learning_rate": 1e-6}
        )
        cluster.enroll_patients(0, tokens, "standard")
        for hospital in range(1, HOSPITAL_COUNT):
            # Only a hospital with a patient counts toward a round.
            cluster.enroll_patients(hospital, other_tokens := generate_tokens(1), "standard")
            executor.submit(join_without_gradients, str(cluster.get_socket_path(hospital)), other_tokens)
        with patch.object(pomona.Study, "__iter__", iterate_timed_rounds):
            loss_function, initial_cpu_time = torch.nn.BCEWithLogitsLoss(), get_cpu_seconds()
            options = {"training_seconds": arguments.training_seconds, "socket_path": cluster.get_socket_path(0)}
            train_model("comparison", model, dataset, tokens, loss_function, **options)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=MODEL_NAMES, default="dense")
    parser.add_argument("--baseline", choices=["loop", "opacus", "none"], default="loop")
    parser.add_argument("--baseline-batch-sizes", type=int, nargs="+", default=[64, 256, 1024])
    parser.add_argument("--patient-count", type=int, default=1500)
    parser.add_argument("--mean-row-count", type=float, default=1, help="of a geometric distribution")
    parser.add_argument("--round-count", type=int, default=3, help="after one warm-up round")
    parser.add_argument("--training-seconds", type=float, default=10, help="must cover a round and the baselines")
    parser.add_argument("--thread-count", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.baseline == "opacus" and arguments.mean_row_count != 1:
        parser.error("--baseline opacus needs --mean-row-count 1")
    if arguments.baseline == "loop" and arguments.model not in ("dense", "mlp", "logistic"):
        parser.error("--baseline loop needs --model dense, mlp or logistic")
    warnings.simplefilter("ignore")
    torch.set_num_threads(arguments.thread_count)
    model, generate_inputs = build_model(arguments.model)
    row_counts = np.random.default_rng().geometric(1 / arguments.mean_row_count, arguments.patient_count).tolist()
    dataset = TensorDataset(generate_inputs(sum(row_counts)), torch.rand(sum(row_counts), 1).round())
    tokens = np.repeat(generate_tokens(len(row_counts)), row_counts).tolist()
    baselines = create_baselines(arguments.baseline, model, dataset, row_counts, arguments.baseline_batch_sizes)
    print(f"{arguments}, {sum(parameter.numel() for parameter in model.parameters())} parameters")
    for name, values in time_rounds(model, dataset, tokens, baselines, arguments).items():
        print(f"{name}: {', '.join(f'{value:.3f}' for value in values[1:])} s")


if __name__ == "__main__":
    main()
