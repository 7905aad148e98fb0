// The cluster's sinks, and how each is doing.

import { ask, explain } from "./api.js";
import { html, render, table } from "./dom.js";
import { instant } from "./format.js";
import { queryLink } from "./routes.js";
import { stopwatch } from "./time.js";

const REFRESH_MS = 2000;
const COLUMNS = ["Sink", "Sends", "State", "Delivered through", "Problem"].map((title) => ({ title }));

export class Sinks {
  #all = [];
  #failure = null;
  #sinceAnswered = () => Infinity;

  /** Fills the card with the sinks of one query, or of all, and hides it if there are none. Those that are not running come first. */
  draw(card, query) {
    this.#refresh();
    const isWell = ({ state }) => state === "running";
    const rows = this.#all
      .filter((sink) => query === undefined || sink.query === query)
      .sort((one, other) => isWell(one) - isWell(other))
      .map((sink) => [
        html("bdi", {}, sink.name),
        sink.query.startsWith("ALARMS LIKE '") ? html("bdi", {}, sink.query) : queryLink(sink.query),
        html("span", { class: isWell(sink) ? "good" : "warn" }, sink.state),
        sink.delivered_through > 0 && instant(sink.delivered_through),
        sink.problem,
      ]);
    card.hidden = rows.length === 0;
    render(
      card.lastElementChild,
      this.#failure && html("p", { class: "notice" }, `STALE: ${this.#failure}`),
      table(COLUMNS, rows),
    );
  }

  async #refresh() {
    if (this.#sinceAnswered() > REFRESH_MS) {
      this.#sinceAnswered = () => 0;
      try {
        [this.#all, this.#failure] = [await ask("SHOW SINKS"), null];
      } catch (error) {
        this.#failure = explain(error);
      }
      this.#sinceAnswered = stopwatch();
    }
  }
}
