// Follows every alarm. It reads what is raised once and then only the changes, since a reading can hold up a shard.

import { ask, token } from "./api.js";
import { describe } from "./definition.js";
import { Feed } from "./feed.js";
import { Notices } from "./notices.js";
import { MOST_KEPT, Raised } from "./raised.js";
import { Roster } from "./roster.js";
import { stopwatch } from "./time.js";

/** The least time between readings that only refill the list, and between those for a search. */
const REFILL_MS = 30_000;
const SEARCH_MS = 2000;

/** And between those that learn whether new raises are shelved, unless there are many alarms or keys to read. */
const SHELVES_MS = 5000;
const FEW_ALARMS = 100;

const SAVED_NOTICES = "millrace-notices";

export class Alarms {
  notices = new Notices(JSON.parse(sessionStorage.getItem(SAVED_NOTICES)));
  raised = this.#newReading();
  roster = new Roster();
  #cluster;
  #feed = null;
  #version = null;
  #opening = null;
  #sinceRead = stopwatch();
  #words = [];
  #wants = () => false;
  /** Each alarm's cursor, and the progress of them all. Null when the next connection must read afresh. */
  #cursors = null;
  #progress = 0;
  #types = new Map();

  constructor(cluster) {
    this.#cluster = cluster;
    const signedInWith = token.get();
    addEventListener("pagehide", () => {
      sessionStorage.removeItem(SAVED_NOTICES);
      if (token.get() === signedInWith && this.notices.hasHeardAny) {
        sessionStorage.setItem(SAVED_NOTICES, JSON.stringify(this.notices));
      }
    });
  }

  get count() {
    return this.raised.count;
  }

  get isKnown() {
    return this.#cluster.overview?.alarms === 0 || this.roster.areAllBehind || (this.#feed?.hasBegun ?? false);
  }

  get doubt() {
    return this.roster.areAllBehind ? null : (this.#feed?.doubt ?? null);
  }

  /** Whether rows that match may have been let go before the words were given. */
  get isSeeking() {
    return !this.raised.isWhole && this.#words.length > 0 && this.raised.words.join() !== this.#words.join();
  }

  /** Keeps the rows that have these words, or that `wants` takes, however many others are raised. The words must change with it. */
  seek(words, wants = () => false) {
    this.#wants = wants;
    this.#words = words;
    if (this.raised.isWhole) {
      this.raised.words = words;
      this.raised.wants = wants;
    }
  }

  /** Its columns' types by name. They are looked up at the first call, and unknown until then. */
  typesOf(alarm) {
    if (!this.#types.has(alarm)) {
      const types = new Map();
      this.#types.set(alarm, types);
      describe(alarm).then(
        ({ columns }) => columns.forEach(({ name, type }) => types.set(name, type)),
        () => setTimeout(() => this.#types.delete(alarm), REFILL_MS),
      );
    }
    return this.#types.get(alarm);
  }

  /** Follows the set of alarms that the newest overview tells of. */
  update() {
    const { alarms, newest_alarm: newest, backfills } = this.#cluster.overview;
    const version = `${alarms} ${newest}`;
    if (version !== this.#version) {
      this.#types.clear();
    }
    if (alarms === 0) {
      this.close();
      this.raised = this.#newReading();
    } else if (!this.#feed) {
      this.#feed = new Feed(this.#cluster, this);
    } else if (this.raised !== this.#opening) {
      // Orders may come faster than readings end.
      return;
    } else if (
      version !== this.#version ||
      this.roster.isOutdatedBy(backfills) ||
      this.#lacksRows() ||
      this.#lacksShelves()
    ) {
      this.#cursors = null;
      this.#feed.reconnect();
    }
    this.#version = version;
  }

  close() {
    this.#feed?.close();
    this.#feed = null;
    this.#cursors = null;
    this.roster = new Roster();
  }

  async cursors(signal) {
    if (this.#cursors?.size > 0 && this.raised === this.#opening) {
      return this.notices.resume(
        [...this.#cursors].map(([name, after]) => ({ name, after: Math.max(after, this.#progress) })),
      );
    }
    this.#opening = this.#newReading(this.raised);
    this.#opening.words = this.#words;
    this.#opening.wants = this.#wants;
    this.#cursors = new Map();
    this.#progress = 0;
    this.#sinceRead = stopwatch();
    this.roster = new Roster(await ask("SHOW ALARMS", signal), this.#cluster.overview.backfills);
    if (this.roster.areAllBehind) {
      this.raised = this.#opening;
      await new Promise((resolve) => signal.addEventListener("abort", resolve));
    }
    return this.notices.resume([...this.roster.followed].map((name) => ({ name, raised: true })));
  }

  /** A new reading replaces the old only once it is whole, which the first progress shows. */
  take(received) {
    this.notices.take(received, (name) => this.roster.asListed(name));
    const line = { ...received, query: this.roster.asListed(received.query) };
    this.#opening.take(line);
    if (line.lost) {
      // As a notice, it outlasts the next reading.
      this.notices.take({ query: line.query, short: { cause: "lost", ...line.lost } }, (name) => name);
    }
    if (line.progress !== undefined) {
      this.raised = this.#opening;
      this.#progress = Math.max(this.#progress, line.progress);
    } else if (line.error || line.ends_at !== undefined) {
      this.#cursors?.delete(line.query);
    } else if (!line.short) {
      this.#cursors?.set(line.query, line.as_of ?? line.window_end ?? line.lost.to);
    }
  }

  /** Whatever went wrong, such as that a cursor is past retention, a new reading mends. */
  recover(error) {
    this.#cursors = null;
    if (error.code === "past_retention") {
      this.notices.rewind();
    }
    return false;
  }

  #newReading(earlier) {
    return new Raised(
      () => this.#cluster.now,
      (alarm) => this.typesOf(alarm),
      earlier,
    );
  }

  #lacksShelves() {
    const isCheap = this.raised.isWhole && this.#cluster.overview.alarms <= FEW_ALARMS;
    return (
      this.raised === this.#opening && this.raised.isUnsure && this.#sinceRead() > (isCheap ? SHELVES_MS : REFILL_MS)
    );
  }

  /** Rows that were let go are sought, or are needed because most of those that were kept have cleared. */
  #lacksRows() {
    if (this.raised !== this.#opening || this.raised.isWhole) {
      return false;
    }
    return this.isSeeking
      ? this.#sinceRead() > SEARCH_MS
      : this.#sinceRead() > REFILL_MS && this.raised.matching([]).length < MOST_KEPT / 2;
  }
}
