import copy
import re
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any

import numpy as np
import pytest
import torch
from sklearn.metrics import roc_auc_score
from torch import nn
from torch.nn.utils import parameters_to_vector
from torch.utils.data import TensorDataset

import pomona
from attempts import FULL_ROSTER, ONE_DROPOUT, STUDY_TIMEOUT_SECONDS, check_upload_count, list_released_attempts
from dev_cluster import HOSPITAL_COUNT, DevCluster, generate_tokens, wait_until
from local_round import compute_losses, sum_clipped_gradients
from model_cases import DETERMINISTIC_CASES
from pomona._clipping import CLIP_FRACTION
from pomona._session import Session
from pomona.torch import Metrics, get_trainable_parameters, load_weights, train_model, train_study

# With these, a round subtracts its noised sum from the weights, and waits for all four hospitals.
SETTINGS = {
    "round_count": 1,
    "noise_multiplier": 0.1,
    "clip_norm": 1,
    "max_allowance_share": 1,
    "max_cohort_size": 1000,
    "optimizer.learning_rate": 1,
    "optimizer.divisor": 1,
    **FULL_ROSTER,
}
# Six standard deviations of the noise in one coordinate of the sum, at clip_norm 1.
NOISE_BOUND = 6 * 0.143


@pytest.fixture(autouse=True)
def check_dropout_causes(caplog: pytest.LogCaptureFixture) -> Iterator[None]:
    """The retry of an attempt must not hide a trainer's dropout whose cause is not lateness."""
    yield
    dropouts = [record.getMessage() for record in caplog.get_records("call") if "train for" in record.getMessage()]
    assert not [message for message in dropouts if "the trainer is too slow" not in message]


def start_thread(function: Callable[..., Any], *arguments: object) -> Future[Any]:
    """Unlike an executor's thread, a daemon thread cannot keep a failed test from ending."""
    future: Future[Any] = Future()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def run_hospitals(run_hospital: Callable[[int], Any]) -> list[Any]:
    futures = [start_thread(run_hospital, hospital) for hospital in range(HOSPITAL_COUNT)]
    return [future.result(timeout=STUDY_TIMEOUT_SECONDS) for future in futures]


def enroll_new_patients(cluster: DevCluster, count: int) -> list[list[str]]:
    tokens = [generate_tokens(count) for _ in range(HOSPITAL_COUNT)]
    for hospital, hospital_tokens in enumerate(tokens):
        cluster.enroll_patients(hospital, hospital_tokens, "large")
    return tokens


def check_results(cluster: DevCluster, study: str, results: list[pomona.StudyResult], round_count: int) -> None:
    for result in results:
        assert result.end_reason == "study_ended"
        check_upload_count(cluster, study, result.submitted_attempt_count, round_count)


def compute_clipped_gradient(model: nn.Module, loss: torch.Tensor, clip_norm: float) -> torch.Tensor:
    gradient = parameters_to_vector(torch.autograd.grad(loss, list(model.parameters()))).double()
    if not gradient.isfinite().all():
        return torch.zeros_like(gradient)
    return gradient * min(1, CLIP_FRACTION * clip_norm / gradient.norm())


def download_step(cluster: DevCluster, study: str, initial_model: nn.Module) -> torch.Tensor:
    released = cluster.download_model(study)
    return torch.cat([(value - released[name]).flatten() for name, value in initial_model.state_dict().items()])


