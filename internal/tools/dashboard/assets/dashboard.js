// Polls /api/snapshot and draws it. collector.go defines the snapshot.
import { createProjects, createQueue } from "./projects.js";
import { addDerivedFields, createRefusals, createStudies, hasEnded, isRunning } from "./studies.js";
import { createAttempts, createMetrics, createStudyHeading, listStudyTiles } from "./studypage.js";
import {
  createBadge, createElement, createHistogram, createNotice, createOverheadChart, createTable, createText,
  formatCompact, formatCount, formatDuration, formatMs, formatShare, formatTime,
} from "./view.js";

const pollIntervalMs = 2000;
// The page is marked stale once this long has passed without a snapshot. A request has longer to finish.
const staleTimeoutMs = 10000;
const requestTimeoutMs = 30000;

const findElement = (id) => document.getElementById(id);
const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const drawnKeysBySection = new Map();
const studyOrder = { field: "stage_rank", isDescending: false };
let snapshot, staleTimer, selectedPolicyName, defaultPolicyName, endPollDelay;

const getStudyName = () => new URLSearchParams(location.search).get("study");
const getSpentHeading = () => snapshot.is_spend_bound ? "Spent at most" : "Spent";

// drawSection hides a section without data. It leaves an unchanged one alone, which keeps the user's selection, and one
// under a pressed mouse button, whose click would otherwise be lost. A link or a heading keeps the keyboard's focus.
function drawSection(id, data, createContent, setting = "") {
  const section = findElement(id), key = JSON.stringify([data, setting, innerWidth]);
  section.hidden = !data;
  if (!data || drawnKeysBySection.get(id) === key || section.querySelector("a:active")) return;
  drawnKeysBySection.set(id, key);
  const content = section.querySelector(".content"), listControls = () => [...content.querySelectorAll("a, button")];
  const focused = listControls().find((element) => element === document.activeElement);
  content.replaceChildren(...[createContent(data, section.clientWidth)].flat());
  if (focused) (listControls().find((element) => getFocusKey(element) === getFocusKey(focused)) ?? content).focus({ preventScroll: true });
}

// getFocusKey identifies a link or a button within its section.
const getFocusKey = (element) => `${element.tagName} ${element.dataset.key ?? element.value}`;

// formatPatients returns a count of a policyAllowance, which is undefined for a policy without a known patient.
function formatPatients(policy, field, formatValue) {
  if (policy ? policy.lacks_studies && field.endsWith("exhausted_count") : !snapshot.has_all_patients) return "unknown";
  return (snapshot.has_all_patients ? "" : "≥ ") + formatValue(policy?.[field] ?? 0);
}

// drawPolicies returns the index of the selected policy. Until the user selects one, it is that with the most patients.
function drawPolicies({ policies, allowance }) {
  const names = policies?.map(({ name }) => name) ?? [], select = findElement("policy");
  defaultPolicyName = allowance?.toSorted((a, b) => b.patient_count - a.patient_count)[0]?.name ?? defaultPolicyName;
  if (drawnKeysBySection.get("policy") !== JSON.stringify(names)) select.replaceChildren(...names.map((name) => new Option(name)));
  drawnKeysBySection.set("policy", JSON.stringify(names));
  findElement("policy-label").hidden = names.length === 0;
  return select.selectedIndex = Math.max(0, names.indexOf(selectedPolicyName ?? defaultPolicyName));
}

function listOverviewTiles({ studies, queue, overhead }, allowance) {
  const tiles = [], stalledCount = studies?.filter((study) => study.is_stalled).length;
  if (studies) tiles.push(["Running studies", [formatCount(studies.filter(isRunning).length), createElement("small", { class: "muted" }, ` of ${formatCount(studies.length)}`)]]);
  if (stalledCount) tiles.push(["Stalled", createText("bad", formatCount(stalledCount))]);
  if (queue?.length) tiles.push(["Queued", formatCount(queue.length)]);
  if (overhead?.round_count) tiles.push(["Overhead, p99", formatMs(overhead.p99_ms)]);
  if (allowance) {
    for (const [label, field] of [
      ["Patients", "patient_count"], ["Exhausted", "exhausted_count"],
      ["Nearly exhausted", "nearly_exhausted_count"], ["Withdrawn", "withdrawn_count"],
    ]) tiles.push([label, formatPatients(allowance.policy, field, formatCompact)]);
  }
  return tiles;
}

