import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { chooser } from "../main/typed-keys.js";
import { confirm, launch, lists, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const START = Date.UTC(2020, 0, 1);
const TWO_HOURS = 7_200_000;
const LEGEND = "#results .key";
const RAISED_KEYS = "#all-alarms td:nth-child(2)";

const cluster = new TestCluster();
let browser;
const visit = (context, route, prepare) => open(browser, context, `${cluster.nodes[0].url}/#/${route}`, prepare);

before(async () => {
  cluster.start(28, "--nodes", "1");
  browser = await launch();
  await cluster.sql(`
    CREATE STREAM r (ts TIMESTAMP, feeder_id INT, phase VARCHAR, kw DOUBLE, WATERMARK FOR ts AS ts);
    CREATE QUERY base AS SELECT feeder_id, phase, AVG(kw) AS mean
    FROM TUMBLE(r, ts, INTERVAL '1' SECOND) GROUP BY window_end, feeder_id, phase;
    CREATE QUERY passed AS SELECT mean, feeder_id, phase FROM base WHERE feeder_id = 1;
    CREATE QUERY united AS SELECT * FROM (SELECT * FROM base WHERE phase = 'A' UNION ALL SELECT * FROM base WHERE phase = 'C') WHERE feeder_id = 1;
    CREATE QUERY joined AS SELECT b.phase, a.mean - b.mean AS apart FROM passed a JOIN base b USING (window_end, feeder_id, phase);
    CREATE STREAM volts (feeder_id INT, meter_id INT, v INT);
    CREATE ALARM sag ON volts PER feeder_id, meter_id RAISE WHEN v < 207`);
  const readings = (second) =>
    [1, 2, 3, 4, 5, 6, 7, 8].flatMap((id) =>
      ["A", "B"].map((phase) => ({ ts: START + 1000 * second, feeder_id: id, phase, kw: id + second })),
    );
  await cluster.ingest("r", ...[0, 1, 2].flatMap(readings), { ts: START + 5000 });
  await cluster.ingest("volts", { feeder_id: 7, meter_id: 12, v: 0 }, { feeder_id: 8, meter_id: 30, v: 0 });
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

test("a query over results is charted by their keys, and not by its values", async (context) => {
  await lists(await visit(context, "queries?name=passed"), LEGEND, ["feeder_id 1, phase A", "feeder_id 1, phase B"]);
  await lists(await visit(context, "queries?name=united"), LEGEND, ["feeder_id 1, phase A"]);
  await lists(await visit(context, "queries?name=joined"), LEGEND, ["phase A", "phase B"]);
});

test("one group of two keys is chosen as the legend shows it, and blanks choose nothing", async (context) => {
  const page = await visit(context, "queries?name=base");
  await sees(page, LEGEND, "feeder_id 1");
  for (const typed of ["  ", "feeder_id 8, phase B", "phase = 'a', feeder_id=7"]) {
    await page.fill("#result-only", typed);
    await page.keyboard.press("Enter");
  }
  await lists(page, LEGEND, ["feeder_id 7, phase A", "feeder_id 8, phase B"]);
  assert.equal(await page.locator("#result-chosen button").count(), 2);
});

test("a typed text keeps its commas, its spaces in quotes, and a column's name", () => {
  const sites = ["Elm, north", " x", "", "site 4", "4", "B"];
  const chosen = (typed) =>
    sites.filter((site) => chooser([{ name: "site", type: "VARCHAR" }], "site", [typed])({ site }));
  assert.deepEqual(chosen("site Elm, north"), ["Elm, north"]);
  assert.deepEqual(chosen("' x'"), [" x"]);
  assert.deepEqual(chosen("site = ''"), [""]);
  assert.deepEqual(chosen("site 4"), ["site 4", "4"]);
  assert.deepEqual(chosen("b"), ["B"]);
});

test("a raised key is found as it is listed, and the search follows the address", async (context) => {
  const page = await visit(context, "alarms");
  await page.fill("#alarm-search", "feeder_id 7, meter_id 12");
  await lists(page, RAISED_KEYS, ["feeder_id 7, meter_id 12"]);
  await page.goto(`${cluster.nodes[0].url}/#/alarms?search=meter_id%3D30`);
  await lists(page, RAISED_KEYS, ["feeder_id 8, meter_id 30"]);
  assert.equal(await page.inputValue("#alarm-search"), "meter_id=30");
  await page.click('nav a[href="#/sql"]');
  await page.click('nav a[href="#/alarms"]');
  await lists(page, RAISED_KEYS, ["feeder_id 7, meter_id 12", "feeder_id 8, meter_id 30"]);
  assert.equal(await page.inputValue("#alarm-search"), "");
});

test("a key shows as shelved in a browser whose clock is fast", async (context) => {
  const page = await visit(context, "alarms?search=meter_id%3D30", (blank) =>
    blank.clock.install({ time: Date.now() + TWO_HOURS }),
  );
  await page.click('#all-alarms [data-action="Shelve 1 h"]');
  await confirm(page);
  await sees(page, "#all-alarms .tag", "shelved until");
  await page.fill("#alarm-search", "");
  await page.selectOption("#alarm-filter", "is shelved");
  await lists(page, RAISED_KEYS, ["feeder_id 8, meter_id 30"]);
});

test("subqueries come last in the list of queries", async (context) => {
  const page = await visit(context, "queries");
  await sees(page, "#matches li:last-child", "#subquery-");
  await sees(page, "#matches li:first-child", "base");
});

test("a reload keeps the editor's text", async (context) => {
  const page = await visit(context, "sql");
  await page.fill("#statements", "SHOW\nSTREAMS");
  await page.reload();
  await sees(page, "#editor-mirror div:last-child", "STREAMS");
  assert.equal(await page.inputValue("#statements"), "SHOW\nSTREAMS");
});
