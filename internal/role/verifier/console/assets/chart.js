import { populateElement } from "./dom.js";
import { formatTimestamp } from "./time.js";

const width = 570, height = 170, left = 56, right = width - 4, top = 10, bottom = height - 24;
const microsecondsPerDay = 86400e6;

function createShape(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Returns an axis limit of at least value whose half is also a round number. */
function computeAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/** Splits points into the runs in which field has a value. */
function splitSegments(points, field) {
  const segments = [[]];
  for (const point of points) {
    if (point[field] === undefined) {
      segments.push([]);
    } else {
      segments.at(-1).push(point);
    }
  }
  return segments.filter((segment) => segment.length > 0);
}

/** Plots each of fields against point.time, between the timestamps start and end. */
export function createChart({ label, points, fields, legend, start, end, formatValue, emptyText }) {
  const visiblePoints = points.filter((point) => point.time >= start);
  const maximum = Math.max(0, ...visiblePoints.flatMap((point) => fields.map((field) => point[field] ?? 0)));
  const limit = computeAxisLimit(maximum || 1);
  const computeX = (time) => left + (right - left) * (time - start) / (end - start);
  const computeY = (value) => bottom - (bottom - top) * value / limit;
  const formatTick = (time) => end - start >= microsecondsPerDay ? formatTimestamp(time).slice(0, 16) : formatTimestamp(time).slice(11, 19);

  function createSegment(segment, field) {
    const coordinates = segment.map((point) => `${computeX(point.time)},${computeY(point[field])}`).join(" ");
    return [
      createShape("path", { class: "area", d: `M${computeX(segment[0].time)},${bottom} ${coordinates} V${bottom}Z` }),
      createShape("path", { class: "line", d: `M${coordinates} h${segment.length === 1 ? 3 : 0}` }),
    ];
  }

  function createHoverArea(point, index) {
    const x = computeX(visiblePoints[index - 1]?.time ?? start);
    const values = fields.map((field, fieldIndex) => `${legend[fieldIndex]}: ${point[field] === undefined ? "no data" : formatValue(point[field])}`);
    return createShape("rect", { x, y: top, width: computeX(point.time) - x, height: bottom - top },
      createShape("title", {}, [formatTick(point.time), ...values].join("\n")));
  }

  return createShape("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `${label}, maximum ${formatValue(maximum)}` },
    [0, limit / 2, limit].map((value) => [
      createShape("line", { x1: left, x2: right, y1: computeY(value), y2: computeY(value) }),
      maximum > 0 && createShape("text", { x: left - 8, y: computeY(value) + 4, "text-anchor": "end" }, formatValue(value)),
    ]),
    [[start, "start"], [(start + end) / 2, "middle"], [end, "end"]].map(([time, anchor]) =>
      createShape("text", { x: computeX(time), y: height - 5, "text-anchor": anchor }, formatTick(time))),
    maximum === 0
      ? createShape("text", { x: (left + right) / 2, y: computeY(0.7 * limit), "text-anchor": "middle" }, emptyText)
      : fields.map((field, index) =>
        createShape("g", { class: `series-${index}` }, splitSegments(visiblePoints, field).map((segment) => createSegment(segment, field)))),
    visiblePoints.map(createHoverArea));
}
