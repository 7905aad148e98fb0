// What one alarm has raised, on its own page.

import { drawAlarms } from "./alarm-table.js";
import { byId } from "./dom.js";
import { counted, whole } from "./format.js";
import { Pager } from "./pager.js";

const KEYS_IN_PAGE = 20;

export class RaisedCard {
  #alarms;
  #name = null;
  #chosen = { key: null, only: [] };
  #wants = () => true;
  #keys = new Pager(byId("own-raised-pages"), KEYS_IN_PAGE, () => this.draw());

  constructor(alarms) {
    this.#alarms = alarms;
  }

  get isShown() {
    return this.#name !== null;
  }

  /** Shows the alarm whose name is listed so, or with null hides. */
  show(name) {
    if (name !== this.#name) {
      this.#name = name;
      this.#keys.rewind();
      byId("own-raised-card").hidden = name === null;
    }
  }

  /** It lists only the rows that have the chosen values. */
  draw(chosen = this.#chosen, wants = this.#wants) {
    [this.#chosen, this.#wants] = [chosen, wants];
    if (this.isShown) {
      const { key, only } = chosen;
      const isListed = ({ alarm, row }) => alarm === this.#name && wants(row);
      this.#alarms.seek([this.#name, ...only.map((value) => `${key}=${value}`)], isListed);
      const { raised } = this.#alarms;
      const entries = raised.matching([]).filter(isListed);
      const count = raised.counts.get(this.#name) ?? 0;
      const note = count > entries.length && `These are ${whole(entries.length)} of ${counted(count, "raised key")}.`;
      drawAlarms(byId("own-raised"), this.#alarms, this.#keys.take(entries), { note, own: this.#name });
    }
  }
}
