// Says in words how far a query's results can be relied on.

import { duration, instant } from "./format.js";

const WAITING = "This definition is waiting to replace another, and has no results yet.";
const ONLY_LOOKED_UP = "This query keeps each key's latest row. Read it with a SELECT on the SQL page.";

/** Says why a definition gives no results, if so. */
export function idlenessOf({ kind, resultsAfter, stopReason }) {
  if (stopReason) {
    return `The query has stopped: ${stopReason}`;
  }
  return kind === "latest" ? ONLY_LOOKED_UP : resultsAfter === null ? WAITING : null;
}

/** Gives a class and a sentence. `held` is a copy that the user holds still, and `trouble` is why there are no results. */
export function stateOf(live, held, trouble, backfill) {
  const stop = live?.ending ?? trouble;
  if (stop) {
    return ["notice", stop];
  }
  if (held) {
    return ["warn", `HELD at ${instant(held.through)}. Newer results are not shown.`];
  }
  if (backfill) {
    return [
      "warn",
      `BACKFILLING: ${backfill.percent}% done. It has read the records up to ${instant(backfill.through)}.`,
    ];
  }
  if (live?.doubt) {
    return ["notice", `STALE: ${live.doubt}`];
  }
  if (live?.lost) {
    const { from, to } = live.lost;
    return [
      "warn",
      `Live. Records were LOST or are in doubt, so results from ${instant(from)} to ${instant(to)} may be missing.`,
    ];
  }
  if (!live || live.isCatchingUp) {
    return ["muted", "Loading recent results"];
  }
  const { delayMs } = live;
  return ["good", delayMs === null ? "Live" : `Live. The newest window came ${duration(delayMs)} after its end.`];
}

/** Says why what is shown is not the whole range up to now, if so. */
export function extentOf({ windows, newest, through, spanMs, hasExpired, hasOverflowed }) {
  if (windows.length === 0) {
    return null;
  }
  if (newest.window_end < through - spanMs) {
    return `These are its last results. There have been none since ${instant(newest.window_end)}.`;
  }
  if (hasOverflowed) {
    return `There are too many results to show those before ${instant(windows[0].window_end)}. Choose keys, or a shorter time.`;
  }
  return hasExpired && "Earlier results have expired.";
}
