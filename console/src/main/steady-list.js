// Keeps a list's rows from moving while the user is aiming at one of them.

import { stopwatch } from "./time.js";

const AIMING_MS = 2000;

export class SteadyList {
  #sinceAimed = () => Infinity;
  #shown = [];

  constructor(parent) {
    for (const kind of ["pointermove", "pointerdown"]) {
      parent.addEventListener(kind, () => (this.#sinceAimed = stopwatch()));
    }
    parent.addEventListener("pointerleave", () => this.release());
    ["input", "hashchange"].forEach((kind) => addEventListener(kind, () => this.release()));
  }

  release() {
    this.#sinceAimed = () => Infinity;
  }

  /**
   * Gives the entries to draw. While the pointer moves over the list, those that were drawn keep their places, and new ones go last.
   * `current` gives an entry as it is now, or nothing, and then it is drawn with `isGone`.
   */
  arrange(entries, current) {
    if (this.#sinceAimed() > AIMING_MS) {
      return (this.#shown = entries);
    }
    const kept = this.#shown.map((entry) => current(entry.id) ?? { ...entry, isGone: true });
    const ids = new Set(kept.map(({ id }) => id));
    const room = Math.max(0, 2 * entries.length - kept.length);
    return (this.#shown = [...kept, ...entries.filter(({ id }) => !ids.has(id)).slice(0, room)]);
  }
}
