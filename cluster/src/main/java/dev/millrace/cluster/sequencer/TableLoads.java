package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.table.TableSizes;
import dev.millrace.records.ErrorCode;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Entry nodes do not know of each other's loads, which may each fit and together not. The leader sees them all, and proposes a refusal
 * in place of one that has no room. Its producer tries again, and is then judged by the tables as they have become.
 */
final class TableLoads {
    /** Smaller loads cannot pass the limit by much before their entry nodes see it. */
    private static final int LOADS_IN_SHARE = 64;

    private static final Submission REFUSAL = new Submission.Definitions(
            Caller.ANYONE,
            List.of(new Definition.OfRefusal(new Outcome.Refused(
                    ErrorCode.OVERLOADED, "other loads are taking the room for tables; nothing was applied"))),
            null,
            0);

    private final ClusterView view;
    private final MemoryAccount.Share memory;
    private final LongSupplier loggedBytes;
    private final TreeMap<Long, Long> proposedBytesByTime = new TreeMap<>();

    /** {@code loggedBytes} is what the tables will take once they have every change that is in the log. */
    TableLoads(ClusterView view, MemoryAccount.Share memory, LongSupplier loggedBytes) {
        this.view = view;
        this.memory = memory;
        this.loggedBytes = loggedBytes;
    }

    /** Gives what to propose for the tick of this time. */
    Envelope judge(Envelope envelope, long time) {
        long bytes = envelope.submission() instanceof Submission.SyncedBatch synced ? bytesOf(synced.batch()) : 0;
        if (bytes < memory.mostBytes() / LOADS_IN_SHARE || bytes == 0) {
            return envelope;
        }
        proposedBytesByTime.headMap(view.time(), true).clear();
        long takenBytes = proposedBytesByTime.values().stream().reduce(loggedBytes.getAsLong(), Long::sum);
        if (takenBytes + bytes > memory.limitBytes()) {
            return new Envelope(envelope.incarnation(), envelope.number(), envelope.settledBelow(), REFUSAL);
        }
        proposedBytesByTime.merge(time, bytes, Long::sum);
        return envelope;
    }

    private long bytesOf(Submission.DurableBatch batch) {
        if (view.catalog().table(batch.streamId()) == null) {
            return 0;
        }
        long rows = batch.requests().stream()
                .mapToLong(Submission.Request::rowCount)
                .sum();
        return rows
                * TableSizes.rowBytes(view.catalog().stream(batch.streamId()).schema());
    }
}
