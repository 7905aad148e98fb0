// The recent windows of one definition. It begins a little in the past, so that a chart has something to show at once.

import { STALE_AFTER_MS } from "./cluster.js";
import { Feed } from "./feed.js";
import { Notices } from "./notices.js";
import { isCrowded } from "./tabs.js";
import { stopwatch } from "./time.js";

const LEAST_SPAN_MS = 60_000;
const SLIDES_IN_SPAN = 60;
const MOST_WINDOWS = 6000;
const MOST_ROWS = 60_000;
const MOST_ROWS_IN_WINDOW = 200;

/** After this many rows of the past, the rest of it is skipped. */
const MOST_PAST_ROWS = 300_000;

export class LiveResults {
  /** Lines of the subscription, oldest first, each with its first rows and its whole `rowCount`. */
  windows = [];
  /** The last of them, with all its rows. */
  newest = null;
  /** How long after its end the newest window came, once they come live. */
  delayMs = null;
  /** How far the query has got, on its own clock. */
  through = null;
  /** Why no more will come, if so. */
  ending = null;
  /** The stretch over which results may be missing because records were lost or are in doubt, if any. */
  lost = null;
  notices = new Notices();
  #cluster;
  #name;
  #feed;
  #after = null;
  #began = null;
  #lookBackMs;
  #rowsKept = 0;
  #pastRows = 0;
  #sinceOpened = stopwatch();

  /** A query with no window has no slide. The results through `resultsAfter` are an earlier definition's. */
  constructor(cluster, name, slideMs, resultsAfter) {
    this.#cluster = cluster;
    this.#name = name;
    this.resultsAfter = resultsAfter;
    this.slideMs = slideMs ?? 0;
    this.spanMs = Math.max(LEAST_SPAN_MS, SLIDES_IN_SPAN * this.slideMs);
    this.#lookBackMs = this.spanMs;
    this.#feed = new Feed(cluster, this);
  }

  /** It is behind on purpose at first. */
  get doubt() {
    return this.ending || this.#sinceOpened() < STALE_AFTER_MS ? null : this.#feed.doubt;
  }

  get isCatchingUp() {
    return this.through === null || this.#after < this.#began;
  }

  close() {
    this.#feed.close();
  }

  cursors() {
    return this.notices.resume([{ name: this.#name, after: this.#after }]);
  }

  take(line) {
    this.notices.take(line, () => this.#name);
    if (line.rows && line.window_end > this.resultsAfter) {
      this.#keep(line);
    } else if (line.lost) {
      this.lost = { from: Math.min(this.lost?.from ?? Infinity, line.lost.from), to: line.lost.to };
      this.#after = line.lost.to;
    } else if (line.progress !== undefined) {
      this.#advance(line.progress);
    } else if (line.ends_at > Math.max(this.#began, this.resultsAfter)) {
      this.#end("The query has been dropped.");
    }
  }

  /** The retention may be shorter than the look back, or than an outage. */
  recover(error) {
    if (error.code !== "past_retention") {
      return false;
    }
    this.#lookBackMs = this.isCatchingUp ? Math.floor(this.#lookBackMs / 3) : 0;
    this.#after = this.#lookBackMs > 0 ? Math.max(this.resultsAfter, this.#began - this.#lookBackMs) : null;
    this.#clear();
    this.notices.rewind();
    return true;
  }

  /** Only the first progress tells where "now" is for a query on measured time. */
  #advance(progress) {
    this.through = Math.max(this.through ?? progress, progress);
    if (this.#began === null) {
      this.#began = progress;
      this.#after = Math.max(this.resultsAfter, progress - this.#lookBackMs);
      this.notices.rewind();
      this.#feed.reconnect();
    } else {
      this.#after = Math.max(this.#after ?? progress, progress);
    }
  }

  #keep(line) {
    const rows = line.rows.slice(0, MOST_ROWS_IN_WINDOW);
    this.windows.push({ ...line, rows, rowCount: line.rows.length });
    this.#rowsKept += rows.length;
    this.newest = { ...line, rowCount: line.rows.length };
    this.delayMs = this.isCatchingUp || isCrowded() ? null : Math.max(0, this.#cluster.now - line.window_end);
    while (this.windows.length > MOST_WINDOWS || this.#rowsKept > MOST_ROWS) {
      this.#rowsKept -= this.windows.shift().rows.length;
    }
    this.#after = line.window_end;
    this.through = Math.max(this.through, line.window_end);
    this.#pastRows += line.rows.length;
    if (this.isCatchingUp && this.#pastRows > MOST_PAST_ROWS) {
      this.#clear();
      this.#after = this.#began;
      this.#feed.reconnect();
    }
  }

  #clear() {
    this.windows = [];
    this.#rowsKept = 0;
  }

  #end(why) {
    this.ending = why;
    this.close();
  }
}
