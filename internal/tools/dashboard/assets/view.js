// Elements, charts and number formats. A string is only ever appended as a text node.

const maxRowCount = 200;
const chart = { height: 150, left: 58, rightMargin: 20, top: 12, bottom: 124 };

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) => fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const createText = (className, text) => createElement("span", { class: className }, text);
export const createBadge = (className, text) => createText(`badge ${className}`, text);
// key must be unique in the link's section, which keeps the keyboard's focus by it.
export const createStudyLink = (name, key = name) => createElement("a", { href: `?${new URLSearchParams({ study: name })}`, "data-key": key }, name);
export const createNotice = (text) => createElement("p", { class: "empty" }, text);

// Each column is [heading, function from a row to the cell's content, optional class]. A narrow screen shows each
// cell under its data-label.
export function createTable(rows, columns, createHeading = createPlainHeading) {
  const createCell = (row, [heading, getContent, className = ""]) =>
    createElement("td", { class: className, "data-label": heading }, ...[getContent(row)].flat());
  const createRow = (row) => createElement("tr", {}, ...columns.map((column) => createCell(row, column)));
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...columns.map(createHeading))),
    createElement("tbody", {}, ...rows.map(createRow)));
}

// createLimitedTable bounds the cost of a redraw. advice says how to see the omitted rows.
export function createLimitedTable(rows, advice, columns, createHeading) {
  const table = createTable(rows.slice(0, maxRowCount), columns, createHeading);
  return rows.length <= maxRowCount ? [table] : [table, createNotice(`${formatCount(rows.length - maxRowCount)} more. ${advice}`)];
}

const createPlainHeading = ([heading, , className = ""]) => createElement("th", { class: className }, heading);

