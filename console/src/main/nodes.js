// Figures from the overview's list of nodes.

/** Past this, the example alert rules call a node's backlog a fault. */
export const HIGH_BACKLOG_MS = 100;

export const sum = (items, valueOf) => items.reduce((total, item) => total + valueOf(item), 0);

export const highest = (items, valueOf) => items.reduce((most, item) => Math.max(most, valueOf(item)), 0);

/** An operator has taken it out of use, so its silence is no fault. */
export const isRetired = (node) => node.state === "lost" || node.state === "drained";

export const isSilent = (node) => !node.heard && !isRetired(node);

export const rate = (nodes, name) => sum(nodes, (node) => node.per_second?.[name] ?? 0);

/** What these nodes do of one step in a second. */
export function work(nodes, step) {
  const count = (where) =>
    sum(nodes, (node) => node.per_second?.steps.find((each) => each.step === step)?.[where] ?? 0);
  const [kept, sent, taken] = ["ran_here", "routed_on", "ran_for_others"].map(count);
  return { kept, sent, taken, done: kept + taken };
}
