package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Tick;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.TickWatcher;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads each stream's holds from the ticks, for the serial run, and checks that they keep their bound. */
final class HoldLog {
    /** The bound, and the longest that retries are given after it. */
    private static final long LONGEST_MS = 20_000 + 8_500;

    private final Map<Integer, NavigableMap<Long, Long>> byStream = new HashMap<>();
    private final Map<Integer, Long> owedByStream = new HashMap<>();
    private long time;

    HoldLog(Fleet fleet) {
        TickWatcher.start(fleet, this::take);
    }

    boolean hasReached(long instant) {
        return time >= instant;
    }

    /** The end of each hold, by its start. */
    NavigableMap<Long, Long> of(int streamId) {
        return byStream.computeIfAbsent(streamId, id -> new TreeMap<>());
    }

    private void take(Tick tick) {
        for (Change change : tick.changes()) {
            if (change instanceof Change.WatermarkHeld held) {
                long from = held.hold().from();
                long until = held.hold().until();
                Long earlier = of(held.streamId()).put(from, until);
                assertThat(earlier == null ? from == time : earlier > time)
                        .as("%s takes back nothing that the tick at %d gave", held, time)
                        .isTrue();
                if (earlier == null || until > owedByStream.getOrDefault(held.streamId(), 0L)) {
                    assertBounded(held, from, until, tick);
                }
            } else if (change instanceof Change.HoldOwed owed) {
                if (owed.isCut()) {
                    owedByStream.computeIfPresent(owed.streamId(), (id, until) -> Math.min(until, owed.until()));
                } else {
                    owedByStream.put(owed.streamId(), owed.until());
                    // While producers keep up, a hold is owed and yet none has begun.
                    Map.Entry<Long, Long> last = of(owed.streamId()).lastEntry();
                    assertBounded(
                            owed, last != null && last.getValue() > time ? last.getKey() : time, owed.until(), tick);
                }
            }
        }
        time = tick.time();
    }

    /** A hold is judged in the tick that lengthens it, and not in the steps that follow. Until that tick, the stall before it was unknown. */
    private void assertBounded(Change change, long from, long until, Tick tick) {
        assertThat(time - from + until - tick.time()).as("%s", change).isLessThanOrEqualTo(LONGEST_MS);
    }
}
