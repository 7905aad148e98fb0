// The buttons with which an operator works a raised key.

import { explain, sql } from "./api.js";
import { describe } from "./definition.js";
import { byId, html, render } from "./dom.js";
import { instant } from "./format.js";
import { partsOf } from "./raised.js";
import { quoteName } from "./sql-text.js";

export function actionsFor({ alarm, row, shelvedUntil }, now) {
  const where = partsOf(row).keys.map(conditionOn).join(" AND ") || "TRUE";
  const button = (title, verb, rest = "") =>
    html("button", { "data-alarm": alarm, "data-verb": verb, "data-rest": `WHERE ${where} ${rest}` }, title);
  const tag = (text) => html("span", { class: "tag" }, text);
  return html(
    "span",
    { class: "controls" },
    row._acknowledged_at ? tag("acknowledged") : button("Acknowledge", "ACKNOWLEDGE"),
    shelvedUntil > now
      ? [tag(`shelved until ${instant(shelvedUntil)}`), button("Unshelve", "SHELVE", "FOR 0 SECONDS")]
      : button("Shelve 1 h", "SHELVE", "FOR 1 HOUR"),
    button("Clear", "CLEAR"),
  );
}

export function setUpActions() {
  addEventListener("click", async ({ target }) => {
    const { alarm, verb, rest } = target.dataset ?? {};
    if (verb) {
      render(byId("action-error"));
      try {
        await sql(`${verb} ALARM ${(await describe(alarm)).quoted} ${rest}`);
      } catch (error) {
        render(byId("action-error"), `${verb} failed: ${explain(error)}`);
      }
    }
  });
}

function conditionOn([name, value]) {
  const column = quoteName(name.toLowerCase());
  if (value === null) {
    return `${column} IS NULL`;
  }
  return `${column} = ${typeof value === "string" ? `'${value.replaceAll("'", "''")}'` : value}`;
}
