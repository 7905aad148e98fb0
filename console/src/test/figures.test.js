import assert from "node:assert/strict";
import { test } from "node:test";
import { valueTicks } from "../main/chart.js";
import { p99, sharePrompt } from "../main/delays.js";
import { linesOf } from "../main/json.js";
import { MOST_KEPT, Raised } from "../main/raised.js";
import { placeOf } from "../main/sql-text.js";
import { troubles } from "../main/verdict.js";

const delays = (...counts) => ({ bounds_ms: [100, 300, 500], counts });

test("the p99 is on the right side of the promise", () => {
  assert.equal(p99(delays(0, 0, 0, 0)), null);
  assert.equal(p99(delays(0, 990, 10, 0)), 300);
  assert.ok(p99(delays(0, 98_999, 1001, 0)) > 300);
  assert.equal(p99(delays(0, 0, 0, 5)), 500);
  assert.equal(sharePrompt(delays(1, 2, 0, 1)), 0.75);
});

test("each fault spoils the verdict, and a retired node does not", () => {
  const node = { address: "a:1", state: "up", heard: true, copies_short: 0 };
  const judge = (ofCluster, ofNode, late = 0) =>
    troubles(
      { ready: true, behind_ms: 1000, problems: [], nodes: [{ ...node, ...ofNode }], ...ofCluster },
      delays(9, 0, late, 0),
    ).join();

  assert.equal(judge({}, {}), "");
  assert.equal(judge({}, { state: "lost", heard: false }), "");
  assert.match(judge({}, { state: "draining", heard: false }), /a:1 is down/);
  assert.match(judge({}, { state: "starting" }), /catching up/);
  assert.match(judge({}, { copies_short: 2 }), /2 copies short/);
  assert.match(judge({}, { per_second: { requests_refused: 1 } }), /refused/);
  assert.match(judge({}, {}, 1), /later than 300 ms/);
  assert.match(judge({ behind_ms: 5000 }), /5 s behind/);
  assert.match(judge({ problems: ["x"] }), /1 problem/);
  assert.match(judge({ ready: false }), /settling/);
});

test("a flood of raised keys is counted exactly, and crowds out neither another alarm nor what is sought", () => {
  const raised = new Raised(Date.now);
  const row = (id, alarm) => ({ id, alarm, at: id, since: id });
  raised.words = ["731"];
  raised.take({ query: "sag", raised: [row(1, "raised")] });
  raised.take({ query: "dead", raised: Array.from({ length: 50_000 }, (_, id) => row(id, "raised")) });
  raised.take({ query: "dead", rows: [row(0, "cleared"), row(49_999, "cleared")] });

  assert.deepEqual([raised.count, raised.counts.get("dead"), raised.isWhole], [49_999, 49_998, false]);
  assert.deepEqual(
    raised
      .byTurns()
      .slice(0, 2)
      .map((entry) => entry.row.id),
    [49_998, 1],
  );
  assert.equal(raised.matching(["731"])[0].row.id, 731);
  assert.ok(raised.matching([]).length <= 2 * MOST_KEPT);
  raised.take({ query: "dead", ends_at: 1 });
  assert.deepEqual([raised.count, raised.matching([]).length], [1, 1]);
});

test("a key is found though a flood of newer ones contain its text", () => {
  const raised = new Raised(Date.now);
  raised.words = ["7"];
  raised.take({ query: "sag", raised: Array.from({ length: 60_000 }, (_, id) => ({ id, alarm: "raised", at: id })) });

  assert.equal(raised.matching(["7"])[0].row.id, 7);
});

test("a reading that has a gap and no key is not taken for proof that nothing is raised", () => {
  const raised = new Raised(Date.now);
  raised.take({ query: "sag", raised: [] });
  raised.take({ query: "dead", raised: [], gap: true });

  assert.deepEqual([...raised.lost], ["dead"]);
});

test("lines are read whole, however the bytes are cut", async () => {
  const bytes = new TextEncoder().encode('{"a":"é🌩"}\n{"b":-9223372036854775807,"c":1.0E18}\n{"cut');
  const lines = [];
  for await (const some of linesOf(ReadableStream.from([...bytes].map((byte) => Uint8Array.of(byte))))) {
    lines.push(...some);
  }
  assert.deepEqual(lines.map(Object.keys), [["a"], ["b", "c"]]);
  assert.deepEqual([lines[0].a, lines[1].c], ["é🌩", 1e18]);
});

test("an error's place is a word, a whole line, the end, or nothing", () => {
  assert.deepEqual(placeOf("line 2, column 4: x", 'a\n🌩 "b c" d'), { line: 1, from: 3, to: 8, offset: 5 });
  assert.deepEqual(placeOf("line 1: x", "abc"), { line: 0, from: 0, to: 3, offset: 0 });
  assert.deepEqual(placeOf("line 1, column 4: x", "abc"), { line: 0, from: 3, to: 3, offset: 3 });
  assert.equal(placeOf("no leader", "abc"), null);
});

test("an axis spans any values with a few distinct ticks", () => {
  for (const values of [
    [],
    [0],
    [230],
    [229.8, 230.1],
    [-5, 7],
    [1e-9, 3e-9],
    [-1e300, 1e300],
    [2 ** 60, 2 ** 60 + 256],
  ]) {
    const ticks = valueTicks(values);
    assert.ok(ticks.length >= 2 && ticks.length <= 7 && new Set(ticks).size === ticks.length, String(values));
    assert.ok(
      values.every((value) => ticks[0] <= value && value <= ticks.at(-1)),
      String(values),
    );
  }
});
