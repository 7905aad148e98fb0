import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { confirm, launch, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";
import { keysIn, raiseOn, rowOf } from "./raised-keys.js";

const cluster = new TestCluster();
let browser;
const visit = (context, route, prepare) => open(browser, context, `${cluster.nodes[0].url}/#/${route}`, prepare);
const raise = (...rest) => raiseOn({ cluster, browser }, ...rest);

before(async () => {
  cluster.start(44, "--nodes", "1");
  browser = await launch();
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

describe("a button acts on what the user saw", { concurrency: true }, () => {
  test("a double click confirms nothing unseen, and clears one key", async (context) => {
    const { page, sent } = await raise(context, "twice", "INT", [1, 2, 3]);
    await rowOf(page, "id 3").getByText("Clear").hover();
    await page.mouse.down();
    await page.mouse.up();
    await page.locator("#action-confirm").hover();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    await sees(page, "#action-dialog[open]", "id 3");
    assert.deepEqual(sent, []);
    await page.dblclick("#action-confirm");
    await rowOf(page, "id 3").waitFor({ state: "detached" });
    assert.deepEqual(keysIn(sent), [3]);
  });

  test("a raise between pressing and releasing clears no other key", async (context) => {
    const { page, set, sent } = await raise(context, "pressed", "INT", [1]);
    await rowOf(page, "id 1").getByText("Clear").hover();
    await page.mouse.down();
    await set(2);
    await rowOf(page, "id 2").waitFor();
    await page.mouse.up();
    if (await page.isVisible("#action-dialog")) {
      await confirm(page);
    }
    await rowOf(page, "id 2").getByText("Acknowledge").click();
    await confirm(page);
    await rowOf(page, "id 2").getByText("acknowledged").waitFor();
    assert.ok(!keysIn(sent.filter((order) => order.startsWith("CLEAR"))).includes(2), sent.join());
  });

  test("a hand that shakes does not choose the row that came under it", async (context) => {
    const { page, set, sent } = await raise(context, "shaken", "INT", [1]);
    const { x, y } = await rowOf(page, "id 1").getByText("Clear").boundingBox();
    await page.mouse.move(x + 15, y + 10);
    await set(2);
    await sees(page, "#own-raised tbody tr:first-child", "id 2");
    await page.mouse.click(x + 16, y + 10);
    await sees(page, "#action-error", "the list moved");
    assert.deepEqual(sent, []);
  });

  test("the focus stays with its key when another is raised above it", async (context) => {
    const { page, set, sent } = await raise(context, "focused", "INT", [1]);
    await rowOf(page, "id 1").getByText("Clear").focus();
    await set(2);
    await sees(page, "#own-raised tbody tr:first-child", "id 2");
    await page.keyboard.press("Enter");
    await confirm(page);
    await rowOf(page, "id 1").waitFor({ state: "detached" });
    assert.deepEqual(keysIn(sent), [1]);
  });

  test("the question whether to drop goes with its query", async (context) => {
    await cluster.sql(
      "CREATE STREAM d (id INT); CREATE QUERY d1 AS SELECT id FROM d; CREATE QUERY d2 AS SELECT id FROM d",
    );
    const page = await visit(context, "queries?name=d1");
    await page.click("#matches a[title=d2]");
    await sees(page, "#definition", "QUERY d2");
    await page.click("#query-drop");
    await page.goBack();
    await sees(page, "#definition", "QUERY d1");
    assert.equal(await page.locator("#drop-dialog[open]").count(), 0);

    await page.click("#query-drop");
    await cluster.sql("DROP QUERY d1; CREATE QUERY d1 AS SELECT id + 1 AS next FROM d");
    await sees(page, "#drop-error", "was not dropped");
    assert.equal(await page.locator("#drop-dialog[open]").count(), 0);
  });

  for (const [name, type, key, rest] of [
    ["huge", "DOUBLE", "1.2345678901234568E18"],
    ["vast", "DOUBLE", "1e19"],
    ["timed", "TIMESTAMP", "1600000000000"],
    ["numbered", "INT", 1, 'PER id RAISE WHEN v > 0 REPORT v AS "95"'],
    ["cased", "INT", 1, 'PER id, "ID" RAISE WHEN v > 0'],
  ]) {
    test(`a key of the alarm ${name} can be cleared`, async (context) => {
      const { page } = await raise(context, name, type, [key], rest);
      await page.click("#own-raised >> text=Clear");
      await confirm(page);
      await sees(page, "#own-raised", "Nothing is raised");
    });
  }
});

describe("what the page shows is true", { concurrency: true }, () => {
  test("results that are held up by 600 ms are not shown as sooner", async (context) => {
    await cluster.sql(`CREATE STREAM beat (id INT); CREATE QUERY beats AS SELECT COUNT(*) AS n
      FROM HOP(beat, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '30' MINUTE) GROUP BY window_end`);
    await cluster.ingest("beat", { id: 1 });
    const page = await visit(context, "queries?name=beats", (blank) => blank.addInitScript(holdUpResults, 600));
    const shown = [];
    while (shown.length < 9) {
      await sees(page, "#result-state", "The newest window came");
      const [, count, unit] = /came ([\d.,]+) (ms|s)/.exec(await page.textContent("#result-state")) ?? [];
      shown.push(...(count ? [Number(count.replace(",", "")) * (unit === "s" ? 1000 : 1)] : []));
      await setTimeout(370);
    }
    assert.ok(shown.sort((one, other) => one - other)[2] >= 500, shown.join());
  });

  test("a shelved key that was cleared when the page opened is shown as shelved once it raises again", async (context) => {
    const { page, set } = await raise(context, "shelf", "INT", [1, 2]);
    await cluster.sql("SHELVE ALARM shelf WHERE id = 1 FOR 1 HOUR");
    await set(1, 0);
    await rowOf(page, "id 1").waitFor({ state: "detached" });
    await page.reload();
    await rowOf(page, "id 2").waitFor();
    await set(1);
    await rowOf(page, "id 1").getByText("shelved until").waitFor();
  });

  test("a time is found as it is shown", async (context) => {
    const { page } = await raise(context, "sought", "TIMESTAMP", ["1500000000000"]);
    await sees(page, "#own-raised td", "id 2017-07-1");
    await page.click("nav >> text=Alarms");
    await page.fill("#alarm-search", "2017-07-1");
    await page.locator("#all-alarms tbody tr").nth(1).waitFor({ state: "detached" });
    await sees(page, "#all-alarms tbody tr", "sought");
  });
});

/** Runs in the page. Everything that a subscription brings comes so much later. */
function holdUpResults(ms) {
  const fetchAtOnce = globalThis.fetch;
  globalThis.fetch = async (path, options) => {
    const reply = await fetchAtOnce(path, options);
    const later = new TransformStream({
      transform: (chunk, out) => void globalThis.setTimeout(() => options.signal.aborted || out.enqueue(chunk), ms),
    });
    return path.endsWith("subscribe") && reply.ok ? new Response(reply.body.pipeThrough(later)) : reply;
  };
}
