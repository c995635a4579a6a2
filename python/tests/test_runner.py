"""Runs bundles through real agents with runners. A test bundle aims only at what its test has set up."""

import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from safetensors.torch import save_file

import pomona
from attempts import FULL_ROSTER, ONE_DROPOUT, STUDY_TIMEOUT_SECONDS, check_upload_count
from conftest import REPOSITORY
from dev_cluster import HOSPITAL_COUNT, DevCluster, generate_tokens, run_pomona, wait_until, write_study_file

pytestmark = pytest.mark.skipif(
    not shutil.which("bwrap") and not os.environ.get("REQUIRE_PYTHON"), reason="bubblewrap is not installed"
)

PATIENT_COUNT = 200
AGENTS = [f"agent-{hospital}" for hospital in range(HOSPITAL_COUNT)]
HEADER = "import os, socket, time, torch, pomona, pomona.torch\nfrom pomona.bundle import *\n"
# The table has y = 2 x.
TRAINER = """
def convert_rows(rows):
    return {name: torch.tensor(rows[name], dtype=torch.float32)[:, None] for name in ("x", "y")}

def compute_loss(model, patient):
    return (model(patient["x"]) - patient["y"]).square().mean()

patients = {key: convert_rows(rows) for key, rows in read_patients().items()}
examples = [convert_rows({"x": [1.0], "y": [3.0]})]
pomona.torch.train_study(get_study_name(), torch.nn.Linear(1, 1), patients, compute_loss, examples=examples)
"""


class Consortium(DevCluster):
    def write_study(self, name: str, source: str = TRAINER, **settings: object) -> Path:
        """Two underscores in a setting's name stand for a period."""
        (code := self.directory / f"{name}-code").mkdir(exist_ok=True)
        (code / "train.py").write_text(HEADER + source)
        defaults = {"round_count": 2, "noise_multiplier": 1, "clip_norm": 20, "allow_noisy_rounds": True}
        defaults |= {**FULL_ROSTER, "optimizer.learning_rate": 0.5}
        defaults |= {"code.directory": code.name, "data.table": "visits", "data.columns": ["x", "y"]}
        defaults |= {key.replace("__", "."): value for key, value in settings.items()}
        weights = {"weight": torch.zeros(1, 1), "bias": torch.zeros(1)}
        return write_study_file(self.directory / f"{name}.toml", weights, defaults)

    def submit_study(self, name: str, source: str = TRAINER, agents: list[str] = AGENTS, **settings: object) -> None:
        self.run_command("researcher", "study", "create", self.write_study(name, source, **settings))
        for agent in agents:
            self.run_command(agent, "agent", "approve", name, "--hash", self.review_study(name, agent)["hash"])

    def review_study(self, name: str, agent: str = AGENTS[0]) -> Any:
        return self.run_command(agent, "agent", "review", name)

    def print_text(self, *arguments: object) -> str:
        return run_pomona(*arguments, "--config", self.directory / f"{AGENTS[0]}.toml")

    def get_status(self, name: str, agent: str = AGENTS[0]) -> dict[str, Any]:
        studies = self.run_command(agent, "agent", "status")["studies"]
        return next((status for status in studies if status["study"] == name), {"state": None})

    def wait_for_status(self, name: str, is_met: Any, agent: str = AGENTS[0]) -> dict[str, Any]:
        """`is_met` is a state, or a function of the status."""
        deadline = time.monotonic() + STUDY_TIMEOUT_SECONDS
        while (status := self.get_status(name, agent))["state"] != is_met and not (callable(is_met) and is_met(status)):
            assert time.monotonic() < deadline, status
            time.sleep(0.2)
        return status

    def wait_for_upload(self, name: str, agent: str = AGENTS[0]) -> None:
        upload_count = self.get_status(name, agent).get("upload_count", 0)
        self.wait_for_status(name, lambda status: status.get("upload_count", 0) > upload_count, agent)

    def stop_studies(self, *names: str) -> None:
        for name in names:
            self.run_command("researcher", "study", "stop", name)


