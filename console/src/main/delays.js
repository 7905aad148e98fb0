// Reads a histogram of result delays: `{bounds_ms, counts}`, where the last count has no bound.

import { sum } from "./nodes.js";

export const PROMISED_MS = 300;

export function merge(histograms) {
  const counts = histograms[0].counts.map((_, bucket) => sum(histograms, (each) => each.counts[bucket]));
  return { bounds_ms: histograms[0].bounds_ms, counts };
}

/** Estimated inside its bucket, or null with no windows. The promise is a bucket's edge, so its side of that is exact. */
export function p99({ bounds_ms: bounds, counts }) {
  let rank = 0.99 * sum(counts, (count) => count);
  for (const [bucket, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = bounds[bucket - 1] ?? 0;
      return Math.ceil(lower + (((bounds[bucket] ?? lower) - lower) * rank) / count);
    }
    rank -= count;
  }
  return null;
}

/** The exact share of windows that kept the promise. */
export function sharePrompt({ bounds_ms: bounds, counts }) {
  const prompt = counts.filter((_, bucket) => bounds[bucket] <= PROMISED_MS);
  return sum(prompt, (count) => count) / sum(counts, (count) => count);
}
