// Polls the server and updates the page. After a failed poll it keeps the last data, marked as stale.

import { createCharts } from "./charts.js";
import { renderNodes } from "./nodes.js";
import { formatCount, formatSeconds, getElement, renderTable, resizeChildren, setText } from "./view.js";

const REQUEST_TIMEOUT_MS = 10_000;
const MIN_POLL_INTERVAL_MS = 250;
const MAX_POLL_INTERVAL_MS = 2000;

const VOTER_COLUMNS = [
  { title: "Voter", getValue: (entry) => entry.voter },
  { title: "Node", getValue: (entry) => entry.node },
  { title: "Vote", getValue: (entry) => entry.sequence, format: formatCount },
  { title: "Waiters", getValue: (entry) => entry.waiter_count, format: formatCount },
  { title: "Wait", getValue: (entry) => entry.wait_seconds, format: formatSeconds },
];
const SLOW_ACTOR_COLUMNS = [
  { title: "Actor", getValue: (entry) => entry.actor },
  { title: "Node", getValue: (entry) => entry.node },
  {
    title: "Turn",
    getValue: (entry) => entry,
    format: (entry) => (entry.is_running ? "running for " : "") + formatSeconds(entry.turn_seconds),
  },
];
const REFUSAL_COLUMNS = [
  { title: "Cause", getValue: ([cause]) => cause.replaceAll("_", " ") },
  { title: "Sends", getValue: ([, count]) => count, format: formatCount },
];

const renderCharts = createCharts(getElement("charts"));
let pollIntervalMs = MAX_POLL_INTERVAL_MS;
pollServer();

async function pollServer() {
  const notice = getElement("connection-error");
  try {
    const response = await fetch("data", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    const data = await response.json();
    pollIntervalMs = Math.min(Math.max(data.interval_seconds * 1000, MIN_POLL_INTERVAL_MS), MAX_POLL_INTERVAL_MS);
    renderPage(data);
    notice.hidden = true;
  } catch (error) {
    setText(notice, `The figures below are stale. Retrying after this error: ${error.message}`);
    notice.hidden = false;
    renderHealth("Disconnected", "");
  }
  setTimeout(pollServer, pollIntervalMs);
}

function renderPage(data) {
  renderHealth(...assessHealth(data));
  setText(getElement("application"), data.application ?? "");
  setText(getElement("summary"), summarizeCluster(data));
  getElement("problem-section").hidden = data.problems.length === 0;
  const items = resizeChildren(getElement("problems"), "li", data.problems.length);
  items.forEach((item, index) => setText(item, data.problems[index]));
  renderCharts(data.history);
  renderTable(getElement("blocking-voters"), VOTER_COLUMNS, data.blocking_voters, "No step is waiting.");
  renderTable(getElement("slow-actors"), SLOW_ACTOR_COLUMNS, data.slow_actors, "No timed turn took 0.1 ms.");
  renderTable(getElement("refusals"), REFUSAL_COLUMNS, Object.entries(data.totals.refusal_counts), "");
  renderNodes(data.nodes);
}

/** Returns a label and its level. */
function assessHealth({ is_serving, fault_count, nodes, shard_counts }) {
  if (!is_serving) return ["Not serving", "bad"];
  if (fault_count > 0) return ["Actor faults", "bad"];
  const isDegraded = nodes.some((node) => !node.load) || Object.keys(shard_counts).some((state) => state !== "redundant");
  return isDegraded ? ["Serving, degraded", "warning"] : ["Serving", "good"];
}

function renderHealth(label, level) {
  setText(getElement("health"), label);
  getElement("health").className = `badge ${level}`;
  document.title = `${label} · seqmail`;
}

function summarizeCluster({ nodes, shard_counts, controller_leader }) {
  const loads = nodes.flatMap((node) => node.load ?? []);
  const shards = Object.entries(shard_counts).map(([state, count]) => `${formatCount(count)} ${state}`);
  return [
    `${formatCount(loads.length)} of ${formatCount(nodes.length)} nodes answer`,
    `${formatCount(loads.reduce((sum, load) => sum + load.actor_count, 0))} actors`,
    `shards: ${shards.join(", ") || "none"}`,
    `controller: ${controller_leader ?? "none"}`,
  ].join(" · ");
}
