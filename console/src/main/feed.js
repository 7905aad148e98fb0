// One subscription that keeps itself open, and knows when it is not to be trusted.

import * as api from "./api.js";
import { STALE_AFTER_MS } from "./cluster.js";
import { duration } from "./format.js";
import { countFeeds, isCrowded } from "./tabs.js";
import { sleep, stopwatch } from "./time.js";

const RETRY_MS = 1000;
const RECONNECT_AFTER_MS = 15_000;

/** Where subscriptions take turns, each reads until it is this near the present or has had this long, and then rests as long. */
const TURN_MS = 500;

export class Feed {
  #cluster;
  #reader;
  #connection = new AbortController();
  #isClosed = false;
  #sinceOpened = stopwatch();
  #sinceHeard = stopwatch();
  #logProgress = null;
  #failure = null;

  /** The reader has `cursors(signal)`, which is asked at each connection, `take(line)`, and perhaps `recover(refusal)`. */
  constructor(cluster, reader) {
    this.#cluster = cluster;
    this.#reader = reader;
    countFeeds(1);
    this.#follow();
  }

  get hasBegun() {
    return this.#logProgress !== null;
  }

  /** Why what has come may be out of date, or null. A stream that is open but behind is as stale as one that is shut. */
  get doubt() {
    const behindMs = this.hasBegun ? this.#cluster.now - this.#logProgress : this.#sinceOpened();
    if (behindMs < STALE_AFTER_MS) {
      return null;
    }
    return this.#failure ?? (this.hasBegun ? `${duration(behindMs)} behind` : "nothing has come yet");
  }

  /** Starts again from the reader's cursors. */
  reconnect() {
    this.#connection.abort();
  }

  close() {
    this.#isClosed = true;
    this.#connection.abort();
  }

  async #follow() {
    const watchdog = setInterval(() => this.#sinceHeard() > RECONNECT_AFTER_MS && this.reconnect(), RETRY_MS);
    while (!this.#isClosed) {
      this.#connection = new AbortController();
      this.#sinceHeard = stopwatch();
      try {
        await this.#read(this.#connection.signal);
        this.#connection.abort();
        await sleep(TURN_MS);
      } catch (error) {
        if (!this.#connection.signal.aborted && !this.#reader.recover?.(error)) {
          this.#failure = api.explain(error);
          this.#connection.abort();
          await sleep(RETRY_MS);
        }
      }
    }
    clearInterval(watchdog);
    countFeeds(-1);
  }

  /** It returns only at the end of a turn. */
  async #read(signal) {
    const stream = await api.subscribe(await this.#reader.cursors(signal), signal);
    const sinceConnected = stopwatch();
    for await (const lines of stream) {
      this.#sinceHeard = stopwatch();
      for (const line of lines) {
        signal.throwIfAborted();
        if (line.error && line.query === undefined) {
          throw new api.Refusal(line.error);
        }
        if (line.progress !== undefined) {
          this.#logProgress = line.log_progress ?? line.progress;
          this.#failure = null;
        }
        this.#reader.take(line);
      }
      const hasHadTurn = this.#cluster.now - this.#logProgress < TURN_MS || sinceConnected() > TURN_MS;
      if (hasHadTurn && lines.at(-1)?.progress !== undefined && !signal.aborted && isCrowded()) {
        return;
      }
    }
    throw new Error("the stream has ended");
  }
}
