// An alarm's own page, with some keys raised.

import { open } from "./browser.js";

export const rowOf = (page, hasText) => page.locator("#own-raised tbody tr", { hasText });

/** Makes the alarm, raises the keys in turn, and opens its page. `sent` gathers the page's orders to it. */
export async function raiseOn({ cluster, browser }, context, name, type, keys, rest = "PER id RAISE WHEN v > 0") {
  await cluster.sql(
    `CREATE STREAM ${name}_in (id ${type}, "ID" INT, v INT); CREATE ALARM ${name} ON ${name}_in ${rest}`,
  );
  const set = (id, v = 1) => cluster.ingest(`${name}_in`, `{"id": ${id}, "ID": 5, "v": ${v}}`);
  for (const id of keys) {
    await set(id);
  }
  const page = await open(browser, context, `${cluster.nodes[0].url}/#/queries?name=${name}`);
  const sent = [];
  page.on(
    "request",
    (request) => /^(CLEAR|SHELVE|ACKNOWLEDGE)/.test(request.postData()) && sent.push(request.postData()),
  );
  await page
    .locator("#own-raised tbody tr")
    .nth(keys.length - 1)
    .waitFor();
  return { page, set, sent };
}

export const keysIn = (sent) => sent.map((order) => Number(/"id" = (\d+)/.exec(order)[1]));
