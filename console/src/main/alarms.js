// Follows every alarm. It reads what is raised once and then only the changes, since a reading can hold up a shard.

import { ask } from "./api.js";
import { Feed } from "./feed.js";
import { MOST_KEPT, Raised } from "./raised.js";
import { stopwatch } from "./time.js";

/** The least time between readings that only refill the list. */
const REFILL_MS = 30_000;

export class Alarms {
  raised = new Raised();
  #cluster;
  #feed = null;
  #version = null;
  #opening = null;
  #sinceRead = stopwatch();

  constructor(cluster) {
    this.#cluster = cluster;
  }

  get count() {
    return this.raised.count;
  }

  get isKnown() {
    return this.#cluster.overview?.alarms === 0 || (this.#feed?.hasBegun ?? false);
  }

  get doubt() {
    return this.#feed?.doubt ?? null;
  }

  /** Follows the set of alarms that the newest overview tells of. */
  update() {
    const { alarms, newest_alarm: newest } = this.#cluster.overview;
    const version = `${alarms} ${newest}`;
    if (alarms === 0) {
      this.close();
      this.raised = new Raised();
    } else if (!this.#feed) {
      this.#feed = new Feed(this.#cluster, this);
    } else if (version !== this.#version || this.#needsRefill()) {
      this.#feed.reconnect();
    }
    this.#version = version;
  }

  close() {
    this.#feed?.close();
    this.#feed = null;
  }

  async cursors(signal) {
    this.#opening = new Raised();
    this.#sinceRead = stopwatch();
    return (await ask("SHOW ALARMS", signal)).map(({ name }) => ({ name, raised: true }));
  }

  /** A new reading replaces the old only once it is whole, which the first progress shows. */
  take(line) {
    this.#opening.take(line);
    if (line.progress !== undefined) {
      this.raised = this.#opening;
    }
  }

  /** Most of the rows that were kept have cleared, and older ones are still raised. */
  #needsRefill() {
    return this.#sinceRead() > REFILL_MS && this.raised.newest(MOST_KEPT).length < Math.min(this.count, MOST_KEPT / 2);
  }
}
