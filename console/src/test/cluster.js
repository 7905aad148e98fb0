// A real cluster on loopback, for one file of tests.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

const LAUNCHER = join(import.meta.dirname, "../../../millrace");
const FIRST_PORT = Number(process.env.MILLRACE_CI_PORT ?? 7400);
const MOST_TRIES = 200;

/** These nodes live for seconds and carry no load, so they start as cheaply as they can. */
const NODE_OPTIONS = "-XX:TieredStopAtLevel=1 -Dmillrace.touchesHeap=false -Dmillrace.warmUpMs=0";
const ENVIRONMENT = { ...process.env, MILLRACE_NODE_OPTS: NODE_OPTIONS };

export class TestCluster {
  dir = mkdtempSync(join(tmpdir(), "millrace-console-"));
  nodes = [];

  start(portOffset, ...flags) {
    this.run("cluster", "start", "--dir", this.dir, "--port", String(FIRST_PORT + portOffset), ...flags);
    this.nodes = JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8")).nodes;
  }

  stop() {
    this.run("cluster", "stop", "--dir", this.dir);
    rmSync(this.dir, { recursive: true });
  }

  run(...words) {
    return execFileSync(LAUNCHER, words, { encoding: "utf8", env: ENVIRONMENT }).trim();
  }

  signal(name, ...indexes) {
    indexes.forEach((index) => process.kill(this.nodes[index].pid, name));
  }

  async get(path) {
    return (await fetch(this.nodes[0].url + path)).json();
  }

  sql(statements) {
    return this.#post("/v1/sql", "text/plain", statements);
  }

  /** A record that is text is sent as it is. */
  ingest(stream, ...records) {
    const lines = records.map((record) => (typeof record === "string" ? record : JSON.stringify(record)));
    return this.#post(`/v1/streams/${stream}/records`, "application/x-ndjson", lines.join("\n"));
  }

  /** Sends again when told to, as any client must. */
  async #post(path, type, body) {
    const headers = { "Content-Type": type, "Producer-Id": randomUUID(), "Producer-Seq": "0" };
    for (let tries = 1; ; tries++) {
      const { error } = await (await fetch(this.nodes[0].url + path, { method: "POST", headers, body })).json();
      if (!error) {
        return;
      }
      assert.ok(error.retryable && tries < MOST_TRIES, error.message);
      await setTimeout(error.retry_after_ms);
    }
  }
}
