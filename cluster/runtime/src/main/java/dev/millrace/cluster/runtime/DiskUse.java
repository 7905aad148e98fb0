package dev.millrace.cluster.runtime;

/**
 * What a node spends its disk on. As the disk fills, the uses give way in this order, each leaving so many parts of the
 * {@linkplain DiskAccount reserve} to those after it. What is left after the last is for ticks, so that DROP and PURGE still work.
 */
public enum DiskUse {
    /** So that a query which is over its share waits before anybody's records are refused. */
    HOGS_RESULTS(96),
    RECORDS(64),
    /** Those that add definitions or rows. */
    STATEMENTS(32),
    /** Large batches of derived streams, so that a backlog of them cannot take the room of all results. Small ones count as results. */
    DERIVED_ROWS(20),
    RESULTS(12),
    /** So few that a shard can go on to its next checkpoint. */
    FEW_RESULTS(8),
    /** Checkpoints, tables and Raft's snapshot, which each replace a file and let a log be cut. */
    SAVES(4),
    SMALL_SAVES(1);

    static final int PARTS = 64;

    final int partsLeft;

    DiskUse(int partsLeft) {
        this.partsLeft = partsLeft;
    }

    /** Whether it also leaves the room that is {@linkplain DiskAccount#setAside set aside} for saves. */
    boolean givesWayToSaves() {
        return compareTo(FEW_RESULTS) < 0;
    }
}
