// The map of all nodes, and the table of those that come first in the chosen order.

import {
  createElement,
  formatBytes,
  formatCount,
  formatNumber,
  formatSeconds,
  getElement,
  renderTable,
  resizeChildren,
  setText,
} from "./view.js";
import { CAUSE_NAMES } from "./waits.js";

const MAX_ROW_COUNT = 25;
/** From worst to best. */
const LEVELS = ["bad", "warning", "good", "neutral"];

const COLUMNS = [
  { title: "Address", getValue: (node) => node.address },
  { title: "Machine", getValue: (node) => node.machine },
  {
    title: "State",
    getValue: describeState,
    getClass: (node) => `state ${getLevel(node)}`,
    getSortKey: (node) => LEVELS.indexOf(getLevel(node)),
  },
  { title: "Shards", getValue: (node) => node.load?.shard_count, format: formatCount },
  { title: "Actors", getValue: (node) => node.load?.actor_count, format: formatCount },
  { title: "Handled/s", getValue: (node) => node.rates?.handled_per_second, format: formatNumber },
  { title: "Delay", getValue: (node) => node.load?.delay_seconds, format: formatSeconds },
  { title: "Mailbox p99", getValue: (node) => node.rates?.mailbox_latency?.p99_seconds, format: formatSeconds },
  { title: "Commit p99", getValue: (node) => node.rates?.commit_latency?.p99_seconds, format: formatSeconds },
  { title: "Mailbox", getValue: (node) => node.load?.mailbox_count, format: formatCount },
  { title: "Outbox", getValue: (node) => node.load?.outbox_bytes, format: formatBytes },
  { title: "Lag", getValue: (node) => node.load?.standby_lag_seconds, format: formatSeconds },
  { title: "Journal", getValue: (node) => node.load?.journal_bytes, format: formatBytes },
  { title: "Disk free", getValue: (node) => node.load?.disk_free_bytes, format: formatBytes },
];

const [table, map, filter] = ["nodes", "node-map", "node-filter"].map(getElement);
const collator = new Intl.Collator("en", { numeric: true });
let nodes = [];
let order = { column: COLUMNS.find((column) => column.getSortKey), isAscending: true };

renderRows();
[...table.tHead.rows[0].cells].forEach((cell, index) => {
  const column = COLUMNS[index];
  cell.replaceChildren(createElement("button", "", column.title));
  cell.addEventListener("click", () => {
    order = { column, isAscending: column === order.column ? !order.isAscending : !column.format };
    renderRows();
  });
});
filter.addEventListener("input", renderRows);
map.addEventListener("click", ({ target }) => {
  if (target === map) return;
  filter.value = filter.value === target.dataset.address ? "" : target.dataset.address;
  renderRows();
});

export function renderNodes(newNodes) {
  nodes = newNodes;
  map.classList.toggle("dense", nodes.length > 400);
  resizeChildren(map, "span", nodes.length).forEach((cell, index) => {
    const node = nodes[index];
    Object.assign(cell, { className: getLevel(node), title: `${node.address}: ${describeState(node)}` });
    cell.dataset.address = node.address;
  });
  renderRows();
}

function describeState(node) {
  if (node.slow_cause) return `${node.state}, slow ${CAUSE_NAMES[node.slow_cause]}`;
  return node.load?.is_late ? `${node.state}, late` : node.state;
}

function getLevel(node) {
  if (["drained", "lost"].includes(node.state)) return "neutral";
  if (!node.load) return "bad";
  return node.state === "up" && !node.load.is_late && !node.slow_cause ? "good" : "warning";
}

function renderRows() {
  const text = filter.value.trim().toLowerCase();
  const isMatch = (node) => [node.address, node.machine, describeState(node)].some((name) => name?.toLowerCase().includes(text));
  const matches = nodes.filter(isMatch).sort(compareNodes);
  renderTable(table, COLUMNS, matches.slice(0, MAX_ROW_COUNT), "No node matches.");
  [...table.tHead.rows[0].cells].forEach((cell, index) => {
    cell.ariaSort = COLUMNS[index] !== order.column ? null : order.isAscending ? "ascending" : "descending";
  });
  const shownCount = Math.min(matches.length, MAX_ROW_COUNT);
  setText(getElement("node-count"), shownCount < nodes.length ? `${shownCount} of ${formatCount(nodes.length)} shown` : "");
}

/** A node without a value is last in either direction. */
function compareNodes(left, right) {
  const [leftKey, rightKey] = [left, right].map(order.column.getSortKey ?? order.column.getValue);
  if (leftKey == null || rightKey == null) return (leftKey == null) - (rightKey == null);
  const difference = typeof leftKey === "string" ? collator.compare(leftKey, rightKey) : leftKey - rightKey;
  return order.isAscending ? difference : -difference;
}
