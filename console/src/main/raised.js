// What is raised now. The count is exact, but only the newest rows are kept, since an outage can raise millions.

import { identity } from "./values.js";

export const MOST_KEPT = 2000;

/** An alarm's row has its keys, then `alarm`, `at` and `since`, and then what it reports. */
export function partsOf(row) {
  const columns = Object.entries(row);
  const keyCount = columns.findIndex(([name]) => name === "alarm");
  return { keys: columns.slice(0, keyCount), report: columns.slice(keyCount + 3) };
}

export class Raised {
  count = 0;
  /** The message of each alarm that has stopped, by name. */
  stopped = new Map();
  /** The alarms that may have missed a change since this was read, because records were lost. */
  lost = new Set();
  #counts = new Map();
  #entries = new Map();

  /** Takes any line of a subscription that began with what was raised. */
  take(line) {
    if (line.raised) {
      line.raised.forEach((row) => this.#change(line.query, row, line.gap));
    } else if (line.rows) {
      line.rows.forEach((row) => this.#change(line.query, row, line.gap));
    } else if (line.lost) {
      this.lost.add(line.query);
    } else if (line.error) {
      this.#forget(line.query);
      this.stopped.set(line.query, line.error.message);
    } else if (line.ends_at !== undefined) {
      this.#forget(line.query);
    }
  }

  /** Each is `{alarm, row, gap}`. */
  newest(count) {
    return this.#newestFirst()
      .slice(0, count)
      .map(([, entry]) => entry);
  }

  #change(alarm, row, gap) {
    const id = [alarm, ...partsOf(row).keys.map(([, value]) => value)].map(identity).join();
    const step = row.alarm === "raised" ? 1 : -1;
    this.count += step;
    this.#counts.set(alarm, (this.#counts.get(alarm) ?? 0) + step);
    if (step < 0) {
      this.#entries.delete(id);
    } else if (this.#entries.set(id, { alarm, row, gap }).size > 2 * MOST_KEPT) {
      this.#entries = new Map(this.#newestFirst().slice(0, MOST_KEPT));
    }
  }

  #forget(alarm) {
    this.count -= this.#counts.get(alarm) ?? 0;
    this.#counts.delete(alarm);
    this.stopped.delete(alarm);
    this.lost.delete(alarm);
    this.#entries = new Map([...this.#entries].filter(([, entry]) => entry.alarm !== alarm));
  }

  #newestFirst() {
    return [...this.#entries].sort(([, one], [, other]) => other.row.at - one.row.at);
  }
}
