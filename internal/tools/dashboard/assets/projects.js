// The tables of projects and of the queue. projects.go defines their rows.
import {
  createElement, createLimitedTable, createNotice, createShareBar, createStudyLink, createText,
  formatCount, formatDuration, formatShare,
} from "./view.js";

const listAdvice = "'pomona project list' prints all of them.";

// createProjects lists the project that has spent most first.
export function createProjects(projects, policyIndex) {
  if (projects.length === 0) return createNotice("No project that you may see exists.");
  const rows = projects.map((project) => ({ ...project, ...project.balances[policyIndex] })).sort((a, b) => b.spent_share - a.spent_share);
  const createBar = (row) => row.remaining_share === null ? "" : createShareBar(
    [["good", row.spent_share], ["active", row.granted_share]], row.spent_share + row.granted_share + row.remaining_share);
  return createLimitedTable(rows, listAdvice, [
    ["Project", (row) => row.name, "title"],
    ["Owners", (row) => createText("muted", row.owners.join(", ")), "wrap wide"],
    ["Open studies", (row) => formatCount(row.open_study_count), "number"],
    ["Spent", (row) => createText("good", formatShare(row.spent_share)), "number"],
    ["Granted to open studies", (row) => createText("active", formatShare(row.granted_share)), "number"],
    ["Left to grant", (row) => row.remaining_share === null ? "no limit" : formatShare(row.remaining_share), "number"],
    ["Use of its share", createBar, "bar"],
  ]);
}

export function createQueue(queue, policy, policyIndex, nowUnixMs) {
  const pool = policy.pool_share === undefined ? [] : [createElement("p", { class: "empty" },
    `The pool has ${formatShare(Number(policy.pool_share.toFixed(6)))} of an allowance, and gains ${formatShare(policy.unlock_per_year)} a year.`,
    queue.length === 0 ? " No study that you may see is queued." : "")];
  const formatStart = ({ expected_start_unix_ms: startMs }) => startMs > nowUnixMs ? `in ${formatDuration((startMs - nowUnixMs) / 1000)}` : "now";
  return queue.length === 0 ? pool : [...pool, ...createLimitedTable(queue, listAdvice, [
    ["Study", (row) => createStudyLink(row.study), "title"],
    ["Project", (row) => createText("muted", row.project), "wrap wide"],
    ["Position", (row) => formatCount(row.position), "number"],
    ["Grant", (row) => formatShare(row.grant_shares[policyIndex]), "number"],
    ["Expected start", formatStart, "number"],
  ])];
}
