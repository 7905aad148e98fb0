// What the page makes of a node's replies, with no browser.

import assert from "node:assert/strict";
import { Raised } from "../main/raised.js";
import { Roster } from "../main/roster.js";
import { knownBug } from "./known-bug.js";

// Browsers have this, and Node.js 20 does not.
Set.prototype.difference ??= function (other) {
  return new Set([...this].filter((each) => !other.has(each)));
};

const NOW = 1_000_000;
const RAISE = { id: 1, alarm: "raised", at: NOW, since: NOW };

const readingAfter = (earlier) =>
  new Raised(
    () => NOW,
    () => new Map(),
    earlier,
  );

knownBug("XU6", "it is followed", "an alarm that reads a backfill holds up no other", () => {
  const listed = [
    { name: "sag", stream: "s", backfilling: false },
    { name: "over_slow", stream: "slow", backfilling: false },
  ];
  const { followed } = new Roster(listed, [{ query: "slow", percent: 1 }]);
  assert.ok(followed.has("sag"));
  assert.ok(!followed.has("over_slow"), "it is followed");
});

knownBug("XU6", "it shows as shelved", "a key of an alarm that was created again has no shelf", () => {
  const first = readingAfter();
  first.take({ query: "sag", raised: [{ ...RAISE, _shelved_until: NOW + 60_000 }] });
  first.take({ query: "sag", ends_at: NOW });
  const second = readingAfter(first);
  second.take({ query: "sag", raised: [] });
  second.take({ query: "sag", rows: [RAISE] });
  assert.equal(second.count, 1);
  assert.equal(second.matching(["not handled"]).length, 1, "it shows as shelved");
});
