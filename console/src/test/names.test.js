import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { confirm, launch, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const cluster = new TestCluster();
let browser;
const visit = (context, route) => open(browser, context, `${cluster.nodes[0].url}/#/${route}`);
const rowOf = (page, hasText) => page.locator("#own-raised tbody tr", { hasText });

before(async () => {
  cluster.start(42, "--nodes", "1");
  browser = await launch();
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

describe("names that differ only by quotes", () => {
  test("two alarms of one spelling are each shown and handled, and hide no other", async (context) => {
    await cluster.sql(`CREATE STREAM beside_in (id INT, v INT);
      CREATE ALARM beside ON beside_in PER id RAISE WHEN v > 0`);
    const set = (id, v = 1) => cluster.ingest("beside_in", { id, v });
    await set(1);
    const page = await visit(context, "queries?name=beside");
    await rowOf(page, "id 1").waitFor();
    const sent = [];
    page.on("request", (request) => request.postData()?.startsWith("ACKNOWLEDGE") && sent.push(request.postData()));
    await cluster.sql(`CREATE ALARM Hot ON beside_in PER id RAISE WHEN v = 9;
      CREATE ALARM "Hot" ON beside_in PER id RAISE WHEN v = 8`);
    await set(2);
    await rowOf(page, "id 2").waitFor();
    await set(31, 9);
    await set(32, 8);
    for (const [name, own, other] of [
      ["hot", "id 31", "id 32"],
      ["Hot", "id 32", "id 31"],
    ]) {
      await page.goto(`${cluster.nodes[0].url}/#/queries?name=${name}`);
      await rowOf(page, own).waitFor();
      assert.equal(await rowOf(page, other).count(), 0);
      await rowOf(page, own).getByRole("button", { name: "Acknowledge" }).press("Enter");
      await confirm(page);
      await rowOf(page, own).getByText("acknowledged").waitFor();
    }
    assert.deepEqual(
      sent.map((order) => order.split(" ")[2]),
      ['"hot"', '"Hot"'],
    );
  });

  test("an alarm is followed beside a query of its spelling", async (context) => {
    await cluster.sql(`CREATE STREAM w (id INT); CREATE QUERY "Warm" AS SELECT id FROM w;
      CREATE ALARM Warm ON w PER id RAISE WHEN id > 0`);
    await cluster.ingest("w", { id: 41 });
    const page = await visit(context, "queries?name=warm");
    await rowOf(page, "id 41").waitFor();
    await cluster.ingest("w", { id: 42 });
    await rowOf(page, "id 42").waitFor();
  });

  test("each of two queries of one spelling can be opened", async (context) => {
    await cluster.sql(`CREATE STREAM p (id INT);
      CREATE QUERY Pair AS SELECT id AS plain FROM p; CREATE QUERY "Pair" AS SELECT id AS quoted FROM p`);
    await cluster.ingest("p", { id: 1 });
    const page = await visit(context, "queries");
    await page.fill("#search", "Pair");
    await sees(page, "#search-note", /^2 matches/);
    for (const [index, column] of ["plain", "quoted"].entries()) {
      await page.locator("#matches a").nth(index).click();
      await sees(page, "#definition", `AS ${column}`);
      await sees(page, "#results", column);
    }
  });
});

test("the editor says that a name was dropped, beside the rows of a SELECT", async (context) => {
  await cluster.sql("CREATE STREAM gone_in (id INT); CREATE QUERY gone AS SELECT id FROM gone_in; DROP QUERY gone");
  const page = await visit(context, "sql");
  await page.fill("#statements", "SELECT count(*) FROM gone");
  await page.keyboard.press("Control+Enter");

  await sees(page, "#answers .warn", "gone was dropped");
});

test("the editor says that a sum rests on a marked window", async (context) => {
  await cluster.sql(`
    CREATE STREAM registers (ts TIMESTAMP, wh BIGINT, WATERMARK FOR ts AS ts);
    CREATE QUERY used AS SELECT INCREASE(wh) AS wh FROM TUMBLE(registers, ts, INTERVAL '1' MINUTE) GROUP BY window_end`);
  const misread = (_, n) => ({ ts: Date.UTC(2020, 0, 1) + 10_000 * n, wh: 7300 + n + (n === 15 ? 300 : 0) });
  await cluster.ingest("registers", ...Array.from({ length: 32 }, misread));
  const page = await visit(context, "sql");
  await page.fill("#statements", "SELECT SUM(wh) FROM used");
  await page.keyboard.press("Control+Enter");

  await sees(page, "#answers .warn", /the window of used .* is marked/);
});

test("statements whose answer is in doubt are sent again, and apply once", async (context) => {
  const page = await visit(context, "sql");
  const error = { code: "unavailable", message: "no answer in time", retryable: true, retry_after_ms: 1 };
  let tries = 0;
  await page.route("**/v1/sql", async (route) => {
    if (!route.request().postData().startsWith("CREATE") || ++tries > 1) {
      return route.continue();
    }
    await route.fetch();
    await route.fulfill({ status: 503, json: { error } });
  });
  await page.fill("#statements", "CREATE STREAM once_in (id INT); CREATE QUERY once AS SELECT id FROM once_in");
  await page.keyboard.press("Control+Enter");

  await sees(page, "#answers", "once sees records");
  assert.ok(tries > 1);
});
