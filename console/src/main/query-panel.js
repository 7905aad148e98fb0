// One query: its live results, and its definition.

import { explain, sql } from "./api.js";
import { define } from "./definition.js";
import { byId, empty, html, render, table } from "./dom.js";
import { duration, instant } from "./format.js";
import { LiveResults } from "./live-results.js";
import { spanAndReason } from "./notices.js";
import { Pager } from "./pager.js";
import { RaisedCard } from "./raised-card.js";
import { offerColumns } from "./result-controls.js";
import { resultChart, resultTable } from "./result-views.js";
import { sleep } from "./time.js";

const RETRY_MS = 2000;
const ROWS_IN_PAGE = 200;
const WAITING = "This definition is waiting to replace another, and has no results yet.";

export class QueryPanel {
  #cluster;
  #raised;
  #rows = new Pager(byId("result-pages"), ROWS_IN_PAGE, () => this.draw());
  /** The name as SQL must spell it, once that is known. */
  #quoted = null;
  #request = new AbortController();
  #name = null;
  #columns = [];
  #live = null;
  /** A copy of the results, while the user holds them still to read. */
  #held = null;
  #failure = null;
  /** Why the definition gives no results, if so. */
  #idleness = null;
  /** The overview's `query_version` when the definition was last asked for. */
  #version = null;

  constructor(cluster, alarms) {
    this.#cluster = cluster;
    this.#raised = new RaisedCard(alarms);
    byId("query-drop").addEventListener("click", () => byId("drop-dialog").showModal());
    byId("drop-confirm").addEventListener("click", () => this.#drop());
    byId("result-controls").addEventListener("change", () => this.draw());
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
    byId("drop-dialog").close();
    byId("query").hidden = name === null;
    byId("no-query").hidden = name !== null;
    byId("query-drop").hidden = true;
    this.#raised.show(null);
    this.#rows.rewind();
    ["query-name", "drop-name"].forEach((id) => render(byId(id), name));
    render(byId("drop-error"));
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
    const results = this.#held ?? this.#live;
    const [look, state] = this.#state();
    byId("result-state").className = look;
    render(byId("result-state"), state);
    render(
      byId("result-notices"),
      (this.#live?.notices.recent ?? []).map((notice) =>
        html("p", { class: "warn" }, `SHORT: results may be incomplete ${spanAndReason(notice)}.`),
      ),
    );
    byId("result-hold").ariaPressed = String(this.#held !== null);
    byId("results").classList.toggle("outdated", look === "notice");
    byId("result-pages").hidden = byId("result-view").value !== "table" || !(results?.windows.length > 0);
    render(byId("results"), results && this.#view(results));
    this.#raised.draw();
  }

  async #drop() {
    try {
      await sql(`DROP QUERY ${this.#quoted}`);
      render(byId("drop-error"));
    } catch (error) {
      render(byId("drop-error"), explain(error));
    }
  }

  /** The question was about a definition that has since been changed. */
  #withdrawDrop() {
    if (byId("drop-dialog").open) {
      byId("drop-dialog").close();
      render(byId("drop-error"), "The query was changed meanwhile, so it was not dropped.");
    }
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

  #show({ quoted, listedName, columns, text, explanation, kind, slideMs, resultsAfter, stopReason }) {
    if (!this.#live || JSON.stringify(columns) !== JSON.stringify(this.#columns)) {
      offerColumns(columns, kind === "window");
    }
    this.#columns = columns;
    this.#quoted = quoted;
    byId("query-drop").hidden = false;
    this.#raised.show(kind === "alarm" ? listedName : null);
    this.#failure = null;
    this.#idleness = stopReason ? `The query has stopped: ${stopReason}` : resultsAfter === null ? WAITING : null;
    if ((this.#live?.resultsAfter ?? null) !== resultsAfter) {
      this.#withdrawDrop();
      this.#live?.close();
      this.#live = resultsAfter === null ? null : new LiveResults(this.#cluster, this.#name, slideMs, resultsAfter);
      this.#held = null;
    }
    render(byId("definition"), text);
    const rows = explanation.map(({ item, value, detail }) => [item, value, detail]);
    render(byId("explanation"), table([{ title: "Item" }, { title: "Value" }, { title: "Detail" }], rows));
    this.draw();
  }

  #state() {
    const stop = this.#live?.ending ?? this.#failure ?? this.#idleness;
    if (stop) {
      return ["notice", stop];
    }
    if (this.#held) {
      return ["warn", `HELD at ${instant(this.#held.through)}. Newer results are not shown.`];
    }
    if (this.#live?.doubt) {
      return ["notice", `STALE: ${this.#live.doubt}`];
    }
    if (this.#live?.lost) {
      const { from, to } = this.#live.lost;
      return [
        "warn",
        `Live. Records were LOST or are in doubt, so results from ${instant(from)} to ${instant(to)} may be missing.`,
      ];
    }
    if (!this.#live || this.#live.isCatchingUp) {
      return ["muted", "Loading recent results"];
    }
    const { delayMs } = this.#live;
    return ["good", delayMs === null ? "Live" : `Live. The newest window came ${duration(delayMs)} after its end.`];
  }

  #view(results) {
    if (results.windows.length === 0) {
      const lacking = this.#raised.isShown ? "changes" : "rows";
      return results.through !== null && empty(`No ${lacking} lately, up to ${instant(results.through)}.`);
    }
    if (byId("result-view").value === "table") {
      return resultTable(results, this.#columns, this.#rows);
    }
    return resultChart(results, {
      value: byId("result-value").value,
      key: byId("result-key").selectedIndex === 0 ? null : byId("result-key").value,
      width: byId("results").clientWidth,
      height: byId("results").clientHeight,
    });
  }
}
