// Finds queries by name. The node does the searching, so the page never holds more than it shows.

import { ask, explain } from "./api.js";
import { byId, html, render } from "./dom.js";
import { counted, duration } from "./format.js";
import { queryLink } from "./routes.js";
import { likeLiteral } from "./sql-text.js";
import { sleep } from "./time.js";

const MOST_SHOWN = 100;
const TYPING_MS = 120;

const isSubquery = ({ name }) => name.startsWith("#subquery-");

export class Search {
  #request = new AbortController();
  #matches = [];
  #chosen = null;
  #refreshing = null;
  #version;
  #isFinding = false;

  constructor() {
    byId("search").addEventListener("input", () => this.refresh());
    document.querySelector("search").addEventListener("keydown", (event) => this.#onKey(event));
  }

  mark(chosen) {
    this.#chosen = chosen;
    render(
      byId("matches"),
      this.#matches.map((query) => html("li", { "data-key": query.name }, entry(query, query.name === chosen))),
    );
  }

  /** Searches again once any definition has changed. */
  follow(version) {
    if (version !== this.#version && !this.#isFinding) {
      this.#version = version;
      this.refresh();
    }
  }

  refresh() {
    this.#isFinding = true;
    const finding = (this.#refreshing = this.#find().finally(() => (this.#isFinding &&= finding !== this.#refreshing)));
  }

  /** The arrows run through the box and its matches, and Enter in the box opens the first match of what it holds. */
  async #onKey(event) {
    const links = () => byId("matches").querySelectorAll("a");
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step) {
      event.preventDefault();
      const stops = [byId("search"), ...links()];
      stops[stops.indexOf(event.target) + step]?.focus();
    } else if (event.key === "Enter" && event.target === byId("search")) {
      const awaited = this.#refreshing;
      await awaited;
      if (awaited === this.#refreshing) {
        links()[0]?.click();
      }
    }
  }

  async #find() {
    this.#request.abort();
    const { signal } = (this.#request = new AbortController());
    await sleep(TYPING_MS);
    try {
      const sought = byId("search").value.trim();
      const [exact, containing] = await Promise.all(
        [likeLiteral(sought), likeLiteral(sought, "%")].map((pattern) =>
          ask(`SHOW QUERIES LIKE ${pattern} LIMIT ${MOST_SHOWN + 1}`, signal),
        ),
      );
      signal.throwIfAborted();
      const others = containing.filter(({ name }) => !exact.some((each) => each.name === name));
      const found = [...exact, ...others.toSorted((one, other) => isSubquery(one) - isSubquery(other))];
      const isAll = found.length <= MOST_SHOWN;
      this.#show(
        found.slice(0, MOST_SHOWN),
        isAll ? counted(found.length, "match", "matches") : `The first ${MOST_SHOWN}. Type to narrow them.`,
      );
    } catch (error) {
      if (!signal.aborted) {
        this.#show([], `The search failed: ${explain(error)}`);
      }
    }
  }

  #show(matches, note) {
    this.#matches = matches;
    render(byId("search-note"), note);
    this.mark(this.#chosen);
  }
}

function entry(query, isChosen) {
  const { name, stream, kind, slide_ms: slideMs, size_ms: sizeMs, heavy, replacing, stop_reason: stopReason } = query;
  const window = slideMs && `${duration(sizeMs)}${slideMs === sizeMs ? "" : ` every ${duration(slideMs)}`}`;
  const states = [stopReason && "STOPPED", heavy && "heavy", replacing && "being replaced"];
  const facts = [kind, window, ...states, stream].filter(Boolean);
  const link = queryLink(name, html("small", {}, facts.join(" · ")));
  link.ariaCurrent = isChosen ? "true" : null;
  return link;
}