def write_table(path: Path, tokens: list[str]) -> Path:
    values = np.random.default_rng(0).normal(size=len(tokens))
    rows = [
        f"{token},{value},{2 * value},{'FM'[index % 2]},2020-01-0{1 + index % 9},secret-{index}"
        for index, (token, value) in enumerate(zip(tokens, values, strict=True))
    ]
    path.write_text("\n".join(["token,x,y,sex,day,diagnosis", *rows, f"{tokens[0]},0,0,,,"]) + "\n")
    return path


@pytest.fixture(scope="module")
def consortium(binary: object) -> Iterator[Consortium]:
    with tempfile.TemporaryDirectory(prefix="pomona-") as directory, pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(REPOSITORY / "python/src"))
        started = Consortium(Path(directory))
        flags = "--ledger-nodes", 1, "--shards", 2, "--decision-groups", 1, "--aggregators", 1, "--hospitals", 4
        run_pomona("dev", "up", "--dir", directory, "--runners", HOSPITAL_COUNT, "--python", sys.executable, *flags)
        try:
            started.run_command("admin", "policy", "create", "large", "--epsilon", 90000, "--delta", 1e-5)
            started.run_command("admin", "project", "update", "researcher/researcher", "--share", 1000)
            for hospital, agent in enumerate(AGENTS):
                started.enroll_patients(hospital, tokens := generate_tokens(PATIENT_COUNT), "large")
                path = write_table(started.directory / f"visits-{hospital}.csv", tokens)
                columns = "--number", "x,y", "--text", "sex,diagnosis", "--date", "day", "--load-time", "1s"
                started.run_command(agent, "agent", "table", "register", "visits", path, *columns)
            yield started
        finally:
            for agent in started.agents.values():
                agent.terminate()
                agent.wait()
            run_pomona("dev", "down", "--dir", directory)


def test_reviewed_bundle_trains_and_standing_approval_admits_only_its_like(consortium: Consortium) -> None:
    consortium.submit_study("first", agents=[], description="Fit a line.")
    text = consortium.print_text("agent", "review", "first")
    for expected in "Fit a line.", "researcher/researcher", "x, y", "PROJECT'S TOTAL SHARE", "def compute_loss":
        assert expected in text
    assert consortium.get_status("first")["state"] is None
    consortium.submit_study("first", description="Fit a line.")

    review = consortium.review_study("first")
    share = review["costs"][0]["allowance_share"]
    scope = "--project", review["project"], "--bundle", review["code"]["bundle"], "--table", "visits"
    for agent in AGENTS:
        terms = "--columns", "X,y", "--share", 1.5 * share, "--until", "2999-01-01"
        consortium.run_command(agent, "agent", "standing", "approve", "line", *scope, *terms)
    consortium.submit_study("changed-byte", TRAINER.replace("3.0", "4.0"), agents=[])
    consortium.submit_study("further-column", agents=[], data__columns=["x", "y", "sex"])
    consortium.submit_study("second", agents=[], optimizer__learning_rate=0.4)
    consortium.submit_study("beyond-share", agents=[])

    for name in "first", "second":
        check_upload_count(consortium, name, consortium.wait_for_status(name, "ended")["upload_count"], 2)
        assert consortium.download_model(name)["weight"].item() == pytest.approx(2, abs=0.4)
    assert consortium.get_status("second")["standing"] == "line"
    reasons = {"changed-byte": "it runs bundle", "further-column": 'column "sex"', "beyond-share": "of the approved"}
    for name, reason in reasons.items():
        assert reason in consortium.wait_for_status(name, "needs_review")["cause"]
        assert reason in consortium.print_text("agent", "review", name)
        assert consortium.run_command("researcher", "study", "show", name)["charged_round_count"] == 0
    text = consortium.print_text("agent", "review", "changed-byte")
    assert '\n+examples = [convert_rows({"x": [1.0], "y": [4.0]})]' in text
    assert "def convert_rows" not in text
    assert "the same as that of the approved study" in consortium.print_text("agent", "review", "further-column")

    consortium.print_text("agent", "standing", "approve", "line", *scope, *terms[:3], 2 * share, *terms[4:])
    assert consortium.wait_for_status("beyond-share", "running")["standing"] == "line"
    consortium.print_text("agent", "approve", "second", "--hash", consortium.review_study("second")["hash"])
    text = consortium.print_text("agent", "standing", "revoke", "line")
    assert "revoked" in text
    assert "second stays approved" in text
    assert "beyond-share" not in text
    assert consortium.get_status("beyond-share")["state"] == "revoked"
    consortium.stop_studies(*reasons)


