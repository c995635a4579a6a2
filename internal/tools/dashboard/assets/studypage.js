// One study's page. studypage.go defines its data.
import { createReason, createStage } from "./studies.js";
import {
  createElement, createNotice, createSeriesChart, createTable, createText,
  formatCompact, formatCount, formatDecimal, formatDuration, formatMs, formatShare, formatTime,
} from "./view.js";

// studyspec.DeniedPercentStep.
const deniedPercentStep = 5;
const minChartWidth = 380;
// Each chart is [series name, title, format, whether its axis starts at zero].
const charts = [
  ["loss", "Loss"], ["auroc", "AUROC"], ["accuracy", "Accuracy"], ["calibration", "Calibration"],
  ["clipped_fraction", "Clipped fraction"], ["clamped_loss_fraction", "Fraction of losses clamped"],
  ["patient_count", "Evaluated patients", formatCompact, true], ["charged_count", "Charged patients", formatCompact, true],
  ["duration_ms", "Duration", formatMs, true], ["overhead_ms", "Overhead", formatMs, true],
];

// createStudyHeading also takes a study of which only the name is known.
export function createStudyHeading(study) {
  const facts = [["Project", study.project], ["Owner", study.owner], ["Aggregator", study.aggregator]].filter(([, value]) => value);
  return [
    createElement("h2", {}, study.name),
    createElement("p", { class: "muted" }, facts.map((fact) => fact.join(" ")).join(" · ")),
    createElement("p", {}, ...study.stage ? createStage(study) : []),
  ];
}

export function listStudyTiles(study, spentHeading) {
  const deniedUpperBound = study.is_denied_percent_complete ? `to ${study.denied_percent}%` : "or more (not fully measured)";
  const deniedLabel = "Cohort denied" + (study.max_denied_percent ? `, limit ${study.max_denied_percent}%` : "");
  return [
    ["Rounds charged", `${formatCount(study.charged_round_count)} of ${formatCount(study.round_count)}`],
    study.spent_share !== undefined && [spentHeading, formatShare(study.spent_share)],
    study.grant_share !== undefined && ["Grant", formatShare(study.grant_share)],
    study.denied_percent && [deniedLabel, `${study.denied_percent - deniedPercentStep}% ${deniedUpperBound}`],
    study.model_age_s && ["Last model", `${formatDuration(study.model_age_s)} ago`],
  ].filter(Boolean);
}

function createFigure({ points, stride }, width, [, title, formatValue = formatDecimal, isZeroBased = false]) {
  const { value, lower, upper } = points.at(-1), knownPoints = points.filter((point) => point.value !== undefined);
  const interval = lower === undefined ? "" : ` [${formatValue(lower)}, ${formatValue(upper)}]`;
  return createElement("figure", {},
    createElement("figcaption", {}, `${title} `, createElement("strong", {}, value === undefined ? "unknown" : formatValue(value)),
      createText("muted", interval + (stride > 1 ? ` · 1 value in ${formatCount(stride)} is drawn` : ""))),
    knownPoints.length ? createSeriesChart(knownPoints, width, `${title} by round`, formatValue, isZeroBased)
      : createNotice("The noise exceeds this figure's range."));
}

export function createMetrics(study, width) {
  if (study.is_hidden) return createNotice("Only the study's owner, the operator and auditors may see its rounds.");
  const columnCount = Math.min(3, Math.max(1, Math.floor(width / minChartWidth)));
  const figures = charts.flatMap((chart) =>
    study.series.filter(({ name }) => name === chart[0]).map((series) => createFigure(series, width / columnCount, chart)));
  const loss = study.series.find(({ name }) => name === "loss");
  const notices = [
    study.unread_round && `The rounds from ${formatCount(study.unread_round)} on are not read yet.`,
    !study.evaluation_interval && "This study does not evaluate, so it has no loss or accuracy.",
    study.evaluation_interval && !loss && `No evaluation is released yet. One round in ${formatCount(study.evaluation_interval)} evaluates.`,
    loss && (loss.points[0].value !== undefined && loss.points[0].lower === undefined ? "The values have noise, and this study's format has no intervals."
      : "Each caption has the latest value. Bands and brackets are 95% intervals for the evaluated patients."),
  ];
  return [createElement("div", { class: `charts columns-${columnCount}` }, ...figures), ...notices.filter(Boolean).map(createNotice)];
}

export const createAttempts = (attempts) => createTable(attempts, [
  ["Round", (attempt) => `${formatCount(attempt.round)}, attempt ${attempt.attempt}`],
  ["Opened", (attempt) => createText("muted", formatTime(attempt.time_unix_ms))],
  ["Outcome", createReason, "wrap wide"],
]);
