// What is raised now. The counts are exact, but only some rows are kept, since an outage can raise millions.

import { namesOf } from "./json.js";
import { withoutListCommas } from "./typed-keys.js";
import { identity, text } from "./values.js";

export const MOST_KEPT = 10_000;
const PART_OF_TIME = /\d[-:]|[-:]\d|^utc$/;
const HANDLING = ["_acknowledged_at", "_shelved_until"];

/** Words that choose keys by how they have been handled. Each has a space, so none can be typed. */
const FILTERS = new Map([
  ["not handled", (entry, now) => !isShelved(entry, now) && !entry.row._acknowledged_at],
  ["is acknowledged", (entry) => Boolean(entry.row._acknowledged_at)],
  ["is shelved", isShelved],
  ["not shelved", (entry, now) => !isShelved(entry, now)],
]);

function isShelved(entry, now) {
  return entry.shelvedUntil > now;
}

/** An alarm's row has its keys, then `alarm`, `at` and `since`, and then what it reports. */
export function partsOf(row) {
  const columns = namesOf(row).map((name) => [name, row[name]]);
  const keyCount = columns.findIndex(([name]) => name === "alarm");
  return {
    keys: columns.slice(0, keyCount),
    report: columns.slice(keyCount + 3).filter(([name]) => !HANDLING.includes(name)),
  };
}

const isExact = ({ values }, words) => words.some((word) => values.includes(word));

export class Raised {
  count = 0;
  /** How many keys each alarm has raised, by name. Quiet ones are left out. */
  counts = new Map();
  /** The message of each alarm that has stopped, by name. */
  stopped = new Map();
  /** The rows that have all these words in their alarm's name or their key are the last to be let go. */
  words = [];
  /** The rows that this takes are kept before even those. */
  wants = () => false;
  /** Whether a new reading could tell more. A raise does not say whether its key is shelved, nor a clear whether it was counted. */
  isUnsure = false;
  /** Gives the cluster's time. Shelves end by that, and not by this computer's. */
  now;
  /** The alarms of which some rows have been let go, and those that have had no change since the reading. */
  #thinned = new Set();
  #unchanged = new Set();
  #entries = new Map();
  /** Until when each key is shelved, which outlasts its raise. */
  #shelves;
  /** The alarms that have had a reading with the mark, each with whether that has been dismissed. */
  #marked;
  #typesOf;

  /** A reading tells only of the shelves of raised keys, so it goes on with those that an earlier one knew. */
  constructor(now, typesOf, earlier) {
    this.now = now;
    this.#typesOf = typesOf;
    this.#marked = earlier?.#marked ?? new Map();
    this.#shelves = new Map([...(earlier?.#shelves ?? [])].filter(([, until]) => until > now()));
  }

