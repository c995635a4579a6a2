"""Follow a study, and write its evaluations for TensorBoard: run 'tensorboard --logdir DIRECTORY' beside this.

For MLflow, replace the call of `add_scalar` with `mlflow.log_metric(name, value, step=event["round"])`.
"""

import argparse
from datetime import datetime
from pathlib import Path
from typing import Any

from torch.utils.tensorboard import SummaryWriter

import pomona


def list_scalars(event: dict[str, Any]) -> dict[str, float]:
    """Return the figures of an attempt that released a version, with the bounds of their 95% intervals."""
    if not event.get("model_sha256"):
        return {}
    scalars = {"attempt_count": event["attempt"]}
    for name, estimate in event.get("evaluation", {}).get("figures", {}).items():
        scalars |= {f"{name}/{key}": value for key, value in estimate.items() if value is not None}
    return scalars


def log_study(client: pomona.Client, study_name: str, log_directory: Path) -> None:
    # Every call gets the events from the first round on, so purge_step discards those of an earlier call.
    with SummaryWriter(log_directory / study_name, purge_step=0) as writer:

        def write_event(event: dict[str, Any]) -> None:
            timestamp = datetime.fromisoformat(event["open_time"]).timestamp() if "open_time" in event else None
            for name, value in list_scalars(event).items():
                writer.add_scalar(name, value, event["round"], timestamp)
            writer.flush()

        client.wait_for_study(study_name, on_event=write_event)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", help="the study's name")
    parser.add_argument("directory", type=Path, help="TensorBoard's log directory")
    parser.add_argument("--config", type=Path, help="the researcher's configuration (default: $POMONA_CONFIG)")
    arguments = parser.parse_args()
    log_study(pomona.Client(arguments.config), arguments.study, arguments.directory)


if __name__ == "__main__":
    main()
