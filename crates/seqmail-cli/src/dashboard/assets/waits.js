// What a step waits for: the slow machines, and a bar of each phase's time for a few nodes.

import { createElement, formatAge, formatCount, formatPercent, formatSeconds, getElement, renderTable, resizeChildren, setText } from "./view.js";

const MAX_ROW_COUNT = 8;
/** A narrower part of a bar has no room for its time. */
const MIN_LABELED_SHARE = 0.12;

export const CAUSE_NAMES = { cpu: "CPU", disk: "disk", network: "network" };

const COLUMNS = [
  { title: "Machine", getValue: (entry) => entry.machine, getClass: () => "wrapped" },
  { title: "Cause", getValue: (entry) => CAUSE_NAMES[entry.cause], getClass: () => "state warning" },
  { title: "Slower", getValue: (entry) => entry.factor, format: (factor) => `${factor.toFixed(factor < 10 ? 1 : 0)}×` },
  { title: "Adds", getValue: (entry) => (entry.seconds > 0 ? entry.added_delay_seconds : null), format: formatSeconds },
  { title: "For", getValue: (entry) => entry.seconds * 1000 || null, format: formatAge },
  { title: "Shards", getValue: (entry) => entry, format: (entry) => formatCount(entry.shard_count) + (entry.is_relieved ? ", relieved" : "") },
];

export function renderWaits({ slow_machines, step_timeline }, hasAnswers) {
  const table = getElement("slow-machines");
  renderTable(table, COLUMNS, slow_machines.slice(0, MAX_ROW_COUNT), hasAnswers ? "No machine is slow." : "Unknown: no node answers.");
  if (slow_machines.length > MAX_ROW_COUNT) setText(table.caption, `And ${formatCount(slow_machines.length - MAX_ROW_COUNT)} more.`);
  renderTimeline(step_timeline ?? { has_steps: true, phases: [], rows: [] });
}

function renderTimeline({ has_steps, phases, rows }) {
  const total = rows[0]?.seconds.reduce((sum, seconds) => sum + seconds);
  setText(getElement("timeline-title"), has_steps ? "Time of a step" : "Time of a second");
  const note = `${formatSeconds(total ?? 0)} on the mean node, then on the slow nodes and on those that wait least.`;
  setText(getElement("timeline-note"), rows.length > 0 ? note : "No turn has run in the last second.");
  resizeChildren(getElement("timeline-legend"), "li", phases.length).forEach((item, index) => {
    item.className = phases[index];
    setText(item, phases[index]);
  });
  resizeChildren(getElement("timeline"), "div", rows.length).forEach((element, rowIndex) => {
    if (!element.firstChild) element.append(...["name", "bar", "muted"].map((name) => createElement("span", name)));
    const [name, bar, cpuWait] = element.children;
    const { machine, seconds, cpu_wait_share } = rows[rowIndex];
    setText(name, machine ?? "Mean");
    setText(cpuWait, `no CPU ${formatPercent(cpu_wait_share)}`);
    resizeChildren(bar, "span", phases.length).forEach((part, index) => {
      const share = seconds[index] / total;
      Object.assign(part, { className: phases[index], title: `${phases[index]}: ${formatSeconds(seconds[index])}` });
      part.style.width = `${100 * share}%`;
      setText(part, share >= MIN_LABELED_SHARE ? formatSeconds(seconds[index]) : "");
    });
  });
}
