// The banner with the server's verdict, and the table of past events.

import { formatAge, formatTime, getElement, renderTable, resizeChildren, setText } from "./view.js";

const LEVELS = {
  healthy: "good",
  degraded: "warning",
  behind: "warning",
  stalled: "bad",
  failed: "bad",
  finished: "done",
  paused: "neutral",
  stopped: "neutral",
  unknown: "neutral",
};
const HEALTHY_TEXT = "Every node is up, every shard has its replicas, and no message, timer or step is late.";

export function renderVerdict({ state, headline }, findingLines) {
  const label = headline[0].toUpperCase() + headline.slice(1);
  setText(getElement("health"), label);
  getElement("verdict").className = LEVELS[state];
  document.title = `${label} · seqmail`;
  const lines = state === "healthy" ? [HEALTHY_TEXT, ...findingLines] : findingLines;
  resizeChildren(getElement("findings"), "li", lines.length).forEach((item, index) => {
    setText(item, lines[index].trimStart());
    item.className = lines[index].startsWith(" ") ? "detail" : "";
  });
}

/** `now` is the server's time of the last poll, in milliseconds. */
export function renderEvents({ since, events, summary }, now) {
  const columns = [
    { title: "Time", getValue: (event) => formatTime(event.time), getClass: (event) => `marker ${LEVELS[event.state]}` },
    { title: "Age", getValue: (event) => (event.is_ongoing ? "ongoing" : `${formatAge(now - Date.parse(event.time))} ago`) },
    { title: "Machine", getValue: (event) => event.machines.join(", ") || null, getClass: () => "wrapped machines" },
    { title: "Event", getValue: (event) => event.text, getClass: () => "wrapped" },
  ];
  setText(getElement("event-summary"), since ? `Since ${formatTime(since)}: ${summary}` : "");
  renderTable(getElement("events"), columns, events.toReversed(), since ? "No events." : "Unknown: no node has answered.");
}