def test_released_update_matches_single_process_computation(
    cluster: DevCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def run_recorded_round(session: Session, engine: Any, current: pomona.Round) -> None:
        trained_rows[session._study._socket_path] = [row for item in current.patients for row in item.row_indexes]
        run_round(session, engine, current)

    trained_rows, run_round = {}, Session._run_round
    monkeypatch.setattr(Session, "_run_round", run_recorded_round)
    torch.manual_seed(0)
    generator, loss_function, clip_norm = np.random.default_rng(0), nn.BCEWithLogitsLoss(), 1.3
    model = nn.Sequential(nn.Linear(128, 256), nn.ReLU(), nn.Linear(256, 256), nn.ReLU(), nn.Linear(256, 1))
    cluster.create_study("large-model", get_trainable_parameters(model), {**SETTINGS, "clip_norm": clip_norm})
    patient_tokens, tokens, datasets = generate_tokens(400), [], []
    for hospital in range(HOSPITAL_COUNT):
        # Most patients have several rows at several hospitals, in no order and in either letter case.
        drawn = generator.choice(patient_tokens, 800).tolist()
        tokens.append([token.upper() if row % 2 else token for row, token in enumerate(drawn)])
        cluster.enroll_patients(hospital, drawn, "large")
        datasets.append(TensorDataset(torch.randn(800, 128), (torch.rand(800, 1) < 0.9).float()))
        datasets[-1].tensors[0][:5, 0] = torch.nan

    def train_hospital(hospital: int) -> pomona.StudyResult:
        arguments = copy.deepcopy(model), list(datasets[hospital]), tokens[hospital], loss_function
        socket_path = cluster.get_socket_path(hospital)
        options = {"vectorize": hospital % 2 == 0, "training_seconds": 8}
        return train_model("large-model", *arguments, **options, socket_path=socket_path)

    check_results(cluster, "large-model", run_hospitals(train_hospital), 1)

    gradients_by_token = {}
    for hospital, (dataset, row_tokens) in enumerate(zip(datasets, np.char.lower(tokens), strict=True)):
        for token in set(row_tokens[trained_rows[str(cluster.get_socket_path(hospital))]]):
            assert token not in gradients_by_token, "two hospitals trained on one patient"
            inputs, targets = dataset[row_tokens == token]
            loss = loss_function(model(inputs), targets)
            gradients_by_token[token] = compute_clipped_gradient(model, loss, clip_norm)
    assert set(gradients_by_token) == set(np.char.lower(tokens).flat)
    expected = sum(gradients_by_token.values())
    residual = download_step(cluster, "large-model", model) - expected
    plan = cluster.run_command("researcher", "study", "plan", cluster.directory / "large-model.toml")
    stated_deviation = plan["noise"]["deviation_in_clip_norms"] * clip_norm
    # The error along the expected sum would show a wrong scale or a missing patient.
    parallel_error = float(residual @ expected / expected.norm())
    print(
        f"{len(expected)} parameters; norm of the sum {expected.norm():.1f}; stated deviation {stated_deviation:.4f}, "
        f"measured {residual.std():.4f}; largest error {residual.abs().max():.2f}; along the sum {parallel_error:.2f}"
    )
    assert residual.std() == pytest.approx(stated_deviation, rel=0.015)
    assert residual.abs().max() < 7 * stated_deviation
    assert abs(parallel_error) < 6 * stated_deviation < 0.01 * expected.norm()


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("name", DETERMINISTIC_CASES)
def test_released_sum_matches_plain_loop(cluster: DevCluster, name: str) -> None:
    torch.manual_seed(0)
    case, study, loss_function = DETERMINISTIC_CASES[name], "model-" + re.sub("[ _]", "-", name), nn.CrossEntropyLoss()
    model, owners = case.build_model(), np.random.default_rng(0).permutation(np.repeat(range(6), [1, 1, 2, 3, 5, 20]))
    rows = TensorDataset(torch.stack([case.generate_row() for _ in owners]), torch.randint(3, (len(owners),)))
    # Copies of the six patients raise the sum far above the noise.
    copy_count, clip_norm = 150, 3
    dataset = TensorDataset(*(torch.cat([column] * copy_count) for column in rows.tensors))
    tokens = np.reshape(generate_tokens(6 * copy_count), (copy_count, 6))[:, owners].flatten().tolist()
    cluster.enroll_patients(0, tokens, "large")
    weights = {key: value + torch.randn_like(value) / 20 for key, value in get_trainable_parameters(model).items()}
    cluster.create_study(study, weights, {**SETTINGS, "clip_norm": clip_norm, "noise_multiplier": 0.025})

    def train_hospital(hospital: int) -> object:
        path = cluster.get_socket_path(hospital)
        if hospital == 0:
            return train_model(study, model, dataset, tokens, loss_function, training_seconds=10, socket_path=path)
        # A round needs patients at three hospitals. These add no gradient.
        cluster.enroll_patients(hospital, other_tokens := generate_tokens(1), "large")
        with pomona.open_study(study, other_tokens, socket_path=path) as rounds:
            return list(rounds)

    run_hospitals(train_hospital)
    released = cluster.download_model(study)
    load_weights(model, weights)
    names = [key for key, parameter in model.named_parameters() if parameter.requires_grad]
    actual = torch.cat([(weights[key] - released[key]).flatten() for key in names]).double().numpy()
    expected = copy_count * sum_clipped_gradients(model, compute_losses(model, rows, owners, loss_function), clip_norm)
    plan = cluster.run_command("researcher", "study", "plan", cluster.directory / f"{study}.toml")
    deviation = plan["noise"]["deviation_in_clip_norms"] * clip_norm
    print(f"relative error {np.linalg.norm(actual - expected) / np.linalg.norm(expected):.4f}")
    assert np.abs(actual - expected).max() < 7 * deviation
    # Each coordinate's tolerance is far below the sum's norm, and so is that of the component along the sum.
    assert (
        abs((actual - expected) @ expected) / np.linalg.norm(expected) < 7 * deviation < np.linalg.norm(expected) / 100
    )


class RecurrentModel(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.recurrence, self.output = nn.LSTM(2, 4, batch_first=True), nn.Linear(4, 3)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.output(self.recurrence(inputs)[0][:, -1])


def test_recurrent_model_trains_and_evaluates_multiclass(cluster: DevCluster) -> None:
    torch.manual_seed(0)
    model, loss_function, tokens = RecurrentModel(), nn.CrossEntropyLoss(), enroll_new_patients(cluster, 50)
    settings = {"round_count": 2, "evaluation.task": "multiclass", "optimizer.divisor": 200}
    cluster.create_study("recurrent", get_trainable_parameters(model), {**SETTINGS, **settings})
    inputs, targets = torch.randn(50, 5, 2), (torch.arange(50) // 10).clamp(max=2)

    def train_hospital(hospital: int) -> None:
        arguments = copy.deepcopy(model), TensorDataset(inputs, targets), tokens[hospital], loss_function
        options = {"training_seconds": 4, "socket_path": cluster.get_socket_path(hospital)}
        train_model("recurrent", *arguments, vectorize=hospital % 2 == 0, **options)

    run_hospitals(train_hospital)
    losses = [loss_function(model(inputs[[row]]), targets[[row]]) for row in range(50)]
    expected = HOSPITAL_COUNT * sum(compute_clipped_gradient(model, loss, 1) for loss in losses)
    assert (200 * download_step(cluster, "recurrent", model) - expected).abs().max() < NOISE_BOUND < expected.max() / 10
    model.load_state_dict(cluster.download_model("recurrent"))
    metrics = list_released_attempts(cluster, "recurrent")[-1]["evaluation"]
    assert metrics["accuracy"] == pytest.approx((model(inputs).argmax(dim=1) == targets).float().mean(), abs=0.01)
    assert "auroc" not in metrics


class StatefulModel(nn.Module):
    """Has dropout, a frozen parameter, an unused one, and a buffer that each call changes."""

    def __init__(self) -> None:
        super().__init__()
        self.weight, self.unused = nn.Parameter(torch.ones(())), nn.Parameter(torch.ones(2))
        self.frozen = nn.Parameter(torch.tensor(0.25), requires_grad=False)
        self.register_buffer("call_count", torch.zeros(()))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        self.call_count += 1
        return nn.functional.dropout(inputs, 0.5, self.training) * self.weight * self.frozen * self.call_count


def test_model_state_does_not_pass_between_patients(cluster: DevCluster) -> None:
    tokens = enroll_new_patients(cluster, 100)
    cluster.create_study("stateful", get_trainable_parameters(StatefulModel()), SETTINGS)

    def train_hospital(hospital: int) -> None:
        dataset, model = TensorDataset(torch.ones(100, 1000), torch.zeros(100, 1000)), StatefulModel()
        arguments = model, dataset, tokens[hospital], nn.L1Loss(reduction="none")
        options = {"vectorize": hospital % 2 == 0}
        train_model("stateful", *arguments, **options, socket_path=cluster.get_socket_path(hospital))
        assert model.call_count == 0

    run_hospitals(train_hospital)
    released = cluster.download_model("stateful")
    # Dropout adds a standard deviation of 0.16 to the sum.
    assert released["weight"].item() == pytest.approx(1 - 400 * 0.25, abs=2 * NOISE_BOUND)
    assert released["unused"].tolist() == pytest.approx([1, 1], abs=NOISE_BOUND)


def test_evaluation_round_measures_held_out_rows(cluster: DevCluster) -> None:
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(40, 1), nn.Dropout(0.5))
    tokens, loss_function = enroll_new_patients(cluster, 250), nn.BCEWithLogitsLoss()
    cluster.create_study("evaluation", get_trainable_parameters(model), {**SETTINGS, "evaluation.interval": 1})
    inputs = 3 * torch.randn(400, 40)
    logits = model[0](inputs).detach()
    labels = torch.bernoulli(logits.sigmoid())

    def evaluate_hospital(hospital: int) -> None:
        unused = TensorDataset(torch.zeros(50, 40), torch.zeros(50, 1))
        held_out = {"evaluation_dataset": TensorDataset(inputs, labels), "evaluation_tokens": tokens[hospital][50:] * 2}
        arguments = copy.deepcopy(model), unused, tokens[hospital][:50], loss_function
        options = {"training_seconds": 4, "socket_path": cluster.get_socket_path(hospital)}
        train_model("evaluation", *arguments, **held_out, **options, vectorize=hospital % 2 == 0)

    run_hospitals(evaluate_hospital)
    metrics = cluster.run_command("researcher", "model", "list", "evaluation")["models"][-1]["evaluation"]
    assert metrics["loss"] == pytest.approx(loss_function(logits, labels), abs=0.01)
    assert metrics["accuracy"] == pytest.approx(((logits > 0) == labels).float().mean(), abs=0.003)
    assert metrics["auroc"] == pytest.approx(roc_auc_score(labels, logits), abs=0.02)
    assert not download_step(cluster, "evaluation", model).any()
    spends = [cluster.run_command("admin", "budget", "show", tokens[0][row])["committed"] for row in (0, 50)]
    assert spends[0] == 0 < spends[1]


def test_patient_whose_rows_raise_counts_as_zero(cluster: DevCluster) -> None:
    model, tokens = nn.Linear(8, 3), enroll_new_patients(cluster, 30)
    settings = {"round_count": 2, "evaluation.task": "multiclass", "optimizer.divisor": 1000}
    cluster.create_study("invalid-label", get_trainable_parameters(model), {**SETTINGS, **settings})
    inputs, targets, loss_function = torch.ones(30, 8), torch.zeros(30, dtype=torch.long), nn.CrossEntropyLoss()
    targets[[0, 17]] = 99

    def train_hospital(hospital: int) -> pomona.StudyResult:
        arguments = copy.deepcopy(model), TensorDataset(inputs, targets), tokens[hospital], loss_function
        options = {"training_seconds": 4, "socket_path": cluster.get_socket_path(hospital)}
        return train_model("invalid-label", *arguments, **options, vectorize=hospital % 2 == 0)

    check_results(cluster, "invalid-label", run_hospitals(train_hospital), 2)
    expected = HOSPITAL_COUNT * 28 * compute_clipped_gradient(model, loss_function(model(inputs[1]), targets[1]), 1)
    assert (1000 * download_step(cluster, "invalid-label", model) - expected).abs().max() < NOISE_BOUND
    metrics = list_released_attempts(cluster, "invalid-label")[-1]["evaluation"]
    assert metrics["patient_count"] == pytest.approx(HOSPITAL_COUNT * 30, abs=2 * NOISE_BOUND)


def test_gradients_that_are_not_finite_cause_no_dropout(cluster: DevCluster) -> None:
    model, tokens = nn.Linear(1, 1), enroll_new_patients(cluster, 20)
    cluster.create_study("overflow", get_trainable_parameters(model), SETTINGS)

    def train_hospital(hospital: int) -> pomona.StudyResult:
        patients = dict.fromkeys(tokens[hospital], torch.tensor([torch.inf if hospital == 0 else 1.0]))
        options = {"training_seconds": 3, "socket_path": cluster.get_socket_path(hospital)}
        return train_study("overflow", model, patients, lambda model, x: model(x), examples=[torch.ones(1)], **options)

    run_hospitals(train_hospital)
    assert [event["charged_count"] for event in list_released_attempts(cluster, "overflow")] == [80]


def count_used_rounds(cluster: DevCluster, study: str) -> int:
    approvals = cluster.run_command("agent-0", "agent", "approvals")["approvals"]
    return next(record["used_round_count"] for record in approvals if record["study"] == study)


def test_trainer_that_is_too_slow_drops_out_uncharged(cluster: DevCluster, caplog: pytest.LogCaptureFixture) -> None:
    model, tokens = nn.Linear(3, 1), enroll_new_patients(cluster, 200)
    settings = {"sampling_rate": 0.5, **ONE_DROPOUT, "join_timeout": "16s", "upload_timeout": "24s"}
    cluster.create_study("slow", get_trainable_parameters(model), {**SETTINGS, **settings})

    def train_hospital(hospital: int) -> pomona.StudyResult:
        def compute_loss(model: nn.Module, inputs: torch.Tensor) -> torch.Tensor:
            time.sleep(0.05 if hospital == 0 else 0)
            return model(inputs)

        patients, options = dict.fromkeys(tokens[hospital], torch.ones(3)), {"vectorize": hospital > 0}
        options |= {"training_seconds": 2, "socket_path": cluster.get_socket_path(hospital)}
        return train_study("slow", model, patients, compute_loss, examples=[torch.ones(3)], **options)

    slow_result, *other_results = run_hospitals(train_hospital)
    assert slow_result.submitted_attempt_count == 0
    check_results(cluster, "slow", other_results, 1)
    assert 0 < max(map(int, re.findall(r"finished (\d+) of 200 patients", caplog.text))) < 200
    spends = [cluster.run_command("admin", "budget", "show", tokens[index][0])["committed"] for index in (0, 1)]
    assert spends[0] == 0 < spends[1]


@pytest.mark.parametrize("skip_unsampled", [False, True])
def test_sampling_coins_weight_the_sum(cluster: DevCluster, skip_unsampled: bool, tmp_path: Any) -> None:
    model, tokens, name = nn.Linear(1, 1), enroll_new_patients(cluster, 200), f"coins-{skip_unsampled}".lower()
    cluster.create_study(name, get_trainable_parameters(model), {**SETTINGS, "sampling_rate": 0.25})

    def compute_loss(model: nn.Module, token: str) -> torch.Tensor:
        (tmp_path / token).touch()
        return model.bias / 2

    def train_hospital(hospital: int) -> None:
        patients, socket_path = {token: token for token in tokens[hospital]}, cluster.get_socket_path(hospital)
        # With skip_unsampled a late hospital uploads noise, so no retry replaces its attempt.
        options = {"training_seconds": 12, "skip_unsampled": skip_unsampled, "socket_path": socket_path}
        train_study(name, model, patients, compute_loss, examples=["example"], **options)

    run_hospitals(train_hospital)
    sampled_count, computed_count = 2 * download_step(cluster, name, model)[1].item(), len([*tmp_path.iterdir()]) - 1
    assert sampled_count == pytest.approx(200, abs=75)  # That is six standard deviations.
    assert computed_count == (pytest.approx(sampled_count, abs=2 * NOISE_BOUND) if skip_unsampled else 800)


def test_patient_who_blocks_counts_as_zero_and_costs_no_other(cluster: DevCluster) -> None:
    model, tokens = nn.Linear(1, 1), enroll_new_patients(cluster, 20)
    cluster.create_study("blocked", get_trainable_parameters(model), {**SETTINGS, "round_count": 2})

    def compute_loss(model: nn.Module, is_blocking: bool) -> torch.Tensor:
        time.sleep(3600 * is_blocking)
        return model.bias / 2

    def train_hospital(hospital: int) -> None:
        patients = {token: token == tokens[0][3] for token in tokens[hospital]}
        options = {"training_seconds": 3, "socket_path": cluster.get_socket_path(hospital)}
        train_study("blocked", model, patients, compute_loss, examples=[False], **options)

    run_hospitals(train_hospital)
    assert [event["charged_count"] for event in list_released_attempts(cluster, "blocked")] == [80, 80]
    assert download_step(cluster, "blocked", model)[1].item() == pytest.approx(79, abs=1.5 * NOISE_BOUND)


def test_train_study_evaluates_groups_and_the_clipped_fraction(cluster: DevCluster) -> None:
    nn.init.ones_((model := nn.Linear(1, 1, bias=False)).weight)
    tokens = enroll_new_patients(cluster, 200)
    settings = {"evaluation.interval": 1, "evaluation.noise_multiplier": 0.03, "evaluation.group_by.sex": ["F", "M"]}
    cluster.create_study("groups", get_trainable_parameters(model), {**SETTINGS, **settings})

    def compute_loss(model: nn.Module, patient: Any) -> torch.Tensor:
        return nn.functional.binary_cross_entropy_with_logits(model(patient["x"]), patient["y"])

    def compute_metrics(model: nn.Module, patient: Any) -> Metrics:
        return Metrics(compute_loss(model, patient), model(patient["x"]).sigmoid(), patient["y"])

    # One patient in four is a man. The model is wrong only for the men, whose gradients are clipped.
    records = [{"x": torch.tensor([3.0]), "y": torch.tensor([float(index % 4 > 0)])} for index in range(200)]

    def train_hospital(hospital: int, **changes: Any) -> None:
        patients = dict(zip(tokens[hospital], records, strict=True))
        groups = {token: {"sex": "F" if patient["y"] else "M"} for token, patient in patients.items()}
        options = {
            "metrics": compute_metrics,
            "groups": groups,
            "vectorize": hospital % 2 == 0,
            "examples": records[:1],
        }
        options |= {"patients": patients, "training_seconds": 4, "socket_path": cluster.get_socket_path(hospital)}
        train_study("groups", model, compute_loss=compute_loss, **options | changes)

    token = tokens[0][0]
    for changes, error_type, message in [
        ({"metrics": None}, ValueError, "evaluation.task binary: pass metrics"),
        ({"groups": None}, ValueError, "evaluated by 'sex', but groups gives no patient"),
        ({"examples": []}, ValueError, "expected a list of fictitious patients"),
        ({"examples": records[0]}, ValueError, "examples is a dict"),
        ({"patients": records}, TypeError, "patients is a list, expected a mapping"),
        ({"patients": {token: records[0], token.upper(): records[1]}}, ValueError, "two spellings of one token"),
        ({"training_seconds": -1}, ValueError, "training_seconds is -1"),
    ]:
        with pytest.raises(error_type, match=message) as raised:
            train_hospital(0, **changes)
        assert token not in str(raised.value).lower()
    assert count_used_rounds(cluster, "groups") == 0
    run_hospitals(train_hospital)
    groups = cluster.run_command("researcher", "study", "results", "groups")["groups"]
    figures = {group.get("value"): {name: item["value"] for name, item in group["figures"].items()} for group in groups}
    assert figures[None]["clipped_fraction"] == pytest.approx(0.25, abs=0.02)
    assert figures[None]["loss"] == pytest.approx(0.75 * 0.0486 + 0.25 * 3.0486, abs=0.05)
    assert [figures[value]["accuracy"] for value in (None, "F", "M")] == pytest.approx([0.75, 1, 0], abs=0.02)


def test_trainer_is_told_that_every_patient_is_denied(cluster: DevCluster, caplog: pytest.LogCaptureFixture) -> None:
    allowance = "--epsilon", 9000, "--delta", 1e-5, "--max-allowance-share", 1e-4
    cluster.run_command("admin", "policy", "create", "small", *allowance)
    tokens = [generate_tokens(2) for _ in range(HOSPITAL_COUNT)]
    for hospital, hospital_tokens in enumerate(tokens):
        cluster.enroll_patients(hospital, hospital_tokens, "small")
    cluster.create_study("denied", {"w": torch.zeros(10)}, {**SETTINGS, "max_denied_fraction": 1})

    def list_rounds(hospital: int) -> list[Any]:
        with pomona.open_study("denied", tokens[hospital], socket_path=cluster.get_socket_path(hospital)) as study:
            return list(study)

    futures = [start_thread(list_rounds, hospital) for hospital in range(HOSPITAL_COUNT)]
    wait_until(lambda: caplog.text.count("max_allowance_share") >= HOSPITAL_COUNT, "each trainer has logged the cause")
    cluster.run_command("admin", "study", "stop", "denied")
    assert [future.result(timeout=60) for future in futures] == [[]] * HOSPITAL_COUNT


def test_frozen_tensors_must_be_those_of_the_researcher(cluster: DevCluster) -> None:
    model, tokens = StatefulModel(), enroll_new_patients(cluster, 5)
    weights = get_trainable_parameters(model)
    cluster.create_study("frozen", weights, SETTINGS)
    digest = weights.popitem()[0].removeprefix("pomona.frozen_sha256.")
    cluster.create_study("no-digest", weights, SETTINGS)

    def train_hospital(hospital: int, study: str = "no-digest", frozen_sha256: str | None = digest) -> Any:
        arguments = model, TensorDataset(torch.ones(5, 1), torch.ones(5, 1)), tokens[hospital], nn.MSELoss()
        return train_model(
            study, *arguments, frozen_sha256=frozen_sha256, socket_path=cluster.get_socket_path(hospital)
        )

    model.call_count += 1
    for study in "frozen", "no-digest":
        with pytest.raises(ValueError, match=f"expected the researcher's {digest}"):
            train_hospital(0, study, None if study == "frozen" else digest)
    model.call_count -= 1
    with pytest.raises(ValueError, match=f"{digest}, and pass it as frozen_sha256"):
        train_hospital(0, "no-digest", None)
    assert count_used_rounds(cluster, "frozen") == count_used_rounds(cluster, "no-digest") == 0
    check_results(cluster, "no-digest", run_hospitals(train_hospital), 1)


def test_agent_clips_gradients_of_the_loop(cluster: DevCluster) -> None:
    tokens = enroll_new_patients(cluster, 20)
    cluster.create_study("loop", {"weight": torch.zeros(2), "bias": torch.zeros(())}, SETTINGS)

    def train_hospital(hospital: int) -> None:
        with pomona.open_study("loop", tokens[hospital] * 2, socket_path=cluster.get_socket_path(hospital)) as study:
            for current in study:
                first, *others = current.patients
                with pytest.raises(ValueError, match=r"'bias' is missing; 'weight' has shape \(1,\), expected \(2,\)"):
                    current.add_gradient(first, {"weight": [1]})
                current.add_gradient(first, {"weight": [1e300, 1], "bias": np.nan})
                # An expired attempt ignores additions, and is retried.
                refusal = ""
                try:
                    current.add_gradient(first, {"weight": [1, 1], "bias": 1})
                except pomona.AgentError as error:
                    refusal = str(error)
                assert "already added" in refusal or current.is_expired
                for patient in others:
                    assert patient.row_indexes[1] == patient.row_indexes[0] + 20
                    current.add_gradient(patient, {"weight": [3e30, 0], "bias": -4e30})
            with pytest.raises(ValueError, match="already submitted"):
                current.add_gradient(first, {"weight": [1, 1], "bias": 1})

    run_hospitals(train_hospital)
    released = cluster.download_model("loop")
    assert released["weight"].tolist() == pytest.approx([-0.6 * 76, 0], abs=NOISE_BOUND)
    assert released["bias"].item() == pytest.approx(0.8 * 76, abs=NOISE_BOUND)


def test_invalid_arguments_are_refused_before_joining(cluster: DevCluster) -> None:
    tokens, dataset = generate_tokens(2), TensorDataset(torch.zeros(2, 3), torch.zeros(2, 1))
    cluster.enroll_patients(0, tokens, "large")
    cluster.create_study("refusals", get_trainable_parameters(nn.Linear(3, 1)), SETTINGS)
    valid = {"study_name": "refusals", "model": nn.Linear(3, 1), "dataset": dataset, "tokens": tokens}
    for changes, error_type, message in [
        ({"model": nn.Sequential(nn.BatchNorm1d(3, track_running_stats=False))}, ValueError, "'0' is a BatchNorm1d"),
        ({"model": nn.InstanceNorm1d(3, track_running_stats=True)}, ValueError, "is a InstanceNorm1d"),
        ({"model": nn.Linear(3, 1).double()}, ValueError, "dtype torch.float64"),
        ({"model": nn.Linear(1, 3)}, ValueError, r"'weight' has shape \(3, 1\), expected \(1, 3\)"),
        ({"model": nn.Sequential(nn.Linear(3, 1))}, ValueError, "prefix '0': unwrap the model"),
        ({"model": nn.Bilinear(3, 3, 1, bias=False)}, ValueError, "'bias' is missing"),
        ({"dataset": TensorDataset(torch.ones(2, 5), torch.ones(2, 1))}, ValueError, "shapes cannot be multiplied"),
        ({"dataset": [("text", 1)] * 2}, TypeError, "must be a pair"),
        ({"study_name": "other"}, pomona.NotApprovedError, "pomona agent approve"),
        ({"tokens": tokens[:1]}, ValueError, "tokens has 1 values"),
        ({"tokens": set(tokens)}, TypeError, "tokens is a set, expected a sequence"),
        ({"tokens": [tokens[0], float("nan")]}, TypeError, r"tokens\[1\] is a float"),
        ({"tokens": [tokens[0], "0" * 64]}, pomona.AgentError, "tokens: position 1: token is all zeros"),
        ({"tokens": [tokens[0], tokens[1] + "\n" + tokens[1]]}, pomona.AgentError, "tokens: position 1"),
        ({"tokens": [tokens[0], *generate_tokens(1)]}, pomona.AgentError, "position 1 is not enrolled"),
        ({"evaluation_tokens": tokens}, ValueError, "pass both"),
    ]:
        with pytest.raises(error_type, match=message) as raised:
            train_model(**{**valid, **changes}, loss_function=nn.MSELoss(), socket_path=cluster.get_socket_path(0))
        assert not any(token in str(raised.value) for token in tokens)
    assert count_used_rounds(cluster, "refusals") == 0


# Prints each round's number, and submits no round before the end of its input.
PAUSING_PROGRAM = """
import sys, pomona
with pomona.open_study(sys.argv[1], sys.argv[3:], training_seconds=8, socket_path=sys.argv[2]) as study:
    for current in study:
        print(current.number, flush=True)
        sys.stdin.read()
        for patient in current.patients:
            current.add_gradient(patient, {"weight": [1]})
"""


@pytest.fixture
def start_program() -> Iterator[Callable[..., subprocess.Popen[str]]]:
    programs = []

    def start_with_arguments(*arguments: object) -> subprocess.Popen[str]:
        command = [sys.executable, "-c", f"import sys; sys.path = {sys.path}\n{PAUSING_PROGRAM}", *map(str, arguments)]
        programs.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1))
        return programs[-1]

    yield start_with_arguments
    for program in programs:
        program.kill()
        program.wait()


