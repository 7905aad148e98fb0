// Marks a test that shows an open bug, as `@KnownBug` does in Java.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

const MOST_MS = 30_000;

/** The test asserts the right behaviour. It counts as "to do" whatever happens, unless MILLRACE_KNOWN_BUGS is `strict`. */
export function knownBug(id, name, body) {
  const todo = process.env.MILLRACE_KNOWN_BUGS !== "strict" && `known bug ${id}`;
  // The runner's own timeout would cancel the test, which fails the run.
  const giveUp = () => setTimeout(MOST_MS, null, { ref: false }).then(() => assert.fail("no end in time"));
  test(name, { todo }, (context) => Promise.race([body(context), giveUp()]));
}
