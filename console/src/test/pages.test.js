import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { confirm, launch, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";
import { quoteName } from "../main/sql-text.js";

const HOSTILE = `<img src=x onerror=alert(1)>"'&amp;%_\\</td><script>alert(2)</script>`;

const cluster = new TestCluster();
let browser;
const visit = (context, route = "", prepare) => open(browser, context, `${cluster.nodes[0].url}/${route}`, prepare);
const routeOf = (name) => `#/queries?${new URLSearchParams({ name })}`;

before(async () => {
  cluster.start(10, "--nodes", "1");
  browser = await launch();
  await cluster.sql("CREATE STREAM s (id BIGINT, label VARCHAR, kw DOUBLE); CREATE STREAM quiet (id INT)");
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

function keepSending(context, stream, ...records) {
  let isOver = false;
  const send = async () => {
    while (!isOver) {
      await cluster.ingest(stream, ...records);
      await setTimeout(100);
    }
  };
  const sending = send();
  context.after(() => {
    isOver = true;
    return sending;
  });
}

describe("the pages", { concurrency: true }, () => {
  test("the policy allows nothing from elsewhere, and no markup from text", async (context) => {
    const policy = (await fetch(cluster.nodes[0].url)).headers.get("content-security-policy");
    assert.match(policy, /default-src 'none'.*frame-ancestors 'none'.*require-trusted-types-for 'script'/);
    assert.doesNotMatch(policy, /unsafe|\*|http|data:/);
    await sees(await visit(context), "#verdict", "healthy");
  });

  test("hostile names, values and errors stay text", async (context) => {
    const [query, alarm, column] = [`q ${HOSTILE}`, `a ${HOSTILE}`, `c ${HOSTILE}`];
    await cluster.sql(`
      CREATE STREAM odd (label VARCHAR, kw DOUBLE);
      CREATE QUERY ${quoteName(query)} AS SELECT label, COUNT(*) AS ${quoteName(column)}
      FROM TUMBLE(odd, accepted_at, INTERVAL '0.2' SECOND) GROUP BY window_end, label;
      CREATE ALARM ${quoteName(alarm)} ON odd PER label RAISE WHEN kw > 9`);
    keepSending(context, "odd", { label: HOSTILE, kw: 10 });
    const page = await visit(context);
    const seesOnlyText = async (selector, text) => {
      await sees(page, selector, text);
      assert.equal(await page.locator("main :is(img, script)").count(), 0);
    };

    await seesOnlyText("#newest-alarms tr", `${alarm}label ${HOSTILE}`);
    await seesOnlyText("#slowest", query);
    await page.locator("#hottest a", { hasText: query }).dispatchEvent("click");
    await seesOnlyText("#results .legend", HOSTILE.slice(0, 40));
    await seesOnlyText("#definition", quoteName(column));
    await page.selectOption("#result-view", "table");
    await seesOnlyText("#results th", column);
    await seesOnlyText("#results td", HOSTILE);
    await page.fill("#search", HOSTILE);
    await seesOnlyText("#search-note", /^2 matches/);
    await page.click("nav >> text=SQL");
    await page.fill("#statements", `DESCRIBE ${quoteName(HOSTILE)}`);
    await page.click("#run");
    await seesOnlyText("#sql-error", HOSTILE);
  });

  test("the editor marks an error in place, and leads to the new query's exact results", async (context) => {
    const page = await visit(context, "#/sql");
    const run = async (column) => {
      await page.fill("#statements", `CREATE QUERY Exact AS\n/* 🌩 */ SELECT id, ${column} FROM s WHERE kw = 1`);
      await page.keyboard.press("Control+Enter");
    };

    await run("nope");
    await sees(page, "#sql-error", "unknown column");
    assert.equal(await page.textContent("#editor-mirror div:nth-child(2) mark"), "nope");

    await run("label");
    await sees(page, "#answers", "Exact sees records");
    await cluster.ingest("s", '{"id": 9007199254740993, "kw": 1}');
    await page.click("#answers a");
    await sees(page, "#results tr", /9007199254740993NULL$/);
    await cluster.sql("CREATE OR REPLACE QUERY Exact AS SELECT kw AS power FROM s WHERE kw = 1");
    keepSending(context, "s", { kw: 1 });
    await sees(page, "#definition", "AS power");
    await sees(page, "#results th", "power");
    await cluster.sql("CREATE OR REPLACE QUERY Exact AS SELECT kw + 41 AS power FROM s WHERE kw = 1");
    await sees(page, "#definition", "kw + 41");
    await sees(page, "#results td", /^42/);
    assert.equal(await page.locator("#results td", { hasText: /^1(\.0)?$/ }).count(), 0);
    await cluster.sql("DROP QUERY Exact");
    await sees(page, "#result-state", "has been dropped");
    await cluster.sql("CREATE QUERY Exact AS SELECT kw AS again FROM s WHERE kw = 1");
    await sees(page, "#result-state", /^Live. The newest window came/);
    await cluster.sql("DROP QUERY Exact; CREATE QUERY Exact AS SELECT kw AS anew FROM s WHERE kw = 1");
    await sees(page, "#results th", "anew");
    await sees(page, "#result-state", /^Live/);
    assert.equal(await page.locator("[autofocus]").count(), 0);
    await page.click("#query-drop");
    assert.equal(await page.locator(":focus").textContent(), "Keep it");
    await page.click("#drop-confirm");
    await sees(page, "#result-state", "has been dropped");
  });

  test("a partial window is marked in the chart and in the table", async (context) => {
    await cluster.sql(`CREATE QUERY long AS SELECT COUNT(*) AS n
      FROM HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end`);
    await cluster.ingest("s", { id: 1 });
    const page = await visit(context, routeOf("long"));

    await sees(page, "#results svg text", "partial");
    await page.selectOption("#result-view", "table");
    await sees(page, "#results td .tag", "partial");
    await page.click("#result-hold");
    await sees(page, "#result-state", "HELD");
  });

  test("an alarm that is created later is followed as it is raised and cleared", async (context) => {
    const page = await visit(context, "#/alarms");
    await sees(page, "#as-of", "Live");
    await cluster.sql("CREATE STREAM volts (id INT, v DOUBLE); CREATE ALARM sag ON volts PER id RAISE WHEN v < 207");
    await cluster.ingest("volts", { id: 17, v: 200.5 }, { id: 18, v: 201 });
    await sees(page, "#all-alarms tr", /sagid 17.*v 200.5/);

    await cluster.ingest("volts", { id: 17, v: 230 });
    await page.locator("#all-alarms tr", { hasText: "id 17" }).waitFor({ state: "detached" });
    const row = page.locator("#all-alarms tr", { hasText: "sagid 18" });
    await row.getByText("Acknowledge").click();
    await confirm(page);
    await row.getByText("acknowledged").waitFor();
    await row.getByText("Shelve 1 h").click();
    await confirm(page);
    await row.getByText("shelved until").waitFor();
    await row.getByText("Clear").click();
    await confirm(page);
    await row.waitFor({ state: "detached" });
  });

  test("the keyboard alone finds one query among 40,000", async (context) => {
    const creates = Array.from(
      { length: 40_000 },
      (_, id) => `CREATE QUERY f_${id} AS SELECT id FROM quiet WHERE id = ${id}`,
    );
    await cluster.sql(creates.join(";"));
    const page = await visit(context);

    await page.keyboard.press("/");
    await sees(page, "#search-note", "The first 100");
    await page.keyboard.type("F_39998");
    await sees(page, "#search-note", /^1 match$/);
    await page.keyboard.press("ArrowDown");
    await page.keyboard.press("Enter");
    await sees(page, "#definition", "WHERE id = 39998");
    await cluster.sql("CREATE QUERY a_f_7 AS SELECT id FROM quiet");
    await page.fill("#search", "f_7");
    await page.press("#search", "Enter");
    await sees(page, "#query-name", /^f_7$/);
  });

  test("1,000 nodes make a heat map, and the arrows choose one", async (context) => {
    const page = await visit(context, "", (blank) => blank.route("**/v1/overview", multiplyNodes));

    await sees(page, "#verdict", "Node host-7:7400 is down");
    assert.equal(await page.locator("#heat [role=option]").count(), 1000);
    assert.equal(await page.locator("#heat .heat-silent").count(), 1);
    await sees(page, "#graph text", "976 other nodes");
    await page.focus("#heat");
    await page.keyboard.press("End");
    await page.keyboard.press("ArrowLeft");
    await sees(page, "#heat-choice", /^host-998:7400 .* backlog 998 ms/);
    await sees(page, "#graph text", "host-998:7400");
  });
});

/** Makes the real overview's one node into a thousand. */
async function multiplyNodes(route) {
  const reply = await (await fetch(route.request().url())).json();
  if (reply.cluster) {
    reply.cluster.nodes = Array.from({ length: 1000 }, (_, index) => ({
      ...reply.cluster.nodes[0],
      address: `host-${index}:7400`,
      roles: index < 24 ? ["owner"] : [],
      heard: index !== 7,
      backlog_ms: index,
    }));
  }
  await route.fulfill({ status: reply.cluster ? 200 : 503, json: reply });
}
