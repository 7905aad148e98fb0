package dev.millrace.cluster.derived;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RootClocks;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.table.JoinTimes;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When windows closed under the derived streams. The view keeps a watermark's past moves only thinly, so the recent ones are kept here. */
final class CloseTimes {
    /** A window closed at this time or, unless it is exact, at some later one. */
    record Time(long earliest, boolean isExact) {}

    private final ClusterView view;

    /** For each stream, by watermark, the time of every move since the first that is here. */
    private final Map<Integer, NavigableMap<Long, Long>> moves = new TreeMap<>();

    CloseTimes(ClusterView view) {
        this.view = view;
    }

    void onTick(Tick tick) {
        if (view.catalog().tables().isEmpty()) {
            forget();
            return;
        }
        for (Change change : tick.changes()) {
            if (change instanceof Change.WatermarkMoved moved
                    && !view.catalog().stream(moved.streamId()).schema().isDerived()) {
                NavigableMap<Long, Long> own = moves.computeIfAbsent(moved.streamId(), id -> new TreeMap<>());
                own.putIfAbsent(moved.watermark(), moved.time());
                while (own.size() > 1 && own.firstEntry().getValue() < tick.time() - JoinTimes.MOST_LAG_MS) {
                    own.pollFirstEntry();
                }
            } else if (change instanceof Change.StreamDropped dropped) {
                moves.remove(dropped.streamId());
            }
        }
    }

    /** Call it when ticks may have been missed. */
    void forget() {
        moves.clear();
    }

    /** For an end that the clocks have reached. On the log's own clock, it is when the window would close if no rows were held up. */
    Time of(long end, RootClocks roots) {
        long earliest = 0;
        boolean isExact = true;
        for (WindowClock clock : roots.all()) {
            Time own = of(end, clock);
            earliest = Math.max(earliest, own.earliest);
            isExact &= own.isExact;
        }
        return new Time(earliest, isExact);
    }

    private Time of(long end, WindowClock clock) {
        if (clock instanceof WindowClock.Trailing trailing) {
            return of(end + trailing.ms(), trailing.ahead());
        }
        return clock instanceof WindowClock.OfData data ? ofData(end, data) : new Time(clock.placeOf(end, view), true);
    }

    private Time ofData(long end, WindowClock.OfData clock) {
        NavigableMap<Long, Long> own = moves.getOrDefault(clock.streamId(), new TreeMap<>());
        Map.Entry<Long, Long> move = own.lowerKey(end) == null ? null : own.ceilingEntry(end);
        long earliest = move != null ? move.getValue() : Math.min(view.time(), clock.placeOf(end - 1, view) + 1);
        return new Time(earliest, move != null || clock.endAt(earliest, view) >= end);
    }
}
