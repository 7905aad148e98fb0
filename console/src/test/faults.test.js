import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { launch, looksStale, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const cluster = new TestCluster();
let browser;

before(async () => {
  cluster.start(20, "--nodes", "3");
  browser = await launch();
  await cluster.sql(`
    CREATE STREAM s (id INT);
    CREATE ALARM high ON s PER id RAISE WHEN id > 0;
    CREATE QUERY total AS SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' HOUR)
    GROUP BY window_end`);
  await cluster.ingest("s", { id: 1 });
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

async function visitHealthy(context, node, route = "", prepare) {
  const page = await open(browser, context, `${cluster.nodes[node].url}/${route}`, prepare);
  await sees(page, "#verdict", "The cluster is healthy");
  await looksStale(page, false);
  return page;
}

describe("a fault in the browser", { concurrency: true }, () => {
  test("a page whose script has stopped goes stale by itself", async (context) => {
    const page = await visitHealthy(context, 0);
    const devTools = await page.context().newCDPSession(page);

    await devTools.send("Emulation.setScriptExecutionDisabled", { value: true });

    await looksStale(page, true);
    assert.equal(await page.textContent("#verdict"), "The cluster is healthy");
  });

  test("answers whose time stands still are not news", async (context) => {
    const page = await visitHealthy(context, 0);
    const json = await (await fetch(`${cluster.nodes[0].url}/v1/overview`)).json();

    await page.route("**/v1/overview", (route) => route.fulfill({ json }));

    await looksStale(page, true);
    await sees(page, "#stale-reason", "time stands still");
  });

  test("a subscription that gets nothing through is stale, though the cluster is well", async (context) => {
    const route = (blank) => blank.route("**/v1/subscribe", () => {});
    const page = await open(browser, context, `${cluster.nodes[0].url}/#/queries?name=total`, route);

    await sees(page, "#result-state", "STALE");
    await sees(page, "#verdict", "Alarms are not up to date");
  });
});

test("pausing two nodes makes their pages stale, and that of the one that is cut off", async (context) => {
  const [cutOff, paused] = await Promise.all([0, 1].map((node) => visitHealthy(context, node, "#/queries?name=total")));
  await sees(paused, "#result-state", "Live");

  cluster.signal("SIGSTOP", 1, 2);
  for (const page of [cutOff, paused]) {
    await looksStale(page, true);
    await sees(page, "#verdict", "Stale");
    await sees(page, "#result-state", "STALE");
    assert.match(await page.title(), /^STALE/);
  }

  cluster.signal("SIGCONT", 1, 2);
  for (const page of [cutOff, paused]) {
    await looksStale(page, false);
    await sees(page, "#result-state", "Live");
    await sees(page, "#results svg text", "gap");
    await page.selectOption("#result-view", "table");
    await sees(page, "#results td .tag", "gap");
    await sees(page, "#alarm-badge", /^1$/);
  }
});

test("a killed node's page goes stale, and another's names it", async (context) => {
  const [witness, victim] = await Promise.all([0, 2].map((node) => visitHealthy(context, node)));

  cluster.signal("SIGKILL", 2);

  await sees(witness, "#verdict", `Node ${new URL(cluster.nodes[2].url).host} is down`);
  await sees(witness, "#tiles", "2 of 3");
  await sees(witness, "#graph text", /^down$/);
  await looksStale(victim, true);
  await sees(victim, "#stale-reason", "does not answer");
});