  /** The alarms that may have missed a change, by this reading or an earlier one. */
  get lost() {
    return [...this.#marked].filter(([, isDismissed]) => !isDismissed).map(([name]) => name);
  }

  dismiss(names) {
    names.forEach((name) => this.#marked.set(name, true));
  }

  entry(id) {
    return this.#entries.get(id);
  }

  /** Whether every raised key has its row here. */
  get isWhole() {
    return this.#entries.size === this.count;
  }

  /** Takes any line of a subscription that began with what was raised. */
  take(line) {
    if (line.raised ?? line.rows) {
      (line.raised ?? line.rows).forEach((row) => this.#change(line.query, row, line.gap, line.raised !== undefined));
      this.#unchanged[line.raised ? "add" : "delete"](line.query);
      if (line.raised && line.gap) {
        this.#marked.set(line.query, this.#marked.get(line.query) ?? false);
      } else if (line.raised && this.#marked.get(line.query)) {
        this.#marked.delete(line.query);
      }
    } else if (line.error) {
      this.#forget(line.query);
      this.stopped.set(line.query, line.error.message);
    } else if (line.ends_at !== undefined) {
      this.#forget(line.query);
    }
  }

  /** Newest first, after those whose key is one of the words. Each is `{alarm, row, gap, shelvedUntil}`. */
  matching(words) {
    return this.#newestFirst()
      .filter((entry) => this.#matches(entry, words))
      .sort((one, other) => isExact(other, words) - isExact(one, words));
  }

  /** Each alarm's newest, then each one's second newest, and so on, so that one alarm's burst hides no other. */
  byTurns() {
    const turns = new Map();
    return this.#newestFirst()
      .map((entry) => ({ entry, turn: turns.set(entry.alarm, (turns.get(entry.alarm) ?? 0) + 1).get(entry.alarm) }))
      .sort((one, other) => one.turn - other.turn)
      .map(({ entry }) => entry);
  }

  #change(alarm, row, gap, isReading) {
    const keys = partsOf(row).keys;
    const id = [alarm, ...keys.map(([, value]) => value)].map(identity).join();
    const step = row.alarm === "raised" ? 1 : -1;
    if (step < 0 && !this.#entries.has(id)) {
      // On windows, a reading lacks a key that was cleared by hand, though its row is still to come.
      if (!this.#thinned.has(alarm)) {
        return;
      }
      this.isUnsure ||= this.#unchanged.has(alarm);
    }
    this.count += step;
    if (this.counts.set(alarm, (this.counts.get(alarm) ?? 0) + step).get(alarm) === 0) {
      this.counts.delete(alarm);
    }
    if (step < 0) {
      this.#entries.delete(id);
      return;
    }
    const values = keys.map(([, value]) => text(value).toLowerCase());
    const sought = [alarm, ...keys.map(([name]) => name), ...values].join(" ").toLowerCase();
    if (row._shelved_until) {
      this.#shelves.set(id, row._shelved_until);
    } else if (isReading) {
      this.#shelves.delete(id);
    }
    this.isUnsure ||= !isReading;
    if (
      this.#entries.set(id, { id, alarm, row, gap, values, sought, shelvedUntil: this.#shelves.get(id) ?? 0 }).size >
      2 * MOST_KEPT
    ) {
      const worth = (entry) =>
        this.wants(entry) ? 3 : this.#matches(entry, this.words) && 1 + isExact(entry, this.words);
      const kept = this.byTurns().sort((one, other) => worth(other) - worth(one));
      kept.slice(MOST_KEPT).forEach((entry) => this.#thinned.add(entry.alarm));
      this.#keep(kept.slice(0, MOST_KEPT));
    }
  }

  /** `column=value` must be the whole value, which may take several words. A time is also found as it is shown. Only a word that could be part of one needs the columns' types. */
  #matches(entry, words) {
    const { alarm, row, sought } = entry;
    const shown = () =>
      partsOf(row).keys.map(([name, value]) => text(value, this.#typesOf(alarm).get(name)).toLowerCase());
    const equations = () =>
      partsOf(row).keys.map(([name, value]) => withoutListCommas(`${name}=${text(value)}`.toLowerCase()));
    const equatesFrom = (index) =>
      equations().some((each) => `${words.slice(index).join(" ")} `.startsWith(`${each} `));
    const has = (word, index) =>
      sought.includes(word) ||
      (word.includes("=") && equatesFrom(index)) ||
      (PART_OF_TIME.test(word) && shown().some((each) => each.includes(word)));
    return words.every((word, index) => FILTERS.get(word)?.(entry, this.now()) ?? has(word, index));
  }

  #forget(alarm) {
    this.count -= this.counts.get(alarm) ?? 0;
    this.counts.delete(alarm);
    this.stopped.delete(alarm);
    this.#keep([...this.#entries.values()].filter((entry) => entry.alarm !== alarm));
  }

  #keep(entries) {
    this.#entries = new Map(entries.map((entry) => [entry.id, entry]));
  }

  /** Those that are shelved go last. */
  #newestFirst() {
    const now = this.now();
    return [...this.#entries.values()].sort(
      (one, other) => isShelved(one, now) - isShelved(other, now) || other.row.at - one.row.at,
    );
  }
}
