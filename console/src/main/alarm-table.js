// Lists what is raised.

import { empty, html, render, table } from "./dom.js";
import { clock, counted, day, whole } from "./format.js";
import { partsOf } from "./raised.js";
import { queryLink } from "./routes.js";
import { text } from "./values.js";

const MOST_STOPPED = 5;
const COLUMNS = [{ title: "Alarm" }, { title: "Key" }, { title: "Raised", number: true }];

/** A brief list leaves out what the alarms report. */
export function drawAlarms(parent, alarms, { most, brief }) {
  const entries = alarms.raised.newest(most);
  const stopped = [...alarms.raised.stopped].slice(0, MOST_STOPPED);
  const lost = [...alarms.raised.lost].slice(0, MOST_STOPPED);
  const columns = brief ? COLUMNS : [...COLUMNS, { title: "Since", number: true }, { title: "Report" }];
  const rows = entries.map((entry) => cellsOf(entry).slice(0, columns.length));
  render(
    parent,
    html(
      "div",
      {},
      alarms.doubt && html("p", { class: "notice" }, `STALE: ${alarms.doubt}`),
      stopped.map(([name, why]) => html("p", { class: "notice" }, `${name} has stopped: ${why}`)),
      lost.map((name) => html("p", { class: "notice" }, `${name} may have missed a change: records were lost.`)),
    ),
    html(
      "div",
      { class: alarms.doubt && "outdated" },
      rows.length > 0 && table(columns, rows),
      alarms.count === 0 && empty(alarms.isKnown && !alarms.doubt ? "Nothing is raised." : "Not known yet."),
      alarms.count > rows.length &&
        empty(`The newest ${whole(rows.length)} of ${counted(alarms.count, "raised key")}.`),
    ),
  );
}

function cellsOf({ alarm, row, gap }) {
  const { keys, report } = partsOf(row);
  return [
    [html("span", { class: "bad", "aria-hidden": "true" }, "▲ "), queryLink(alarm)],
    [pairs(keys) || "all", gap && [" ", html("span", { class: "tag" }, "gap")]],
    when(row.at),
    when(row.since),
    pairs(report),
  ];
}

const pairs = (columns) => columns.map(([name, value]) => `${name} ${text(value)}`).join(", ");

const when = (ms) => (day(ms) === day(Date.now()) ? clock(ms) : `${day(ms)} ${clock(ms)}`);
