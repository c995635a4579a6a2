// Polls /api/snapshot and draws it. collector.go defines the snapshot.
import { createRefusals, createStudies } from "./studies.js";
import {
  createBadge, createElement, createHistogram, createNotice, createOverheadChart, createTable, createText,
  formatCompact, formatCount, formatDuration, formatMs, formatTime,
} from "./view.js";

const pollIntervalMs = 2000;
// The page is marked stale once this long has passed without a snapshot. A request has longer to finish.
const staleTimeoutMs = 10000;
const requestTimeoutMs = 30000;
const idleStages = ["paused", "stopped", "complete"];

const findElement = (id) => document.getElementById(id);
const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const drawnKeysBySection = new Map();
const studyOrder = { field: "name", isDescending: false };
let snapshot, staleTimer;

// drawSection hides a section without data. It leaves an unchanged one alone, which keeps the user's selection.
function drawSection(id, data, createContent, setting = "") {
  const section = findElement(id), key = JSON.stringify([data, setting, innerWidth]);
  section.hidden = !data;
  if (data && drawnKeysBySection.get(id) !== key) {
    drawnKeysBySection.set(id, key);
    section.querySelector(".content").replaceChildren(...[createContent(data, section.clientWidth)].flat());
  }
}

function drawSummary({ studies, overhead, allowance, health }) {
  const tiles = [];
  if (studies) tiles.push(["Running studies", `${studies.filter((study) => !idleStages.includes(study.stage)).length} of ${studies.length}`]);
  if (overhead?.round_count) tiles.push(["Overhead, p99", formatMs(overhead.p99_ms)]);
  if (allowance) {
    for (const [label, field] of [
      ["Patients", "patient_count"], ["Exhausted", "exhausted_count"],
      ["Nearly exhausted", "nearly_exhausted_count"], ["Withdrawn", "withdrawn_count"],
    ]) tiles.push([label, formatCompact(sumValues(allowance, (policy) => policy[field]))]);
  }
  findElement("summary").replaceChildren(...tiles.map(([label, value]) => createElement("div", { class: "tile" }, createText("muted", label), createElement("strong", {}, value))));
}

function createOverhead(overhead, width) {
  if (!overhead.round_count) return createNotice("No round has been released yet.");
  return [
    createElement("div", { class: "legend" },
      createText("good", `● Median ${formatMs(overhead.median_ms)}`), createText("active", `● 99th percentile ${formatMs(overhead.p99_ms)}`),
      createText("muted", `${formatCount(overhead.round_count)} rounds`)),
    createOverheadChart(overhead.points, width),
    createTable([overhead], [["Stage", () => "Median"], ...overhead.stages.map((stage) => [stage.name, () => formatMs(stage.median_ms), "number"])]),
  ];
}

function createAllowance(policies, width) {
  const select = findElement("policy"), policy = policies.find(({ name }) => name === select.value) ?? policies.toSorted((a, b) => b.patient_count - a.patient_count)[0];
  select.hidden = !policy;
  if (!policy) return createNotice("No patient is enrolled.");
  select.replaceChildren(...policies.map(({ name }) => new Option(name, name, false, name === policy.name)));
  const scenarios = [["At the average rate", "average_seconds"], ["If in every study", "earliest_seconds"]];
  return [
    createElement("div", { class: "legend" },
      createText("good", `${formatCount(policy.patient_count)} patients`),
      createText("bad", `${formatCount(policy.exhausted_count)} exhausted`),
      createText("warning", `${formatCount(policy.nearly_exhausted_count)} nearly exhausted`),
      createText("muted", `${formatCount(policy.withdrawn_count)} withdrawn`),
      createText("muted", `Epsilon ${Number(policy.epsilon.toPrecision(4))}`),
      createText("muted", `Read at ${formatTime(snapshot.allowance_time_unix_ms)}`)),
    createHistogram(policy.histogram, width),
    policy.forecast.length === 0 ? createNotice("No forecast: no running study is charging this policy.") : createTable(scenarios, [
      ["Until exhausted", ([label]) => label],
      ...policy.forecast.map((row) => [`${row.percent}% of patients`, ([, key]) => formatDuration(row[key]), "number"])]),
  ];
}

// drawStudies applies the filter to the studies and to their refusals.
function drawStudies() {
  const filter = findElement("filter").value.trim().toLowerCase();
  const getAge = (unixMs) => unixMs && Math.max(1, Math.round((snapshot.time_unix_ms - unixMs) / 1000));
  const matches = snapshot.studies
    ?.filter((study) => `${study.name} ${study.owner} ${study.stage}`.toLowerCase().includes(filter))
    .map((study) => ({ ...study, model_age_s: getAge(study.model_time_unix_ms) }));
  const focusedField = document.querySelector("#studies button:focus")?.value;
  drawSection("studies", matches, () => {
    if (matches.length === 0) return createNotice(filter ? "No study matches the filter." : "No study exists.");
    return createStudies(matches, studyOrder, Boolean(snapshot.overhead));
  }, [filter, studyOrder]);
  if (focusedField) document.querySelector(`#studies button[value=${focusedField}]`)?.focus({ preventScroll: true });
  const names = new Set(matches?.map((study) => study.name));
  drawSection("refusals", snapshot.refusals?.filter((refusal) => names.has(refusal.study)), createRefusals);
}

