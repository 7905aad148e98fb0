// The notices that say a query's results may be short, and the place from which to resume them.

import { counted, instant } from "./format.js";
import { stopwatch } from "./time.js";

const REASONS = {
  late: (count) => `${counted(count, "row")} came late`,
  delayed: () => "the cluster delayed rows",
  lost: () => "records may have been lost, or are in doubt",
};

export class Notices {
  /** By name and cause: `{name, cause, from, to, count}`, which spans all of that kind. The newest comes last. */
  #heard = new Map();
  /** By name: `{noticesAfter, life}`, either of which may be missing. */
  #places = new Map();
  /** No later notice of late rows, for any name that is followed, is from before this. */
  #progress = 0;
  #followed = [];
  #keepMs;

  /** A notice is forgotten once none of its kind has come for so long. */
  constructor(keepMs = Infinity) {
    this.#keepMs = keepMs;
  }

  /** Gives a new connection's cursors their places. It goes on with the same lives, unless it reads what is raised. */
  resume(cursors) {
    this.#followed.forEach((name) => this.#pass(name, this.#progress));
    this.#followed = cursors.map(({ name }) => name);
    this.#progress = 0;
    this.#places = new Map(this.#followed.map((name) => [name, this.#placeOf(name)]));
    return cursors.map((cursor) => {
      const { noticesAfter, life } = this.#placeOf(cursor.name);
      return { ...cursor, notices_after: noticesAfter, life: cursor.raised ? undefined : life };
    });
  }

  /** The next connection's notices begin where its results do. */
  rewind() {
    this.#progress = 0;
    this.#places.forEach((place) => delete place.noticesAfter);
  }

  /** Takes any line. `asAsked` gives a name as its cursor spelt it. */
  take(line, asAsked) {
    if (line.short) {
      const names = line.query === undefined ? (line.queries ?? this.#followed) : [line.query];
      names.map(asAsked).forEach((name) => this.#hear(name, line));
    } else if (line.progress !== undefined) {
      this.#progress = Math.max(this.#progress, line.notice_progress ?? 0);
      Object.entries(line.notices_after ?? {}).forEach(([name, at]) => this.#pass(asAsked(name), at));
      Object.entries(line.lives ?? {}).forEach(([name, life]) => (this.#placeOf(asAsked(name)).life = life));
    }
  }

  /** Newest first. */
  get recent() {
    return [...this.#heard.values()].filter(({ age }) => age() < this.#keepMs).reverse();
  }

  #hear(name, { short: { cause, from, to, count = 0 }, at }) {
    const id = `${cause} ${name}`;
    const known = this.#heard.get(id);
    const earlier = known?.age() < this.#keepMs ? known : { from, to, count: 0 };
    this.#heard.delete(id);
    this.#heard.set(id, {
      name,
      cause,
      from: Math.min(earlier.from, from),
      to: Math.max(earlier.to, to),
      count: earlier.count + count,
      age: stopwatch(),
    });
    this.#pass(name, at);
  }

  #pass(name, at) {
    if (at) {
      const place = this.#placeOf(name);
      place.noticesAfter = Math.max(place.noticesAfter ?? 0, at);
    }
  }

  #placeOf(name) {
    return this.#places.get(name) ?? this.#places.set(name, {}).get(name);
  }
}

/** Such as "from 10:00:00.000 to 10:00:05.000: 12 rows came late". */
export const spanAndReason = ({ cause, from, to, count }) =>
  `from ${instant(from)} to ${instant(to)}: ${REASONS[cause]?.(count) ?? cause}`;