def test_standing_approval_admits_statistics_on_its_columns(consortium: Consortium) -> None:
    terms = "--table", "visits", "--columns", "x", "--share", 0.01, "--until", "2999-01-01"
    with pytest.raises(RuntimeError, match="misspelled"):
        consortium.print_text(
            "agent", "standing", "approve", "means", "--project", "misspelled", "--statistics", *terms
        )
    for agent in AGENTS:
        scope = "--project", "researcher/researcher", "--statistics"
        consortium.run_command(agent, "agent", "standing", "approve", "means", *scope, *terms)
    for column in "x", "y":
        (path := consortium.directory / f"mean-{column}.toml").write_text(
            f'name = "mean-{column}"\nkind = "statistics"\nclient_count = 4\nnoise_multiplier = 1\n'
            f'data.table = "visits"\n[[statistics]]\nfunction = "mean"\ncolumn = "{column}"\nper_patient = "max"\n'
            'bounds = [-3, 3]\ngroup_by = { "x > 0" = [false, true] }\n'
        )
        consortium.run_command("researcher", "study", "create", path)
    check_upload_count(consortium, "mean-x", consortium.wait_for_status("mean-x", "ended")["upload_count"], 1)
    assert 'column "y"' in consortium.wait_for_status("mean-y", "needs_review")["cause"]
    assert "mean(max(y)), grouped by x > 0 (false, true)" in consortium.print_text("agent", "review", "mean-y")
    consortium.stop_studies("mean-y")


def test_program_gets_its_rows_and_weights_and_the_cohort_is_the_whole_table(consortium: Consortium) -> None:
    save_file({"scale": torch.tensor([7.0])}, weights_path := consortium.directory / "encoder.safetensors")
    token = (consortium.directory / "tokens-0.csv").read_text().split()[1]
    key = hashlib.sha256(b"pomona patient key 1\0" + bytes.fromhex(token)).hexdigest()
    source = """
from safetensors.torch import load_file
keys, columns = read_table()
print("inputs", load_file(get_frozen_weights_path("encoder"))["scale"].item(), sorted(columns), len(keys))
print("first", keys[0], *(str(read_patients()[keys[0]][name].tolist()) for name in ("sex", "day")))
"""
    settings = {"data__columns": ["x", "y", "sex", "day"], "data__where": "sex == 'F' or x == 0", "round_count": 1}
    consortium.submit_study("inputs", source + TRAINER, code__frozen_weights__encoder=weights_path.name, **settings)
    assert "add-weights" in consortium.wait_for_status("inputs", "blocked")["cause"]
    assert "add-weights" in consortium.print_text("agent", "review", "inputs")
    for agent in AGENTS:
        consortium.run_command(agent, "agent", "add-weights", weights_path)
    log = Path(consortium.wait_for_status("inputs", "ended")["log"]).read_text()
    assert f"inputs 7.0 ['day', 'sex', 'x', 'y'] {PATIENT_COUNT // 2 + 1}\n" in log
    assert f"first {key} ['F', None] [datetime.datetime(2020, 1, 1, 0, 0), None]\n" in log
    assert token not in log
    output = run_pomona("study", "watch", "inputs", "--json", "--config", consortium.directory / "admin.toml")
    assert f'"charged_count":{HOSPITAL_COUNT * PATIENT_COUNT}' in output.replace(" ", "")


