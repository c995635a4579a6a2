"""The report of diabetes_study.py, in Markdown with two plots."""

from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import torch
from matplotlib.figure import Figure
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from diabetes_data import LABEL, list_features


class Findings(NamedTuple):
    counts: pd.DataFrame
    baseline: pd.DataFrame
    # The figures of each simulation.
    simulated: pd.DataFrame
    coefficients: pd.Series
    evaluation: pd.DataFrame
    histograms: pd.DataFrame
    # By study: its report, and its share of an allowance.
    reports: dict[str, dict[str, Any]]
    # What the ledger charged a patient for the studies "covariance" and "regression".
    regression_share: float
    # The result of `compare_with_pooled_fit`.
    exact: dict[str, float]


def compare_with_pooled_fit(model: torch.nn.Module, encounters: pd.DataFrame) -> dict[str, float]:
    """Return exact figures on the held-out patients, who all have the same weight. Only public data allows this."""
    features, labels = encounters[list(list_features(encounters))].to_numpy(), encounters[LABEL].to_numpy()
    weights = 1 / encounters.groupby("token")[LABEL].transform("size").to_numpy()
    is_held_out = encounters["held_out"].to_numpy() == 1
    pooled = make_pipeline(StandardScaler(), LogisticRegression(C=1e4, max_iter=1000))
    pooled.fit(features[~is_held_out], labels[~is_held_out], logisticregression__sample_weight=weights[~is_held_out])
    features, labels, weights = features[is_held_out], labels[is_held_out], weights[is_held_out]
    figures = {}
    for prefix, risks in (
        ("", model(torch.tensor(features).float()).sigmoid().detach().numpy()),
        ("pooled_", pooled.predict_proba(features)[:, 1]),
    ):
        figures[f"{prefix}auroc"] = float(roc_auc_score(labels, risks, sample_weight=weights))
        figures[f"{prefix}calibration"] = float(risks @ weights / (labels @ weights))
    return figures


def plot_evaluation(findings: Findings, path: Path) -> None:
    figure = Figure(figsize=(13, 4), layout="constrained")
    curve_axes, *interval_axes = figure.subplots(1, 3)
    # The noise of neighboring bins cancels in these sums.
    bins = findings.histograms.query("attribute == ''")[::-1][["negative_count", "positive_count"]]
    rates = (bins.cumsum() / bins.sum()).clip(0, 1)
    curve_axes.plot(rates["negative_count"], rates["positive_count"])
    curve_axes.axline((0, 0), slope=1, color="gray", linestyle=":")
    curve_axes.set(title="ROC curve, from noised counts", xlabel="False positive rate", ylabel="True positive rate")
    panels = ("auroc", "AUROC", 0.5), ("calibration", "Predicted over observed risk", 1)
    for axes, (name, title, reference) in zip(interval_axes, panels, strict=True):
        rows = findings.evaluation[findings.evaluation["figure"] == name][::-1]
        errors = rows["value"] - rows["lower"], rows["upper"] - rows["value"]
        axes.errorbar(rows["value"], rows["group"].replace("", "all"), xerr=errors, fmt="o")
        axes.axvline(reference, color="gray", linestyle=":")
        axes.set(title=title, xlabel="Estimate and 95% interval")
    figure.savefig(path)


def plot_odds_ratios(coefficients: pd.Series, path: Path) -> None:
    figure = Figure(figsize=(7, 8), layout="constrained")
    axes, odds_ratios = figure.subplots(), np.exp(coefficients.sort_values())
    axes.plot(odds_ratios, odds_ratios.index.str.removeprefix("x_"), "o")
    axes.axvline(1, color="gray", linestyle=":")
    axes.set(title="Odds ratio for one unit of each feature")
    figure.savefig(path)


def format_frame(frame: pd.DataFrame) -> str:
    lines = [["", *frame.columns], ["---"] * (1 + len(frame.columns)), *frame.itertuples()]
    return "\n".join("| " + " | ".join(map(str, line)) + " |" for line in lines)


def format_evaluation(evaluation: pd.DataFrame) -> pd.DataFrame:
    formats = {"patient_count": "{:,.0f}", "auroc": "{:.3f}", "observed_risk": "{:.1%}", "calibration": "{:.2f}"}
    formats["clipped_fraction"] = "{:.1%}"
    table: dict[str, dict[str, str]] = {name: {} for name in formats}
    for row in evaluation[evaluation["figure"].isin(formats)].itertuples():
        value, lower, upper = map(formats[row.figure].format, (row.value, row.lower, row.upper))
        table[row.figure][row.group or "all"] = f"{value} [{lower}, {upper}]"
    return pd.DataFrame(table)


def write_report(findings: Findings, directory: Path) -> None:
    plot_evaluation(findings, directory / "evaluation.png")
    plot_odds_ratios(findings.coefficients, directory / "odds-ratios.png")
    exact, regression = findings.exact, findings.reports["regression"]
    costs = pd.DataFrame(findings.reports).T[["share", "epsilon", "delta"]].map("{:.3g}".format)
    comparison = pd.DataFrame(
        {
            "Simulated, mean": findings.simulated[["auroc", "calibration"]].mean(),
            "Trained on the cluster": {name: exact[name] for name in ("auroc", "calibration")},
            "Pooled, without privacy": {name: exact[f"pooled_{name}"] for name in ("auroc", "calibration")},
        }
    )
    sections = [
        "# Readmission within 30 days",
        "Data: Diabetes 130-US hospitals for years 1999-2008, by Clore, Cios, DeShazo and Strack (2014), from the UCI "
        "Machine Learning Repository. The intervals cover the privacy noise in 95% of runs.",
        "## Patients",
        format_frame(findings.counts.map("{:,.0f}".format)),
        "## Baseline characteristics, at the first encounter",
        format_frame(findings.baseline),
        "## The model",
        "![Odds ratios](odds-ratios.png)",
        "The odds ratios are noised, and have no intervals.",
        f"Its SHA-256 is `{regression['model_sha256']}`.",
        "## Evaluation on the held-out patients",
        format_frame(format_evaluation(findings.evaluation)),
        "![ROC curve, and figures by subgroup](evaluation.png)",
        "## Privacy",
        "Each study's share of a lifetime allowance, and its own guarantee:",
        format_frame(costs),
        f"For the covariance and the regression together, the ledger charged 1/{1 / findings.regression_share:.1f} "
        "of an allowance. The regression's guarantee assumes:",
        "\n".join(f"- {assumption}" for assumption in regression["assumptions"]),
        "## Exact figures, which only public data allows",
        format_frame(comparison.map("{:.4f}".format)),
    ]
    (directory / "report.md").write_text("\n\n".join(sections) + "\n")
