import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, test } from "node:test";
import { launch, lists, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const START = Date.UTC(2020, 0, 1);
const MINUTE = 60_000;

const cluster = new TestCluster();
let browser;
const visit = (context, route, prepare) => open(browser, context, `${cluster.nodes[0].url}/#/${route}`, prepare);

before(async () => {
  cluster.start(16, "--nodes", "1");
  browser = await launch();
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

const measured = (name) => `CREATE STREAM ${name} (ts TIMESTAMP, id INT, kw DOUBLE, WATERMARK FOR ts AS ts)`;
const seconds = (name) => `TUMBLE(${name}, ts, INTERVAL '1' SECOND)`;

test("a chart begins by the query's key, and never by a count", async (context) => {
  await cluster.sql(`${measured("a")};
    CREATE QUERY total AS SELECT COUNT(*) AS n, AVG(kw) AS kw FROM ${seconds("a")} GROUP BY window_end;
    CREATE QUERY keyed AS SELECT COUNT(*) AS n, window_end, id FROM ${seconds("a")} GROUP BY window_end, id`);
  await cluster.ingest("a", { ts: START, id: 7, kw: 1 }, { ts: START + 5000 });
  await lists(await visit(context, "queries?name=total"), "#results .key", ["kw"]);
  const page = await visit(context, "queries?name=keyed");
  await lists(page, "#results .key", ["id 7"]);
  assert.equal(await page.inputValue("#result-value"), "n");
});

test("a query with two keys has a line for each group, however a key is typed", async (context) => {
  await cluster.sql(`CREATE STREAM phases (ts TIMESTAMP, feeder_id INT, phase INT, kw DOUBLE, WATERMARK FOR ts AS ts);
    CREATE QUERY by_phase AS SELECT feeder_id, phase, AVG(kw) AS kw FROM ${seconds("phases")} GROUP BY window_end, feeder_id, phase`);
  const readings = (ts) =>
    [17, 18].flatMap((id) => [1, 2].map((phase) => ({ ts, feeder_id: id, phase, kw: 20 * phase })));
  await cluster.ingest("phases", ...readings(START), ...readings(START + 1000), { ts: START + 5000 });
  const page = await visit(context, "queries?name=by_phase&range=600");
  await sees(page, "#results .key", "feeder_id 18");
  assert.equal(await page.inputValue("#result-range"), "600");
  for (const typed of ["17", "17 ", "feeder_id=17", "Feeder_id = 17", "feeder_id 17"]) {
    await page.fill("#result-only", typed);
    await page.keyboard.press("Enter");
    await lists(page, "#results .key", ["feeder_id 17, phase 1", "feeder_id 17, phase 2"]);
    await page.click("#result-chosen button");
    await sees(page, "#results .key", "feeder_id 18");
  }
  await page.fill("#result-only", "19");
  await page.keyboard.press("Enter");
  await sees(page, "#results", "No rows lately for the chosen values of feeder_id");
});

test("any keys and an earlier time can be chosen, and a reload keeps them", async (context) => {
  await cluster.sql(`${measured("b")};
    CREATE QUERY loads AS SELECT id, SUM(kw) AS kw FROM ${seconds("b")} GROUP BY window_end, id`);
  const meters = (ts, kw) => Array.from({ length: 900 }, (_, id) => ({ ts, id, kw }));
  await cluster.ingest("b", ...meters(START, 11.5), ...meters(START + 30 * MINUTE, 22.5), {
    ts: START + 30.5 * MINUTE,
  });
  const page = await visit(context, "queries?name=loads");
  await sees(page, "#results .key", "id");
  for (const id of ["731", "5", "899"]) {
    await page.fill("#result-only", id);
    await page.keyboard.press("Enter");
  }
  await page.click('#result-chosen [data-key="5"]');
  await lists(page, "#results .key", ["id 731", "id 899"]);
  await page.selectOption("#result-view", "table");
  await lists(page, "#results td:last-child", ["22.5", "22.5"]);
  await page.selectOption("#result-range", "an hour");
  await lists(page, "#results td:last-child", ["11.5", "11.5", "22.5", "22.5"]);
  await page.reload();
  await lists(page, "#results td:last-child", ["11.5", "11.5", "22.5", "22.5"]);
});

test("a quiet query shows its last results, and says that they are old", async (context) => {
  await cluster.sql(`${measured("c")};
    CREATE QUERY rare AS SELECT id, MAX(kw) AS kw FROM ${seconds("c")} WHERE kw > 9 GROUP BY window_end, id`);
  await cluster.ingest("c", { ts: START, id: 3, kw: 10 }, { ts: START + 30 * MINUTE });
  const page = await visit(context, "queries?name=rare");
  await sees(page, "#result-extent", "These are its last results");
  await lists(page, "#results .key", ["id 3"]);
});

test("a query of each key's latest row says how to read it", async (context) => {
  await cluster.sql(`CREATE STREAM counters (id INT, n INT);
    CREATE QUERY latest AS SELECT DISTINCT ON (id) id, n FROM counters ORDER BY id, n DESC`);
  await sees(await visit(context, "queries?name=latest"), "#result-state", "on the SQL page");
});

test("a warning of a missed change outlasts a reload and an hour, until it is dismissed", async (context) => {
  await cluster.sql(`${measured("e")}; CREATE ALARM high ON e PER id RAISE WHEN kw > 9`);
  await cluster.ingest("e", { ts: START, id: 1, kw: 1 }, { ts: START + MINUTE, id: 1, kw: 10 });
  const sendLate = (count) => cluster.ingest("e", ...Array(count).fill({ ts: START + 1000, id: 1, kw: 1 }));
  const page = await visit(context, "alarms");
  await sees(page, "#all-alarms td", "high");
  await sendLate(2);
  await sees(page, "#all-alarms", ": 2 rows came late");
  await page.clock.install();
  await page.reload();
  await sees(page, "#all-alarms td", "high");
  await page.clock.fastForward(60 * MINUTE);
  await sendLate(1);
  await sees(page, "#all-alarms", ": 3 rows came late");
  await page.click("#all-alarms .dismiss");
  await page.locator("#all-alarms p", { hasText: "came late" }).waitFor({ state: "detached" });
  await page.reload();
  await sees(page, "#all-alarms td", "high");
  await sendLate(4);
  await sees(page, "#all-alarms", ": 4 rows came late");
});

test("a sink shows on the overview and on its query's page, with why it fails", async (context) => {
  let status = 204;
  const receiver = createServer((_, reply) => reply.writeHead(status).end()).listen(0, "127.0.0.1");
  context.after(() => receiver.close().closeAllConnections());
  await once(receiver, "listening");
  await cluster.sql(`CREATE STREAM f (id INT); CREATE QUERY Each_One AS SELECT id FROM f;
    CREATE SINK feed FROM each_one WITH (connector = 'http', format = 'json', url = 'http://127.0.0.1:${receiver.address().port}/')`);
  const page = await visit(context, "overview");
  await sees(page, "#sinks tr", /feed.*running/);
  status = 503;
  await cluster.ingest("f", { id: 1 });
  await page.click("#sinks a");
  await sees(page, "#own-sinks tr", /feed.*failing.*503/);
  await cluster.sql("DROP SINK feed");
  await page.locator("#own-sinks").waitFor({ state: "hidden" });
});

test("a backfill shows its progress", async (context) => {
  const backfills = [{ query: "hourly", shard: "whole_seconds-8", starts_at: 0, through: 7_200_000, percent: 33 }];
  const addBackfill = async (route) => {
    const json = await (await route.fetch()).json();
    assert.deepEqual(json.cluster.backfills, []);
    await route.fulfill({ json: { ...json, cluster: { ...json.cluster, backfills } } });
  };
  const page = await visit(context, "", (blank) => blank.route("**/v1/overview", addBackfill));

  await sees(page, "#backfills", /hourly.*33%.*2 h/s);
  assert.equal(await page.getAttribute("#backfills progress", "value"), "33");
  await page.unrouteAll({ behavior: "wait" });
});
