import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launch, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const METERS = 30_000;
const NOON = Date.UTC(2020, 5, 15, 12);

const cluster = new TestCluster();
let browser;
const urlOf = (route) => `${cluster.nodes[0].url}/#/${route}`;
const meters = (count, values) => Array.from({ length: count }, (_, id) => ({ id, ts: NOON, ...values }));

before(async () => {
  cluster.start(40, "--nodes", "1");
  browser = await launch();
  await cluster.sql(`
    CREATE STREAM s (id INT, v DOUBLE, ts TIMESTAMP);
    CREATE ALARM surge ON s PER id RAISE WHEN v > 250 CLEAR WHEN v = 0 REPORT ts;
    CREATE ALARM sag ON s PER id RAISE WHEN v < 207;
    CREATE QUERY high AS SELECT id FROM s WHERE v = 240`);
  await cluster.ingest("s", ...meters(1, { v: 260 }));
  await cluster.ingest("s", ...meters(METERS, { v: 200 }));
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

test("one alarm's burst hides no other, and any of its keys can be found", async (context) => {
  const page = await open(browser, context, urlOf("overview"));
  await sees(page, "#newest-alarms tr", "surge");
  await page.click("nav >> text=Alarms");
  await sees(page, "#alarm-counts", "sag 30,000surge 1");
  await page.click("#alarm-pages >> text=Next");
  await sees(page, "#alarm-pages", "101 to 200 of");
  for (const id of [731, 17_731, METERS - 1]) {
    await page.fill("#alarm-search", `sag ${id}`);
    await sees(page, "#all-alarms tbody tr:first-child td", new RegExp(`^id ${id}$`));
  }

  await page.click("#alarm-counts >> text=surge");
  await sees(page, "#own-raised tr", /id 0.*ts 2020-06-1/);
});

test("an alarm's own page lists every key that is chosen", async (context) => {
  const page = await open(browser, context, urlOf("queries?name=sag&key=id"));
  for (const id of [731, 17_731, METERS - 1]) {
    await page.fill("#result-only", String(id));
    await page.keyboard.press("Enter");
  }
  await sees(page, "#own-raised", "These are 3 of 30,000 raised keys");
});

test("four tabs of one browser stay live, and page through a large window", async (context) => {
  const shared = await browser.newContext();
  const pages = [];
  for (let tab = 0; tab < 4; tab++) {
    pages.push(await open({ newPage: () => shared.newPage() }, context, urlOf("queries?name=high")));
    await sees(pages[tab], "#result-state", /^Live/);
  }
  await cluster.ingest("s", ...meters(450, { v: 240 }));
  for (const page of pages) {
    await page.click("#result-pages >> text=Next");
    await page.click("#result-pages >> text=Next");
    await sees(page, "#results td", /^449$/);
    await page.click("nav >> text=Alarms");
    await sees(page, "#alarm-counts", "sag 29,550");
    await sees(page, "#verdict", "healthy");
  }
});

test("the stale notice shows all its text in a narrow window", async (context) => {
  const page = await open(browser, context, urlOf("overview"));
  await page.setViewportSize({ width: 480, height: 800 });
  await sees(page, "#as-of", "Live");
  await page.route("**/v1/overview", (route) => route.abort());
  await sees(page, "#stale-reason", "No news");
  const [notice, reason] = await Promise.all(
    ["#stale-notice", "#stale-reason"].map((selector) => page.locator(selector).boundingBox()),
  );
  assert.ok(reason.y + reason.height <= notice.y + notice.height);
});
