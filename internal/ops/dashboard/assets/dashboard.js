// Polls /api/snapshot and draws it. collector.go defines the snapshot.
import {
  createBadge, createElement, createHistogram, createNotice, createOverheadChart, createTable, createText,
  formatCompact, formatCount, formatDuration, formatMs, formatTime,
} from "./view.js";

const pollIntervalMs = 2000;
const maxStudyRowCount = 500;
const classesByStage = { join: "active", upload: "active", unmask: "good", complete: "good", paused: "warning", unassigned: "bad" };
const idleStages = ["paused", "stopped", "complete"];

const findElement = (id) => document.getElementById(id);
const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const drawnKeysBySection = new Map();
let snapshot;

// drawSection hides a section without data. It leaves an unchanged one alone, which keeps the user's selection.
function drawSection(id, data, createContent, setting = "") {
  const section = findElement(id), key = JSON.stringify([data, setting]);
  section.hidden = !data;
  if (data && drawnKeysBySection.get(id) !== key) {
    drawnKeysBySection.set(id, key);
    section.querySelector(".content").replaceChildren(...[createContent(data)].flat());
  }
}

function drawSummary({ studies, overhead, allowance, health }) {
  const tiles = [];
  if (studies) tiles.push(["Running studies", `${studies.filter((study) => !idleStages.includes(study.stage)).length} of ${studies.length}`]);
  if (overhead?.round_count) tiles.push(["Overhead, 99th percentile", formatMs(overhead.p99_ms)]);
  if (allowance) {
    tiles.push(["Patients", formatCompact(sumValues(allowance, (policy) => policy.patient_count))]);
    tiles.push(["Exhausted patients", formatCompact(sumValues(allowance, (policy) => policy.exhausted_count))]);
  }
  if (health) tiles.push(["Groups with a leader", `${health.groups.filter((group) => group.leader_node_id).length} of ${health.groups.length}`]);
  findElement("summary").replaceChildren(...tiles.map(([label, value]) => createElement("div", { class: "tile" }, createText("muted", label), createElement("strong", {}, value))));
}

function createOverhead(overhead) {
  if (!overhead.round_count) return createNotice("No round has been released yet.");
  return [
    createElement("div", { class: "legend" },
      createText("good", `● Median ${formatMs(overhead.median_ms)}`), createText("active", `● 99th percentile ${formatMs(overhead.p99_ms)}`),
      createText("muted", `${formatCount(overhead.round_count)} rounds`)),
    createOverheadChart(overhead.points),
    createTable([overhead], [["Stage", () => "Median"], ...overhead.stages.map((stage) => [stage.name, () => formatMs(stage.median_ms), "number"])]),
  ];
}

function createAllowance(policies) {
  const select = findElement("policy"), policy = policies.find(({ name }) => name === select.value) ?? policies.toSorted((a, b) => b.patient_count - a.patient_count)[0];
  select.hidden = !policy;
  if (!policy) return createNotice("No patient is enrolled.");
  select.replaceChildren(...policies.map(({ name }) => new Option(name, name, false, name === policy.name)));
  const scenarios = [["At the average rate", "average_seconds"], ["If in every study", "earliest_seconds"]];
  return [
    createElement("div", { class: "legend" },
      createText("good", `● ${formatCount(policy.patient_count)} patients`), createText("warning", `● ${formatCount(policy.exhausted_count)} exhausted`),
      createText("muted", `Epsilon ${Number(policy.epsilon.toPrecision(4))}`)),
    createHistogram(policy.histogram),
    policy.forecast.length === 0 ? createNotice("No forecast: no running study has charged this policy.") : createTable(scenarios, [
      ["Forecast of exhaustion", ([label]) => label],
      ...policy.forecast.map((row) => [`${row.percent}% of patients`, ([, key]) => formatDuration(row[key]), "number"])]),
  ];
}

function createStudies(studies) {
  const filter = findElement("filter").value.trim().toLowerCase();
  const matches = studies.filter((study) => `${study.name} ${study.owner} ${study.stage}`.toLowerCase().includes(filter));
  if (matches.length === 0) return createNotice(filter ? "No study matches the filter." : "No study exists.");
  const table = createTable(matches.slice(0, maxStudyRowCount), [
    ["Study", (study) => study.name],
    ["Owner", (study) => createText("muted", study.owner)],
    ["Stage", (study) => [createBadge(classesByStage[study.stage] ?? "muted", study.stage), createText("muted", study.reason ?? (study.attempt > 1 ? `attempt ${study.attempt}` : ""))], "wrap"],
    ["Round", (study) => [createElement("progress", { value: study.round, max: study.round_count }), `${formatCount(study.round)} of ${formatCount(study.round_count)}`]],
    ["Aggregator", (study) => createText("muted", study.aggregator || "–")],
    ...snapshot.overhead ? [
      ["Patients charged", (study) => study.charged_count ? formatCount(study.charged_count) : "–", "number"],
      ["Overhead", (study) => study.overhead_ms === undefined ? "–" : formatMs(study.overhead_ms), "number"]] : [],
  ]);
  return matches.length > maxStudyRowCount ? [table, createNotice(`${formatCount(matches.length - maxStudyRowCount)} more match. Narrow the filter to see them.`)] : table;
}

