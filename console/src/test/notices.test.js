import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { launch, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const START = Date.UTC(2020, 0, 1);
const OPEN_AT_THE_DROP =
  "SHORT: results may be incomplete from 2020-01-01 00:01:00.000 to 2020-01-01 00:01:01.000: records may have been lost, or are in doubt.";
const cluster = new TestCluster();
let browser;

before(async () => {
  cluster.start(12, "--nodes", "1");
  browser = await launch();
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

/** Opens the route, and gathers the cursors of each subscription. `cut` breaks those that are open, and refuses more until `mend`. */
async function visit(context, route) {
  const cursors = [];
  const page = await open(browser, context, `${cluster.nodes[0].url}/#/${route}`, (blank) => {
    blank.on(
      "request",
      (request) => request.url().endsWith("subscribe") && cursors.push(...request.postDataJSON().queries),
    );
    return blank.addInitScript(makeCuttable);
  });
  return { page, cursors, cut: () => page.evaluate("cut(true)"), mend: () => page.evaluate("cut(false)") };
}

/** A stream whose data has reached a minute past the start. The function sends so many rows that are late. */
async function lateRowsOf(stream, definitions) {
  await cluster.sql(`CREATE STREAM ${stream} (ts TIMESTAMP, id INT, v INT, WATERMARK FOR ts AS ts); ${definitions}`);
  await cluster.ingest(stream, { ts: START, id: 1, v: 1 }, { ts: START + 60_000, id: 1, v: 1 });
  return (count) => cluster.ingest(stream, ...Array(count).fill({ ts: START + 30_000, id: 1, v: 0 }));
}

describe("notices that results are short", { concurrency: true }, () => {
  test("a query's page counts each late row once, through a broken connection", async (context) => {
    const sendLate = await lateRowsOf(
      "a",
      "CREATE QUERY Counts AS SELECT COUNT(*) AS n FROM TUMBLE(a, ts, INTERVAL '1' SECOND) GROUP BY window_end",
    );
    const { page, cursors, cut, mend } = await visit(context, "queries?name=Counts");
    await sees(page, "#result-state", "Live");
    assert.equal(await page.textContent("#result-notices"), "");
    await sendLate(2);
    await sees(page, "#result-notices", ": 2 rows came late");
    await cut();
    await sendLate(3);
    await sees(page, "#result-state", "STALE");
    await mend();
    await sees(page, "#result-notices", ": 5 rows came late");
    const last = cursors.findLast(({ name }) => name === "Counts");
    assert.ok(last.notices_after > 0 && last.life > 0, JSON.stringify(last));
  });

  test("so does the page of alarms, which goes on following their changes", async (context) => {
    const sendLate = await lateRowsOf("b", "CREATE ALARM high ON b PER id RAISE WHEN v > 0");
    const { page, cut, mend } = await visit(context, "alarms");
    await sees(page, "#all-alarms td", "id 1");
    await sendLate(2);
    await sees(page, "#all-alarms", /high may have missed a change from .*: 2 rows came late/);
    await cut();
    await sendLate(3);
    await sees(page, "#all-alarms", "STALE");
    await mend();
    await sees(page, "#all-alarms", ": 5 rows came late");
    await cluster.ingest("b", { ts: START + 61_000, id: 2, v: 1 });
    await sees(page, "#all-alarms td", "id 2");
    await sees(page, "#all-alarms", ": 5 rows came late");
  });

  test("a window that an alarm could not judge is still told of after the next reading", async (context) => {
    await cluster.sql(`CREATE STREAM e (ts TIMESTAMP, id INT, v INT, WATERMARK FOR ts AS ts);
      CREATE ALARM used ON TUMBLE(e, ts, INTERVAL '1' SECOND) PER id RAISE WHEN INCREASE(v) > 50`);
    const read = (second, v) => cluster.ingest("e", { ts: START + 1000 * second, id: 77, v });
    const { page, cursors } = await visit(context, "alarms");
    const readings = () => cursors.filter(({ name, raised }) => name === "used" && raised).length;
    await page.waitForFunction(() => !/Not known yet|^$/.test(document.getElementById("all-alarms").textContent));
    for (const [second, v] of [9100, 9101, 4000, 4001, 4100, 4200].entries()) {
      await read(second, v);
    }
    await sees(page, "#all-alarms", /used may have missed a change .* in doubt/);
    for (const known = readings(); readings() === known;) {
      await page.waitForTimeout(200);
    }
    await page.waitForTimeout(1500);
    await sees(page, "#all-alarms", /used may have missed a change .* in doubt/);
  });
});

test("a query that has been created again shows none for its look back", async (context) => {
  const create =
    "CREATE QUERY anew AS SELECT COUNT(*) AS n FROM TUMBLE(c, ts, INTERVAL '1' SECOND) GROUP BY window_end";
  await lateRowsOf("c", create);
  await cluster.sql(`DROP QUERY anew; ${create}`);
  const { holds } = await cluster.get("/v1/streams/c/holds");
  await cluster.ingest("c", { ts: START + 62_000 }, { ts: START + 65_000 });

  const { page } = await visit(context, "queries?name=anew");
  await sees(page, "#result-state", "Live");
  await page.selectOption("#result-view", "table");
  await sees(page, "#results td", "00:01:03");
  await sees(page, "#result-state", "Live");

  // A busy machine can stall the node, and a DROP in a hold tells of the window that was open.
  const allowed = holds.length > 0 ? ["", OPEN_AT_THE_DROP] : [""];
  const shown = await page.textContent("#result-notices");
  assert.ok(allowed.includes(shown), shown);
});

test("a stall is told on the page of a query that had no rows in it", async (context) => {
  await cluster.sql(`CREATE STREAM d (id INT);
    CREATE QUERY quiet AS SELECT COUNT(*) AS n FROM TUMBLE(d, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end`);
  const { page } = await visit(context, "queries?name=quiet");
  await sees(page, "#result-state", "Live");
  cluster.signal("SIGSTOP", 0);
  await page.waitForTimeout(2000).finally(() => cluster.signal("SIGCONT", 0));
  await sees(page, "#result-notices", "the cluster delayed rows");
});

/** Runs in the page. */
function makeCuttable() {
  const fetchAlways = globalThis.fetch;
  let line = new AbortController();
  globalThis.cut = (isCut) => (isCut ? line.abort() : void (line = new AbortController()));
  globalThis.fetch = (path, options) =>
    fetchAlways(
      path,
      path.endsWith("subscribe") ? { ...options, signal: AbortSignal.any([options.signal, line.signal]) } : options,
    );
}