const createTile = ([label, value]) => createElement("div", { class: "tile" }, createText("muted", label), createElement("strong", {}, ...[value].flat()));

function createOverhead(overhead, width) {
  if (!overhead.round_count) return createNotice("No open study has released a round.");
  return [
    createElement("div", { class: "legend" },
      createText("good", `● Median ${formatMs(overhead.median_ms)}`), createText("active", `● 99th percentile ${formatMs(overhead.p99_ms)}`),
      createText("muted", `${formatCount(overhead.round_count)} rounds`)),
    createOverheadChart(overhead.points, width),
    createTable([overhead], [["Stage", () => "Median"], ...overhead.stages.map((stage) => [stage.name, () => formatMs(stage.median_ms), "number"])]),
  ];
}

// createGrantNotice compares the grants of all open studies, running or not, with the patients' balances.
function createGrantNotice(histogram, unspentShare) {
  const binCount = Math.ceil(unspentShare * histogram.length), patientCount = sumValues(histogram.slice(0, binCount), (count) => count);
  return createNotice(`The open studies' grants can still charge one patient ${formatShare(unspentShare)} of an allowance. ` +
    (patientCount ? `Up to ${formatCount(patientCount)} patients have less left.` : "Every patient has that much left."));
}

function createAllowance({ policy, unspentShare }, width) {
  if (!policy) return createNotice(snapshot.has_all_patients ? "No patient is enrolled under this policy." : "Unknown while shards do not answer.");
  const describeCount = (field, label) => `${formatPatients(policy, field, formatCount)} ${label}`;
  const noForecastText = policy.lacks_studies ? "The forecast is unknown while studies are missing." : "No forecast: no running study is charging this policy.";
  const scenarios = [["At the average rate", "average_seconds"], ["If in every study", "earliest_seconds"]];
  return [
    createElement("div", { class: "legend" },
      createText("good", describeCount("patient_count", "patients")),
      createText("bad", describeCount("exhausted_count", "exhausted")),
      createText("warning", describeCount("nearly_exhausted_count", "nearly exhausted")),
      createText("muted", describeCount("withdrawn_count", "withdrawn")),
      createText("muted", `Epsilon ${Number(policy.epsilon.toPrecision(4))}`),
      createText("muted", `Read at ${formatTime(snapshot.allowance_time_unix_ms)}`)),
    createHistogram(policy.histogram, width),
    !policy.forecast?.length ? createNotice(noForecastText) : createTable(scenarios, [
      ["Until exhausted", ([label]) => label],
      ...policy.forecast.map((row) => [`${row.percent}% of patients`, ([, key]) => row[key] === null ? "not reached" : formatDuration(row[key]), "number"])]),
    ...unspentShare > 1e-12 && snapshot.has_all_studies && snapshot.has_all_patients ? [createGrantNotice(policy.histogram, unspentShare)] : [],
  ];
}

// drawStudies applies the filter to the studies and to their refusals.
function drawStudies(studies) {
  const filter = findElement("filter").value.trim().toLowerCase();
  const matches = studies?.filter((study) =>
    [study.name, study.project, study.owner, study.stage, study.is_stalled ? "stalled" : ""].join(" ").toLowerCase().includes(filter));
  drawSection("studies", matches, () => {
    if (matches.length === 0) return createNotice(filter ? "No study matches the filter." : snapshot.has_all_studies ? "No study exists." : "Unknown.");
    return createStudies(matches, studyOrder, Boolean(snapshot.overhead), getSpentHeading());
  }, [filter, studyOrder, snapshot.has_all_studies]);
  const names = new Set(matches?.map((study) => study.name));
  drawSection("refusals", snapshot.refusals?.filter((refusal) => names.has(refusal.study)), createRefusals);
}

