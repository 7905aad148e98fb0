import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { confirm, launch, sees } from "./browser.js";
import { TestCluster } from "./cluster.js";
import { keysIn, raiseOn, rowOf } from "./raised-keys.js";

const cluster = new TestCluster();
let browser;
const raise = (...rest) => raiseOn({ cluster, browser }, ...rest);

before(async () => {
  cluster.start(14, "--nodes", "1");
  browser = await launch();
});

after(async () => {
  await browser?.close();
  cluster.stop();
});

describe("a button on a raised key asks first", { concurrency: true }, () => {
  for (const hand of ["mouse", "touch"]) {
    for (const title of ["Clear", "Acknowledge", "Shelve 1 h"]) {
      test(`${title} by ${hand} names the key that it hit, after four rows above have cleared`, async (context) => {
        const keys = Array.from({ length: 12 }, (_, index) => 11 + index);
        const { page, set, sent } = await raise(
          context,
          `${hand}_${title.split(" ")[0]}_moved`.toLowerCase(),
          "INT",
          keys,
        );
        const button = (key) => rowOf(page, `id ${key}`).getByRole("button", { name: title });
        await button(17).scrollIntoViewIfNeeded();
        const { x, y } = await button(17).boundingBox();
        await Promise.all([22, 21, 20, 19].map((key) => set(key, 0)));
        await page.locator("#own-raised tbody tr").nth(8).waitFor({ state: "detached" });
        await (hand === "mouse" ? page.mouse.click(x + 15, y + 10) : page.touchscreen.tap(x + 15, y + 10));

        await sees(page, "#action-dialog[open]", `${title}: id `);
        assert.doesNotMatch(await page.textContent("#action-question"), /id 17/);
        await page.click("#action-dialog >> text=Cancel");
        await (hand === "mouse" ? button(17).click() : button(17).tap());
        await sees(page, "#action-dialog[open]", "id 17 of");
        await set(18, 0);
        await set(30);
        await rowOf(page, "id 30").waitFor();
        assert.deepEqual(sent, []);
        await Promise.all([page.waitForRequest((request) => request.postData()?.includes('"id" =')), confirm(page)]);
        assert.deepEqual(keysIn(sent), [17]);
      });
    }
  }

  test("the question goes with the raise that it is about", async (context) => {
    const { page, set, sent } = await raise(context, "again", "INT", [1]);
    await rowOf(page, "id 1").getByText("Acknowledge").click();
    await set(1, 0);
    await set(1);
    await sees(page, "#action-error", "id 1 of again changed meanwhile");
    assert.equal(await page.locator("#action-dialog[open]").count(), 0);
    assert.deepEqual(sent, []);
  });
});
