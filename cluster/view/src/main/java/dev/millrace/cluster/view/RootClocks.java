package dev.millrace.cluster.view;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The clocks of the queries on streams that lie under a reader of results. The slowest of them is where the reader's own would
 * stand if results took no time to pass up.
 */
public record RootClocks(List<WindowClock> all) {
    /** Remembers what it has found, so it is for one state of the catalog. */
    public static final class Finder {
        private final ClusterView view;
        private final Map<Integer, RootClocks> byStream = new HashMap<>();

        public Finder(ClusterView view) {
            this.view = view;
        }

        /** A query on a stream has just its own. */
        public RootClocks of(QueryInfo query) {
            Change.ReaderEnded ended = view.catalog().readerEnd(query.id());
            DerivedStream stream = view.derived().get(query.registration().streamId());
            if (ended != null) {
                return ended.roots();
            }
            return stream == null ? new RootClocks(List.of(query.clock())) : of(stream);
        }

        public RootClocks of(DerivedStream stream) {
            RootClocks roots = byStream.get(stream.streamId());
            if (roots == null) {
                Set<WindowClock> clocks = new LinkedHashSet<>();
                for (int position = 0; position < stream.lives().length; position++) {
                    QueryInfo input = stream.input(position, view.catalog());
                    // An input that has expired brings the stream no further.
                    List<WindowClock> under =
                            input == null ? List.of(new WindowClock.OfData(stream.streamId())) : of(input).all;
                    long trailMs = input == null
                            ? 0
                            : stream.plan().inputs().get(position).trailMs();
                    under.forEach(clock -> clocks.add(clock.trailingBy(trailMs)));
                }
                roots = new RootClocks(List.copyOf(clocks));
                byStream.put(stream.streamId(), roots);
            }
            return roots;
        }
    }

    /** As {@link WindowClock#endAt}, of the slowest. */
    public long endAt(long time, ClusterView view) {
        long end = Long.MAX_VALUE;
        for (WindowClock clock : all) {
            end = Math.min(end, clock.endAt(time, view));
        }
        return end;
    }

    /** A time, no later than the given one, at which the slowest had yet to reach this end. */
    public long lastTimeBefore(long end, long latest, ClusterView view) {
        long time = 0;
        for (WindowClock clock : all) {
            boolean isShort = !(clock.leader() instanceof WindowClock.OfData) && clock.endAt(latest, view) < end;
            time = Math.max(time, isShort ? latest : clock.placeOf(end - 1, view));
        }
        return Math.min(time, latest);
    }
}
