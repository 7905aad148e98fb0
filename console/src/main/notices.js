// The notices that say a query's results may be short, and the place from which to resume them.

import { counted, instant } from "./format.js";

const MOST_SAVED = 2000;
const REASONS = {
  late: (count) => `${counted(count, "row")} came late`,
  delayed: () => "the cluster delayed rows",
  lost: () => "records may have been lost, or are in doubt",
  rejected: () => "rows were rejected, or points were split between requests",
};

export class Notices {
  /** By name and cause: `{id, name, cause, from, to, count, onward}`, which spans all of that kind. The newest comes last. */
  #heard;
  /** By name: `{noticesAfter, life}`, either of which may be missing. */
  #places;
  /** No later notice of late rows, for any name that is followed, is from before this. */
  #progress = 0;
  #followed = [];
  /** The names that have had a notice, dismissed or not. */
  #told;

  /** Goes on from what `toJSON` gave, if anything. */
  constructor(saved) {
    this.#heard = new Map(saved?.heard);
    this.#places = new Map(saved?.places);
    this.#told = new Set(this.#places.keys());
  }

  get hasHeardAny() {
    return this.#told.size > 0;
  }

  /** The newest notices, and their names' places, so that none of them is counted again. */
  toJSON() {
    const heard = [...this.#heard].slice(-MOST_SAVED);
    this.#followed.forEach((name) => this.#pass(name, this.#progress));
    return { heard, places: [...this.#told].slice(-MOST_SAVED).map((name) => [name, this.#placeOf(name)]) };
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
    return [...this.#heard.values()].reverse();
  }

  /** Forgets these, which are from `recent`. One that has grown since is kept, since nobody has seen that. */
  dismiss(notices) {
    notices.filter((notice) => this.#heard.get(notice.id) === notice).forEach(({ id }) => this.#heard.delete(id));
  }

  #hear(name, { short: { cause, from, to, count = 0, onward }, at }) {
    const id = `${cause} ${name}`;
    const earlier = this.#heard.get(id) ?? { from, to, count: 0 };
    this.#heard.delete(id);
    this.#heard.set(id, {
      id,
      name,
      cause,
      from: Math.min(earlier.from, from),
      to: Math.max(earlier.to, to),
      count: earlier.count + count,
      ...((onward || earlier.onward) && { onward: true }),
    });
    this.#told.delete(name);
    this.#told.add(name);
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
export const spanAndReason = ({ cause, from, to, count, onward }) =>
  `from ${instant(from)} to ${instant(to)}: ${REASONS[cause]?.(count) ?? cause}${onward ? ", and later results may differ" : ""}`;
