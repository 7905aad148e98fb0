// Lists what is raised.

import { actionsFor } from "./alarm-actions.js";
import { empty, html, render, table } from "./dom.js";
import { clock, day } from "./format.js";
import { partsOf } from "./raised.js";
import { queryLink } from "./routes.js";
import { SteadyList } from "./steady-list.js";
import { cell } from "./values.js";

const MOST_STOPPED = 5;
const COLUMNS = [{ title: "Alarm" }, { title: "Key" }, { title: "Raised", number: true }];

const lists = new Map();

/** Lists these entries of `alarms.raised`, and then the note. A brief list leaves out what the alarms report. */
export function drawAlarms(parent, alarms, wanted, { brief, note }) {
  if (!lists.has(parent)) {
    lists.set(parent, new SteadyList(parent));
  }
  const entries = brief ? wanted : lists.get(parent).arrange(wanted, (id) => alarms.raised.entry(id));
  const stopped = [...alarms.raised.stopped].slice(0, MOST_STOPPED);
  const lost = [...alarms.raised.lost].slice(0, MOST_STOPPED);
  const columns = brief
    ? COLUMNS
    : [...COLUMNS, { title: "Since", number: true }, { title: "Report" }, { title: "Handling" }];
  const rows = entries.map((entry) => cellsOf(entry, alarms.typesOf(entry.alarm)).slice(0, columns.length));
  const noneBecause = !alarms.isKnown || alarms.doubt ? "Not known yet." : "Nothing is raised.";
  render(
    parent,
    html(
      "div",
      {},
      alarms.doubt && html("p", { class: "notice" }, `STALE: ${alarms.doubt}`),
      stopped.map(([name, why]) => html("p", { class: "notice" }, `${name} has stopped: ${why}`)),
      lost.map((name) =>
        html("p", { class: "notice" }, `${name} may have missed a change: records were lost or made late.`),
      ),
    ),
    html(
      "div",
      { class: alarms.doubt && "outdated" },
      rows.length > 0 &&
        table(
          columns,
          rows,
          entries.map(({ id }) => id),
        ),
      note ? empty(note) : rows.length === 0 && empty(noneBecause),
    ),
  );
}

function cellsOf(entry, types) {
  const { alarm, row, gap } = entry;
  const { keys, report } = partsOf(row);
  const pairs = (columns) =>
    columns.map(([name, value], index) => [
      index > 0 && ", ",
      `${name} `,
      html("span", { class: "exact" }, cell(value, types.get(name))),
    ]);
  return [
    [html("span", { class: "bad", "aria-hidden": "true" }, "▲ "), queryLink(alarm)],
    [keys.length > 0 ? pairs(keys) : "all", gap && [" ", html("span", { class: "tag" }, "gap")]],
    when(row.at),
    when(row.since),
    pairs(report),
    actionsFor(entry, Date.now()),
  ];
}

const when = (ms) => (day(ms) === day(Date.now()) ? clock(ms) : `${day(ms)} ${clock(ms)}`);
