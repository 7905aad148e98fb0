// A browser allows six connections to a node among all its tabs, so they tell each other how many subscriptions they have.

import { stopwatch } from "./time.js";

/** That leaves two for everything else. */
const MOST_HELD_OPEN = 4;
const TELLING_MS = 500;
const FORGET_MS = 5 * TELLING_MS;

const channel = new BroadcastChannel("millrace-feeds");
const self = Math.random();
const others = new Map();
let own = 0;

const tell = () => channel.postMessage({ tab: self, feeds: own });

channel.addEventListener("message", ({ data }) => others.set(data.tab, { feeds: data.feeds, age: stopwatch() }));
setInterval(tell, TELLING_MS);

export function countFeeds(change) {
  own += change;
  tell();
}

/** Whether subscriptions must take turns. */
export function isCrowded() {
  return others.values().reduce((sum, { feeds, age }) => sum + (age() < FORGET_MS ? feeds : 0), own) > MOST_HELD_OPEN;
}
