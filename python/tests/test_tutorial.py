"""Runs the commands of the tutorials as they are written, in a new virtual environment outside the checkout."""

import os
import re
import signal
import site
import subprocess
import sysconfig
import tempfile
import venv
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from conftest import REPOSITORY

BLOCK_PATTERN = re.compile(r"(?:Save this as `(?P<path>[^`]+)`:\n\n)?```(?P<language>\w*)\n(?P<body>.*?)```", re.DOTALL)


def read_page(name: str, *headings: str) -> list[str]:
    """Return the parts of a page between the given headings."""
    parts = re.split("|".join(f"\n## {heading}\n" for heading in headings), (REPOSITORY / "docs" / name).read_text())
    assert len(parts) == len(headings) + 1
    return parts


def build_script(text: str) -> str:
    commands = []
    for block in BLOCK_PATTERN.finditer(text):
        assert block["path"] or block["language"] == "sh", f"this block would not be tested:\n{block[0]}"
        commands.append(f"cat >{block['path']} <<'END'\n{block['body']}END\n" if block["path"] else block["body"])
    return "".join(commands)


def build_tutorial_script() -> str:
    _, setup, cleanup = read_page("tutorial.md", "Start a consortium", "Clean up")
    creation, results = read_page("researcher/tutorial.md", "Follow the study")
    return build_script(setup + creation + (REPOSITORY / "docs/hospital/tutorial.md").read_text() + results + cleanup)


def run_script(script: str, directory: Path, environment: dict[str, str]) -> str:
    with tempfile.TemporaryFile("w+") as log:
        options = {"cwd": directory, "env": environment, "stdout": log, "stderr": log, "start_new_session": True}
        shell = subprocess.Popen(["bash", "-e", "-c", script], **options)
        with suppress(subprocess.TimeoutExpired):
            shell.wait(timeout=300)
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        log.seek(0)
        output = log.read()
    assert shell.wait() == 0, output
    return output


@pytest.fixture
def environment(tmp_path: Path) -> dict[str, str]:
    """The variables of a virtual environment that has this interpreter's packages, and uses no package index."""
    root = tmp_path / "venv"
    venv.create(root, symlinks=True)
    packages = Path(sysconfig.get_path("purelib", "venv", {"base": root}))
    (packages / "outer.pth").write_text("\n".join(site.getsitepackages()))
    excluded = ("PYTHON", "POMONA", "GOEXPERIMENT")
    inherited = {name: value for name, value in os.environ.items() if not name.startswith(excluded)}
    # pip reads this variable as the value of build isolation, so 0 turns it off.
    offline = {"PIP_NO_INDEX": "1", "PIP_NO_BUILD_ISOLATION": "0"}
    return {**inherited, **offline, "PATH": f"{root}/bin:{os.environ['PATH']}", "GOBIN": f"{root}/bin"}


@pytest.fixture
def work_directory(environment: dict[str, str]) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="pomona-") as directory:
        yield Path(directory)
        run_script("if [ -d cluster ]; then pomona dev down --dir cluster; fi", Path(directory), environment)


def test_tutorials(environment: dict[str, str], work_directory: Path) -> None:
    run_script(build_script(read_page("tutorial.md", "Start a consortium")[0]), REPOSITORY, environment)
    assert "GOEXPERIMENT=simd" in run_script('go version -m "$GOBIN/pomona"', REPOSITORY, environment)
    output = run_script(build_tutorial_script(), work_directory, environment)
    assert re.search(r"\ndiagnosis +ended +12 +12/12 ", output), output
    assert re.search(r"\ndiagnosis-models +active ", output), output
    assert re.search(r"\ndiagnosis +false +12/12 ", output), output
    accuracy, auroc = re.search(r"round 12/12 .* accuracy ([0-9.]+) .*?AUROC ([0-9.]+)", output).groups()
    assert float(accuracy) > 0.72
    assert float(auroc) > 0.75
    low_risk, high_risk = map(float, re.findall(r"^risk (\S+)$", output, re.MULTILINE))
    assert low_risk < 0.3 < 0.7 < high_risk


def test_wheel_is_typed_and_imports_without_torch(environment: dict[str, str], work_directory: Path) -> None:
    script = f"""
        python -m build --no-isolation --outdir . '{REPOSITORY}/python'
        python -m pip install pomona-*.whl
        python -c 'import os, sys, pomona; print("torch" in sys.modules, os.listdir(pomona.__path__[0]))'
    """
    assert re.search(r"^False .*'py.typed'", run_script(script, work_directory, environment), re.MULTILINE)
