package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time by the median of the voters' clocks, so that one wrong clock, even the leader's, cannot move it. Time never
 * goes back, so even the median is doubted when it jumps: for a while, any node's clock that did not jump outvotes it.
 */
final class AgreedClock {
    private static final Logger LOG = LoggerFactory.getLogger(AgreedClock.class);

    /** Readings are late by their time on the way, so within this much the leader's own clock is the better guide. */
    private static final long TOLERANCE_MS = 60;

    private static final int READINGS_KEPT = 6;
    private static final long READING_LIFE_MS = 3000;

    /** A smaller move does little harm, and may only be that readings come sooner than they did. */
    private static final long JUMP_MS = 1000;

    /** Long enough to set a clock right. After that the median has its way, since the jump may have been a correction. */
    private static final long DOUBT_MS = 300_000;

    private record Reading(long wallMinusSteadyMs, long atMs) {}

    private final Clock clock;
    private final String self;
    private final Map<String, Deque<Reading>> readings = new TreeMap<>();

    /** The latest time that was agreed, less the steady clock then. */
    private OptionalLong runningOffsetMs = OptionalLong.empty();

    private long doubtEndsAtMs = Long.MAX_VALUE;

    AgreedClock(Clock clock, String self) {
        this.clock = clock;
        this.self = self;
    }

    /** For a follower, so that it knows a jump for one when it comes to lead. */
    void observeTick(long time) {
        runningOffsetMs = OptionalLong.of(time - clock.steadyMs());
    }

    void observe(String node, long wallMs) {
        long steadyMs = clock.steadyMs();
        Deque<Reading> latest = readings.computeIfAbsent(node, unused -> new ArrayDeque<>());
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
        long agreedMs = doubtIfJumped(Math.abs(ownMs - medianMs) <= TOLERANCE_MS ? ownMs : medianMs, ownMs, steadyMs);
        runningOffsetMs = OptionalLong.of(agreedMs - steadyMs);
        return OptionalLong.of(agreedMs);
    }

    private long doubtIfJumped(long medianMs, long ownMs, long steadyMs) {
        long expectedMs = runningOffsetMs.isPresent() ? runningOffsetMs.getAsLong() + steadyMs : medianMs;
        Optional<Long> witnessedMs = Math.abs(medianMs - expectedMs) <= JUMP_MS || steadyMs >= doubtEndsAtMs
                ? Optional.empty()
                : clockNear(expectedMs, ownMs, steadyMs);
        if (witnessedMs.isEmpty()) {
            doubtEndsAtMs = Long.MAX_VALUE;
        } else if (doubtEndsAtMs == Long.MAX_VALUE) {
            doubtEndsAtMs = steadyMs + DOUBT_MS;
            LOG.warn(
                    "The voters' clocks seem to have jumped by {} ms. For up to {} s, time goes by one that has not",
                    medianMs - expectedMs,
                    DOUBT_MS / 1000);
        }
        return witnessedMs.orElse(medianMs);
    }

    private Optional<Long> clockNear(long expectedMs, long ownMs, long steadyMs) {
        LongStream others = readings.keySet().stream()
                .filter(node -> !node.equals(self))
                .flatMapToLong(node -> estimate(node, steadyMs).stream());
        return LongStream.concat(LongStream.of(ownMs), others)
                .filter(timeMs -> Math.abs(timeMs - expectedMs) <= TOLERANCE_MS)
                .boxed()
                .min(Comparator.comparingLong(timeMs -> Math.abs(timeMs - expectedMs)));
    }

    /** Delay only makes a reading too early, so the latest estimate is the best. */
    private OptionalLong estimate(String node, long steadyMs) {
        Deque<Reading> latest = readings.get(node);
        return latest == null
                ? OptionalLong.empty()
                : latest.stream()
                        .filter(reading -> steadyMs - reading.atMs() < READING_LIFE_MS)
                        .mapToLong(reading -> reading.wallMinusSteadyMs() + steadyMs)
                        .max();
    }
}