function createRefusals(refusals) {
  if (refusals.length === 0) return createNotice("No recent refusal in the studies whose attempts you may see.");
  return createTable(refusals, [
    ["Opened", (refusal) => createText("muted", formatTime(refusal.time_unix_ms))],
    ["Study", (refusal) => refusal.study],
    ["Round", (refusal) => `${formatCount(refusal.round)}, attempt ${refusal.attempt}`],
    ["Outcome", (refusal) => refusal.state === "failed" ? createBadge("bad", "failed, charged") : createBadge("warning", refusal.state)],
    ["Reason", (refusal) => [createElement("bdi", {}, refusal.reason), " ", createElement("bdi", { class: "muted" }, refusal.detail ?? "")], "wrap"],
  ]);
}

function createReplicaBadge(group, replica) {
  if (!replica.reachable) return createBadge("bad", `${replica.node_id} down`);
  if (replica.recovering) return createBadge("warning", `${replica.node_id} recovering`);
  const role = replica.leaving ? " leaving" : replica.learner ? " learner" : "";
  return createBadge(replica.node_id === group.leader_node_id ? "leader" : "muted", `${replica.node_id}${role}${replica.lag ? ` · lag ${formatCount(replica.lag)}` : ""}`);
}

const createGroups = (groups) => createTable(groups, [
  ["Group", (group) => group.name],
  ["Leader", (group) => group.leader_node_id ? `node ${group.leader_node_id}` : createBadge("bad", "none")],
  ["Replicas", (group) => group.replicas.map((replica) => createReplicaBadge(group, replica)), "wrap"],
  ["Reservations", (group) => group.leader_node_id ? formatCount(group.reservation_count) : "–", "number"],
]);

const createNodes = (nodes) => createTable(nodes, [
  ["Node", (node) => String(node.id)],
  ["Address", (node) => node.address],
  ["Zone", (node) => node.zone ?? "–"],
  ["State", (node) => createBadge(node.reachable ? "good" : "bad", node.reachable ? node.state : "unreachable")],
  ["Replicas", (node) => formatCount(node.replica_count), "number"],
  ["Leaders", (node) => formatCount(node.leader_count), "number"],
]);

function drawWarnings(warnings) {
  if (drawnKeysBySection.get("warnings") === JSON.stringify(warnings)) return;
  drawnKeysBySection.set("warnings", JSON.stringify(warnings));
  findElement("warnings").replaceChildren(...warnings.map((warning) => createElement("p", {}, warning)));
}

function drawSnapshot() {
  const { health } = snapshot;
  findElement("viewer").textContent = `${snapshot.viewer} · updated ${formatTime(snapshot.time_unix_ms)}`;
  findElement("readiness").replaceChildren(!health ? "" : health.ready ? createBadge("good", health.rebalancing ? "Ready, rebalancing" : "Ready") : createBadge("bad", "Not ready"));
  drawWarnings([...health?.problems.length ? [`The cluster is not ready: ${health.problems.join(", ")}.`] : [], ...snapshot.warnings]);
  drawSummary(snapshot);
  drawSection("overhead", snapshot.overhead, createOverhead);
  drawSection("allowance", snapshot.allowance, createAllowance, findElement("policy").value);
  drawSection("studies", snapshot.studies, createStudies, findElement("filter").value);
  drawSection("refusals", snapshot.refusals, createRefusals);
  drawSection("groups", health?.groups, createGroups);
  drawSection("nodes", health?.nodes, createNodes);
}

// getToken moves a token from the URL to this tab's storage, so that a shared screen does not show it.
function getToken() {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("token");
}

async function refreshSnapshot() {
  const main = document.querySelector("main");
  try {
    const response = await fetch("api/snapshot", { headers: { Authorization: `Bearer ${getToken()}` } }).catch(() => {
      throw new Error("'pomona dashboard' does not answer, so this page is out of date.");
    });
    if (!response.ok) throw new Error(await response.text());
    snapshot = await response.json();
    drawSnapshot();
    main.classList.remove("stale");
  } catch (error) {
    main.classList.add("stale");
    findElement("readiness").replaceChildren();
    drawWarnings([error.message]);
  }
}

findElement("filter").addEventListener("input", drawSnapshot);
findElement("policy").addEventListener("change", drawSnapshot);
while (true) {
  if (!snapshot || !document.hidden) await refreshSnapshot();
  await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
}
