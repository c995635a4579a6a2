"""`simulate`, and the recipes that need no cluster."""

import os
import re
import shutil
import subprocess

import numpy as np
import pytest
import torch
from sklearn.metrics import roc_auc_score
from torch import nn
from torch.nn import functional
from torch.nn.utils import parameters_to_vector

import pomona
from dev_cluster import write_study_file
from local_round import check_study, sum_clipped_gradients
from pomona._simulation import run_simulation
from pomona.torch import Metrics, get_trainable_parameters, load_weights, simulate
from recipes import lora, survival

pytestmark = pytest.mark.usefixtures("binary")


@pytest.fixture
def write_file(tmp_path):
    def write_settings(weights, **settings):
        dotted = {key.replace("__", "."): value for key, value in settings.items()}
        return write_study_file(tmp_path / "study.toml", weights, {"round_count": 1, "noise_multiplier": 1, **dotted})

    return write_settings


def compute_loss(model, patient):
    return functional.binary_cross_entropy_with_logits(model(patient["x"]), patient["y"])


def compute_metrics(model, patient):
    return Metrics(compute_loss(model, patient), model(patient["x"]).sigmoid(), patient["y"])


def draw_patients(count, coefficients):
    features = torch.randn(count, len(coefficients))
    labels = torch.bernoulli((features @ coefficients).sigmoid())[:, None]
    return {f"patient {index}": {"x": features[index], "y": labels[index]} for index in range(count)}, features, labels


def test_rounds_and_figures_match_a_plain_loop(write_file):
    torch.manual_seed(0)
    model, (patients, features, labels) = nn.Linear(3, 1), draw_patients(300, torch.tensor([1.0, -1, 0.5]))
    tuning = {"tuning__schedule": "linear", "tuning__weight_decay": 0.1, "tuning__averaged_version_count": 2}
    settings = {"round_count": 4, "noise_multiplier": 0.1, "clip_norm": 0.7, "optimizer__learning_rate": 2, **tuning}
    path = write_file(get_trainable_parameters(model), **settings)
    arguments = {"metrics": compute_metrics, "examples": [patients["patient 0"]], "cohort_size": 90_000}
    with pytest.raises(pomona.CommandError, match=r"--task is \"\", .* has no \[evaluation\]"):
        simulate(path, model, patients, compute_loss, **arguments)
    result = simulate(path, model, patients, compute_loss, task="binary", **arguments)

    versions = []
    for learning_rate in 2, 1.5, 1, 0.5:
        losses = (compute_loss(model, patient) for patient in patients.values())
        gradient = torch.from_numpy(sum_clipped_gradients(model, losses, 0.7) / len(patients)).float()
        versions.append(parameters_to_vector(model.parameters()) * (1 - 0.1 * learning_rate) - learning_rate * gradient)
        nn.utils.vector_to_parameters(versions[-1].detach().clone(), model.parameters())
    load_weights(model, result.weights)
    torch.testing.assert_close(parameters_to_vector(model.parameters()), sum(versions[-2:]) / 2, atol=1e-4, rtol=0)

    risks = model(features).sigmoid().detach()
    norms = (risks - labels).abs()[:, 0] * (features.square().sum(1) + 1).sqrt()
    assert result.figures["auroc"] == pytest.approx(roc_auc_score(labels, risks), abs=0.002)
    assert result.figures["calibration"] == pytest.approx(float(risks.sum() / labels.sum()), abs=0.001)
    assert result.figures["clipped_fraction"] == pytest.approx(float((norms > 0.7).float().mean()), abs=0.001)
    assert result.figures["patient_count"] == pytest.approx(90_000, rel=0.001)
    assert result.epsilon == pomona.Client().plan_study(path, offline=True)["epsilon"]
    assert result.results["value"].isna().all()


def run_constant_gradients(path, gradient, patient_count, **flags):
    """Simulate a loop of another framework, and return the weights and the number of patients in each round."""
    counts = []

    def train_patients(socket_path):
        options = {"socket_path": socket_path, "skip_unsampled": True}
        with pomona.open_study("any", [str(index) for index in range(patient_count)], **options) as study:
            for current in study:
                counts.append(len(current.patients))
                for patient in current.patients:
                    if current.is_evaluation:
                        current.add_evaluation(patient, 1)
                    else:
                        current.add_gradient(patient, {"weight": gradient})

    return run_simulation(path, train_patients, task="regression", **flags).weights["weight"], counts


