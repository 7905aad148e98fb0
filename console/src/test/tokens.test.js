import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { confirm, launch, open, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";

const cluster = new TestCluster();
let browser;

before(async () => {
  cluster.start(30, "--nodes", "1", "--secure");
  browser = await launch();
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

function administer(...words) {
  const keys = `${cluster.dir}/security`;
  return cluster.run(
    ...words,
    "--url",
    cluster.nodes[0].url,
    "--ca",
    `${keys}/ca.pem`,
    "--token-file",
    `${keys}/admin.token`,
  );
}

test("only a token that may read gets in, does no more than its roles allow, and is put out when revoked", async (context) => {
  const gateway = administer("token", "create", "gateway", "--roles", "ingest");
  const viewer = administer("token", "create", "wall", "--user", "ana", "--roles", "read");
  const page = await open(browser, context, `${cluster.nodes[0].url}/#/sql`);
  const signIn = async (secret) => {
    await page.fill("#token", secret);
    await page.keyboard.press("Enter");
  };

  await signIn("wrong");
  await sees(page, "#sign-in-error", /token/);
  await signIn(gateway);
  await sees(page, "#sign-in-error", "needs the role read");
  await signIn(viewer);
  await sees(page, "#whereabouts", "ana (read)");
  assert.ok(!page.url().includes(viewer));

  await page.fill("#statements", "CREATE STREAM s (id INT)");
  await page.click("#run");
  await sees(page, "#sql-error", "needs the role define");
  await page.fill("#statements", "SHOW STREAMS");
  await page.click("#run");
  await sees(page, "#answers th", "retention_ms");

  administer("token", "revoke", "wall");
  await sees(page, "#sign-in", "Sign in");
  assert.equal(await page.textContent("main"), "");
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

test("an order needs its role, and says while it waits", async (context) => {
  administer("sql", "CREATE STREAM volts (id INT); CREATE ALARM off ON volts PER id RAISE WHEN id > 0");
  writeFileSync(`${cluster.dir}/volts.csv`, "id\n7\n");
  administer("ingest", "volts", `${cluster.dir}/volts.csv`);
  const pageOf = async (name, roles) => {
    const page = await open(browser, context, `${cluster.nodes[0].url}/#/alarms`);
    await page.fill("#token", administer("token", "create", name, "--user", name, "--roles", roles));
    await page.keyboard.press("Enter");
    return page;
  };
  const order = async (page, title) => {
    await page.click(`#all-alarms [data-action="${title}"]`);
    await confirm(page);
  };

  const viewer = await pageOf("viewer", "read");
  await sees(viewer, "#all-alarms td", "id 7");
  await viewer.locator('#all-alarms [data-action="Acknowledge"]').waitFor({ state: "hidden" });
  await viewer.goto(`${cluster.nodes[0].url}/#/sql`);
  await viewer.fill("#statements", "ACKNOWLEDGE ALARM off");
  await viewer.click("#run");
  await sees(viewer, "#sql-error", "needs the role define");
  await viewer.goto(`${cluster.nodes[0].url}/#/alarms`);

  const operator = await pageOf("operator", "read,define");
  await order(operator, "Clear");
  await sees(operator, "#action-error", /CLEAR ALARM off .* failed/);
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await operator.route("**/v1/sql", (route) => released.then(() => route.continue()));
  await order(operator, "Acknowledge");
  await sees(operator, "#action-error", "is waiting for the cluster");
  release();
  await sees(viewer, "#all-alarms .tag", "acknowledged");
  await operator.locator("#action-error").waitFor({ state: "hidden" });
});
