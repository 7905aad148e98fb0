// The recent windows of one definition. It begins in the past, so that a chart has something to show at once.

import { keptAfter } from "./api.js";
import { STALE_AFTER_MS } from "./cluster.js";
import { Feed } from "./feed.js";
import { Notices } from "./notices.js";
import { isCrowded } from "./tabs.js";
import { stopwatch } from "./time.js";

const LEAST_SPAN_MS = 60_000;
const SLIDES_IN_SPAN = 60;
const MOST_WINDOWS = 25_000;
const MOST_ROWS = 60_000;
const MOST_ROWS_IN_WINDOW = 200;

/** After this many rows of the past, the rest of it is skipped, unless the user asked for it. */
const MOST_PAST_ROWS = 300_000;

/** While it finds no results, it looks back so many times further. */
const WIDENING = 8;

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
  /** Whether earlier results of the span have expired, or were too many to hold. */
  hasExpired = false;
  hasOverflowed = false;
  notices = new Notices();
  #cluster;
  #name;
  #feed;
  #after = null;
  #began = null;
  #lookBackMs;
  #isRangeChosen;
  #wants;
  #mustAskWhatIsKept = false;
  #rowsKept = 0;
  #pastRows = 0;
  #sinceOpened = stopwatch();

  /** A query with no window has no slide. The results through `resultsAfter` are an earlier definition's. It keeps the rows that it `wants`. */
  constructor(cluster, { name, slideMs, resultsAfter, rangeMs }, wants) {
    this.#cluster = cluster;
    this.#name = name;
    this.resultsAfter = resultsAfter;
    this.slideMs = slideMs ?? 0;
    this.#isRangeChosen = rangeMs !== null;
    this.#wants = wants;
    this.spanMs = rangeMs ?? Math.max(LEAST_SPAN_MS, SLIDES_IN_SPAN * this.slideMs);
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

  async cursors(signal) {
    if (this.#mustAskWhatIsKept) {
      this.#after = Math.max(this.#after, await keptAfter(this.#name, signal));
      this.#mustAskWhatIsKept = false;
    }
    return this.notices.resume([{ name: this.#name, after: this.#after }]);
  }

  take(line) {
    this.notices.take(line, () => this.#name);
    if (line.rows && line.window_end > this.resultsAfter) {
      this.#takeWindow({ ...line, rows: line.rows.filter(this.#wants) });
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
    const isFirstTime = !this.hasExpired;
    this.hasExpired = true;
    this.#mustAskWhatIsKept = true;
    this.#restart();
    return isFirstTime;
  }

  /** Only the first progress tells where "now" is for a query on measured time. */
  #advance(progress) {
    const wasCatchingUp = this.isCatchingUp;
    this.through = Math.max(this.through ?? progress, progress);
    this.#after = Math.max(this.#after ?? progress, progress);
    if (this.#began === null) {
      this.#began = progress;
      this.#lookBack();
    } else if (wasCatchingUp && !this.isCatchingUp && this.#mayFindEarlierResults()) {
      this.#lookBackMs *= WIDENING;
      this.#lookBack();
    }
  }

  #mayFindEarlierResults() {
    const isAtStart = this.hasExpired || this.#began - this.#lookBackMs <= this.resultsAfter;
    return this.windows.length === 0 && !this.#isRangeChosen && !isAtStart && this.#pastRows === 0;
  }

  #lookBack() {
    this.#after = Math.max(this.resultsAfter, this.#began - this.#lookBackMs);
    this.#restart();
    this.#feed.reconnect();
  }

  /** The notices come again with the results. */
  #restart() {
    this.#clear();
    this.notices.rewind();
    this.notices.dismiss(this.notices.recent);
  }

  #takeWindow(line) {
    if (line.rows.length > 0) {
      this.#keep(line);
    }
    this.#after = line.window_end;
    this.through = Math.max(this.through, line.window_end);
    this.#pastRows += line.rows.length;
    if (this.isCatchingUp && !this.#isRangeChosen && this.#pastRows > MOST_PAST_ROWS) {
      this.#clear();
      this.#after = this.#began;
      this.#feed.reconnect();
    }
  }

  #keep(line) {
    const rows = line.rows.slice(0, MOST_ROWS_IN_WINDOW);
    this.windows.push({ ...line, rows, rowCount: line.rows.length });
    this.#rowsKept += rows.length;
    this.newest = { ...line, rowCount: line.rows.length };
    this.delayMs = this.isCatchingUp || isCrowded() ? null : Math.max(0, this.#cluster.now - line.window_end);
    while (this.windows.length > MOST_WINDOWS || this.#rowsKept > MOST_ROWS) {
      const oldest = this.windows.shift();
      this.#rowsKept -= oldest.rows.length;
      this.hasOverflowed = oldest.window_end > line.window_end - this.spanMs;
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