const countFormat = new Intl.NumberFormat("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const decimalFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const clockFormat = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const dateFormat = new Intl.DateTimeFormat("en", { month: "short", day: "numeric" });

export const formatCount = (count) => countFormat.format(count);
export const formatCompact = (count) => compactFormat.format(count);
export const formatDecimal = (value) => decimalFormat.format(value);
// Rounding to 12 decimals hides the few units that exact arithmetic leaves over.
export const formatShare = (share) => formatDecimal(Number(share.toFixed(12)));
export const formatMs = (ms) => ms < 1000 ? `${Math.round(ms)} ms` : `${Number((ms / 1000).toPrecision(3))} s`;

export function formatTime(unixMs) {
  const date = dateFormat.format(unixMs);
  return (date === dateFormat.format(Date.now()) ? "" : `${date} `) + clockFormat.format(unixMs);
}

export function formatDuration(seconds) {
  const [unit, unitSeconds] = [["years", 31557600], ["days", 86400], ["hours", 3600], ["min", 60]].find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return seconds === 0 ? "now" : `${formatCount(Number((seconds / unitSeconds).toPrecision(2)))} ${unit}`;
}

// findAxisRange returns round values that contain the given ones, and whose midpoint is round too.
function findAxisRange(minValue, maxValue) {
  const span = maxValue - minValue || Math.abs(maxValue) || 2, magnitude = 10 ** Math.floor(Math.log10(span / 2));
  const bottomValue = Math.floor(minValue / magnitude) * magnitude;
  return [bottomValue, [2, 4, 6, 8, 10, 20, 40].map((factor) => bottomValue + factor * magnitude).find((value) => value >= maxValue)];
}

// createChart draws the axes. drawMarks gets the functions from a fraction of the width to x, and from a value to y.
function createChart(width, description, [minValue, maxValue], formatValue, xLabels, drawMarks) {
  const [bottomValue, topValue] = findAxisRange(minValue, maxValue);
  const getX = (fraction) => chart.left + fraction * (width - chart.rightMargin - chart.left);
  const getY = (value) => chart.bottom - (value - bottomValue) / (topValue - bottomValue) * (chart.bottom - chart.top);
  const getAnchor = (index) => index === 0 ? "start" : index === xLabels.length - 1 ? "end" : "middle";
  return createShape("svg", { viewBox: `0 0 ${width} ${chart.height}`, role: "img", "aria-label": description },
    ...[bottomValue, (bottomValue + topValue) / 2, topValue].flatMap((value) => [
      createShape("line", { x1: chart.left, x2: getX(1), y1: getY(value), y2: getY(value) }),
      createShape("text", { x: chart.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value))]),
    ...xLabels.map((label, index) => createShape("text", { x: getX(index / (xLabels.length - 1)), y: chart.bottom + 17, "text-anchor": getAnchor(index) }, label)),
    ...drawMarks(getX, getY));
}

export function createOverheadChart(points, width) {
  const startMs = points[0].time_unix_ms, spanMs = Math.max(points.at(-1).time_unix_ms - startMs, 1);
  const fractions = width < 560 ? [0, 0.5, 1] : [0, 0.25, 0.5, 0.75, 1];
  const xLabels = fractions.map((fraction) => formatTime(startMs + fraction * spanMs));
  const maxMs = Math.max(...points.map((point) => point.p99_ms));
  return createChart(width, "Overhead over time", [0, Math.max(maxMs, 2)], formatMs, xLabels, (getX, getY) =>
    [["p99_ms", "active"], ["median_ms", "good"]].flatMap(([key, className]) => {
      const coordinates = points.map((point) => [getX((point.time_unix_ms - startMs) / spanMs), getY(point[key])]);
      const [cx, cy] = coordinates.at(-1);
      return [createShape("polyline", { class: className, points: coordinates.join(" ") }), createShape("circle", { class: className, cx, cy, r: 3 })];
    }));
}

// createSeriesChart draws a metric by round, with a band for its intervals.
export function createSeriesChart(points, width, description, formatValue, isZeroBased) {
  const values = points.flatMap(({ value, lower, upper }) => [value, lower ?? value, upper ?? value]);
  const firstRound = points[0].round, lastRound = points.at(-1).round;
  const range = [isZeroBased ? 0 : Math.min(...values), Math.max(...values)];
  const xLabels = [`Round ${formatCount(firstRound)}`, lastRound > firstRound ? formatCount(lastRound) : ""];
  return createChart(width, description, range, formatValue, xLabels, (getX, getY) => {
    const getRoundX = ({ round }) => getX((round - firstRound) / Math.max(lastRound - firstRound, 1));
    const bounded = points.filter(({ lower }) => lower !== undefined);
    const band = [
      ...bounded.map((point) => [getRoundX(point), getY(point.upper)]),
      ...bounded.toReversed().map((point) => [getRoundX(point), getY(point.lower)]),
    ];
    return [
      createShape("polygon", { class: "active", points: band.join(" ") }),
      createShape("polyline", { class: "active", points: points.map((point) => [getRoundX(point), getY(point.value)]).join(" ") }),
      ...points.slice(points.length > 40 ? -1 : 0).map((point) => createShape("circle", { class: "active", cx: getRoundX(point), cy: getY(point.value), r: 3 },
        createShape("title", {}, `Round ${formatCount(point.round)}: ${formatValue(point.value)}`))),
    ];
  });
}

// createShareBar draws each [class, share] as a fraction of totalShare.
export function createShareBar(parts, totalShare) {
  let x = 0;
  return createShape("svg", { class: "bar", viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true },
    ...parts.map(([className, share]) => {
      const width = totalShare > 0 ? share / totalShare : 0;
      x += width;
      return createShape("rect", { class: className, x: x - width, width, height: 1 });
    }));
}

// createHistogram draws two bins in each bar.
export function createHistogram(binCounts, width) {
  const counts = Array.from({ length: binCounts.length / 2 }, (_, index) => binCounts[2 * index] + binCounts[2 * index + 1]);
  const barPercent = 100 / counts.length;
  const maxCount = Math.max(...counts), xLabels = ["0% left", "25%", "50%", "75%", "100%"];
  return createChart(width, "Patients by remaining allowance", [0, Math.max(maxCount, 2)], formatCompact, xLabels, (getX, getY) =>
    counts.map((count, index) => {
      const height = count && Math.max(chart.bottom - getY(count), 1.5);
      return createShape("rect", { class: index * barPercent < 10 ? "warning" : "good", x: getX(index / counts.length), width: getX(1 / counts.length) - getX(0) - 2, y: chart.bottom - height, height },
        createShape("title", {}, `${formatCount(count)} patients have ${index * barPercent}% to ${(index + 1) * barPercent}% left`));
    }));
}