// changeStudyOrder starts with the largest number or the first name. A second click reverses the order.
function changeStudyOrder({ target }) {
  if (!target.matches("th button")) return;
  const isNumber = target.matches(".number button");
  studyOrder.isDescending = target.value === studyOrder.field ? !studyOrder.isDescending : isNumber;
  studyOrder.field = target.value;
  drawStudies();
}

const createNextStep = (step) => [createElement("p", {}, step.text), createElement("code", {}, step.command)];

function createReplicaBadge(group, replica) {
  if (!replica.reachable) return createBadge("bad", `${replica.node_id} down`);
  if (replica.diverged) return createBadge("bad", `${replica.node_id} diverged`);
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

// listServers returns the ledger nodes, aggregators and trustee processes, with the failed ones first.
function listServers({ nodes, aggregators, trustees }) {
  const servers = [
    ...nodes.map((node) => ({
      name: `node ${node.id}`, address: node.address, state: node.reachable ? node.state : "failed",
      role: `ledger${node.zone ? ` in ${node.zone}` : ""}, leads ${node.leader_count} of ${node.replica_count}`,
    })),
    ...aggregators.map((aggregator) => ({ ...aggregator, role: "aggregator" })),
    ...trustees.map((trustee) => ({ ...trustee, role: "trustee" })),
  ];
  return servers.sort((first, second) => (second.state === "failed") - (first.state === "failed"));
}

const createServers = (servers) => createTable(servers, [
  ["Server", (server) => server.name],
  ["State", ({ state }) => createBadge({ failed: "bad", up: "good", active: "good" }[state] ?? "muted", state)],
  ["Address", (server) => [createText("", server.address), " ", createText("muted role", server.role)], "wrap"],
]);

// drawStatus sets the header's badge and the alerts. Each alert is [class, text].
function drawStatus(badge, alerts, isStale) {
  document.querySelector("main").classList.toggle("stale", isStale);
  findElement("readiness").replaceChildren(badge);
  if (drawnKeysBySection.get("warnings") === JSON.stringify(alerts)) return;
  drawnKeysBySection.set("warnings", JSON.stringify(alerts));
  const paragraphs = alerts.map(([className, text]) => createElement("p", { class: className }, text));
  findElement("warnings").replaceChildren(...paragraphs);
}

function drawReadiness({ viewer, time_unix_ms, problems, warnings, health }) {
  findElement("viewer").textContent = `${viewer} · updated ${formatTime(time_unix_ms)}`;
  const alerts = warnings.map((warning) => ["", warning]);
  let badge = createBadge("good", health?.rebalancing ? "Ready, rebalancing" : "Ready");
  if (problems.length > 0) {
    badge = createBadge("bad", "Not ready");
    alerts.unshift(["error", `The cluster is not ready: ${problems.join("; ")}.`]);
  } else if (warnings.length > 0) {
    badge = createBadge("warning", "Ready, with warnings");
  }
  drawStatus(badge, alerts, false);
}

function markStale(reason = "'pomona dashboard' does not answer, so this page is out of date.") {
  drawStatus(createBadge("bad", "Out of date"), [["error", reason]], true);
}

// drawSections leaves the status alone, so that using a control cannot make a stale page look live.
function drawSections() {
  if (!snapshot) return;
  const { health } = snapshot, allowanceSettings = [findElement("policy").value, snapshot.allowance_time_unix_ms];
  drawSummary(snapshot);
  drawSection("next-step", snapshot.next_step, createNextStep);
  drawSection("overhead", snapshot.overhead, createOverhead);
  drawSection("allowance", snapshot.allowance, createAllowance, allowanceSettings);
  drawStudies();
  drawSection("groups", health?.groups, createGroups);
  drawSection("servers", health && listServers(health), createServers);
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
  try {
    const headers = { Authorization: `Bearer ${getToken()}` };
    const response = await fetch("api/snapshot", { headers, signal: AbortSignal.timeout(requestTimeoutMs) });
    const body = await response.text();
    clearTimeout(staleTimer);
    if (!response.ok) return markStale(body);
    snapshot = JSON.parse(body);
  } catch {
    return markStale();
  }
  startStaleTimer();
  drawSections();
  drawReadiness(snapshot);
}

// startStaleTimer covers a request that hangs, and a hidden tab, which makes no request.
function startStaleTimer() {
  const hiddenReason = "This page does not update while it is hidden.";
  staleTimer = setTimeout(() => document.hidden ? markStale(hiddenReason) : markStale(), staleTimeoutMs);
}

findElement("filter").addEventListener("input", drawSections);
findElement("policy").addEventListener("change", drawSections);
findElement("studies").addEventListener("click", changeStudyOrder);
addEventListener("resize", drawSections);
startStaleTimer();
while (true) {
  if (!snapshot || !document.hidden) await refreshSnapshot();
  await new Promise((resolve) => {
    document.onvisibilitychange = resolve;
    setTimeout(resolve, pollIntervalMs);
  });
}
