import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launch, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const PROGRESS = { shard: "alerts-8", starts_at: 0, through: 1, percent: 1 };
const cluster = new TestCluster();
let browser;

before(async () => {
  cluster.start(26, "--nodes", "1");
  browser = await launch();
  await cluster.sql(`
    CREATE STREAM s (id INT, v INT);
    CREATE ALARM sag ON s PER id RAISE WHEN v < 207;
    CREATE ALARM surge ON s PER id RAISE WHEN v > 253`);
  await cluster.ingest("s", { id: 1, v: 200 }, { id: 2, v: 260 });
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

/** A real backfill ends when it likes, so the node's replies are changed to those of one that lasts until the test ends it. */
async function visitWhileBehind(context, route, behind, listed = behind) {
  let isOver = false;
  const edit = (change) => async (request) => {
    const json = await (await request.fetch()).json();
    if (!isOver) {
      change(json);
    }
    await request.fulfill({ json });
  };
  const listBackfills = (json) => (json.cluster.backfills = listed.map((query) => ({ query, ...PROGRESS })));
  const markAlarms = ({ results: [{ columns, rows }] }) =>
    rows.forEach(
      (row) => columns.includes("backfilling") && (row[columns.indexOf("backfilling")] = behind.includes(row[0])),
    );
  const refuse = (request) =>
    !isOver &&
    request
      .request()
      .postDataJSON()
      .queries.some(({ name, raised }) => raised && behind.includes(name))
      ? request.fulfill({ status: 503, json: { error: { code: "unavailable", message: "behind", retryable: true } } })
      : request.continue();
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  const page = await open(browser, context, `${cluster.nodes[0].url}/#/${route}`, async (blank) => {
    await blank.route("**/v1/overview", edit(listBackfills));
    await blank.route("**/v1/sql", edit(markAlarms));
    await blank.route("**/v1/subscribe", refuse);
  });
  return { page, catchUp: () => (isOver = true) };
}

test("an alarm that backfills holds up no other, and is listed once it has caught up", async (context) => {
  const { page, catchUp } = await visitWhileBehind(context, "alarms", ["surge"]);
  await sees(page, "#all-alarms tr", /sag.*id 1/);
  await sees(page, "#all-alarms", "surge is catching up");
  await cluster.ingest("s", { id: 3, v: 200 });
  await sees(page, "#all-alarms tr", /sag.*id 3/);
  await page.locator("#all-alarms", { hasNotText: /STALE/ }).waitFor();

  catchUp();
  await sees(page, "#all-alarms tr", /surge.*id 2/);
  assert.doesNotMatch(await page.innerText("#all-alarms"), /catching up/);
});

test("so does one that the overview has no room to name", async (context) => {
  const others = Array.from({ length: 100 }, (_, index) => `query${index}`);
  const { page } = await visitWhileBehind(context, "alarms", ["surge"], others);
  await sees(page, "#all-alarms tr", /sag.*id 1/);
  await sees(page, "#all-alarms", "surge is catching up");
});

test("while all are behind, an alarm's page does not say that nothing is raised", async (context) => {
  const { page, catchUp } = await visitWhileBehind(context, "queries?name=surge", ["sag", "surge"]);
  await sees(page, "#result-state", "BACKFILLING: 1% done");
  await sees(page, "#own-raised", /^surge is catching up[^.]*\.Not known yet/);
  catchUp();
  await sees(page, "#own-raised tr", /surge.*id 2/);
});
