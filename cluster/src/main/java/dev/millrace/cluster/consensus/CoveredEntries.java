package dev.millrace.cluster.consensus;

import io.microraft.impl.log.RaftLog;
import java.lang.reflect.Method;

/**
 * The library keeps hundreds of the entries that a snapshot covers, for followers that are a little behind, however large they are. This
 * drops the older ones, as the library would have done if it counted bytes. It has no public way to ask for that.
 */
final class CoveredEntries {
    private static final long MOST_BYTES = 32 << 20;

    private final Method truncateThrough;
    private long trimmedForIndex;

    CoveredEntries() {
        try {
            truncateThrough = RaftLog.class.getDeclaredMethod("truncateLogEntriesUntil", long.class);
        } catch (NoSuchMethodException changed) {
            throw new LinkageError("the Raft library has changed", changed);
        }
        truncateThrough.setAccessible(true);
    }

    /** Call it between the library's tasks. It does nothing until there is a new snapshot. */
    void trim(RaftLog log) {
        if (log.snapshotIndex() == trimmedForIndex) {
            return;
        }
        trimmedForIndex = log.snapshotIndex();
        long bytes = 0;
        for (long index = trimmedForIndex; index > 0 && log.containsLogEntry(index); index--) {
            bytes += RaftModels.entry(log.getLogEntry(index)).approximateBytes();
            if (bytes > MOST_BYTES) {
                try {
                    truncateThrough.invoke(log, index);
                } catch (ReflectiveOperationException failed) {
                    throw new IllegalStateException(failed);
                }
                return;
            }
        }
    }
}
