// The buttons with which an operator works a raised key. Rows move as keys come and go, so each button first asks, naming its key.

import { explain, sql } from "./api.js";
import { describe } from "./definition.js";
import { byId, html, render } from "./dom.js";
import { instant } from "./format.js";
import { partsOf } from "./raised.js";
import { literal, quoteName } from "./sql-text.js";
import { pairs } from "./values.js";

/** A hand moves the pointer this far as it presses. */
const TREMOR_PIXELS = 6;

const SLOW_MS = 1000;

/** By the title of its button. */
const ACTIONS = {
  Acknowledge: { verb: "ACKNOWLEDGE", rest: "" },
  "Shelve 1 h": { verb: "SHELVE", rest: "FOR 1 HOUR" },
  Unshelve: { verb: "SHELVE", rest: "FOR 0 SECONDS" },
  Clear: { verb: "CLEAR", rest: "" },
};

const tag = (text) => html("span", { class: "tag" }, text);

/** Each button is keyed by all that it does, so a redraw never gives it another meaning. */
export function actionsFor({ id, row, shelvedUntil, isGone }, now) {
  const button = (title) =>
    html("button", { "data-key": `${title} ${id}`, "data-action": title, "data-id": id }, title);
  const buttons = [
    row._acknowledged_at ? tag("acknowledged") : button("Acknowledge"),
    shelvedUntil > now ? [tag(`shelved until ${instant(shelvedUntil)}`), button("Unshelve")] : button("Shelve 1 h"),
    button("Clear"),
  ];
  return html("span", { class: "controls" }, isGone ? tag("no longer raised") : buttons);
}

export class AlarmActions {
  #alarms;
  #dialog = byId("action-dialog");
  /** The action's title and the entry that the dialog asks about. */
  #asked = null;
  /** What the pointer was last moved onto. A button that came under a resting pointer was not chosen. */
  #aimedAt = null;
  #aimedFrom = null;

  constructor(alarms) {
    this.#alarms = alarms;
    addEventListener("pointermove", (event) => this.#aim(event));
    addEventListener("click", (event) => event.target.dataset?.action && this.#choose(event));
    addEventListener("hashchange", () => this.close());
    byId("action-confirm").addEventListener("click", (event) => this.#confirm(event));
  }

  /** Withdraws a question about a raise that is over. One that has begun since is not the one that the user saw. */
  draw() {
    const entry = this.#asked?.entry;
    if (this.#dialog.open && this.#alarms.raised.entry(entry.id)?.row.at !== entry.row.at) {
      this.#dialog.close();
      render(byId("action-error"), "Nothing was done, since ", this.#nameOf(entry), " changed meanwhile.");
    }
  }

  close() {
    this.#dialog.close();
    render(byId("action-error"));
  }

  #aim({ target, x, y }) {
    const key = target.dataset?.key;
    const from = this.#aimedFrom;
    if (key === this.#aimedAt || !from || Math.hypot(x - from.x, y - from.y) > TREMOR_PIXELS) {
      [this.#aimedAt, this.#aimedFrom] = [key, { x, y }];
    }
  }

  #choose({ target: { dataset }, pointerType, detail }) {
    if (detail > 1) {
      return;
    }
    const entry = this.#alarms.raised.entry(dataset.id);
    if (!entry || (pointerType === "mouse" && detail > 0 && this.#aimedAt !== dataset.key)) {
      render(byId("action-error"), "Nothing was done, since the list moved under the pointer. Choose again.");
      this.#aimedAt = dataset.key;
      return;
    }
    this.#asked = { title: dataset.action, entry };
    render(byId("action-error"));
    render(
      byId("action-question"),
      `${dataset.action}: `,
      this.#nameOf(entry),
      `, raised at ${instant(entry.row.at)}?`,
    );
    render(byId("action-confirm"), dataset.action);
    this.#dialog.showModal();
  }

  /** The dialog may have opened under the first half of a double click. */
  #confirm(event) {
    if (event.detail > 1) {
      event.preventDefault();
      return;
    }
    this.draw();
    if (this.#dialog.open) {
      act(ACTIONS[this.#asked.title], this.#asked.entry);
    }
  }

  #nameOf({ alarm, row }) {
    const { keys } = partsOf(row);
    const name = html("bdi", {}, alarm);
    return keys.length === 0
      ? html("strong", {}, name)
      : [html("strong", {}, pairs(keys, this.#alarms.typesOf(alarm))), " of ", name];
  }
}

async function act({ verb, rest }, { alarm, row }) {
  const clauses = `WHERE ${conditionOn(partsOf(row).keys)} ${rest}`.trim();
  const statement = `${verb} ALARM ${alarm} ${clauses}`;
  const waiting = `${statement} is waiting for the cluster, and may be applied later.`;
  const slow = setTimeout(() => render(byId("action-error"), waiting), SLOW_MS);
  try {
    const [{ notice }] = await sql(`${verb} ALARM ${(await describe(alarm)).quoted} ${clauses}`);
    if (notice || byId("action-error").textContent === waiting) {
      render(byId("action-error"), notice && `${statement}: ${notice}.`);
    }
  } catch (error) {
    render(byId("action-error"), `${statement} failed: ${explain(error)}`);
  } finally {
    clearTimeout(slow);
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
