// Draws values against time.

import { svg } from "./dom.js";
import { clock, day } from "./format.js";

const MARGIN = { left: 62, right: 12, top: 18, bottom: 24 };
const TIME_LABEL_WIDTH = 110;
const TIME_STEPS_S = [1, 5, 10, 15, 30, 60, 300, 900, 3600, 21_600, 86_400, 604_800, 2_592_000, 31_536_000];
const DAY_MS = 86_400_000;

/**
 * A series is `{look, points}`, and a point is `{time, value, isDoubtful}`. Points are joined only if they are at most
 * `joinWithinMs` apart, so that a line never hides a hole. A band is `{from, to, label}`, and `limit` is a promised value.
 */
export function chart({ width, height, from, to, series, joinWithinMs, show, label, include = [], bands = [], limit }) {
  const visible = series.map(({ look, points }) => ({ look, points: points.filter(({ time }) => time >= from) }));
  const ticks = valueTicks([...include, ...visible.flatMap(({ points }) => points.map(({ value }) => value))]);
  const [left, right, top, bottom] = [MARGIN.left, width - MARGIN.right, MARGIN.top, height - MARGIN.bottom];
  const x = scale(from, to, left, right);
  const y = scale(ticks[0], ticks.at(-1), bottom, top);
  const across = (value, look) => svg("line", { x1: left, x2: right, y1: y(value), y2: y(value), class: look });
  const text = (atX, atY, anchor, content, look) =>
    svg("text", { x: atX, y: atY, "text-anchor": anchor, class: look }, content);
  const shade = (band, bandX = x(Math.max(from, band.from))) => [
    svg("rect", { x: bandX, y: top, width: Math.max(2, x(band.to) - bandX), height: bottom - top, class: "band" }),
    text(Math.min(bandX, right - 70), top - 5, "start", band.label, "warn strong"),
  ];
  const showTime = to - from > 4 * DAY_MS ? day : clock;
  const times = timeTicks(from, to, (right - left) / TIME_LABEL_WIDTH).filter((time) => x(time) < width - 30);
  return svg(
    "svg",
    { width, height, role: "img", "aria-label": label },
    svg(
      "g",
      {},
      bands.filter((band) => band.to >= from).map((band) => shade(band)),
    ),
    svg(
      "g",
      {},
      ticks.map((tick) => [across(tick, "rule"), text(left - 8, y(tick) + 4, "end", show(tick))]),
    ),
    svg(
      "g",
      {},
      times.map((time) => text(x(time), height - 6, "middle", showTime(time))),
    ),
    limit &&
      svg("g", {}, across(limit, "limit"), text(left + 4, y(limit) - 5, "start", `${show(limit)} promised`, "warn")),
    visible.map(({ look, points }) => svg("g", { class: look }, trace(points, joinWithinMs, x, y))),
  );
}

const scale = (low, high, start, end) => (value) =>
  Math.round(10 * (start + ((value - low) / (high - low)) * (end - start))) / 10;

function trace(points, joinWithinMs, x, y) {
  const joins = (index) => joinWithinMs > 0 && points[index]?.time - points[index - 1]?.time <= joinWithinMs;
  const place = ({ time, value }) => `${x(time)} ${y(value)}`;
  const line = points.map((point, index) => `${joins(index) ? "L" : "M"}${place(point)}`);
  const lone = points.filter((_, index) => !joins(index) && !joins(index + 1));
  return [
    svg("path", { d: line.join(""), class: "trace" }),
    svg("path", { d: lone.map((point) => `M${place(point)}h0`).join(""), class: "trace dots" }),
    points
      .filter((point) => point.isDoubtful)
      .map(({ time, value }) => svg("circle", { cx: x(time), cy: y(value), r: 3, class: "hollow" })),
  ];
}

/** A few round numbers that span the values. */
export function valueTicks(values) {
  const low = values.reduce((one, other) => Math.min(one, other), values[0] ?? 0);
  const high = values.reduce((one, other) => Math.max(one, other), low);
  const size = Math.max(Math.abs(low), Math.abs(high));
  const rough = (high - low > size * 1e-9 ? high / 4 - low / 4 : size / 40) || 0.25;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough * 0.999);
  const first = Math.floor(low / step);
  const count = Math.max(2, Math.ceil(high / step) - first + 1);
  return Array.from({ length: count }, (_, index) => Number(((first + index) * step).toPrecision(12)));
}

function timeTicks(from, to, most) {
  const stepMs = 1000 * (TIME_STEPS_S.find((step) => (to - from) / step / 1000 <= most) ?? TIME_STEPS_S.at(-1));
  const first = Math.ceil(from / stepMs);
  return Array.from({ length: Math.floor(to / stepMs) - first + 1 }, (_, index) => (first + index) * stepMs);
}