def test_hostile_and_failing_bundles_fail_alone(consortium: Consortium) -> None:
    consortium.submit_study("neighbor", round_count=1000, max_allowance_share=0.2)
    consortium.wait_for_upload("neighbor")
    directory, neighbor = consortium.directory, consortium.get_status("neighbor")
    neighbor_socket = f"/proc/{neighbor['process_id']}/root/dev/shm/agent.sock"
    assert Path(neighbor_socket).is_socket()
    token = (directory / "tokens-0.csv").read_text().split()[1]
    with socket.create_server(("127.0.0.1", 0)) as server:
        cases = {
            "network": (f"socket.create_connection({server.getsockname()})", "PermissionError"),
            "key": (f"open('{directory}/keys/agent-0.key')", "FileNotFoundError"),
            "column": ("read_table().columns['diagnosis']", "KeyError: 'diagnosis'"),
            "table-file": (f"open('{directory}/visits-0.csv')", "FileNotFoundError"),
            "main-socket": (
                f"pomona.open_study('neighbor', [], socket_path='{consortium.get_socket_path(0)}')",
                "no agent listens",
            ),
            "other-socket": (f"pomona.open_study('neighbor', [], socket_path='{neighbor_socket}')", "no agent listens"),
            "other-study": ("pomona.open_study('neighbor', [])", 'serves only "other-study"'),
            "other-statuses": ("pomona._connection.Connection('/tmp/agent.sock').send_request('')", "is missing"),
            "token": (f"pomona.open_study(get_study_name(), ['{token}'])", "not a patient's key"),
            "sample": (TRAINER.replace("=examples", "=examples, skip_unsampled=True"), "do not set skip_unsampled"),
            # The default bound is 4 GiB. Without one, this would still touch no page.
            "memory": ("import numpy; numpy.empty(5 << 30, 'u1')", "Unable to allocate 5.00 GiB"),
        }
        for name, (source, _) in cases.items():
            consortium.submit_study(name, source, agents=AGENTS[:1])
        for name, (_, expected_cause) in cases.items():
            assert expected_cause in consortium.wait_for_status(name, "failing")["cause"]
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()
    consortium.stop_studies(*cases)

    # This one passes the checks on fictitious patients, joins, and then fails for every real one.
    in_round = TRAINER.replace("    return (model", "    assert patient['y'][0] == 3\n    return (model")
    consortium.submit_study("in-round", in_round, data__where="x > 0", round_count=100)
    consortium.submit_study("broken", "raise RuntimeError('always')")
    first = consortium.wait_for_status("broken", "failing")
    start_time = time.monotonic()
    status = consortium.wait_for_status("broken", lambda status: status["failure_count"] >= first["failure_count"] + 3)
    assert time.monotonic() - start_time >= 2 + 4
    assert "RuntimeError: always" in Path(status["log"]).read_text()
    text = consortium.print_text("agent", "status")
    assert "\nbroken: the program exited with code 1; its last output was: RuntimeError: always\n" in text
    assert consortium.get_status("broken")["upload_count"] == 0
    assert consortium.run_command("admin", "study", "show", "broken")["charged_round_count"] == 0
    # A dropout would reveal that no patient has a result, so the program is stopped after one charged round.
    status = consortium.wait_for_status("in-round", lambda status: "no finite result" in status.get("cause", ""))
    check_upload_count(consortium, "in-round", status["upload_count"], 1)

    consortium.wait_for_upload("neighbor")
    assert consortium.get_status("neighbor")["process_id"] == neighbor["process_id"]
    consortium.stop_studies("broken", "in-round", "neighbor")


