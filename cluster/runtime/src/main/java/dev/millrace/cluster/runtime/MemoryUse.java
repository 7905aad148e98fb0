package dev.millrace.cluster.runtime;

/**
 * What a node spends its heap on, each with the most that it may take in percent. Work in flight has 43% in all, and
 * state has {@value #STATE_PERCENT}% between its uses. The rest is the collector's.
 */
public enum MemoryUse {
    /** Clients' requests, from their first byte to their reply. */
    BODIES(5),
    /** PostgreSQL sessions' sorts, prepared statements and uncommitted changes. */
    SESSIONS(3),
    /** Encoded records that have entered here, or been passed on, and await their answer. */
    INGEST(4),
    /** Batches that await a sync. */
    COPIES(3),
    /** Batches that queries are about to run on. */
    BATCH_CACHE(3),
    /** Pages of the log on their way to readers, and batches under repair. */
    LOG_READS(1),
    /** Frames that await a socket. */
    FRAMES(3),
    TICKS(1),
    /** Batches that await a fold, partials in the making, and those kept from reruns. */
    FOLDS(6),
    /** Partials that await their shard. */
    INBOXES(4),
    /** Results and checkpoints that are not yet on disk, and the newest results that are. */
    RESULTS(5),
    /** Results on their way to subscribers. */
    SUBSCRIBERS(2),
    /** Replies that await their readers, and what they keep from being freed. Sinks' posts may have a third. */
    REPLIES(3),

    CATALOG(25, true),
    TABLES(25, true),
    /** The groups of open windows, and the keys of alarms. */
    WINDOWS(MemoryUse.STATE_PERCENT, true);

    static final int STATE_PERCENT = 40;

    /** Of that, what tables and definitions can never take from windows. */
    static final int WINDOWS_FLOOR_PERCENT = 10;

    final int percent;
    final boolean isState;

    MemoryUse(int percent) {
        this(percent, false);
    }

    MemoryUse(int percent, boolean isState) {
        this.percent = percent;
        this.isState = isState;
    }
}
