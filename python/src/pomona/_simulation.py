"""Runs a training program against 'pomona study simulate', which answers the agent's protocol."""

import itertools
import json
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, cast

import torch

from pomona._client import FilePath, convert_rows, read_weights
from pomona._command import check_exit_code, log_warnings, start_command
from pomona._connection import AgentError

if TYPE_CHECKING:
    import pandas as pd

_LISTENING_PREFIX = "Waiting for a program"


@dataclass(frozen=True, eq=False)
class Simulation:
    """The result of `simulate`."""

    # The exact figures of the last version over all evaluation patients, such as "loss", "auroc", "calibration" and
    # "clipped_fraction". Only the training was noised.
    figures: dict[str, float]
    # The real study's epsilon at delta 1e-5.
    epsilon: float
    # Passing it to `simulate` repeats the noise and the sampling.
    seed: int
    # The last version, for `load_weights`.
    weights: dict[str, torch.Tensor] = field(repr=False)
    _rows: list[dict[str, Any]] = field(repr=False)

    @property
    def results(self) -> "pd.DataFrame":
        """Every figure of each evaluated version and group.

        `exact` has no evaluation noise. `value`, `lower` and `upper` are one draw of what the real round would release,
        and NaN if the study has no such round.
        """
        import pandas as pd

        return convert_rows(pd.DataFrame(self._rows))


def run_simulation(study_file: FilePath, train_patients: Callable[[Path], None], **flags: Any) -> Simulation:
    """Call `train_patients` with the socket of a simulation. `flags` are those of the command."""
    with tempfile.TemporaryDirectory(prefix="pomona-") as directory:
        socket_path, weights_path = Path(directory, "socket"), Path(directory, "model.safetensors")
        with start_command(
            "study simulate", [study_file], flags | {"socket": socket_path, "output": weights_path}
        ) as process:
            stderr = cast(IO[str], process.stderr)
            # This returns once the command listens, or has exited.
            log = "".join(itertools.takewhile(lambda line: not line.startswith(_LISTENING_PREFIX), stderr))
            agent_error = None
            try:
                if socket_path.exists():
                    log_warnings(log)
                    train_patients(socket_path)
            except AgentError as error:
                # The command ends with the same error once the connection is closed.
                agent_error = error
            stdout = cast(IO[str], process.stdout).read()
            check_exit_code(process.wait(), log + stderr.read())
            if agent_error:
                raise agent_error
        result, weights = json.loads(stdout), read_weights(weights_path)
    rows = result["rows"]
    last_rows = [row for row in rows if row["version"] == rows[-1]["version"] and not row["attribute"]]
    return Simulation(
        {row["figure"]: row["exact"] for row in last_rows}, result["epsilon"], result["seed"], weights, rows
    )