def test_program_without_finite_results_waits_for_another_approval(consortium: Consortium) -> None:
    source = TRAINER.replace("= {key: convert_rows(rows)", "= {key: convert_rows({**rows, 'x': rows['x'] * torch.nan})")
    # This selects under half of each table's 200 patients.
    settings = {"round_count": 100, "data__columns": ["x", "y", "day"], "data__where": "day < '2020-01-05' and x < 1.3"}
    consortium.submit_study("non-finite", source, **settings)
    for agent in AGENTS:
        status = consortium.wait_for_status("non-finite", "failing", agent)
        assert "no finite result" in status["cause"]
        assert status.get("retry_time") is None
        check_upload_count(consortium, "non-finite", status["upload_count"], 1)
    consortium.submit_study("non-finite", source, **settings)
    consortium.wait_for_upload("non-finite")
    consortium.stop_studies("non-finite")


def is_running(process_id: int) -> bool:
    return Path(f"/proc/{process_id}/exe").exists()


def read_parent_id(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[1])


@pytest.mark.parametrize("period_seconds", [0, pytest.param(30, marks=pytest.mark.slow)])
def test_training_resumes_after_kills_and_stops_at_revocation(consortium: Consortium, period_seconds: int) -> None:
    """Only the variant with a period bounds the time."""
    name, schedule = f"killed-{period_seconds}", {"join_timeout": "1s", "upload_timeout": "5s"}
    if period_seconds:
        schedule = {"period": f"{period_seconds}s", "join_timeout": "3s", "upload_timeout": "18s"}
    consortium.submit_study(name, round_count=1000, max_allowance_share=0.2, **ONE_DROPOUT, **schedule)
    consortium.wait_for_upload(name)

    def kill_agents(hospitals: range) -> None:
        program_ids = [consortium.get_status(name, AGENTS[hospital])["process_id"] for hospital in hospitals]
        # The chain of parents is the fork server, bubblewrap and the agent.
        agent_ids = [read_parent_id(read_parent_id(read_parent_id(program_id))) for program_id in program_ids]
        for agent_id in agent_ids:
            assert str(consortium.directory) in Path(f"/proc/{agent_id}/cmdline").read_text()
            os.kill(agent_id, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, program_ids + agent_ids)), "the programs end with their agents")
        for hospital in hospitals:
            consortium.start_agent(hospital)

    for description, kill in {
        "program": lambda: os.kill(consortium.get_status(name)["process_id"], signal.SIGKILL),
        "fork server": lambda: os.kill(read_parent_id(consortium.get_status(name)["process_id"]), signal.SIGKILL),
        "every agent": lambda: kill_agents(range(HOSPITAL_COUNT)),
        "table": lambda: (consortium.directory / "visits-0.csv").touch(),
    }.items():
        process_id, kill_time = consortium.get_status(name)["process_id"], time.monotonic()
        kill()
        consortium.wait_for_status(name, lambda status, old=process_id: status.get("process_id", old) != old)
        consortium.wait_for_upload(name)
        print(f"{description}: {time.monotonic() - kill_time:.1f} s")
        assert not period_seconds or time.monotonic() - kill_time < 2 * period_seconds

    process_id = consortium.get_status(name)["process_id"]
    consortium.run_command(AGENTS[0], "agent", "revoke", name)
    wait_until(lambda: not is_running(process_id), "the revoked program ends")
    assert consortium.get_status(name)["state"] == "revoked"
    consortium.stop_studies(name)


def test_own_program_trains_only_a_study_without_a_bundle(consortium: Consortium) -> None:
    consortium.create_study("own", {"weight": torch.zeros(1)}, {"round_count": 1, "noise_multiplier": 1})
    assert consortium.wait_for_status("own", "no_program")
    with pomona.open_study("own", [], socket_path=consortium.get_socket_path(0)) as study:
        assert study.round_count == 1
    consortium.submit_study("bundled", agents=AGENTS[:1])
    with pytest.raises(pomona.AgentError, match="which this agent's runner starts"):
        pomona.open_study("bundled", [], socket_path=consortium.get_socket_path(0))
    consortium.stop_studies("own", "bundled")


