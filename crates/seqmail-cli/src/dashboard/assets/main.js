// Polls the server and updates the page. After a failed poll it keeps the last data, marked as stale.

import { createCharts } from "./charts.js";
import { renderNodes } from "./nodes.js";
import { renderPlots } from "./plots.js";
import { renderEvents, renderVerdict } from "./verdict.js";
import { renderWaits } from "./waits.js";
import { formatAge, formatCount, formatSeconds, formatTime, getElement, renderTable, setText } from "./view.js";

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
const TOTAL_COLUMNS = [
  { title: "Counter", getValue: ([name]) => name },
  { title: "Count", getValue: ([, count]) => count, format: formatCount },
];

const renderCharts = createCharts(getElement("charts"));
let pollIntervalMs = MAX_POLL_INTERVAL_MS;
let timeline = { revision: null };
/** When the server polled the nodes, on this page's monotonic clock. */
let dataTime = null;
pollServer();
setInterval(renderAge, 500);

async function pollServer() {
  try {
    const response = await fetchPath("data");
    const pollTime = performance.now() - 1000 * response.headers.get("age");
    const data = await response.json();
    if (data.timeline_revision !== timeline.revision) {
      timeline = { ...(await (await fetchPath("events")).json()), revision: data.timeline_revision };
    }
    pollIntervalMs = Math.min(Math.max(data.interval_seconds * 1000, MIN_POLL_INTERVAL_MS), MAX_POLL_INTERVAL_MS);
    dataTime = pollTime;
    renderPage(data);
    document.body.classList.remove("stale");
  } catch (error) {
    const lines = [`The figures below are stale. Retrying after this error: ${error.message}`];
    renderVerdict({ state: "unknown", headline: "disconnected" }, lines);
    document.body.classList.add("stale");
  }
  renderAge();
  setTimeout(pollServer, pollIntervalMs);
}

async function fetchPath(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function renderAge() {
  if (dataTime !== null) setText(getElement("age"), `Updated ${formatAge(performance.now() - dataTime)} ago`);
}

function renderPage(data) {
  renderVerdict(data.verdict, data.finding_lines);
  renderEvents({ ...timeline, summary: data.event_summary }, Date.parse(data.time));
  document.body.classList.toggle("ended", data.has_ended);
  if (data.application) setText(getElement("application"), data.application);
  setText(getElement("summary"), data.has_ended ? "" : summarizeCluster(data));
  renderPlots(data.recorded_runs);
  renderCharts(data.points);
  const hasAnswers = data.nodes.some((node) => node.load);
  renderWaits(data, hasAnswers);
  const renderList = (id, columns, records, emptyText) =>
    renderTable(getElement(id), columns, records, hasAnswers ? emptyText : "Unknown: no node answers.");
  renderList("blocking-voters", VOTER_COLUMNS, data.blocking_voters, "No step is waiting.");
  renderList("slow-actors", SLOW_ACTOR_COLUMNS, data.slow_actors, "No timed turn took 0.1 ms.");
  renderList("totals", TOTAL_COLUMNS, data.totals ? listTotals(data.totals) : [], "");
  const period = data.totals && `Since the nodes started, the first at ${formatTime(data.totals.since)}.`;
  setText(getElement("totals-period"), period ?? "");
  renderNodes(data.nodes);
}

function listTotals({ handled_count, step_count, failed_turn_count, failover_count, refusal_counts }) {
  const refusals = Object.entries(refusal_counts).filter(([, count]) => count > 0);
  return [
    ["Messages handled", handled_count],
    ["Steps", step_count],
    ["Failed turns", failed_turn_count],
    ["Shard failovers", failover_count],
    ...(refusals.length > 0 ? [] : [["Refusals", 0]]),
    ...refusals.map(([cause, count]) => [`Refusals: ${cause.replaceAll("_", " ")}`, count]),
  ];
}

function summarizeCluster({ nodes, expected_node_count, shard_counts, controller_leader }) {
  const loads = nodes.flatMap((node) => node.load ?? []);
  const answers = `${formatCount(loads.length)} of ${formatCount(expected_node_count)} nodes answer`;
  if (loads.length === 0) return answers;
  const shards = Object.entries(shard_counts).map(([state, count]) => `${formatCount(count)} ${state}`);
  const actorCount = formatCount(loads.reduce((sum, load) => sum + load.actor_count, 0));
  return [
    loads.length < expected_node_count ? `${answers}, and the figures cover only those` : answers,
    `${actorCount} actors`,
    `shards: ${shards.join(", ") || "none"}`,
    `controller: ${controller_leader ?? "none"}`,
  ].join(" · ");
}
