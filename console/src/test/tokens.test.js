import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launch, open, sees } from "./browser.js";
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
