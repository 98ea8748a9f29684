// The cards at the top: each has a current value and its recent history.

import { createElement, formatBytes, formatCount, formatNumber, formatOptional, formatSeconds, setText } from "./view.js";

const WIDTH = 300;
const HEIGHT = 60;
const MIN_SPAN_SECONDS = 30;

const buildLatencyChart = (id, title, description) => ({
  id,
  title,
  description,
  format: formatSeconds,
  getValue: (point) => point.rates?.[id]?.p99_seconds,
  getSecondValue: (point) => point.rates?.[id]?.p50_seconds,
  describe: (point) => `p99 · median ${formatOptional(point.rates?.[id]?.p50_seconds, formatSeconds)}`,
});

const formatRate = (rate) => formatOptional(rate, (value) => `${formatNumber(value)}/s`);

const DELAY_CAUSES = {
  commit: "oldest commit",
  turn: "running turn",
  client: "idle client",
  outbox: "oldest undelivered message",
  room: "wait for room to send",
  vote: "missing vote",
  mailbox: "oldest message",
  timer: "overdue timer",
  rate: "lost against the step rate",
};

const CHARTS = [
  {
    id: "step_rate",
    title: "Step rate",
    description: "Steps a second, averaged over the step actors.",
    format: (rate) => `${formatNumber(rate)} Hz`,
    getValue: (point) => point.rates?.steps_per_actor_second,
    describe: ({ rates }) =>
      rates && rates.steps_per_actor_second == null ? "no step actors" : `${formatRate(rates?.steps_per_second)} in total`,
  },
  {
    id: "messages",
    title: "Messages handled",
    description: "Messages that handlers took, votes included.",
    format: formatRate,
    getValue: (point) => point.rates?.handled_per_second,
    describe: ({ rates }) => `turns ${formatRate(rates?.turns_per_second)}`,
  },
  {
    id: "delay",
    title: "Worst delay",
    description: "The most overdue timer, message, step or commit that is still waiting.",
    format: formatSeconds,
    minScale: 1,
    getValue: (point) => point.delay_seconds,
    describe: (point) => DELAY_CAUSES[point.delay_cause] ?? "",
  },
  buildLatencyChart("mailbox_latency", "Mailbox latency", "For handled messages, from the arrival at the node to the end of the turn."),
  buildLatencyChart("commit_latency", "Commit latency", "From the sealing of a record to its commit."),
  {
    id: "refusal_rate",
    title: "Refusals",
    description: "Sends that were refused.",
    format: formatRate,
    minScale: 1,
    getValue: (point) => point.rates?.refusals_per_second,
    describe: ({ rates }) => `sent ${formatRate(rates?.sent_per_second)}`,
  },
  {
    id: "lag",
    title: "Replication lag",
    description: "For how long a change is overdue at a standby. Commits do not wait for it; a failover does.",
    format: formatSeconds,
    minScale: 1,
    getValue: (point) => point.standby_lag_seconds,
    describe: () => "slowest standby",
  },
  {
    id: "disk",
    title: "Free disk space",
    description: "Free space of the fullest data directory's file system.",
    format: formatBytes,
    getValue: (point) => point.disk_free_bytes,
    describe: () => "fullest node",
  },
];

/** Adds the cards to `parent`, and returns the function that updates them from a history. */
export function createCharts(parent) {
  const updates = CHARTS.map((chart) => createChart(parent, chart));
  return (history) => updates.forEach((update) => update(history));
}

function createChart(parent, chart) {
  const [value, detail, span, scale] = ["value", "muted", "", ""].map((name) => createElement("span", name));
  const [area, line, secondLine] = ["area", "line", "line second"].map((name) => createSvg("path", { class: name }));
  const svg = createSvg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", "aria-hidden": true });
  svg.append(area, secondLine, line);
  const [reading, axis] = [createElement("p", "reading", value, detail), createElement("p", "axis", span, scale)];
  const card = createElement("section", "chart", createElement("h2", "", chart.title), reading, svg, axis);
  parent.append(Object.assign(card, { id: chart.id, title: chart.description }));

  return (history) => {
    const last = history.at(-1);
    const spanSeconds = Math.max(MIN_SPAN_SECONDS, last.seconds - history[0].seconds);
    const peak = Math.max(0, ...history.map((point) => chart.getValue(point) ?? 0));
    const maxValue = Math.max(peak, chart.minScale ?? Number.MIN_VALUE);
    const listRuns = (getValue) =>
      splitAtGaps(history, getValue).map((run) =>
        run.map((point) => [
          WIDTH * (1 - (last.seconds - point.seconds) / spanSeconds),
          HEIGHT * (1 - getValue(point) / maxValue),
        ]),
      );
    const formatLine = (run) => `M${run.join("L")}`;
    const formatArea = (run) => `${formatLine(run)}V${HEIGHT}H${run[0][0]}Z`;
    const runs = listRuns(chart.getValue);
    area.setAttribute("d", runs.map(formatArea).join(""));
    line.setAttribute("d", runs.map(formatLine).join(""));
    if (chart.getSecondValue) secondLine.setAttribute("d", listRuns(chart.getSecondValue).map(formatLine).join(""));
    setText(value, formatOptional(chart.getValue(last), chart.format));
    setText(detail, chart.describe(last));
    setText(span, `last ${Math.round(spanSeconds)} s`);
    setText(scale, runs.length > 0 ? `peak ${chart.format(peak)}` : "");
  };
}

/** Returns the runs of points that have a value, so that a chart shows an outage as a gap. */
export function splitAtGaps(history, getValue) {
  const runs = [[]];
  for (const point of history) {
    if (getValue(point) == null) runs.push([]);
    else runs.at(-1).push(point);
  }
  return runs.filter((run) => run.length > 0);
}

export function createSvg(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}