@pytest.mark.parametrize("hospital_count", [3, 8])
def test_noise_is_that_of_the_plan(write_file, hospital_count):
    settings = {"noise_multiplier": 5, "clip_norm": 2, "client_count": 8, "optimizer__learning_rate": 1}
    path = write_file({"weight": torch.zeros(4000)}, **settings)
    noise = pomona.Client().plan_study(path, offline=True, hospitals=hospital_count)["noise"]["deviation_in_clip_norms"]
    flags = {"cohort_size": 20_000, "hospitals": hospital_count}
    # The gradient has a norm of 6.3, so it is clipped.
    first, repeated, other = (
        run_constant_gradients(path, np.full(4000, 0.1), 5, seed=n, **flags)[0] for n in (1, 1, 2)
    )
    assert float(first.std()) == pytest.approx(2 * noise / 20_000, rel=0.04)
    assert float(first.mean()) == pytest.approx(-2 / 4000**0.5, rel=0.01)
    assert torch.equal(first, repeated)
    assert not torch.equal(first, other)


def test_sample_has_the_size_of_the_real_one(write_file):
    path = write_file({"weight": torch.zeros(1)}, sampling_rate=0.1, optimizer__learning_rate=1, optimizer__divisor=400)
    weights, counts = run_constant_gradients(path, [1], 1000, cohort_size=4000, seed=1)
    assert counts == [pytest.approx(400, abs=60), 1000]
    assert float(weights) == pytest.approx(-counts[0] / 400, abs=0.02)


def test_errors_have_their_cause(write_file):
    path = write_file({"weight": torch.zeros(10)}, noise_multiplier=500)
    with pytest.raises(pomona.CommandError, match=r"^the study would pause in round 1, whose sum is nearly pure noise"):
        run_constant_gradients(path, np.ones(10), 5, cohort_size=100)
    with pytest.raises(pomona.CommandError, match=r"^--cohort-size is 200000, expected 1 to max_cohort_size 100000$"):
        run_constant_gradients(path, np.ones(10), 5, cohort_size=2e5)
    with pytest.raises(pomona.CommandError, match="0 training and 0 evaluation patients"):
        run_constant_gradients(path, np.ones(10), 0, cohort_size=100)
    with pytest.raises(ValueError, match="'weight' has shape"):
        run_constant_gradients(path, np.ones(9), 5, cohort_size=100)


