// Formatting and DOM helpers. Text enters the page only as text nodes, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Leaves equal text alone, so that a selection survives an update. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** Gives `parent` exactly `count` children, reusing those that it has, and returns them. */
export function resizeChildren(parent, tag, count) {
  const children = [...parent.children];
  children.splice(count).forEach((child) => child.remove());
  while (children.length < count) children.push(parent.appendChild(document.createElement(tag)));
  return children;
}

/**
 * Fills `table` in place. A column is `{title, getValue, format, getClass}`; one with `format` is
 * numeric. `emptyText` is shown if there are no `records`.
 */
export function renderTable(table, columns, records, emptyText) {
  if (!table.tHead) {
    const buildCell = ({ title, format }) => createElement("th", format ? "number" : "", title);
    table.createTHead().append(createElement("tr", "", ...columns.map(buildCell)));
    table.createTBody();
  }
  setText(table.createCaption(), records.length === 0 ? emptyText : "");
  resizeChildren(table.tBodies[0], "tr", records.length).forEach((row, rowIndex) => {
    resizeChildren(row, "td", columns.length).forEach((cell, columnIndex) => {
      const { getValue, format, getClass } = columns[columnIndex];
      const record = records[rowIndex];
      cell.className = `${format ? "number" : ""} ${getClass?.(record) ?? ""}`;
      setText(cell, formatOptional(getValue(record), format ?? String));
    });
  });
}

export const formatOptional = (value, format) => (value == null ? "–" : format(value));

export const formatCount = (count) => count.toLocaleString("en-US");

export const formatPercent = (share) => `${Math.round(100 * share)}%`;

export const formatNumber = (value) => formatScaled(value, 1000, ["", " k", " M", " G", " T"]);

export const formatBytes = (count) => formatScaled(count, 1024, [" B", " KiB", " MiB", " GiB", " TiB"]);

export function formatSeconds(seconds) {
  if (seconds === 0) return "0 s";
  return seconds < 1 ? `${roundToThreeDigits(seconds * 1000)} ms` : `${roundToThreeDigits(seconds)} s`;
}

export function formatAge(milliseconds) {
  const seconds = Math.max(0, Math.floor(milliseconds / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", {
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  timeZoneName: "short",
});

/** Shows an RFC 3339 time in the browser's time zone. */
export const formatTime = (text) => TIME_FORMAT.format(new Date(text));

function formatScaled(value, base, units) {
  let index = 0;
  for (; value >= base && index < units.length - 1; index += 1) value /= base;
  return roundToThreeDigits(value) + units[index];
}

const roundToThreeDigits = (value) => Number(value.toFixed(value < 10 ? 2 : value < 100 ? 1 : 0));
