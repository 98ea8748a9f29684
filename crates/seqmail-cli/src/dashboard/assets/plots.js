// A plot by step for each recorded scalar, with a curve for each run.

import { createSvg, splitAtGaps } from "./charts.js";
import { createElement, formatCount, getElement, setText } from "./view.js";

const WIDTH = 600;
const HEIGHT = 200;
const TICK_COUNT = 4;
const COLOR_COUNT = 8;

/** By title. Each keeps its options. */
const plots = new Map();

/** `runs` has each run's `name`, `curves` and `error`. */
export function renderPlots(runs) {
  const groups = new Map();
  runs.forEach(({ name, curves }, runIndex) => {
    for (const { recorder, attribute, points } of curves) {
      const title = recorder === attribute ? attribute : `${attribute} (${recorder})`;
      groups.set(title, [...(groups.get(title) ?? []), { name, runIndex, points }]);
    }
  });
  for (const [title, curves] of groups) {
    if (!plots.has(title)) plots.set(title, createPlot(title));
    plots.get(title)(curves);
  }
  getElement("plots").hidden = plots.size === 0;
  setText(getElement("plot-errors"), runs.flatMap((run) => run.error ?? []).join("\n"));
}

function createPlot(title) {
  const [rangeBox, scaleBox] = ["range", "scale"].map((name) => Object.assign(createElement("input", name), { type: "checkbox" }));
  const options = [createElement("label", "muted", rangeBox, "minimum and maximum"), createElement("label", "muted", scaleBox, "log scale")];
  const heading = createElement("div", "heading", createElement("h2", "", title), ...options);
  const svg = createSvg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", "aria-hidden": true });
  const [ticks, axis, legend] = [createElement("div", "ticks"), createElement("p", "axis"), createElement("ul", "legend")];
  getElement("plots").append(createElement("section", "plot", heading, createElement("div", "frame", ticks, svg, axis), legend));

  let lastCurves = [];
  const render = (curves) => {
    lastCurves = curves;
    const [transform, invert] = scaleBox.checked ? [Math.log10, (value) => 10 ** value] : [Number, Number];
    const hasBand = rangeBox.checked;
    const points = curves.flatMap((curve) => curve.points);
    const values = points.flatMap(([, values]) => values?.slice(0, hasBand ? 3 : 1) ?? []).map(transform);
    const [low, high] = findRange(values.filter(Number.isFinite));
    const [firstStep, lastStep] = findRange(points.map(([step]) => step));
    const scale = (value, start, end) => (end > start ? (value - start) / (end - start) : 0.5);
    const formatPoint = (index) => ([step, values]) => {
      const value = transform(values[index]);
      return `${WIDTH * scale(step, firstStep, lastStep)},${HEIGHT * (1 - scale(Number.isFinite(value) ? value : low, low, high))}`;
    };
    const fractions = Array.from({ length: TICK_COUNT + 1 }, (_, index) => index / TICK_COUNT);
    const grid = createSvg("path", { class: "grid", d: fractions.map((it) => `M0,${HEIGHT * it}H${WIDTH}`).join("") });
    const paths = curves.flatMap(({ runIndex, points }) => {
      const parts = splitAtGaps(points, ([, values]) => (values && Number.isFinite(transform(values[0])) ? values : null));
      const line = parts.map((part) => `M${part.map(formatPoint(0)).join("L")}h0`);
      const band = parts.map((part) => `M${[...part.map(formatPoint(1)), ...part.toReversed().map(formatPoint(2))].join("L")}Z`);
      const createPath = (name, parts) => createSvg("path", { class: `${name} ${getColorClass(runIndex)}`, d: parts.join("") });
      return [createPath("band", hasBand ? band : []), createPath("curve", line)];
    });
    svg.replaceChildren(grid, ...paths);
    ticks.replaceChildren(...fractions.map((it) => createElement("span", "", formatValue(invert(high - it * (high - low))))));
    const labels = [`step ${formatCount(firstStep)}`, "mean of the actors", formatCount(lastStep)];
    axis.replaceChildren(...labels.map((text) => createElement("span", "", text)));
    legend.replaceChildren(...curves.map(createLegendEntry));
  };
  heading.addEventListener("change", () => render(lastCurves));
  return render;
}

function createLegendEntry({ name, runIndex, points }) {
  const [step, values] = points.at(-1);
  const value = createElement("b", "", values ? formatValue(values[0]) : "not finite");
  return createElement("li", getColorClass(runIndex), `${name} `, value, createElement("span", "muted", ` at step ${formatCount(step)}`));
}

const getColorClass = (runIndex) => `color-${runIndex % COLOR_COUNT}`;

const findRange = (values) =>
  values.length > 0 ? values.reduce(([low, high], it) => [Math.min(low, it), Math.max(high, it)], [Infinity, -Infinity]) : [0, 0];

function formatValue(value) {
  const magnitude = Math.abs(value);
  return value !== 0 && (magnitude < 1e-3 || magnitude >= 1e6) ? value.toExponential(2) : String(Number(value.toPrecision(4)));
}