// changeStudyOrder starts with the largest number or the first name. A second click reverses the order.
function changeStudyOrder({ target }) {
  if (!target.matches("th button")) return;
  const isNumber = target.matches(".number button");
  studyOrder.isDescending = target.value === studyOrder.field ? !studyOrder.isDescending : isNumber;
  studyOrder.field = target.value;
  drawSections();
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

const createServers = (servers) => createTable(servers, [
  ["Server", (server) => server.name],
  ["State", ({ state }) => createBadge({ failed: "bad", up: "good", active: "good" }[state] ?? "muted", state)],
  ["Address", (server) => [createText("", server.address), " ", createText("muted role", server.role),
    ...server.last_seen_unix_ms ? [" ", createText("muted role", `· last seen ${formatTime(server.last_seen_unix_ms)}`)] : []], "wrap"],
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

// drawSections leaves the status alone, so that using a control cannot make a stale page look live. The overview and a
// study's page differ only in the sections for which their snapshots have data.
function drawSections() {
  if (!snapshot) return;
  const policyIndex = drawPolicies(snapshot), policy = snapshot.policies?.[policyIndex], nowUnixMs = snapshot.time_unix_ms;
  const studies = snapshot.studies?.map((study) => addDerivedFields(study, nowUnixMs, policyIndex));
  const study = snapshot.study && addDerivedFields(snapshot.study, nowUnixMs, policyIndex);

  drawSection("study-heading", getStudyName() && (study ?? { name: getStudyName() }), createStudyHeading);
  drawSection("metrics", study, createMetrics);
  drawSection("attempts", study?.attempts.length > 0 && study.attempts, createAttempts);

  const unspentShare = sumValues(studies ?? [], (study) => hasEnded(study) ? 0 : Math.max(0, (study.grant_share ?? 0) - (study.spent_share ?? 0)));
  const allowance = snapshot.allowance && { policy: snapshot.allowance.find(({ name }) => name === policy?.name), unspentShare };
  const tiles = study ? listStudyTiles(study, getSpentHeading()) : listOverviewTiles(snapshot, allowance);
  findElement("summary").replaceChildren(...tiles.map(createTile));
  drawSection("next-step", snapshot.next_step, createNextStep);
  drawSection("overhead", snapshot.overhead, createOverhead);
  drawSection("allowance", allowance, createAllowance, [snapshot.allowance_time_unix_ms, snapshot.has_all_studies, snapshot.has_all_patients]);
  drawStudies(studies);
  drawSection("projects", policy && snapshot.projects, (projects) => createProjects(projects, policyIndex), policyIndex);
  const hasQueue = snapshot.queue && (snapshot.queue.length > 0 || policy?.pool_share !== undefined);
  drawSection("queue", hasQueue && snapshot.queue, (queue) => createQueue(queue, policy, policyIndex, nowUnixMs), [policy, nowUnixMs]);
  drawSection("groups", snapshot.health?.groups, createGroups);
  drawSection("servers", snapshot.servers, createServers);
}

// getToken moves a token from the URL to the origin's storage, so that a shared screen does not show it, and a link that
// is opened in another tab works. The token is worthless once its process has ended.
function getToken() {
  if (location.hash) {
    localStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname + location.search);
  }
  return localStorage.getItem("token");
}

// followLink changes the page without loading it, which keeps the filter, the order and the policy.
function followLink(event) {
  const link = event.target.closest("a");
  if (!link || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  event.preventDefault();
  history.pushState(null, "", link.href);
  changePage();
}

function changePage() {
  snapshot &&= { policies: snapshot.policies };
  drawSections();
  endPollDelay?.();
}

// refreshSnapshot repeats its request if the page has changed meanwhile.
async function refreshSnapshot() {
  const query = location.search;
  try {
    const headers = { Authorization: `Bearer ${getToken()}` };
    const response = await fetch(`api/snapshot${query}`, { headers, signal: AbortSignal.timeout(requestTimeoutMs) });
    const body = await response.text();
    if (query !== location.search) return refreshSnapshot();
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
findElement("policy").addEventListener("change", ({ target }) => {
  selectedPolicyName = snapshot.policies[target.selectedIndex].name;
  drawSections();
});
addEventListener("click", followLink);
addEventListener("popstate", changePage);
findElement("studies").addEventListener("click", changeStudyOrder);
addEventListener("resize", drawSections);
startStaleTimer();
while (true) {
  if (!snapshot || !document.hidden) await refreshSnapshot();
  await new Promise((resolve) => {
    document.onvisibilitychange = endPollDelay = resolve;
    setTimeout(resolve, pollIntervalMs);
  });
}
