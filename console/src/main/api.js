// Calls the node that served the page, with the tab's token if it has one.

import { linesOf, parse } from "./json.js";
import { sleep, stopwatch } from "./time.js";

const TOKEN = "millrace-token";
const SQL_TIMEOUT_MS = 30_000;
const PRODUCER = `console-${crypto.getRandomValues(new BigUint64Array(1))[0]}`;

let requestsNumbered = 0;

/** The node said no. Any other error means that it said nothing. */
export class Refusal extends Error {
  constructor({ code, message, retryable, retry_after_ms: retryAfterMs }) {
    super(message);
    this.code = code;
    this.retryable = retryable;
    this.retryAfterMs = retryAfterMs;
  }
}

export const explain = (error) => (error instanceof Refusal ? error.message : `${location.host} does not answer`);

export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (secret) => sessionStorage.setItem(TOKEN, secret),
  forget: () => sessionStorage.clear(),
};

export async function overview(timeoutMs) {
  return (await call("v1/overview", { signal: AbortSignal.timeout(timeoutMs) })).json();
}

/** Gives one result for each statement. The request is numbered, so it can be sent again while the cluster is busy, and applies once. */
export async function sql(statements) {
  const headers = { "Producer-Id": PRODUCER, "Producer-Seq": String(requestsNumbered++) };
  const waited = stopwatch();
  for (;;) {
    try {
      return await post(statements, headers);
    } catch (error) {
      if (!error.retryable || waited() > SQL_TIMEOUT_MS) {
        throw error;
      }
      await sleep(error.retryAfterMs);
    }
  }
}

/** Gives the rows of one SHOW, DESCRIBE or EXPLAIN as objects. */
export async function ask(statement, signal) {
  const [{ columns, rows }] = await post(statement, {}, signal);
  return rows.map((row) => Object.fromEntries(columns.map((column, index) => [column, row[index]])));
}

/** The cursor at which a query's kept results begin. */
export async function keptAfter(name, signal) {
  return (await (await call(`v1/queries/${encodeURIComponent(name)}/kept`, { signal })).json()).after;
}

export async function subscribe(cursors, signal) {
  const reply = await call("v1/subscribe", { method: "POST", body: JSON.stringify({ queries: cursors }), signal });
  return linesOf(reply.body);
}

async function post(statements, headers, signal) {
  const signals = [AbortSignal.timeout(SQL_TIMEOUT_MS), signal].filter(Boolean);
  const reply = await call("v1/sql", { method: "POST", headers, body: statements, signal: AbortSignal.any(signals) });
  return parse(await reply.text()).results;
}

async function call(path, options) {
  const headers = { ...options.headers, ...(token.get() && { Authorization: `Bearer ${token.get()}` }) };
  const reply = await fetch(path, { ...options, headers, cache: "no-store" });
  if (!reply.ok) {
    throw new Refusal((await reply.json()).error);
  }
  return reply;
}
