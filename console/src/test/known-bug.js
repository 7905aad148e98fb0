// Marks a test that shows an open bug, as `@KnownBug` does in Java.

import assert from "node:assert/strict";
import { test } from "node:test";

/** The body asserts the right behaviour, and must fail with the words that it `shows`, unless MILLRACE_KNOWN_BUGS is `strict`. */
export function knownBug(id, shows, name, body) {
  const isStrict = process.env.MILLRACE_KNOWN_BUGS === "strict";
  test(`known bug ${id}: ${name}`, (context) =>
    isStrict
      ? body(context)
      : assert.rejects(
          async () => body(context),
          ({ message }) => message.includes(shows),
        ));
}
