// One query: its live results, and its definition.

import { explain } from "./api.js";
import { define } from "./definition.js";
import { byId, empty, html, render, table } from "./dom.js";
import { DropDialog } from "./drop-dialog.js";
import { instant } from "./format.js";
import { LiveResults } from "./live-results.js";
import { spanAndReason } from "./notices.js";
import { Pager } from "./pager.js";
import { RaisedCard } from "./raised-card.js";
import { ResultControls } from "./result-controls.js";
import { extentOf, idlenessOf, stateOf } from "./result-state.js";
import { resultChart, resultTable } from "./result-views.js";
import { sleep } from "./time.js";
import { chooser } from "./typed-keys.js";

const RETRY_MS = 2000;
const ROWS_IN_PAGE = 200;

export class QueryPanel {
  #cluster;
  #raised;
  #sinks;
  #controls = new ResultControls(() => this.draw());
  #rows = new Pager(byId("result-pages"), ROWS_IN_PAGE, () => this.draw());
  #drop = new DropDialog();
  #request = new AbortController();
  #name = null;
  #definition = null;
  /** All that the live results were opened with. */
  #opening = null;
  #live = null;
  /** A copy of the results, while the user holds them still to read. */
  #held = null;
  #failure = null;
  /** Why the definition gives no results, if so. */
  #idleness = null;
  /** The overview's `query_version` when the definition was last asked for. */
  #version = null;

  constructor(cluster, alarms, sinks) {
    this.#sinks = sinks;
    this.#cluster = cluster;
    this.#raised = new RaisedCard(alarms);
    addEventListener("hashchange", () => this.#controls.followAddress());
    byId("result-hold").addEventListener("click", () => {
      this.#held = this.#held || !this.#live ? null : { ...this.#live, windows: [...this.#live.windows] };
      this.draw();
    });
  }

  /** Shows this query, or with null none. */
  open(name) {
    if (name === this.#name) {
      return;
    }
    this.#request.abort();
    this.#live?.close();
    [this.#name, this.#live, this.#held, this.#failure, this.#idleness] = [name, null, null, null, null];
    [this.#definition, this.#opening] = [null, null];
    this.#drop.reset(name);
    byId("query").hidden = name === null;
    byId("no-query").hidden = name !== null;
    this.#raised.show(null);
    this.#rows.rewind();
    render(byId("query-name"), name);
    render(byId("definition"));
    render(byId("explanation"));
    if (name !== null) {
      this.#load();
    }
  }

  draw() {
    if (this.#name !== null && this.#request.signal.aborted && this.#version !== this.#newestVersion()) {
      this.#load();
    }
    this.#follow();
    const results = this.#held ?? this.#live;
    const [look, state] = stateOf(this.#live, this.#held, this.#failure ?? this.#idleness, this.#backfill());
    byId("result-state").className = look;
    render(byId("result-state"), state);
    render(
      byId("result-notices"),
      (this.#live?.notices.recent ?? []).map((notice) =>
        html("p", { class: "warn" }, `SHORT: results may be incomplete ${spanAndReason(notice)}.`),
      ),
    );
    render(byId("result-extent"), results && !this.#live.isCatchingUp && extentOf(results));
    byId("result-hold").ariaPressed = String(this.#held !== null);
    byId("results").classList.toggle("outdated", look === "notice");
    byId("result-pages").hidden = byId("result-view").value !== "table" || !(results?.windows.length > 0);
    render(byId("results"), results && this.#view(results));
    this.#raised.draw(this.#controls.choices, this.#wants());
    this.#sinks.draw(byId("own-sinks"), this.#definition?.listedName ?? null);
  }

  /** Reads the results afresh whenever the definition, the range or the chosen keys have changed. */
  #follow() {
    const { kind, slideMs, resultsAfter = null } = this.#definition ?? {};
    const { key, only, rangeMs } = this.#controls.choices;
    const opening = JSON.stringify([resultsAfter, rangeMs, only, only.length > 0 && key]);
    if (opening !== this.#opening) {
      const source = { name: this.#name, slideMs, resultsAfter, rangeMs };
      this.#live?.close();
      this.#live =
        resultsAfter === null || kind === "latest" ? null : new LiveResults(this.#cluster, source, this.#wants());
      [this.#opening, this.#held] = [opening, null];
    }
  }

  #backfill() {
    return this.#cluster.overview?.backfills.find(({ query }) => query === this.#definition?.listedName);
  }

  #wants() {
    const { key, only } = this.#controls.choices;
    return chooser(this.#definition?.columns ?? [], key, only);
  }

  #typeOf(column) {
    return this.#definition?.columns.find(({ name }) => name === column)?.type;
  }

  #newestVersion() {
    return this.#cluster.overview?.query_version;
  }

  /** The request counts as aborted once it is over. */
  async #load() {
    const request = (this.#request = new AbortController());
    const { signal } = request;
    this.#version = this.#newestVersion();
    while (!signal.aborted) {
      try {
        this.#show(await define(this.#name, signal));
        request.abort();
      } catch (error) {
        this.#failure = signal.aborted ? this.#failure : explain(error);
        await sleep(RETRY_MS);
      }
    }
  }

  #show(definition) {
    const { quoted, listedName, columns, keys, explanation, kind, resultsAfter } = definition;
    if (
      this.#definition?.resultsAfter !== resultsAfter ||
      JSON.stringify(columns) !== JSON.stringify(this.#definition.columns)
    ) {
      this.#drop.withdraw();
      this.#controls.offer(columns, keys, kind === "window");
    }
    this.#definition = definition;
    this.#drop.offer(quoted);
    this.#raised.show(kind === "alarm" ? listedName : null);
    this.#failure = null;
    this.#idleness = idlenessOf(definition);
    render(byId("definition"), definition.text);
    const rows = explanation.map(({ item, value, detail }) => [item, value, detail]);
    render(byId("explanation"), table([{ title: "Item" }, { title: "Value" }, { title: "Detail" }], rows));
    this.draw();
  }

  #view(results) {
    const { view, value, key, only } = this.#controls.choices;
    if (results.windows.length === 0) {
      const lacking = this.#raised.isShown ? "changes" : "rows";
      const which = only.length > 0 ? ` for the chosen values of ${key}` : "";
      return results.through !== null && empty(`No ${lacking} lately${which}, up to ${instant(results.through)}.`);
    }
    if (view === "table") {
      return resultTable(results, this.#definition.columns, this.#rows);
    }
    const names = key === null ? [] : [...new Set([key, ...this.#definition.keys.map(({ name }) => name)])];
    const keys = names.map((name) => ({ name, type: this.#typeOf(name) }));
    return resultChart(results, { value, keys, width: byId("results").clientWidth });
  }
}
