package dev.millrace.engine;

import java.util.List;

/**
 * Why a fold was given up.
 *
 * @param rowsRead how far the batch had got, or 0 if the fold was being finished
 * @param loads the folds to blame, costliest first. If there are none, trying again is enough
 * @param next the other folds that would soon be to blame for their work, costliest first
 */
public record Overflow(Cause cause, long rowsRead, List<Load> loads, List<Load> next) {
    private static final int DOMINANT_SHARE = 16;

    public enum Cause {
        BYTES,
        WORK,
        TIME,
        CANCELLED
    }

    /** What the queries that share one fold had cost so far, in bytes or in units of work. */
    public record Load(Lane lane, int partition, long[] queryIds, long amount) {}

    /** The fewest bytes of a fold that stands out: by its share of them all, or by taking one for each row that is read. */
    public long leastCostlyBytes() {
        return Math.min(rowsRead, loads.stream().mapToLong(Load::amount).sum() / DOMINANT_SHARE);
    }
}
