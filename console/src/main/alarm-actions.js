// The buttons with which an operator works a raised key.

import { explain, sql } from "./api.js";
import { describe } from "./definition.js";
import { byId, html, render } from "./dom.js";
import { instant } from "./format.js";
import { partsOf } from "./raised.js";
import { literal, quoteName } from "./sql-text.js";

/** A hand moves the pointer this far as it presses. */
const TREMOR_PIXELS = 6;

const tag = (text) => html("span", { class: "tag" }, text);

/** Each button is keyed by all that it does, so a redraw never gives it another meaning. */
export function actionsFor({ id, alarm, row, shelvedUntil, isGone }, now) {
  const where = conditionOn(partsOf(row).keys);
  const button = (title, verb, rest = "") =>
    html(
      "button",
      { "data-key": `${title} ${id}`, "data-alarm": alarm, "data-verb": verb, "data-rest": `WHERE ${where} ${rest}` },
      title,
    );
  const buttons = [
    row._acknowledged_at ? tag("acknowledged") : button("Acknowledge", "ACKNOWLEDGE"),
    shelvedUntil > now
      ? [tag(`shelved until ${instant(shelvedUntil)}`), button("Unshelve", "SHELVE", "FOR 0 SECONDS")]
      : button("Shelve 1 h", "SHELVE", "FOR 1 HOUR"),
    button("Clear", "CLEAR"),
  ];
  return html("span", { class: "controls" }, isGone ? tag("no longer raised") : buttons);
}

export function setUpActions() {
  /** What the pointer was last moved onto. A button that came under a resting pointer was not chosen. */
  let aimedAt = null;
  let aimedFrom = null;
  addEventListener("pointermove", ({ target, x, y }) => {
    const key = target.dataset?.key;
    if (key === aimedAt || !aimedFrom || Math.hypot(x - aimedFrom.x, y - aimedFrom.y) > TREMOR_PIXELS) {
      [aimedAt, aimedFrom] = [key, { x, y }];
    }
  });
  addEventListener("hashchange", () => render(byId("action-error")));
  addEventListener("click", ({ target, pointerType, detail }) => {
    if (!target.dataset?.verb || detail > 1) {
      return;
    }
    if (pointerType === "mouse" && detail > 0 && aimedAt !== target.dataset.key) {
      render(byId("action-error"), "Nothing was done, since the list moved under the pointer. Choose again.");
      aimedAt = target.dataset.key;
    } else {
      act({ ...target.dataset });
    }
  });
}

async function act({ alarm, verb, rest }) {
  render(byId("action-error"));
  try {
    await sql(`${verb} ALARM ${(await describe(alarm)).quoted} ${rest}`);
  } catch (error) {
    render(byId("action-error"), `${verb} ALARM ${alarm} ${rest.trim()} failed: ${explain(error)}`);
  }
}

function conditionOn(keys) {
  const isShared = (name) => keys.filter(([other]) => other.toLowerCase() === name.toLowerCase()).length > 1;
  const conditions = keys.map(([name, value]) => {
    const column = quoteName(isShared(name) ? name : name.toLowerCase());
    return value === null ? `${column} IS NULL` : `${column} = ${literal(value)}`;
  });
  return conditions.join(" AND ") || "TRUE";
}
