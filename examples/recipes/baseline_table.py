"""A table of baseline characteristics, from one statistics round."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import pandas as pd


def build_statistics(
    bounds_by_column: Mapping[str, Sequence[float]],
    categories_by_column: Mapping[str, Sequence[str]],
    group_by: Mapping[str, Sequence[str]],
) -> list[dict[str, Any]]:
    """Return a study file's `statistics`: a mean for each number, and a histogram for each category.

    Each describes a patient's first row. Narrow bounds give narrow intervals, but values outside them are clamped.
    """
    means = [
        {"function": "mean", "name": column, "column": column, "bounds": list(bounds)}
        for column, bounds in bounds_by_column.items()
    ]
    histograms = [
        {"function": "histogram", "name": column, "column": column, "categories": list(categories)}
        for column, categories in categories_by_column.items()
    ]
    statistics = [{"function": "count", "name": "patients"}, *means, *histograms]
    return [statistic | {"group_by": dict(group_by)} for statistic in statistics]


def format_table(results: pd.DataFrame) -> pd.DataFrame:
    """Return one row for each characteristic and one column for each declared group, from `Client.fetch_results`."""
    is_count = (results["function"] == "count") & (results["figure"] == "patient_count")
    rows = results[is_count | results["figure"].isin(["mean", "fraction"])]
    # This group has the patients with none of the declared values, and is usually empty.
    rows = rows[rows["group"] != "(other)"]
    table: dict[str, dict[str, str]] = {}
    for row in rows.itertuples():
        # A mean ends with the first digit of its interval's half-width, since it may have any unit.
        decimal_count = max(-math.floor(math.log10(max((row.upper - row.lower) / 2, 1e-9))), 0)
        formats = {"patient_count": "{:,.0f}", "mean": f"{{:,.{decimal_count}f}}", "fraction": "{:.1%}"}
        value, lower, upper = map(formats[row.figure].format, (row.value, row.lower, row.upper))
        characteristic = {"mean": f"{row.statistic}, mean", "fraction": f"{row.statistic}: {row.item}"}
        column = f"{row.attribute} = {row.group}" if row.attribute else "all"
        table.setdefault(column, {})[characteristic.get(row.figure, row.statistic)] = f"{value} [{lower}, {upper}]"
    return pd.DataFrame(table)
