// The button that drops a query, and the question that it asks first.

import { explain, sql } from "./api.js";
import { byId, render } from "./dom.js";

export class DropDialog {
  #dialog = byId("drop-dialog");
  /** The name as SQL must spell it. */
  #quoted = null;

  constructor() {
    byId("query-drop").addEventListener("click", () => this.#dialog.showModal());
    byId("drop-confirm").addEventListener("click", () => this.#drop());
  }

  /** Turns to another query, which cannot be dropped until its spelling is known. */
  reset(name) {
    this.#dialog.close();
    byId("query-drop").hidden = true;
    render(byId("drop-name"), name);
    render(byId("drop-error"));
  }

  offer(quoted) {
    this.#quoted = quoted;
    byId("query-drop").hidden = false;
  }

  /** The question was about a definition that has since been changed. */
  withdraw() {
    if (this.#dialog.open) {
      this.#dialog.close();
      render(byId("drop-error"), "The query was changed meanwhile, so it was not dropped.");
    }
  }

  async #drop() {
    try {
      await sql(`DROP QUERY ${this.#quoted}`);
      render(byId("drop-error"));
    } catch (error) {
      render(byId("drop-error"), explain(error));
    }
  }
}
