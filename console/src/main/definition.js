// Looks up what the page shows of one query.

import { ask } from "./api.js";
import { likeLiteral, quoteName } from "./sql-text.js";

/** Gives `{quoted, listedName, columns, keys, text, explanation, kind, slideMs, resultsAfter, stopReason}`. */
export async function define(name, signal) {
  const { quoted, columns } = await describe(name, signal);
  const [script, explanation, listed] = await Promise.all(
    [`SHOW CREATE QUERY ${quoted}`, `EXPLAIN ${quoted}`, `SHOW QUERIES LIKE ${likeLiteral(name)}`].map((statement) =>
      ask(statement, signal),
    ),
  );
  signal.throwIfAborted();
  const query = listed.find((each) => each.name === name) ?? listed[0];
  const places = explanation.find(({ item }) => item === "key_columns")?.value.split(",") ?? [];
  return {
    quoted,
    listedName: query?.name,
    columns,
    keys: places.map((place) => columns[place - 1]),
    text: script.map(({ sql }) => sql).join("\n"),
    explanation,
    kind: query?.kind,
    slideMs: query?.slide_ms,
    resultsAfter: query?.results_after ?? null,
    stopReason: query?.stop_reason,
  };
}

/**
 * Gives the columns, and the name as SQL must spell it. Listings do not say whether a name was quoted. So it is sought as it
 * is and then ignoring case, as in a URL.
 */
export async function describe(name, signal) {
  const quoted = quoteName(name);
  try {
    return { quoted, columns: await ask(`DESCRIBE QUERY ${quoted}`, signal) };
  } catch (error) {
    if (error.code === "unknown_query" && name !== name.toLowerCase()) {
      return describe(name.toLowerCase(), signal);
    }
    throw error;
  }
}
