"""Compute the exact results of a statistics study with pandas and lifelines, for the Go tests.

Usage: python reference.py DIRECTORY

DIRECTORY has study.toml, in which every statistic has a name, and table.csv, whose first column identifies the patient.
A missing table.csv is filled with synthetic patients. The results go to expected.csv.
"""

import csv
import itertools
import re
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from lifelines import KaplanMeierFitter

OTHER = "(other)"
Figure = tuple[str, str, str, float]


def generate_table(patient_count: int = 1200) -> pd.DataFrame:
    random = np.random.default_rng(1)
    patients = random.permutation(np.repeat(np.arange(patient_count), random.geometric(0.6, patient_count)))
    row_count = len(patients)
    age = np.clip(random.normal(66, 15, patient_count), 0, 110).round()[patients]
    table = pd.DataFrame(
        {
            "patient": patients,
            "age": age,
            "sex": random.choice(["F", "M", "X"], patient_count, p=[0.52, 0.45, 0.03])[patients],
            "ward": random.choice([1, 2, 3], row_count),
            "stay": np.ceil(random.gamma(1.5, age / 15 + 0.5)),
            "sodium": random.normal(139 - age / 50, 3).round(1),
            "days": random.exponential(120, row_count).round(1),
            "died": (random.random(row_count) < age / 200).astype(float),
        }
    )
    return table.mask((random.random(table.shape) < 0.05) & (table.columns != "patient"))


def evaluate_expression(rows: pd.DataFrame, expression: str) -> pd.Series:
    """Return a missing value wherever a column of the expression has one, which pandas does not for comparisons."""
    values = rows.eval(expression, engine="python")
    names = [name for name in re.findall(r"\w+", expression) if name in rows]
    return (values.astype(float) if values.dtype == bool else values).where(rows[names].notna().all(axis=1))


def select_rows(rows: pd.DataFrame, condition: str | None) -> pd.DataFrame:
    return rows[evaluate_expression(rows, condition) == 1] if condition else rows


def aggregate_column(rows: pd.DataFrame, expression: str, aggregate: str = "first") -> pd.Series:
    groups = evaluate_expression(rows, expression).groupby(level=0)
    return (groups.sum(min_count=1) if aggregate == "sum" else groups.agg(aggregate)).dropna()


def compute_histogram(values: pd.Series, settings: dict[str, Any]) -> Iterator[Figure]:
    if edges := settings.get("bins"):
        labels = [f"[{lower:g}, {upper:g})" for lower, upper in itertools.pairwise(edges)]
        labels[-1] = labels[-1][:-1] + "]"
        counts = list(np.histogram(values, edges)[0])
    else:
        labels = [str(category) for category in settings["categories"]]
        counts = [(values == category).sum() for category in settings["categories"]]
    for label, count in zip([*labels, OTHER], [*counts, len(values) - sum(counts)], strict=True):
        yield "count", label, "", count
        yield "fraction", label, "", count / len(values)


def compute_survival(rows: pd.DataFrame, settings: dict[str, Any]) -> Iterator[Figure]:
    (lower, upper), step = settings["bounds"], settings["step"]
    times, events = (evaluate_expression(rows, settings[key]) for key in ("column", "event"))
    is_known = times.notna()
    times, events = times[is_known], events[is_known]
    event_times = times.where(events == 1).groupby(level=0).min()
    durations = event_times.fillna(times.groupby(level=0).max()).clip(lower=lower)
    durations = lower + np.ceil((durations - lower) / step) * step
    yield "patient_count", "", "", len(durations)
    if len(durations) > 0:
        fitter = KaplanMeierFitter().fit(durations, event_times.notna())
        for time in np.arange(lower, upper + step / 2, step):
            yield "survival", f"{time:g}", "", fitter.predict(time)
            yield "at_risk", f"{time:g}", "", (durations >= time).sum()


def compute_covariance(rows: pd.DataFrame, settings: dict[str, Any]) -> Iterator[Figure]:
    columns = {
        column: aggregate_column(rows, column, settings.get("per_patient", "first")).clip(*bounds)
        for column, bounds in zip(settings["columns"], settings["bounds"], strict=True)
    }
    values = pd.DataFrame(columns).dropna()
    yield "patient_count", "", "", len(values)
    if max_norm := settings.get("max_norm"):
        deviations = values - settings["centers"]
        norms = np.linalg.norm(deviations / settings["scales"], axis=1)
        values = deviations.div(np.maximum(norms / max_norm, 1), axis=0) + settings["centers"]
        yield "clipped_fraction", "", "", pd.Series(norms > max_norm).mean()
    for first, second in itertools.combinations_with_replacement(values.columns, 2):
        yield "covariance", first, second, values.cov().loc[first, second]
        if first == second:
            yield "mean", first, "", values[first].mean()
            yield "standard_deviation", first, "", values[first].std()
        else:
            yield "correlation", first, second, values.corr().loc[first, second]


def compute_figures(rows: pd.DataFrame, settings: dict[str, Any]) -> Iterator[Figure]:
    function = settings["function"]
    if function in ("kaplan_meier", "covariance"):
        yield from (compute_survival if function == "kaplan_meier" else compute_covariance)(rows, settings)
        return
    if "column" not in settings:
        yield "patient_count", "", "", rows.index.nunique()
        return
    values = aggregate_column(rows, settings["column"], settings.get("per_patient", "first"))
    yield "patient_count", "", "", len(values)
    if function == "mean":
        yield "mean", "", "", values.clip(*settings["bounds"]).mean()
        yield "sum", "", "", values.clip(*settings["bounds"]).sum()
    elif function == "histogram" and len(values) > 0:
        yield from compute_histogram(values, settings)
    elif function == "quantile" and len(values) > 0:
        for level in settings["quantiles"]:
            yield (
                "quantile",
                f"{level:g}",
                "",
                np.quantile(values.clip(*settings["bounds"]), level, method="inverted_cdf"),
            )


def split_groups(rows: pd.DataFrame, settings: dict[str, Any]) -> Iterator[tuple[str, str, pd.DataFrame]]:
    yield "", "", rows
    for attribute, groups in settings.get("group_by", {}).items():
        values = aggregate_column(rows, attribute).reindex(rows.index)
        for group in groups:
            yield attribute, str(group).lower() if isinstance(group, bool) else str(group), rows[values == group]
        yield attribute, OTHER, rows[~values.isin([float(g) if isinstance(g, bool) else g for g in groups])]


def main(directory: Path) -> None:
    if not (directory / "table.csv").exists():
        generate_table().to_csv(directory / "table.csv", index=False, float_format="%g")
    study = tomllib.loads((directory / "study.toml").read_text())
    table = pd.read_csv(directory / "table.csv", index_col=0, keep_default_na=False, na_values=[""], low_memory=False)
    table = select_rows(table, study["data"].get("where"))
    with (directory / "expected.csv").open("w", newline="") as output:
        writer = csv.writer(output, lineterminator="\n")
        for settings in study["statistics"]:
            for attribute, group, rows in split_groups(select_rows(table, settings.get("where")), settings):
                for *key, value in compute_figures(rows, settings):
                    if not np.isnan(value):
                        writer.writerow([settings["name"], attribute, group, *key, f"{value:.12g}"])


if __name__ == "__main__":
    main(Path(sys.argv[1]))
