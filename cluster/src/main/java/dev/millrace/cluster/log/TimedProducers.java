package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The producers that have lately sent this node rows. If it dies, any of them may know no other node, and wait for this one to restart. */
public final class TimedProducers {
    private static final long REMEMBERED_MS = 5 * 60_000;
    private static final int MOST_NAMED = 1024;
    private static final int MOST_UNRESOLVED = 64;

    private record Unresolved(String streamName, int producer) {}

    private final Clock clock;
    private final ClusterView view;

    /** The least recent first. */
    private final Object2LongLinkedOpenHashMap<Sender> heardAtMs = new Object2LongLinkedOpenHashMap<>();

    /** Those whose streams may be newer than the view. */
    private final Map<Unresolved, Long> unresolvedAtMs = new LinkedHashMap<>();

    private boolean wasDraining;

    public TimedProducers(Clock clock, ClusterView view) {
        this.clock = clock;
        this.view = view;
    }

    /** For each request that comes straight from a client. */
    public void note(String streamName, @Nullable ProducerNumber number) {
        int producer = number == null ? Sender.UNNAMED : number.producerId().hashCode();
        if (!noteIfKnown(streamName, producer) && unresolvedAtMs.size() < MOST_UNRESOLVED) {
            unresolvedAtMs.put(new Unresolved(streamName, producer), clock.steadyMs());
        }
    }

    private boolean noteIfKnown(String streamName, int producer) {
        StreamInfo stream = view.catalog().findStream(streamName);
        if (stream != null) {
            Sender sender = new Sender(stream.id(), producer);
            boolean fits = heardAtMs.size() < MOST_NAMED || heardAtMs.containsKey(sender);
            heardAtMs.putAndMoveToLast(fits ? sender : new Sender(stream.id(), Sender.UNNAMED), clock.steadyMs());
        }
        return stream != null;
    }

    /** Those that have sent nothing since the order to drain are taken to have been moved, or to have finished. */
    public List<Sender> recent(boolean isDraining) {
        if (isDraining && !wasDraining) {
            heardAtMs.clear();
        }
        wasDraining = isDraining;
        unresolvedAtMs
                .entrySet()
                .removeIf(each -> noteIfKnown(each.getKey().streamName, each.getKey().producer)
                        || clock.steadyMs() - each.getValue() > Ticks.SUBMIT_WITHIN_MS);
        long forgottenMs = clock.steadyMs() - REMEMBERED_MS;
        while (!heardAtMs.isEmpty() && heardAtMs.getLong(heardAtMs.firstKey()) < forgottenMs) {
            heardAtMs.removeFirstLong();
        }
        return List.copyOf(heardAtMs.keySet());
    }
}
