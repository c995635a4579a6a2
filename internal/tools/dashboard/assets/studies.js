// The tables of studies and of their refusals.
import {
  createBadge, createElement, createLimitedTable, createNotice, createStudyLink, createText,
  formatCount, formatDuration, formatMs, formatShare, formatTime,
} from "./view.js";

const filterAdvice = "Narrow the filter to see them.";
const classesByStage = {
  join: "active", upload: "active", unmask: "good", complete: "good", paused: "warning", unassigned: "bad",
};
const collator = new Intl.Collator("en", { numeric: true });

// sortStudies orders by a field of studyRow, and then by name. Studies without that field come last in either direction.
function sortStudies(studies, { field, isDescending }) {
  return studies.toSorted((a, b) => collator.compare(a.name, b.name)).sort(({ [field]: first }, { [field]: second }) => {
    if (first === undefined || second === undefined) return (first === undefined) - (second === undefined);
    return (isDescending ? -1 : 1) * (typeof first === "string" ? collator.compare(first, second) : first - second);
  });
}

export const hasEnded = (study) => study.stage === "stopped" || study.stage === "complete";
export const isRunning = (study) => !hasEnded(study) && study.stage !== "paused" && study.stage !== "queued";
const getStageRank = (study) => study.is_stalled ? 0 : study.stage === "paused" ? 1 : isRunning(study) ? 2 : hasEnded(study) ? 4 : 3;

// addDerivedFields returns a studyRow with the fields that depend on the time and on the selected policy.
export const addDerivedFields = (study, nowUnixMs, policyIndex) => ({
  ...study, stage_rank: getStageRank(study),
  model_age_s: study.model_time_unix_ms && Math.max(1, Math.round((nowUnixMs - study.model_time_unix_ms) / 1000)),
  spent_share: study.spent_shares?.[policyIndex], grant_share: study.grant_shares?.[policyIndex],
});

export const createStage = (study) => [
  study.is_stalled ? createBadge("bad", "stalled") : createBadge(classesByStage[study.stage] ?? "muted", study.stage),
  createElement("bdi", { class: "muted" }, study.stage === "queued" ? "" : study.reason ?? (study.attempt > 1 ? `attempt ${study.attempt}` : "")),
];

export const createReason = (attempt) => [
  attempt.state === "failed" ? createBadge("bad", "failed, charged")
    : attempt.state === "model_released" ? createBadge("good", "released") : createBadge("warning", attempt.state),
  createElement("bdi", {}, attempt.reason ?? ""), " ", createElement("bdi", { class: "muted" }, attempt.detail ?? ""),
];

const createProgress = (study) => [
  createElement("progress", { value: study.charged_round_count, max: study.round_count }),
  `${formatCount(study.charged_round_count)} of ${formatCount(study.round_count)}`,
];

const createNumberColumn = (heading, field, formatValue, className = "") =>
  [heading, (study) => study[field] === undefined ? "–" : formatValue(study[field]), `number ${className}`, field];

// A column's fourth element is the field by which its heading sorts.
export function createStudies(studies, order, hasTimings, spentHeading) {
  const columns = [
    ["Study", (study) => createStudyLink(study.name), "title", "name"],
    ["Project", (study) => createText("muted", study.project ?? study.owner), "wrap", "project"],
    ["Stage", createStage, "wrap wide", "stage_rank"],
    ["Rounds charged", createProgress, "", "charged_round_count"],
    createNumberColumn(spentHeading, "spent_share", formatShare),
    createNumberColumn("Grant", "grant_share", formatShare),
    createNumberColumn("Last model", "model_age_s", (seconds) => `${formatDuration(seconds)} ago`),
    ...hasTimings ? [
      createNumberColumn("Duration", "duration_ms", formatMs),
      createNumberColumn("Overhead", "overhead_ms", formatMs, "optional"),
      createNumberColumn("Patients", "charged_count", formatCount)] : [],
    createNumberColumn("Refusals", "refusal_count", (count) => createText("warning", formatCount(count))),
    ["Aggregator", (study) => createText("muted", study.aggregator || "–"), "optional", "aggregator"],
  ];
  const createHeading = ([heading, , className, field]) => {
    const direction = field !== order.field ? "none" : order.isDescending ? "descending" : "ascending";
    const button = createElement("button", { value: field }, heading);
    return createElement("th", { class: className, "aria-sort": direction }, button);
  };
  return createLimitedTable(sortStudies(studies, order), filterAdvice, columns, createHeading);
}

export function createRefusals(refusals) {
  if (refusals.length === 0) return createNotice("No recent refusal in the listed studies whose attempts you may see.");
  return createLimitedTable(refusals, filterAdvice, [
    ["Study", (refusal) => createStudyLink(refusal.study, JSON.stringify([refusal.study, refusal.state, refusal.reason])), "title"],
    ["Attempts", (refusal) => formatCount(refusal.count), "number"],
    ["Latest", (refusal) => createText("muted", formatTime(refusal.time_unix_ms))],
    ["Round", (refusal) => `${formatCount(refusal.round)}, attempt ${refusal.attempt}`],
    ["Reason", createReason, "wrap wide"],
  ]);
}
