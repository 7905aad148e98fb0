// Which alarms one subscription follows. One whose backfill is far behind would hold up all the others, so it is left out until it has caught up.

/** An overview that lists so many backfills may leave some out. */
const MOST_BACKFILLS = 100;

export class Roster {
  #listed;

  /** Takes the rows of SHOW ALARMS, and the overview's backfills. */
  constructor(listed = [], backfills = []) {
    this.#listed = listed;
    this.catchingUp = this.#farBehind(backfills);
    this.followed = new Set(listed.map(({ name }) => name)).difference(new Set(this.catchingUp));
  }

  get areAllBehind() {
    return this.catchingUp.length > 0 && this.followed.size === 0;
  }

  /** Whether one has caught up, or has turned out to be behind. */
  isOutdatedBy(backfills) {
    return this.#farBehind(backfills).join() !== this.catchingUp.join();
  }

  /** A line spells a name as its CREATE did. A listing has it in lower case, if a quoted name has that spelling. */
  asListed(name) {
    return this.followed.has(name) ? name : name?.toLowerCase();
  }

  #farBehind(backfills) {
    const named = new Set(backfills.map(({ query }) => query.toLowerCase()));
    const mayBeNamed = (name) => named.has(name.toLowerCase()) || backfills.length >= MOST_BACKFILLS;
    return this.#listed.filter(({ name, backfilling }) => backfilling && mayBeNamed(name)).map(({ name }) => name);
  }
}
