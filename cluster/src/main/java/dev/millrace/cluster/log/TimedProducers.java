package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The producers that have lately sent this node rows for a stream with a watermark. If it dies, any of them may know no other
 * node, and wait with its rows for this one to restart.
 */
public final class TimedProducers {
    private static final long REMEMBERED_MS = 5 * 60_000;
    private static final int MOST_NAMED = 1024;

    private final Clock clock;
    private final ClusterView view;

    /** By the hash of its id, the least recent first. */
    private final Int2LongLinkedOpenHashMap heardAtMs = new Int2LongLinkedOpenHashMap();

    public TimedProducers(Clock clock, ClusterView view) {
        this.clock = clock;
        this.view = view;
    }

    /** For each request that comes straight from a client. */
    public void note(String streamName, @Nullable ProducerNumber number) {
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream != null && stream.schema().watermark() != null) {
            int hash = number == null
                    ? NodeReport.UNNAMED_PRODUCER
                    : number.producerId().hashCode();
            boolean fits = heardAtMs.size() < MOST_NAMED || heardAtMs.containsKey(hash);
            heardAtMs.putAndMoveToLast(fits ? hash : NodeReport.UNNAMED_PRODUCER, clock.steadyMs());
        }
    }

    public int[] recent() {
        long forgottenMs = clock.steadyMs() - REMEMBERED_MS;
        while (!heardAtMs.isEmpty() && heardAtMs.get(heardAtMs.firstIntKey()) < forgottenMs) {
            heardAtMs.removeFirstLong();
        }
        return heardAtMs.keySet().toIntArray();
    }
}
