// Lists what is raised.

import { actionsFor } from "./alarm-actions.js";
import { empty, html, render, table } from "./dom.js";
import { clock, counted, day } from "./format.js";
import { spanAndReason } from "./notices.js";
import { partsOf } from "./raised.js";
import { queryLink } from "./routes.js";
import { SteadyList } from "./steady-list.js";
import { pairs } from "./values.js";

const MOST_STOPPED = 5;
const COLUMNS = [{ title: "Alarm" }, { title: "Key" }, { title: "Raised", number: true }];

const lists = new Map();

/** For each list, what dismisses the warnings that it last drew. */
const dismissals = new Map();

/** Lists these entries of `alarms.raised`, and then the note. A brief list leaves out what the alarms report. The page of the alarm that `own` names shows its notices elsewhere. */
export function drawAlarms(parent, alarms, wanted, { brief, note, own }) {
  if (!lists.has(parent)) {
    lists.set(parent, new SteadyList(parent));
    parent.addEventListener("click", ({ target }) => target.matches(".dismiss") && dismissals.get(parent)());
  }
  const notices = own ? [] : alarms.notices.recent;
  const lost = alarms.raised.lost;
  dismissals.set(parent, () => {
    alarms.notices.dismiss(notices);
    alarms.raised.dismiss([...lost, ...notices.map(({ name }) => name)]);
  });
  const entries = brief ? wanted : lists.get(parent).arrange(wanted, (id) => alarms.raised.entry(id));
  const stopped = [...alarms.raised.stopped].slice(0, MOST_STOPPED);
  const columns = brief
    ? COLUMNS
    : [...COLUMNS, { title: "Since", number: true }, { title: "Report" }, { title: "Handling" }];
  const rows = entries.map((entry) => cellsOf(entry, alarms).slice(0, columns.length));
  const behind = alarms.roster.catchingUp.filter((name) => !own || name === own);
  const nothing = behind.length > 0 ? "No other alarm has raised a key." : "Nothing is raised.";
  const noneBecause = !alarms.isKnown || alarms.doubt || behind.includes(own) ? "Not known yet." : nothing;
  render(
    parent,
    html(
      "div",
      {},
      alarms.doubt && html("p", { class: "notice" }, `STALE: ${alarms.doubt}`),
      behind
        .slice(0, MOST_STOPPED)
        .map((name) => html("p", { class: "warn" }, `${name} is catching up, so its keys are not listed yet.`)),
      behind.length > MOST_STOPPED &&
        html("p", { class: "warn" }, `Nor are those of ${counted(behind.length - MOST_STOPPED, "other alarm")}.`),
      stopped.map(([name, why]) => html("p", { class: "notice" }, `${name} has stopped: ${why}`)),
      lost
        .slice(0, MOST_STOPPED)
        .map((name) =>
          html("p", { class: "notice" }, `${name} may have missed a change: records were lost or made late.`),
        ),
      lost.length > MOST_STOPPED &&
        html("p", { class: "notice" }, `So may ${counted(lost.length - MOST_STOPPED, "other alarm")}.`),
      shortfalls(notices),
      lost.length + notices.length > 0 &&
        html("button", { class: "dismiss", "data-key": "dismiss" }, "Dismiss these warnings"),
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

function shortfalls(notices) {
  const more = new Set(notices.slice(MOST_STOPPED).map(({ name }) => name)).size;
  return [
    notices
      .slice(0, MOST_STOPPED)
      .map((notice) =>
        html(
          "p",
          { class: "warn" },
          "SHORT: ",
          queryLink(notice.name),
          ` may have missed a change ${spanAndReason(notice)}.`,
        ),
      ),
    more > 0 &&
      html(
        "p",
        { class: "warn" },
        `There are older notices for ${counted(more, "alarm")}. Each one's page has its own.`,
      ),
  ];
}

function cellsOf(entry, alarms) {
  const { alarm, row, gap } = entry;
  const types = alarms.typesOf(alarm);
  const { keys, report } = partsOf(row);
  return [
    [html("span", { class: "bad", "aria-hidden": "true" }, "▲ "), queryLink(alarm)],
    [keys.length > 0 ? pairs(keys, types) : "all", gap && [" ", html("span", { class: "tag" }, "gap")]],
    when(row.at),
    when(row.since),
    pairs(report, types),
    actionsFor(entry, alarms.raised.now()),
  ];
}

const when = (ms) => (day(ms) === day(Date.now()) ? clock(ms) : `${day(ms)} ${clock(ms)}`);