@pytest.mark.parametrize("victim", ["agent", "program"])
def test_killing_a_process_costs_one_dropout(cluster: DevCluster, start_program: Any, victim: str) -> None:
    name, tokens = f"kill-{victim}", enroll_new_patients(cluster, 10)
    settings = {"round_count": 2, **ONE_DROPOUT, "join_timeout": "10s", "upload_timeout": "23s"}
    cluster.create_study(name, {"weight": torch.zeros(1)}, {**SETTINGS, **settings})
    programs = [start_program(name, cluster.get_socket_path(index), *tokens[index]) for index in range(HOSPITAL_COUNT)]
    for program in programs[1:]:
        program.stdin.close()
    assert [program.stdout.readline() for program in programs] == ["1\n"] * HOSPITAL_COUNT

    killed = cluster.agents[0] if victim == "agent" else programs[0]
    killed.kill()
    killed.wait()
    if victim == "agent":
        cluster.start_agent(0)
    else:
        programs[0] = start_program(name, cluster.get_socket_path(0), *tokens[0])
    programs[0].stdin.close()
    wait_until(lambda: all(program.poll() is not None for program in programs), "the study ends", STUDY_TIMEOUT_SECONDS)

    assert [program.returncode for program in programs] == [0] * HOSPITAL_COUNT
    assert [event["charged_count"] for event in list_released_attempts(cluster, name)] == [30, 40]
    assert cluster.download_model(name)["weight"].item() == pytest.approx(-70, abs=1.5 * NOISE_BOUND)
    spends = [cluster.run_command("admin", "budget", "show", tokens[index][0])["committed"] for index in (0, 1)]
    assert 0 < spends[0] < spends[1] / 2
