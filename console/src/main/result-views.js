// Shows a query's windows as a chart or a table. In both, a partial window or one with a gap is plainly marked.

import { chart } from "./chart.js";
import { empty, html, table } from "./dom.js";
import { instant, tick, whole } from "./format.js";
import { namesOf } from "./json.js";
import { MOST_SERIES } from "./result-controls.js";
import { cell, identity, isNumeric, text } from "./values.js";

const CHART_HEIGHT = 338;
const MEANINGS = { partial: "the window began before the query did", gap: "its values may be too low or too high" };

const marksOf = (window) => Object.keys(MEANINGS).filter((mark) => window[mark]);

const tag = (mark) => html("span", { class: "tag", title: MEANINGS[mark] }, mark);

/** The newest window comes first, and whole. */
export function resultTable({ windows, newest }, described, pager) {
  const columns = namesOf(newest.rows[0]).map((name) => described.find((column) => column.name === name) ?? { name });
  const all = windows
    .with(-1, newest)
    .toReversed()
    .flatMap((window) => window.rows.map((row) => ({ window, row })));
  const rows = pager.take(all).map(({ window, row }) => {
    const cut =
      window.rowCount > window.rows.length && ` first ${window.rows.length} of ${whole(window.rowCount)} rows`;
    const cells = columns.map(({ name, type }) => cell(row[name], type));
    return [instant(window.window_end), [marksOf(window).map(tag), cut], ...cells];
  });
  const heads = columns.map(({ name, type }) => ({ title: name, number: isNumeric(type) }));
  return table([{ title: "Window end" }, { title: "Note" }, ...heads], rows);
}

/** Draws one column, with a line for each of the first few groups. `keys` are the columns that tell groups apart. A quiet query's chart ends at its last window. */
export function resultChart({ windows, newest, through, spanMs, slideMs }, { value, keys, width }) {
  const to = newest.window_end < through - spanMs ? newest.window_end : through;
  const from = to - spanMs;
  const shown = windows.filter((window) => window.window_end >= from);
  const { series, hasMore } = seriesOf(shown, value, keys);
  const marks = [...new Set(shown.flatMap(marksOf))];
  if (series.length === 0) {
    return empty(`No recent window has a value for ${value}.`);
  }
  return [
    chart({
      width,
      height: CHART_HEIGHT,
      from,
      to,
      series,
      joinWithinMs: series.some(hasSeveralInAWindow) ? 0 : slideMs,
      bands: bandsOf(shown, slideMs),
      show: tick,
      label: `${value} over time. The table has the same values.`,
    }),
    html(
      "p",
      { class: "legend" },
      series.map(({ look, title }) => html("bdi", { class: `key ${look}` }, title)),
      (hasMore || shown.some((window) => window.rowCount > window.rows.length)) &&
        html("span", {}, "More rows are not drawn."),
      marks.map((mark) => html("span", {}, tag(mark), ` ${MEANINGS[mark]}`)),
    ),
  ];
}

/** A line through such points would show swings that no group has had. */
const hasSeveralInAWindow = ({ points }) => points.some(({ time }, index) => time === points[index - 1]?.time);

/** The keys are taken from the newest windows, since those are what is happening now. */
function seriesOf(windows, value, keys) {
  const byKey = new Map();
  let hasMore = false;
  for (const window of windows.toReversed()) {
    const isDoubtful = marksOf(window).length > 0;
    for (const row of window.rows.filter((each) => (each[value] ?? null) !== null)) {
      const id = keys.map(({ name }) => identity(row[name])).join();
      if (!byKey.has(id) && byKey.size < MOST_SERIES) {
        const title = keys.map(({ name, type }) => `${name} ${text(row[name], type).slice(0, 40)}`).join(", ") || value;
        byKey.set(id, { title, points: [] });
      }
      byKey.get(id)?.points.push({ time: window.window_end, value: Number(row[value]), isDoubtful });
      hasMore ||= !byKey.has(id);
    }
  }
  const series = [...byKey.values()]
    .sort((one, other) => one.title.localeCompare(other.title, "en", { numeric: true }))
    .map(({ title, points }, index) => ({ look: `series-${index}`, title, points: points.reverse() }));
  return { series, hasMore };
}

/** One band for each run of windows with the same marks. */
function bandsOf(windows, slideMs) {
  const bands = [];
  let previous = "";
  for (const window of windows) {
    const label = marksOf(window).join(", ");
    if (label && label === previous) {
      bands.at(-1).to = window.window_end;
    } else if (label) {
      bands.push({ from: window.window_end - slideMs, to: window.window_end, label });
    }
    previous = label;
  }
  return bands;
}