def test_command_serves_any_program(write_file, tmp_path):
    path = write_file({"weight": torch.zeros(1)}, round_count=3, evaluation__interval=2, evaluation__task="regression")
    command = ["pomona", "study", "simulate", path, "--cohort-size", "1000", "--socket", "socket"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr.readline() == "Waiting for a program with POMONA_AGENT_SOCKET=socket\n"
        with pomona.open_study("any", ["a"], socket_path=tmp_path / "socket") as study:
            for current in study:
                if current.is_evaluation:
                    current.add_evaluation(current.patients[0], current.number / 2)
                else:
                    current.add_gradient(current.patients[0], {"weight": [0]})
        output = process.stdout.read()
    assert re.search(r"\n2 +all +loss +1 +\S+ \[\S+, \S+\]\n", output), output
    assert re.search(r"\n3 +all +loss +2 +not evaluated\n", output), output
    assert process.returncode == 0
    assert not (tmp_path / "socket").exists()


def test_log_records_before_the_socket_are_reported(write_file, tmp_path, monkeypatch, caplog):
    # The command logs such a record if it cannot save a new manifest. The timeout ends a command that gets no program.
    wrapper = tmp_path / "pomona"
    wrapper.write_text(f'#!/bin/sh\necho "a warning" >&2\nsleep 0.2\nexec timeout 60 {shutil.which("pomona")} "$@"\n')
    wrapper.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    model, (patients, _, _) = nn.Linear(2, 1), draw_patients(20, torch.ones(2))
    arguments = {"metrics": compute_metrics, "examples": [patients["patient 0"]], "cohort_size": 1000, "task": "binary"}
    result = simulate(write_file(get_trainable_parameters(model)), model, patients, compute_loss, **arguments)
    assert result.figures["patient_count"] == pytest.approx(1000, abs=0.1)
    assert caplog.messages == ["a warning"]


def test_survival_recipe_is_unbiased_under_heavy_censoring():
    generator, interval_ends = np.random.default_rng(0), torch.tensor([30.0, 90, 180, 365])
    event_times, censoring_times = generator.exponential(600, 20_000), generator.uniform(0, 700, 20_000)
    # The values are NumPy scalars, as those of a data frame's columns are.
    patients = [
        survival.encode_patient(torch.zeros(1), min(event, end), event <= end, interval_ends)
        for event, end in zip(event_times, censoring_times, strict=True)
    ]
    cohort = {key: torch.stack([patient[key] for patient in patients]) for key in patients[0]}
    model = survival.HazardModel(1, 4)
    optimizer = torch.optim.Rprop(model.parameters())
    for _ in range(100):
        optimizer.zero_grad()
        survival.compute_loss(model, cohort).backward()
        optimizer.step()
    assert (survival.predict_survival(model, torch.zeros(1)) - (-interval_ends / 600).exp()).abs().max() < 0.015
    for time, expected in (300, False), (365, True):
        censored = survival.encode_patient(torch.zeros(1), time, False, interval_ends)
        assert survival.compute_metrics(model, censored).is_labeled == expected


def test_survival_recipe_recovers_the_curve(write_file):
    torch.manual_seed(0)
    features, interval_ends = torch.randn(3000, 2), torch.arange(1.0, 6)
    rates = 0.08 * (features @ torch.tensor([0.7, -0.4])).exp()
    event_times, censoring_times = torch.empty(3000).exponential_() / rates, 40 * torch.rand(3000)
    times, has_event = torch.minimum(event_times, censoring_times).tolist(), (event_times <= censoring_times).tolist()
    patients = {
        str(index): survival.encode_patient(features[index], times[index], has_event[index], interval_ends)
        for index in range(3000)
    }
    model = survival.HazardModel(2, 5)
    settings = {"round_count": 16, "noise_multiplier": 30, "clip_norm": 4, "optimizer__learning_rate": 3}
    settings |= {"tuning__averaged_version_count": 5, "evaluation__group_by__half": ["first", "second"]}
    groups = {key: {"half": "first" if int(key) < 1000 else "second"} for key in patients}
    result = simulate(
        write_file(get_trainable_parameters(model), **settings),
        model,
        patients,
        survival.compute_loss,
        metrics=survival.compute_metrics,
        examples=[survival.encode_patient(torch.ones(2), 2.5, True, interval_ends)],
        groups=groups,
        cohort_size=60_000,
        seed=1,
    )
    load_weights(model, result.weights)
    errors = survival.predict_survival(model, features) - (-rates[:, None] * interval_ends).exp()
    assert errors.abs().mean() < 0.015
    assert result.figures["auroc"] > 0.72
    assert 0.85 < result.figures["calibration"] < 1.05
    auroc = result.results.query("figure == 'auroc'")
    assert auroc["group"].tolist() == ["", "first", "second"]
    assert (auroc["exact"].between(auroc["lower"], auroc["upper"]) & (auroc["exact"] != auroc["value"])).all()


def test_lora_recipe_adapts_a_frozen_model(write_file):
    torch.manual_seed(0)
    backbone = nn.Sequential(nn.Linear(20, 256), nn.Tanh(), nn.Linear(256, 256), nn.Tanh(), nn.Linear(256, 1))
    patients, features, labels = draw_patients(1500, torch.linspace(-1, 1, 20))
    pretrained_outputs = backbone(features).detach()
    model = lora.add_adapters(backbone, ["0"], rank=2)
    assert torch.equal(model(features), pretrained_outputs)
    settings = {"round_count": 15, "noise_multiplier": 20, "clip_norm": 0.2, "optimizer__algorithm": "adam"}
    path = write_file(get_trainable_parameters(model), **settings, optimizer__learning_rate=0.1)
    arguments = {"metrics": compute_metrics, "examples": [patients["patient 0"]], "cohort_size": 50_000, "seed": 1}
    arguments["task"] = "binary"
    result = simulate(path, model, patients, compute_loss, **arguments)
    assert sum(tensor.numel() for tensor in result.weights.values()) < 600
    assert roc_auc_score(labels, pretrained_outputs) < 0.7
    assert result.figures["auroc"] > 0.85

    model[2].bias += 1
    with pytest.raises(ValueError, match="frozen"):
        simulate(path, model, patients, compute_loss, **arguments)


@pytest.mark.parametrize("layer_name", ["linear1", "self_attn.out_proj"])
def test_lora_recipe_adapts_a_layer_whose_weight_is_read_directly(layer_name):
    torch.manual_seed(0)
    model = lora.add_adapters(nn.TransformerEncoderLayer(8, 2, 16, dropout=0, batch_first=True), [layer_name], rank=2)
    patients = list(torch.randn(6, 1, 3, 8))
    pretrained_outputs = model(patients[0])
    nn.init.normal_(model.get_submodule(layer_name).up.weight)
    outputs = model(patients[0])
    assert not torch.allclose(outputs, pretrained_outputs, atol=0.01)
    check_study(model, patients, lambda model, patient: model(patient)[0, 0, 0], patients[:1])
    # In this mode, a fused kernel reads the weights of all layers.
    with torch.no_grad():
        assert torch.allclose(model.eval()(patients[0]), outputs, atol=1e-5)


def test_lora_recipe_adapts_a_bfloat16_model():
    torch.manual_seed(0)
    model = lora.add_adapters(nn.Sequential(nn.Linear(4, 8), nn.Linear(8, 1)).bfloat16(), ["0"], rank=2)
    patients = list(torch.randn(6, 1, 4).bfloat16())
    check_study(model, patients, lambda model, patient: model(patient).float().sum(), patients[:1])
