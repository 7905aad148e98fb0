// The page of alarms: a count for each, and their keys to search and page through.

import { drawAlarms } from "./alarm-table.js";
import { byId, html, render } from "./dom.js";
import { counted, whole } from "./format.js";
import { Pager } from "./pager.js";
import { MOST_KEPT } from "./raised.js";
import { currentRoute, queryLink, setParameters } from "./routes.js";
import { wordsOf } from "./typed-keys.js";

const KEYS_IN_PAGE = 100;
const ALARMS_IN_PAGE = 24;

/** Each is a parameter of the address, and the end of its field's id. */
const FIELDS = ["search", "filter"];

export class AlarmsPage {
  #alarms;
  #keys = new Pager(byId("alarm-pages"), KEYS_IN_PAGE, () => this.draw());
  #counts = new Pager(byId("alarm-count-pages"), ALARMS_IN_PAGE, () => this.draw());

  constructor(alarms) {
    this.#alarms = alarms;
    for (const name of FIELDS) {
      byId(`alarm-${name}`).addEventListener("input", ({ target }) => {
        setParameters({ [name]: target.value ? [target.value] : [] });
        this.#keys.rewind();
        this.draw();
      });
    }
    addEventListener("hashchange", () => this.#followAddress());
    this.#followAddress();
  }

  #followAddress() {
    FIELDS.forEach((name) => (byId(`alarm-${name}`).value = currentRoute().parameters.get(name) ?? ""));
    this.#keys.rewind();
  }

  draw() {
    const words = [...wordsOf(byId("alarm-search").value), byId("alarm-filter").value].filter(Boolean);
    this.#alarms.seek(words);
    const { raised } = this.#alarms;
    const counts = [...raised.counts].sort(([, one], [, other]) => other - one);
    render(
      byId("alarm-counts"),
      this.#counts
        .take(counts)
        .map(([name, count]) => html("li", {}, queryLink(name, " ", html("span", { class: "badge" }, whole(count))))),
    );
    const found = raised.matching(words);
    drawAlarms(byId("all-alarms"), this.#alarms, this.#keys.take(found), { note: this.#note(found, words) });
  }

  #note(found, words) {
    const { count, raised, isSeeking } = this.#alarms;
    if (words.length === 0) {
      return (
        !raised.isWhole && `These are ${whole(found.length)} of ${counted(count, "raised key")}. Search for others.`
      );
    }
    if (!isSeeking && !raised.isWhole && found.length >= MOST_KEPT) {
      return `These are ${whole(found.length)} of the keys that match. Search more narrowly for others.`;
    }
    return isSeeking ? "Searching" : found.length === 0 && count > 0 && "No raised key matches.";
  }
}
