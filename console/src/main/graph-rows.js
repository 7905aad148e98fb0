// Chooses the mega graph's rows: one for each node, or in a large cluster one for each duty.

import { counted } from "./format.js";
import { isRetired, isSilent } from "./nodes.js";

export const MOST_NODE_ROWS = 8;

const DUTIES = [
  ["owner", "shard owner"],
  ["other", "other node"],
];

/** Each is `{title, nodes, fault}`. The chosen node keeps a row of its own. */
export function rowsOf(allNodes, chosenAddress) {
  if (allNodes.length <= MOST_NODE_ROWS) {
    return allNodes.map(ownRow);
  }
  const chosen = allNodes.filter((node) => node.address === chosenAddress);
  const byDuty = Map.groupBy(
    allNodes.filter((node) => !chosen.includes(node) && !isRetired(node)),
    dutyOf,
  );
  const groups = DUTIES.filter(([duty]) => byDuty.has(duty)).map(([duty, name]) => {
    const nodes = byDuty.get(duty);
    const silent = nodes.filter(isSilent).length;
    return { title: counted(nodes.length, name), nodes, fault: silent > 0 && `${silent} down` };
  });
  return [...groups, ...chosen.map(ownRow)];
}

const dutyOf = (node) => DUTIES.find(([duty]) => node.roles.includes(duty))?.[0] ?? "other";

function ownRow(node) {
  const note = node.state === "up" ? node.roles.includes("leader") && "leader" : node.state;
  return { title: node.address, nodes: [node], fault: isSilent(node) && "down", note };
}
