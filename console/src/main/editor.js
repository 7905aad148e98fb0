// The SQL page. An error is marked where it is, with its message by that line.

import { Refusal, sql } from "./api.js";
import { byId, empty, html, render, table } from "./dom.js";
import { counted, instant, whole } from "./format.js";
import { queryLink } from "./routes.js";
import { placeOf } from "./sql-text.js";
import { cell, isNumeric } from "./values.js";

const MOST_ROWS = 1000;
const MOST_ANSWERS = 100;
const GAP = 16;
const NEAR = 300;
const NO_ANSWER = "The node did not answer, so these statements may or may not have been applied.";

/** The text outlasts a reload, in this tab only. Storage has a quota, so a long text does not. */
const STORED_AS = "millrace-statements";
const LONGEST_KEPT = 500_000;

let isRunning = false;

export function setUpEditor() {
  byId("statements").value = sessionStorage.getItem(STORED_AS) ?? "";
  byId("statements").addEventListener("input", ({ target }) => {
    keep(target.value);
    mark(null);
  });
  byId("statements").addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      run();
    }
  });
  byId("run").addEventListener("click", run);
  mark(null);
}

const keep = (text) => sessionStorage.setItem(STORED_AS, text.length <= LONGEST_KEPT ? text : "");

async function run() {
  if (isRunning) {
    return;
  }
  const statements = byId("statements").value;
  isRunning = true;
  mark(null);
  render(byId("sql-state"), "Running");
  byId("answers").hidden = true;
  try {
    const results = await sql(statements);
    render(byId("sql-state"), `Ran ${counted(results.length, "statement")} at ${instant(Date.now())}`);
    render(byId("answers"), results.slice(0, MOST_ANSWERS).map(answer), cutShort(results, MOST_ANSWERS, "answers"));
    byId("answers").hidden = results.length === 0;
  } catch (error) {
    render(byId("sql-state"));
    const isUnchanged = byId("statements").value === statements;
    const message = error instanceof Refusal ? error.message : NO_ANSWER;
    mark(message, isUnchanged ? placeOf(message, statements) : null);
  } finally {
    isRunning = false;
  }
}

/** With no place, the message goes by the last line. */
function mark(message, place) {
  const input = byId("statements");
  const lines = input.value.split("\n");
  const marked = (text, { from, to }) => [
    text.slice(0, from),
    html("mark", {}, text.slice(from, to) || " "),
    text.slice(to),
  ];
  render(
    byId("editor-mirror"),
    lines.map((text, line) => html("div", {}, line === place?.line ? marked(text, place) : text)),
  );
  render(byId("sql-error"), message);
  input.ariaInvalid = message ? "true" : null;
  if (message) {
    putMessageBy(byId("editor-mirror").children[place?.line ?? lines.length - 1]);
  }
  if (place) {
    input.focus({ preventScroll: true });
    input.setSelectionRange(place.offset, place.offset);
  }
}

/** Beside the line if there is room, or under the last if that is near, so that it hides no text. Otherwise under the line. */
function putMessageBy(line) {
  const message = byId("sql-error");
  const text = new Range();
  text.selectNodeContents(line);
  const textWidth = text.getBoundingClientRect().width + GAP;
  message.style.marginLeft = "0";
  const fits = textWidth + message.offsetWidth <= line.offsetWidth;
  message.style.marginLeft = fits ? `${textWidth}px` : "0";
  const last = line.parentElement.lastElementChild;
  const above = last.offsetTop - line.offsetTop < NEAR ? last : line;
  message.style.top = `${fits ? line.offsetTop : above.offsetTop + above.offsetHeight}px`;
  message.scrollIntoView({ block: "nearest" });
}

const cutShort = (items, most, what) =>
  items.length > most && empty(`The first ${whole(most)} of ${whole(items.length)} ${what}.`);

function answer(result) {
  const notice = result.notice && html("p", { class: "warn" }, result.notice);
  if (result.columns) {
    const columns = result.columns.map((title, index) => ({ title, number: isNumeric(result.types[index]) }));
    const rows = result.rows
      .slice(0, MOST_ROWS)
      .map((row) => row.map((value, index) => cell(value, result.types[index])));
    return html("div", {}, notice, table(columns, rows), cutShort(result.rows, MOST_ROWS, "rows"));
  }
  return html("div", {}, html("p", {}, outcome(result)), notice);
}

function outcome({ name, kind, starts_at: startsAt, ends_at: endsAt, dropped_queries: dropped }) {
  const subject = html("bdi", {}, name);
  if (startsAt !== undefined) {
    return kind === "table"
      ? [subject, ` changes at ${instant(startsAt)}.`]
      : [queryLink(name), ` sees records from ${instant(startsAt)}.`];
  }
  if (endsAt !== undefined) {
    return [subject, ` ended at ${instant(endsAt)}.`];
  }
  return [subject, dropped ? ` is dropped, with ${counted(dropped.length, "query", "queries")}.` : ": done."];
}
