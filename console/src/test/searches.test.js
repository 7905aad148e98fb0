import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launch, lists, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const cluster = new TestCluster();
let browser;
const visit = (context, route, prepare) => open(browser, context, `${cluster.nodes[0].url}/#/${route}`, prepare);

before(async () => {
  cluster.start(18, "--nodes", "1");
  browser = await launch();
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

test("an alarm's own page lists only the chosen key, with its buttons in view on a phone", async (context) => {
  await cluster.sql("CREATE STREAM sites (site VARCHAR); CREATE ALARM down ON sites PER site RAISE WHEN site <> 'up'");
  context.after(() => cluster.sql("DROP ALARM down"));
  await cluster.ingest("sites", { site: "a  b" }, { site: "" });
  const page = await visit(context, "queries?name=down&key=site");
  await lists(page, "#own-raised td:nth-child(2)", ["site ''", "site a  b"]);
  await page.fill("#result-only", "a  b");
  await page.keyboard.press("Enter");
  await lists(page, "#own-raised td:nth-child(2)", ["site a  b"]);
  assert.equal(await page.innerText("#results td:nth-child(3)"), "a  b");
  await page.setViewportSize({ width: 390, height: 800 });
  for (const selector of ["td:nth-child(2)", '[data-action="Clear"]']) {
    const { x, width } = await page.locator(`#own-raised ${selector}`).boundingBox();
    assert.ok(x >= 0 && x + width <= 390, `${selector} is in view`);
  }
});

test("a key that is cleared by hand on windows is taken off the count once", async (context) => {
  await cluster.sql(`CREATE STREAM taps (ts TIMESTAMP, id INT, WATERMARK FOR ts AS ts);
    CREATE ALARM dry ON TUMBLE(taps, ts, INTERVAL '1' SECOND) PER id RAISE WHEN COUNT(*) > 0 CLEAR WHEN COUNT(*) > 9`);
  context.after(() => cluster.sql("DROP ALARM dry"));
  const tap = (second, id) => ({ ts: Date.UTC(2020, 0, 1, 0, 0, second), id });
  await cluster.ingest("taps", tap(0, 1));
  await cluster.ingest("taps", tap(1, 1), tap(1, 2));
  await cluster.ingest("taps", tap(2, 3));
  await sees(await visit(context, "alarms"), "#alarm-counts", "dry 2");
  await cluster.sql("CLEAR ALARM dry WHERE id = 1");
  const raisedNow = async () => (await (await fetch(`${cluster.nodes[0].url}/v1/alarms?query=dry`)).json()).raised;
  while ((await raisedNow()).length > 1) {
    await setTimeout(50);
  }
  const page = await visit(context, "alarms");
  await sees(page, "#alarm-counts", "dry 1");
  await cluster.ingest("taps", tap(3, 3));
  await sees(page, "#all-alarms td", "id 3");
  assert.match(await page.textContent("#alarm-counts"), /dry 2/);
});

/** Raises keys 1 to 3 in a window that has just ended. The next ends in a day. */
async function raiseForADay(name) {
  const day = 86_400;
  const raisedNow = async () => (await (await fetch(`${cluster.nodes[0].url}/v1/alarms?query=${name}`)).json()).raised;
  for (let seconds = 2; ; seconds *= 2) {
    const edge = Math.ceil(Date.now() / 1000) + 2 * seconds;
    const [slide, size, offset] = [day, seconds, edge % day].map((length) => `INTERVAL '${length}' SECOND`);
    await cluster.sql(`DROP ALARM IF EXISTS ${name}; CREATE STREAM IF NOT EXISTS ${name}_in (id INT);
      CREATE ALARM ${name} ON HOP(${name}_in, accepted_at, ${slide}, ${size}, ${offset}) PER id RAISE WHEN MAX(id) > 0`);
    while (Date.now() < 1000 * (edge + 2 * seconds)) {
      await cluster.ingest(`${name}_in`, { id: 1 }, { id: 2 }, { id: 3 });
      if ((await raisedNow())?.length > 0) {
        return;
      }
      await setTimeout(100);
    }
  }
}

test("orders to an alarm on windows show though no window ends", async (context) => {
  await raiseForADay("daily");
  context.after(() => cluster.sql("DROP ALARM daily"));
  // The page hears of each order as soon as it can, which is early in the same second.
  let order = null;
  const page = await visit(context, "alarms", (opened) =>
    opened.route("**/v1/overview*", async (route) => {
      const due = order;
      order = null;
      if (due) {
        await setTimeout(1020 - (Date.now() % 1000));
        await cluster.sql(due);
      }
      await route.continue();
    }),
  );
  await lists(page, "#all-alarms td:nth-child(2) .exact", [1, 2, 3]);
  order = "CLEAR ALARM daily WHERE id = 1";
  await lists(page, "#all-alarms td:nth-child(2) .exact", [2, 3]);
  await sees(page, "#alarm-counts", "daily 2");
  order = "ACKNOWLEDGE ALARM daily WHERE id = 2";
  await sees(page, "#all-alarms .tag", "acknowledged");
  order = "SHELVE ALARM daily WHERE id = 3 FOR 1 HOUR";
  await sees(page, "#all-alarms .tag", "shelved until");
});

test("orders that keep coming do not keep a slow reading from its end", async (context) => {
  await cluster.sql("CREATE STREAM pumps (id INT); CREATE ALARM stalled ON pumps PER id RAISE WHEN id > 0");
  await cluster.ingest("pumps", { id: 1 }, { id: 2 });
  const page = await visit(context, "alarms");
  await lists(page, "#all-alarms td:nth-child(2) .exact", [1, 2]);
  await page.route("**/v1/subscribe", (route) => setTimeout(3000).then(() => route.continue()));
  await cluster.sql("ACKNOWLEDGE ALARM stalled WHERE id = 1");
  let isShown = false;
  const shown = sees(page, "#all-alarms .tag", "acknowledged").finally(() => (isShown = true));
  const shelve = async () => {
    while (!isShown) {
      await cluster.sql("SHELVE ALARM stalled WHERE id = 2 FOR 1 HOUR");
      await setTimeout(200);
    }
    await cluster.sql("DROP ALARM stalled");
  };
  await Promise.all([shown, shelve()]);
});

test("a column's value is found though it has spaces or quotes around it", async (context) => {
  await cluster.sql("CREATE STREAM yards (site VARCHAR); CREATE ALARM gate ON yards PER site RAISE WHEN site <> ''");
  await cluster.ingest("yards", { site: "North" }, { site: "North Yard" }, { site: "North Yard 2" });
  const page = await visit(context, "alarms");
  for (const [typed, site] of [
    ["site=North Yard", "North Yard"],
    ["site=North", "North"],
    ["site = 'North Yard 2' gate", "North Yard 2"],
  ]) {
    await page.fill("#alarm-search", typed);
    await lists(page, "#all-alarms td:nth-child(2) .exact", [site]);
  }
  await cluster.sql("DROP ALARM gate");
});

test("raised keys are found by a column's whole value, and by how they were handled", async (context) => {
  await cluster.sql("CREATE STREAM d (meter_id INT); CREATE ALARM off ON d PER meter_id RAISE WHEN meter_id > 0");
  await cluster.ingest("d", { meter_id: 731 }, { meter_id: 7310 }, { meter_id: 1731 });
  const page = await visit(context, "alarms");
  const listsMeters = (...ids) => lists(page, "#all-alarms td:nth-child(2) .exact", ids);
  await listsMeters(1731, 731, 7310);
  await page.fill("#alarm-search", "meter_id=731");
  await listsMeters(731);
  await page.fill("#alarm-search", "off Meter_Id = 7310");
  await listsMeters(7310);
  await page.fill("#alarm-search", "meter_id= 731");
  await listsMeters(731);
  await page.fill("#alarm-search", "meter_id =1731");
  await listsMeters(1731);
  await page.reload();
  await listsMeters(1731);
  await page.fill("#alarm-search", "");
  await cluster.sql("ACKNOWLEDGE ALARM off WHERE meter_id = 731; SHELVE ALARM off WHERE meter_id = 1731 FOR 1 HOUR");
  for (const [filter, ...ids] of [
    ["is shelved", 1731],
    ["is acknowledged", 731],
    ["not handled", 7310],
    ["not shelved", 731, 7310],
  ]) {
    await page.selectOption("#alarm-filter", filter);
    await listsMeters(...ids);
  }
});
