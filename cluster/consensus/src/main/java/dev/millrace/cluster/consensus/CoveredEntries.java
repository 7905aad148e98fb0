package dev.millrace.cluster.consensus;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import java.lang.reflect.Field;

/**
 * The library keeps hundreds of the entries that a snapshot covers, for followers that are a little behind. It does so however large they
 * are, and whether or not it still has them. This tells it how many to keep, for which it has no public way.
 */
final class CoveredEntries {
    private static final long MOST_BYTES = 32 << 20;

    private CoveredEntries() {}

    /** Call it while the library takes the snapshot of this index. */
    static void limit(RaftNodeImpl node, long index) {
        int most =
                RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(node.getConfig().getCommitCountToTakeSnapshot());
        try {
            Field kept = RaftNodeImpl.class.getDeclaredField("maxLogEntryCountToKeepAfterSnapshot");
            kept.setAccessible(true);
            kept.setInt(node, countToKeep(node.state().log(), index, most));
        } catch (ReflectiveOperationException changed) {
            throw new LinkageError("MicroRaft's node has changed", changed);
        }
    }

    static int countToKeep(RaftLog log, long index, int most) {
        int count = 0;
        for (long bytes = 0; count < most && count < index && log.containsLogEntry(index - count); count++) {
            bytes += RaftModels.entry(log.getLogEntry(index - count)).approximateBytes();
            if (bytes > MOST_BYTES) {
                break;
            }
        }
        return count;
    }
}
