"""A researcher's calls. Each runs one `pomona` command, and returns its JSON result."""

import json
import os
import subprocess
import tempfile
import threading
from collections.abc import Callable, Generator
from contextlib import closing
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, Literal, cast

from pomona._command import check_exit_code, log_warnings, start_command

if TYPE_CHECKING:
    import pandas as pd
    import torch

Result = dict[str, Any]
FilePath = str | os.PathLike[str]


class Client:
    """Plans, creates and follows studies, with the credentials of a researcher's configuration file.

    It needs the `pomona` command in PATH. A method that returns a dictionary returns what the command prints with
    --json, and every method raises `pomona.CommandError` with the command's message if that fails.
    """

    def __init__(self, config_path: FilePath | None = None) -> None:
        """The default of `config_path` is the command's, which is $POMONA_CONFIG."""
        self._flags = {"config": None if config_path is None else Path(config_path).expanduser().absolute()}

    def run_command(self, words: str, *arguments: object, **flags: Any) -> Result:
        """Run any command that prints one result, as in `run_command("model pin", "heart", 12)`."""
        with start_command(words, arguments, self._flags | flags) as process:
            stdout, stderr = process.communicate()
        check_exit_code(process.returncode, stderr)
        log_warnings(stderr)
        return cast(Result, json.loads(stdout))

    def plan_study(
        self,
        study_file: FilePath,
        *,
        cohort_size: int | None = None,
        target_share: float | None = None,
        target_epsilon: float | None = None,
        **flags: Any,
    ) -> Result:
        """Return a study's cost and noise, and create nothing. With a target, the result's `noise_multiplier` meets it.

        `flags` are the others of 'pomona study plan', such as `offline=True`.
        """
        flags |= {"cohort_size": cohort_size, "target_share": target_share, "target_epsilon": target_epsilon}
        return self.run_command("study plan", study_file, **flags)

    def create_study(self, study_file: FilePath) -> Result:
        """Create a study, and return it with the `hash` that hospitals approve. Repeating the call succeeds."""
        return self.run_command("study create", study_file)

    def fetch_study(self, name: str) -> Result:
        """Return a study's state, its settings, and what it has spent."""
        return self.run_command("study show", name)

    def update_study(
        self,
        name: str,
        *,
        learning_rate: float | None = None,
        schedule: Literal["constant", "linear", "cosine"] | None = None,
        warmup_round_count: int | None = None,
        weight_decay: float | None = None,
        averaged_version_count: int | None = None,
    ) -> Result:
        """Change the stated keys of a study's `[tuning]`. That costs nothing, and needs no new approval."""
        counts = {"warmup_round_count": warmup_round_count, "averaged_version_count": averaged_version_count}
        return self.run_command(
            "study update", name, learning_rate=learning_rate, schedule=schedule, weight_decay=weight_decay, **counts
        )

    def pause_study(self, name: str) -> Result:
        """Start no more rounds until `resume_study`."""
        return self.run_command("study pause", name)

    def resume_study(
        self, name: str, *, allow_noisy_rounds: bool | None = None, max_denied_fraction: float | None = None
    ) -> Result:
        """Continue a paused study. A keyword replaces the study file's key of the same name."""
        flags = {"allow_noisy_rounds": allow_noisy_rounds, "max_denied_fraction": max_denied_fraction}
        return self.run_command("study resume", name, **flags)

    def stop_study(self, name: str) -> Result:
        """End a study for good. Its models stay readable, and what it has not spent returns to its project."""
        return self.run_command("study stop", name)

    def watch_study(
        self, name: str, *, first_round: int = 1, timeout_seconds: float | None = None
    ) -> Generator[Result, None, None]:
        """Yield a study's events from `first_round` on, until it is complete. Ending early does not affect the study.

        An event's key `event` is "attempt" for an attempt that has ended, or "study" for a change of state.

        Raises:
            pomona.CommandError: The study is paused or stopped. The message has the reason.
            TimeoutError: The study is not complete after `timeout_seconds`.
        """
        flags, has_timed_out = self._flags | {"from_round": first_round}, threading.Event()
        # A pipe that nobody reads would fill with the warnings of a long outage.
        with tempfile.TemporaryFile("w+") as log, start_command("study watch", [name], flags, log) as process:
            timer = threading.Timer(timeout_seconds or 0, _end_process, (process, has_timed_out))
            timer.daemon = True
            if timeout_seconds is not None:
                timer.start()
            try:
                yield from map(json.loads, cast(IO[str], process.stdout))
            finally:
                timer.cancel()
            if process.wait() != 0 and has_timed_out.is_set():
                raise TimeoutError(f"study {name!r} is not complete after timeout_seconds {timeout_seconds}")
            log.seek(0)
            check_exit_code(process.returncode, log.read())

    def wait_for_study(
        self,
        name: str,
        *,
        on_event: Callable[[Result], object] | None = None,
        timeout_seconds: float | None = None,
        show_progress: bool = True,
    ) -> Result:
        """Follow `watch_study` with a progress bar, pass each event to `on_event`, and return the complete study."""
        from tqdm.auto import tqdm

        round_count = self.fetch_study(name)["round_count"]
        bar = tqdm(desc=name, total=round_count, unit="round", disable=not show_progress)
        with bar, closing(self.watch_study(name, timeout_seconds=timeout_seconds)) as events:
            for event in events:
                bar.set_postfix_str(_describe_event(event), refresh=False)
                bar.update(max(_count_ended_rounds(event) - bar.n, 0))
                bar.refresh()
                if on_event:
                    on_event(event)
        return self.fetch_study(name)

    def fetch_results(self, name: str, version: int | None = None) -> "pd.DataFrame":
        """Return the statistics or the evaluation of `version`, by default the latest. Reading costs nothing.

        Each row has one `value`, and its 95% interval from `lower` to `upper`. `attribute` and `group` are empty for
        all patients. A patient of several hospitals contributes the rows of one of them. For statistics, up to
        `attrs["denied_fraction"]` of the cohort is left out for lack of allowance.
        """
        import pandas as pd

        result = self.run_command("study results", name, version=version)
        frame = convert_rows(pd.DataFrame(result["rows"]))
        keys = "study", "version", "note", "min_denied_fraction", "denied_fraction"
        frame.attrs = {key: result[key] for key in keys if key in result}
        return frame

    def fetch_score_histograms(self, name: str, version: int | None = None) -> "pd.DataFrame":
        """Return each group's noised count of each label by predicted risk, from which a ROC curve can be drawn."""
        import pandas as pd

        result = self.run_command("study results", name, version=version)
        if not (edges := result.get("score_bin_edges")):
            raise ValueError(f"study {name!r} has no score histograms: they need an evaluation of a binary task")
        frames = [
            pd.DataFrame(
                {"attribute": group.get("attribute", ""), "group": group.get("value", "")}
                | {"min_score": edges[:-1], "max_score": edges[1:]}
                | {"negative_count": group["negative_counts"], "positive_count": group["positive_counts"]}
            )
            for group in result["groups"]
        ]
        return pd.concat(frames, ignore_index=True)

    def download_model(self, name: str, path: FilePath, version: int | None = None) -> Result:
        """Save `version`, by default the latest, as a safetensors file that is verified against the ledger's hash."""
        return self.run_command("model download", name, output=os.fspath(path), version=version)

    def fetch_weights(self, name: str, version: int | None = None) -> "dict[str, torch.Tensor]":
        """Return the tensors of `version`, by default the latest, for `pomona.torch.load_weights`."""
        with tempfile.TemporaryDirectory(prefix="pomona-") as directory:
            self.download_model(name, path := Path(directory, "model.safetensors"), version)
            return read_weights(path)

    def fetch_report(self, name: str, delta: float | None = None) -> Result:
        """Return the (epsilon, delta) to cite, with its assumptions, the denied fraction and the model's receipt."""
        return self.run_command("study report", name, delta=delta)


