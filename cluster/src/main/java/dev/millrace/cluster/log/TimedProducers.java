package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The producers that have lately sent this node rows. If it dies, any of them may know no other node, and wait for this one to restart. */
public final class TimedProducers {
    private static final long REMEMBERED_MS = 5 * 60_000;
    private static final int MOST_NAMED = 1024;

    private final Clock clock;
    private final ClusterView view;

    /** The least recent first. */
    private final Object2LongLinkedOpenHashMap<Sender> heardAtMs = new Object2LongLinkedOpenHashMap<>();

    public TimedProducers(Clock clock, ClusterView view) {
        this.clock = clock;
        this.view = view;
    }

    /** For each request that comes straight from a client. */
    public void note(String streamName, @Nullable ProducerNumber number) {
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream != null) {
            Sender sender = new Sender(
                    stream.id(),
                    number == null ? Sender.UNNAMED : number.producerId().hashCode());
            boolean fits = heardAtMs.size() < MOST_NAMED || heardAtMs.containsKey(sender);
            heardAtMs.putAndMoveToLast(fits ? sender : new Sender(stream.id(), Sender.UNNAMED), clock.steadyMs());
        }
    }

    public List<Sender> recent() {
        long forgottenMs = clock.steadyMs() - REMEMBERED_MS;
        while (!heardAtMs.isEmpty() && heardAtMs.getLong(heardAtMs.firstKey()) < forgottenMs) {
            heardAtMs.removeFirstLong();
        }
        return List.copyOf(heardAtMs.keySet());
    }
}