@pytest.mark.parametrize(
    ("name", "create_file", "expected_text"),
    [
        ("link", lambda path: path.symlink_to("../admin.toml"), "is a link"),
        ("binary", lambda path: path.write_bytes(b"\xff"), "not UTF-8"),
        ("large", lambda path: path.write_text("#" * (4 << 20)), "expected at most 4194304"),
    ],
)
def test_invalid_bundle_is_refused(consortium: Consortium, name: str, create_file: Any, expected_text: str) -> None:
    path = consortium.write_study(name)
    create_file(consortium.directory / f"{name}-code/other.py")
    with pytest.raises(RuntimeError, match=f"code.directory: .*{expected_text}"):
        consortium.run_command("researcher", "study", "create", path)


@pytest.mark.skipif(not os.environ.get("OLD_POMONA"), reason="OLD_POMONA does not name the binary of version 3")
def test_agent_of_third_version_takes_no_study_with_a_bundle(consortium: Consortium) -> None:
    directory, old_binary = consortium.directory / "old-agent", os.environ["OLD_POMONA"]
    initialization = "agent", "init", "old", "--dir", directory, "--account-dir", directory / "account"
    consortium.run_command("hospital-0", *initialization, "--ca-key", directory.parent / "keys/hospital-0-ca.key")
    consortium.submit_study("new-format", agents=[])
    config = "--config", str(directory / "agent.toml")
    approval = "agent", "approve", "new-format", "--hash", consortium.review_study("new-format")["hash"], *config
    refusal = subprocess.run([old_binary, *approval], capture_output=True, text=True)
    assert refusal.returncode == 1
    assert "format_version is 3" in refusal.stderr
    # An approval that this release's command has written does not help either.
    run_pomona("agent", "table", "register", "visits", directory.parent / "visits-0.csv", "--number", "x,y", *config)
    run_pomona(*approval)
    with subprocess.Popen([old_binary, "agent", *config], stderr=subprocess.DEVNULL) as agent:
        try:
            wait_until((directory / "agent.sock").exists, "the agent listens")
            with socket.socket(socket.AF_UNIX) as connection:
                connection.connect(str(directory / "agent.sock"))
                header = json.dumps({"operation": "open", "protocol_version": 1, "study": "new-format"}).encode()
                connection.sendall(len(header).to_bytes(4, "little") + bytes(4) + header)
                assert b"format_version is 3" in connection.recv(4096)
        finally:
            agent.terminate()
    consortium.stop_studies("new-format")


def test_later_policy_stops_a_study_that_exceeds_its_standing_approval(consortium: Consortium) -> None:
    """It is the last test, because the policy stays."""
    consortium.submit_study("outgrown", agents=[], round_count=1000, max_allowance_share=0.2)
    review = consortium.review_study("outgrown")
    scope = "--project", review["project"], "--bundle", review["code"]["bundle"], "--table", "visits"
    approval = "agent", "standing", "approve", "outgrown", *scope, "--columns", "x,y", "--until", "2999-01-01"
    share = review["costs"][0]["allowance_share"]
    consortium.print_text(*approval, "--share", 2 * share)
    consortium.wait_for_status("outgrown", "running")

    consortium.run_command("admin", "policy", "create", "strict", "--epsilon", 3000, "--delta", 1e-5)
    assert 'under policy "strict"' in consortium.wait_for_status("outgrown", "needs_review")["cause"]
    consortium.print_text(*approval, "--share", 4 * share)
    assert consortium.wait_for_status("outgrown", "running")["standing"] == "outgrown"
    consortium.stop_studies("outgrown")
