// A plot by step for each recorded scalar, with a curve for each run.

import { createSvg, splitAtGaps } from "./charts.js";
import { createElement, formatCount, getElement, setText } from "./view.js";

const WIDTH = 600;
const HEIGHT = 200;
const TICK_COUNT = 4;
const COLOR_COUNT = 8;
const MARK_HEIGHT = 6;
const MIN_DIGIT_COUNT = 4;
/** The axis spans at least this share of the values, since the order of a sum changes its last digits. */
const MIN_RELATIVE_SPAN = 1e-9;

/** By title. Each keeps its options. */
const plots = new Map();

/** `runs` has each run's `name`, `curves` and `error`. */
export function renderPlots(runs) {
  const groups = new Map();
  runs.forEach(({ name, curves }, runIndex) => {
    for (const { recorder, attribute, ...curve } of curves) {
      const title = recorder === attribute ? attribute : `${attribute} (${recorder})`;
      groups.set(title, [...(groups.get(title) ?? []), { name, runIndex, ...curve }]);
    }
  });
  for (const [title, curves] of groups) {
    if (!plots.has(title)) plots.set(title, createPlot(title));
    plots.get(title).render(curves);
  }
  for (const [title, { element }] of plots) {
    if (groups.has(title)) continue;
    element.remove();
    plots.delete(title);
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
  const element = createElement("section", "plot", heading, createElement("div", "frame", ticks, svg, axis), legend);
  getElement("plots").append(element);

  let lastCurves = [];
  const render = (curves) => {
    lastCurves = curves;
    const [transform, invert] = scaleBox.checked ? [Math.log10, (value) => 10 ** value] : [Number, Number];
    const hasBand = rangeBox.checked;
    const points = curves.flatMap((curve) => curve.points);
    const values = points.flatMap(([, values]) => values?.slice(0, hasBand ? 3 : 1) ?? []).map(transform);
    const magnitudes = points.flatMap(([, values]) => values ?? []).map((value) => Math.abs(transform(value)));
    const minSpan = MIN_RELATIVE_SPAN * Math.max(findRange(magnitudes.filter(Number.isFinite))[1], Number(scaleBox.checked));
    const [low, high] = widenRange(findRange(values.filter(Number.isFinite)), minSpan);
    const [firstStep, lastStep] = findRange(points.map(([step]) => step));
    const scale = (value, start, end) => (end > start ? (value - start) / (end - start) : 0.5);
    const formatPoint = (index) => ([step, values]) => {
      const value = transform(values[index]);
      return `${WIDTH * scale(step, firstStep, lastStep)},${HEIGHT * (1 - scale(Number.isFinite(value) ? value : low, low, high))}`;
    };
    const fractions = Array.from({ length: TICK_COUNT + 1 }, (_, index) => index / TICK_COUNT);
    const grid = createSvg("path", { class: "grid", d: fractions.map((it) => `M0,${HEIGHT * it}H${WIDTH}`).join("") });
    const paths = curves.flatMap(({ runIndex, points, non_finite_steps }) => {
      const parts = splitAtGaps(points, ([, values]) => (values && Number.isFinite(transform(values[0])) ? values : null));
      const line = parts.map((part) => `M${part.map(formatPoint(0)).join("L")}h0`);
      const band = parts.map((part) => `M${[...part.map(formatPoint(1)), ...part.toReversed().map(formatPoint(2))].join("L")}Z`);
      const createPath = (name, parts) => createSvg("path", { class: `${name} ${getColorClass(runIndex)}`, d: parts.join("") });
      const marks = non_finite_steps.map((step) => `M${WIDTH * scale(step, firstStep, lastStep)},${HEIGHT}v${-MARK_HEIGHT}`);
      return [createPath("band", hasBand ? band : []), createPath("curve", line), createPath("marks", marks)];
    });
    svg.replaceChildren(grid, ...paths);
    const tickTexts = formatTicks(fractions.map((it) => invert(high - it * (high - low))));
    ticks.replaceChildren(...tickTexts.map((text) => createElement("span", "", text)));
    const labels = [`step ${formatCount(firstStep)}`, describePoints(curves), formatCount(lastStep)];
    axis.replaceChildren(...labels.map((text) => createElement("span", "", text)));
    legend.replaceChildren(...curves.map(createLegendEntry));
  };
  heading.addEventListener("change", () => render(lastCurves));
  return { element, render };
}

function describePoints(curves) {
  const stepCount = Math.max(...curves.map((curve) => curve.steps_per_point));
  const steps = stepCount > 1 ? ` and of up to ${formatCount(stepCount)} steps` : "";
  const hasMarks = curves.some((curve) => curve.non_finite_steps.length > 0);
  return `mean of the actors${steps}${hasMarks ? "; a mark for values that are not finite" : ""}`;
}

function createLegendEntry({ name, runIndex, points }) {
  const [step, values] = points.at(-1);
  const value = createElement("b", "", values ? formatValue(values[0]) : "not finite");
  return createElement("li", getColorClass(runIndex), `${name} `, value, createElement("span", "muted", ` at step ${formatCount(step)}`));
}

const getColorClass = (runIndex) => `color-${runIndex % COLOR_COUNT}`;

const findRange = (values) =>
  values.length > 0 ? values.reduce(([low, high], it) => [Math.min(low, it), Math.max(high, it)], [Infinity, -Infinity]) : [0, 0];

/** A range below `minSpan` counts as one value, which gets an axis of a tenth of its size around it. */
function widenRange([low, high], minSpan) {
  const margin = Math.max(Math.abs(low) / 20, minSpan * 1e3) || 1;
  return high - low > minSpan ? [low, high] : [low - margin, low + margin];
}

/** Uses as many digits as tell the `values` apart. */
function formatTicks(values, digitCount = MIN_DIGIT_COUNT) {
  const texts = values.map((value) => formatValue(value, digitCount));
  return new Set(texts).size < new Set(values).size ? formatTicks(values, digitCount + 1) : texts;
}

function formatValue(value, digitCount = MIN_DIGIT_COUNT) {
  const magnitude = Math.abs(value);
  const isExponential = value !== 0 && (magnitude < 1e-3 || magnitude >= 1e6);
  return isExponential ? value.toExponential(digitCount - 2) : String(Number(value.toPrecision(digitCount)));
}
