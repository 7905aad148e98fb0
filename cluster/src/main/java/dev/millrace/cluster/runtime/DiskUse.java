package dev.millrace.cluster.runtime;

/**
 * What a node spends its disk on. As the disk fills, the uses give way in this order, each leaving so many sixteenths of the
 * {@linkplain DiskAccount reserve} to those after it.
 */
public enum DiskUse {
    /** So that a query which is over its share waits before anybody's records are refused. */
    FORKS_RESULTS(24),
    RECORDS(16),
    RESULTS(3),
    /** They let the log be cut. What is left after them is for ticks, so that statements still work. */
    CHECKPOINTS(1);

    final int sixteenthsLeft;

    DiskUse(int sixteenthsLeft) {
        this.sixteenthsLeft = sixteenthsLeft;
    }
}
