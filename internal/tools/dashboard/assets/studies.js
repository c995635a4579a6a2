// The tables of studies and of their refusals.
import {
  createBadge, createElement, createNotice, createTable, createText, formatCount, formatDuration, formatMs, formatTime,
} from "./view.js";

const maxRowCount = 500;
const classesByStage = {
  join: "active", upload: "active", unmask: "good", complete: "good", paused: "warning", unassigned: "bad",
};
const collator = new Intl.Collator("en", { numeric: true });

// sortStudies orders by a field of studyRow. Studies without that field come last in either direction.
function sortStudies(studies, { field, isDescending }) {
  return studies.toSorted(({ [field]: first }, { [field]: second }) => {
    if (first === undefined || second === undefined) return (first === undefined) - (second === undefined);
    return (isDescending ? -1 : 1) * (typeof first === "string" ? collator.compare(first, second) : first - second);
  });
}

function createLimitedTable(rows, columns, createHeading) {
  const table = createTable(rows.slice(0, maxRowCount), columns, createHeading);
  if (rows.length <= maxRowCount) return table;
  return [table, createNotice(`${formatCount(rows.length - maxRowCount)} more match. Narrow the filter to see them.`)];
}

const createStage = (study) => [
  createBadge(classesByStage[study.stage] ?? "muted", study.stage),
  createText("muted", study.reason ?? (study.attempt > 1 ? `attempt ${study.attempt}` : "")),
];

const createProgress = (study) => [
  createElement("progress", { value: study.charged_round_count, max: study.round_count }),
  `${formatCount(study.charged_round_count)} of ${formatCount(study.round_count)}`,
];

const createNumberColumn = (heading, field, formatValue) =>
  [heading, (study) => study[field] === undefined ? "–" : formatValue(study[field]), "number", field];

// A column's fourth element is the field by which its heading sorts.
export function createStudies(studies, order, hasTimings) {
  const columns = [
    ["Study", (study) => study.name, "title", "name"],
    ["Owner", (study) => createText("muted", study.owner), "", "owner"],
    ["Stage", createStage, "wrap", "stage"],
    ["Rounds charged", createProgress, "", "charged_round_count"],
    createNumberColumn("Last model", "model_age_s", (seconds) => `${formatDuration(seconds)} ago`),
    ...hasTimings ? [
      createNumberColumn("Duration", "duration_ms", formatMs),
      createNumberColumn("Overhead", "overhead_ms", formatMs),
      createNumberColumn("Patients", "charged_count", formatCount)] : [],
    createNumberColumn("Refusals", "refusal_count", (count) => createText("warning", formatCount(count))),
    ["Aggregator", (study) => createText("muted", study.aggregator || "–"), "", "aggregator"],
  ];
  const createHeading = ([heading, , className, field]) => {
    const direction = field !== order.field ? "none" : order.isDescending ? "descending" : "ascending";
    const button = createElement("button", { value: field }, heading);
    return createElement("th", { class: className, "aria-sort": direction }, button);
  };
  return createLimitedTable(sortStudies(studies, order), columns, createHeading);
}

export function createRefusals(refusals) {
  if (refusals.length === 0) return createNotice("No recent refusal in the listed studies whose attempts you may see.");
  const createReason = (refusal) => [
    refusal.state === "failed" ? createBadge("bad", "failed, charged") : createBadge("warning", refusal.state),
    createElement("bdi", {}, refusal.reason), " ", createElement("bdi", { class: "muted" }, refusal.detail ?? ""),
  ];
  return createLimitedTable(refusals, [
    ["Study", (refusal) => refusal.study, "title"],
    ["Attempts", (refusal) => formatCount(refusal.count), "number"],
    ["Latest", (refusal) => createText("muted", formatTime(refusal.time_unix_ms))],
    ["Round", (refusal) => `${formatCount(refusal.round)}, attempt ${refusal.attempt}`],
    ["Reason", createReason, "wrap wide"],
  ]);
}
