// Polls for the overview, keeps its recent history, and knows how old it is.

import * as api from "./api.js";
import { merge, p99 } from "./delays.js";
import { highest } from "./nodes.js";
import { sleep, stopwatch } from "./time.js";

export const STALE_AFTER_MS = 3000;
export const HISTORY_MS = 120_000;
const POLL_MS = 1000;
const TIMEOUT_MS = 2500;
const RECENT_MS = 5000;
const BY_ADDRESS = new Intl.Collator("en", { numeric: true });

export class Cluster {
  /** The newest overview, or null before the first. */
  overview = null;
  /** The reply's `node`, `user` and `roles`. */
  session = null;
  history = [];
  /** Why the last poll brought no news. */
  failure = null;
  #ageMs = stopwatch();
  #now = stopwatch();

  /** Polls until the node refuses the token, and then gives that refusal. */
  async watch(onNews) {
    for (;;) {
      const sinceAsked = stopwatch();
      try {
        this.#take(await api.overview(TIMEOUT_MS), sinceAsked);
      } catch (error) {
        if (error.code === "unauthenticated" || error.code === "forbidden") {
          return error;
        }
        this.failure = api.explain(error);
      }
      onNews();
      await sleep(POLL_MS - sinceAsked());
    }
  }

  get ageMs() {
    return this.#ageMs();
  }

  get isStale() {
    return this.ageMs >= STALE_AFTER_MS;
  }

  /** The cluster's time, so that nothing depends on this computer's clock being right. */
  get now() {
    return this.#now();
  }

  /** The result delays of the last few seconds, which are steadier than those of one. */
  get recentDelays() {
    return merge(this.history.filter(({ time }) => time > this.overview.time - RECENT_MS).map(({ delays }) => delays));
  }

  /** An answer is news only if the cluster's time has moved. It counts as old as its request, plus its newest tick. */
  #take({ cluster: overview, now, ...session }, sinceAsked) {
    this.session = session;
    const halfTripMs = sinceAsked() / 2;
    this.#now = () => now + sinceAsked() - halfTripMs;
    if (overview.time === this.overview?.time) {
      this.failure = "the cluster's time stands still";
      return;
    }
    overview.nodes.sort((one, other) => BY_ADDRESS.compare(one.address, other.address));
    this.overview = overview;
    this.failure = overview.tick_age_ms > POLL_MS ? "the cluster's time stands still" : null;
    this.#ageMs = () => sinceAsked() + overview.tick_age_ms;
    this.history = this.history.filter(({ time }) => time > overview.time - HISTORY_MS && time < overview.time);
    this.history.push({
      time: overview.time,
      delays: overview.delays,
      p99: p99(overview.delays),
      slowest: overview.slowest.length > 0 ? highest(overview.slowest, (query) => query.delay_ms) : null,
    });
  }
}