def read_weights(path: Path) -> "dict[str, torch.Tensor]":
    """Return tensors that do not map the file."""
    from safetensors.torch import load

    return load(path.read_bytes())


def convert_rows(frame: "pd.DataFrame") -> "pd.DataFrame":
    """Give a frame of JSON rows the same columns and dtypes whatever its values. A null upper bound is infinite."""
    for column in "value", "lower", "upper":
        frame[column] = frame[column].astype(float) if column in frame else float("nan")
    frame.loc[frame["upper"].isna() & frame["value"].notna(), "upper"] = float("inf")
    return frame


def _end_process(process: "subprocess.Popen[str]", has_timed_out: threading.Event) -> None:
    has_timed_out.set()
    process.terminate()


def _count_ended_rounds(event: Result) -> int:
    """A skipped evaluation round ends without a version, so a later attempt or the study's end also counts."""
    if event["event"] == "attempt":
        return int(event["round"]) - (0 if event.get("model_sha256") else 1)
    return int(event["round_count"] if event["state"] == "complete" else 0)


def _describe_event(event: Result) -> str:
    if event.get("waits_for_aggregator"):
        return "waits for an aggregator whose version can run it"
    if event.get("waits_for_hospitals"):
        return "waits for hospitals to approve it"
    if event["event"] == "attempt":
        return str(event.get("reason", ""))
    return "" if event["state"] == "running" else str(event["state"])
