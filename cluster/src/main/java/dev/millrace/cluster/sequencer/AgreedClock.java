package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The time by the median of the voters' clocks, so that one wrong clock, even the leader's, cannot move it. */
final class AgreedClock {
    /** Readings are late by their time on the way, so within this much the leader's own clock is the better guide. */
    private static final long TOLERANCE_MS = 60;

    private static final int READINGS_KEPT = 6;
    private static final long READING_LIFE_MS = 3000;

    private record Reading(long wallMinusSteadyMs, long atMs) {}

    private final Clock clock;
    private final String self;
    private final Map<String, Deque<Reading>> readings = new HashMap<>();

    AgreedClock(Clock clock, String self) {
        this.clock = clock;
        this.self = self;
    }

    void observe(String voter, long wallMs) {
        long steadyMs = clock.steadyMs();
        Deque<Reading> latest = readings.computeIfAbsent(voter, unused -> new ArrayDeque<>());
        latest.add(new Reading(wallMs - steadyMs, steadyMs));
        if (latest.size() > READINGS_KEPT) {
            latest.remove();
        }
    }

    /** Empty until a majority's clocks are known. Of two middle clocks it takes the earlier: time can never go back. */
    OptionalLong nowMs(List<String> voters) {
        long ownMs = clock.wallMs();
        long steadyMs = clock.steadyMs();
        long[] times = voters.stream()
                .map(voter -> voter.equals(self) ? OptionalLong.of(ownMs) : estimate(voter, steadyMs))
                .flatMapToLong(OptionalLong::stream)
                .sorted()
                .toArray();
        if (times.length <= voters.size() / 2) {
            return OptionalLong.empty();
        }
        long medianMs = times[(times.length - 1) / 2];
        return OptionalLong.of(Math.abs(ownMs - medianMs) <= TOLERANCE_MS ? ownMs : medianMs);
    }

    /** Delay only makes a reading too early, so the latest estimate is the best. */
    private OptionalLong estimate(String voter, long steadyMs) {
        Deque<Reading> latest = readings.get(voter);
        return latest == null
                ? OptionalLong.empty()
                : latest.stream()
                        .filter(reading -> steadyMs - reading.atMs() < READING_LIFE_MS)
                        .mapToLong(reading -> reading.wallMinusSteadyMs() + steadyMs)
                        .max();
    }
}
