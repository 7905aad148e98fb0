package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.log.segments.Label;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RunningTime;
import dev.millrace.cluster.view.StreamInfo;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which records may leave the disk, as of one tick and for another thread. See {@link dev.millrace.cluster.view.Retentions#expiredThrough}. */
final class Horizon {
    private final long time;
    private final long cutTime;
    private final RunningTime running;
    /** By stream, for those that have records left from before the cut. A shelf's streams expire together. */
    private final NavigableMap<Integer, Long> expiredThrough = new TreeMap<>();
    /** The same for those whose records may outlast their shelf, by a backfill or a change of retention. */
    private final NavigableMap<Integer, Long> ofLingering = new TreeMap<>();

    Horizon(ClusterView view) {
        time = view.time();
        cutTime = view.cut().time();
        running = view.running();
        for (StreamInfo stream : view.catalog().streams()) {
            long through = view.retentions().expiredThrough(stream.id(), BatchSegments::roundUp);
            if (through < cutTime) {
                expiredThrough.put(stream.id(), through);
            }
            if (view.retentions().wasAltered(stream.id()) || view.backfills().cutOfStream(stream.id()) < cutTime) {
                ofLingering.put(stream.id(), through);
            }
        }
    }

    /** Whether a tick with this time is before the cut, and older than the retention. */
    boolean hasPassed(long tickTime, long retentionMs) {
        return tickTime <= cutTime && running.between(tickTime, time) >= retentionMs;
    }

    /** How many of these streams keep their records of a time before the cut. */
    long countKeeping(Label.Span streams, long tickTime) {
        return countKeeping(expiredThrough, streams, tickTime);
    }

    /** Whether one of these streams, or with null of all, may keep its records of this time for longer than their shelf would. */
    boolean mayLinger(Label.@Nullable Span streams, long tickTime) {
        return countKeeping(ofLingering, streams, tickTime) > 0;
    }

    private static long countKeeping(NavigableMap<Integer, Long> all, Label.@Nullable Span streams, long tickTime) {
        return (streams == null
                        ? all
                        : all.subMap(Math.toIntExact(streams.first()), true, Math.toIntExact(streams.last()), true))
                .values().stream().filter(through -> through < tickTime).count();
    }
}
