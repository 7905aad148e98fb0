// Judges the cluster.

import { p99, PROMISED_MS } from "./delays.js";
import { counted, duration } from "./format.js";
import { isSilent, rate, sum } from "./nodes.js";

/** A shard of one-second epochs is a second behind for a moment in each. */
const BEHIND_MS = 2000;

export const isBehind = (overview) => overview.behind_ms >= BEHIND_MS;

export const copiesShort = (overview) => sum(overview.nodes, (node) => (node.heard ? node.copies_short : 0));

/** All that is wrong, in phrases, the worst first. */
export function troubles(overview, recentDelays) {
  const silent = overview.nodes.filter(isSilent);
  const starting = overview.nodes.filter((node) => node.heard && node.state === "starting");
  const found = [
    silent.length > 0 && `${name(silent)} down`,
    isBehind(overview) && `Results are ${duration(overview.behind_ms)} behind`,
    rate(overview.nodes, "requests_refused") > 0 && "Records are being refused",
    p99(recentDelays) > PROMISED_MS && `Results are later than ${PROMISED_MS} ms`,
    copiesShort(overview) > 0 && `${counted(copiesShort(overview), "copy", "copies")} short`,
    starting.length > 0 && `${name(starting)} catching up`,
    overview.problems.length > 0 && `${counted(overview.problems.length, "problem")} reported`,
  ].filter(Boolean);
  return found.length === 0 && !overview.ready ? ["The cluster is still settling"] : found;
}

const name = (nodes) => (nodes.length === 1 ? `Node ${nodes[0].address} is` : `${counted(nodes.length, "node")} are`);
