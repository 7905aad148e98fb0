// Looks up what the page shows of one query.

import { ask } from "./api.js";
import { likeLiteral, quoteName } from "./sql-text.js";

/** Gives `{columns, text, explanation, kind, slideMs, resultsAfter, stopReason}`. */
export async function define(name, signal) {
  const definition = await lookUp(name, signal);
  const listed = await ask(`SHOW QUERIES LIKE ${likeLiteral(name)}`, signal);
  signal.throwIfAborted();
  const query = listed.find((each) => each.name === name) ?? listed[0];
  return {
    ...definition,
    kind: query?.kind,
    slideMs: query?.slide_ms,
    resultsAfter: query?.results_after ?? null,
    stopReason: query?.stop_reason,
  };
}

/** Listings do not say whether a name was quoted. So it is sought as it is and then ignoring case, as in a URL. */
async function lookUp(name, signal) {
  try {
    return await defineExactly(quoteName(name), signal);
  } catch (error) {
    if (error.code === "unknown_query" && name !== name.toLowerCase()) {
      return defineExactly(quoteName(name.toLowerCase()), signal);
    }
    throw error;
  }
}

async function defineExactly(quoted, signal) {
  const columns = await ask(`DESCRIBE QUERY ${quoted}`, signal);
  const [script, explanation] = await Promise.all(
    ["SHOW CREATE QUERY", "EXPLAIN"].map((verb) => ask(`${verb} ${quoted}`, signal)),
  );
  return { columns, text: script.map(({ sql }) => sql).join("\n"), explanation };
}
