package dev.millrace.cluster.shards;

/** What a replica has learnt from the steps that passed their limits. It outlasts the run that took them. */
final class Leeway {
    /** In the log's time. */
    private static final long LASTS_MS = 60_000;

    private long relaxedThrough;
    private long aloneThrough;
    private boolean takesShortSteps;
    private long inPartsThrough;
    private long leastRowsInParts;

    /** A split was refused, so for a while the shard is not held to the budget. */
    void relax(long from) {
        relaxedThrough = from + LASTS_MS;
    }

    boolean isRelaxed(long from) {
        return from < relaxedThrough;
    }

    /** From now on, no step closes two windows of a query that it could close apart. */
    void shortenSteps() {
        takesShortSteps = true;
    }

    boolean takesShortSteps() {
        return takesShortSteps;
    }

    /** Even a short step was too large, so for a while each waits until no other such step is under way, and may take more. */
    void stepAlone(long from) {
        takesShortSteps = true;
        aloneThrough = from + LASTS_MS;
    }

    boolean stepsAlone(long from) {
        return from < aloneThrough;
    }

    /** An epoch was too much for one step. So for a while any with half as many rows is read in parts, which spares it a try in vain. */
    void workInParts(long end, long rows) {
        leastRowsInParts = end <= inPartsThrough ? Math.min(leastRowsInParts, rows / 2) : rows / 2;
        inPartsThrough = Math.max(inPartsThrough, end + LASTS_MS);
    }

    /** Whether that depends on the epoch's rows, so that none may be merged until all are known. */
    boolean mayWorkInParts(long end) {
        return end <= inPartsThrough;
    }

    boolean worksInParts(long end, long rows) {
        return mayWorkInParts(end) && rows >= leastRowsInParts;
    }
}
