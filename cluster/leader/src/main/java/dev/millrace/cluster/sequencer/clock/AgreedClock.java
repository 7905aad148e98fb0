package dev.millrace.cluster.sequencer.clock;

import dev.millrace.cluster.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time by the median of the voters' {@linkplain SteadiedClock steadied clocks}, so that one wrong clock, even the
 * leader's, cannot move it. The median can still jump, as when voters restart with wrong clocks. For a while, any node's
 * clock that did not jump then outvotes it.
 */
public final class AgreedClock {
    private static final Logger LOG = LoggerFactory.getLogger(AgreedClock.class);

    /** Readings are late by their time on the way, so within this much the leader's own clock is the better guide. */
    private static final long TOLERANCE_MS = 60;

    private static final int READINGS_KEPT = 6;
    private static final long READING_LIFE_MS = 3000;

    /** A smaller move does little harm, and may only be that readings come sooner than they did. */
    private static final long JUMP_MS = 1000;

    /** How far the running time may be behind after an election. */
    private static final long LONGEST_STALL_MS = 10_000;

    private record Reading(long wallMinusSteadyMs, long heldStepMs, long atMs) {
        /** Whether the wall clock had fallen behind the time that its node kept, and is now back at that. */
        boolean undoesStepBackOf(Reading earlier) {
            return earlier.heldStepMs < 0
                    && heldStepMs == 0
                    && Math.abs(wallMinusSteadyMs - earlier.wallMinusSteadyMs) <= TOLERANCE_MS;
        }

        Reading believed() {
            return heldStepMs > 0 ? new Reading(wallMinusSteadyMs + heldStepMs, 0, atMs) : this;
        }
    }

    private final Clock clock;
    private final SteadiedClock own;
    private final String self;
    private final Map<String, Deque<Reading>> readings = new TreeMap<>();

    /** By node, when its wall clock came back to the time that it had kept. */
    private final Map<String, Long> setRightAtMs = new TreeMap<>();

    /** The latest time that was agreed, less the steady clock then. */
    private OptionalLong runningOffsetMs = OptionalLong.empty();

    /** Whether anything has borne out the running time. After a shutdown it only continues whichever clock was chosen first. */
    private boolean isSettled;

    /** Until then, how much later the median of all the voters' clocks may be than the time that was chosen, or else 0. */
    private long tiedByMs;

    private long doubtEndsAtMs = Long.MAX_VALUE;

    /** Until then, readings may come from nodes that have yet to hear that their step is believed. */
    private long believesStepsUntilMs = Long.MIN_VALUE;

    public AgreedClock(Clock clock, String self) {
        this.clock = clock;
        this.self = self;
        own = new SteadiedClock(clock);
    }

    public SteadiedClock own() {
        return own;
    }

    /** For a follower, so that it knows a jump for one when it comes to lead. */
    public void observeTick(long time) {
        runningOffsetMs = OptionalLong.of(time - clock.steadyMs());
    }

    public void observe(String node, long wallMs, long heldStepMs) {
        long steadyMs = clock.steadyMs();
        Deque<Reading> latest = readings.computeIfAbsent(node, unused -> new ArrayDeque<>());
        Reading reading = new Reading(wallMs - steadyMs, heldStepMs, steadyMs);
        if (!latest.isEmpty() && reading.undoesStepBackOf(latest.getLast())) {
            setRightAtMs.put(node, steadyMs);
        }
        latest.add(steadyMs < believesStepsUntilMs ? reading.believed() : reading);
        if (latest.size() > READINGS_KEPT) {
            latest.remove();
        }
    }

    /**
     * Whether a step forward only undoes a step back. Voters that started in between cannot know that, but a node that saw both has
     * kept the time which they now show.
     */
    public boolean isCorrection(long agreedMs, long shownMs) {
        long steadyMs = clock.steadyMs();
        return shownMs - agreedMs > SteadiedClock.STEP_MS
                && setRightAtMs.entrySet().stream()
                        .filter(node -> steadyMs - node.getValue() < SteadiedClock.DOUBT_MS)
                        .flatMapToLong(node -> estimate(node.getKey(), steadyMs).stream())
                        .anyMatch(keptMs -> Math.abs(keptMs - shownMs) <= TOLERANCE_MS);
    }

    /** Ends the doubt about a step forward to this time. The other nodes follow when they see the ticks. */
    public void believeStep(long shownMs) {
        long steadyMs = clock.steadyMs();
        own.readAgainst(shownMs);
        readings.replaceAll((node, latest) ->
                new ArrayDeque<>(latest.stream().map(Reading::believed).toList()));
        believesStepsUntilMs = steadyMs + READING_LIFE_MS;
        isSettled = true;
        runningOffsetMs = OptionalLong.of(shownMs - steadyMs);
        LOG.warn("The voters' step is believed, since the producers' clocks or a node's kept time agree with it");
    }

    /** Empty until a majority's clocks are known. */
    public OptionalLong nowMs(List<String> voters) {
        long ownMs = own.read().timeMs();
        long steadyMs = clock.steadyMs();
        OptionalLong median = median(voters, ownMs, steadyMs, false);
        if (median.isEmpty()) {
            return median;
        }
        long medianMs = median.getAsLong();
        long agreedMs = doubtIfJumped(medianMs + trusted(ownMs - medianMs), ownMs, steadyMs);
        runningOffsetMs = OptionalLong.of(agreedMs - steadyMs);
        return OptionalLong.of(agreedMs);
    }

    public Optional<String> problem() {
        return tiedByMs == 0
                ? Optional.empty()
                : Optional.of(
                        "The voters' clocks disagree by " + tiedByMs / 1000
                                + " s, and too few voters run to tell which is"
                                + " right. Records are stamped by the earlier. Set the clocks, and restart the node whose clock was wrong.");
    }

    /** What the voters' clocks show, with the steps that {@link #nowMs} ignores. The later side of a tie is doubted just as a step is. */
    public OptionalLong shownMs(List<String> voters) {
        SteadiedClock.Reading ownReading = own.read();
        return median(voters, ownReading.timeMs() + ownReading.heldStepMs(), clock.steadyMs(), true);
    }

    /** Past the tolerance the trust fades, so that time does not jump as the leader's clock drifts off. */
    private static long trusted(long leadMs) {
        long sizeMs = Math.abs(leadMs);
        return Long.signum(leadMs) * Math.max(0, Math.min(sizeMs, 2 * TOLERANCE_MS - sizeMs));
    }

    /** Of two middle clocks it takes the earlier, since time can never go back. But see {@link #choose}. */
    private OptionalLong median(List<String> voters, long ownMs, long steadyMs, boolean withSteps) {
        long[] times = new long[voters.size()];
        int known = 0;
        for (String voter : voters) {
            if (voter.equals(self)) {
                times[known++] = ownMs;
                continue;
            }
            OptionalLong timeMs = estimate(voter, steadyMs);
            if (timeMs.isPresent()) {
                long stepMs =
                        Objects.requireNonNull(readings.get(voter)).getLast().heldStepMs();
                times[known++] = timeMs.getAsLong() + (withSteps ? stepMs : 0);
            }
        }
        Arrays.sort(times, 0, known);
        if (known <= voters.size() / 2) {
            return OptionalLong.empty();
        }
        long chosenMs = choose(times, known, steadyMs);
        if (withSteps) {
            return OptionalLong.of(tiedByMs > 0 ? times[voters.size() / 2] : chosenMs);
        }
        long leadMs = times[voters.size() / 2] - chosenMs;
        boolean continuesTicks = tiedByMs == 0
                && runningOffsetMs.isPresent()
                && offByMs(chosenMs, runningOffsetMs.getAsLong() + steadyMs) == 0;
        isSettled |= leadMs <= JUMP_MS || continuesTicks;
        tiedByMs = isSettled ? 0 : leadMs;
        return OptionalLong.of(chosenMs);
    }

    /**
     * While some voters' clocks are unknown, any of several could be the median of all. If the median of the known ones has left the running
     * time, it may be a minority's, so the one that is nearest counts. After a long stop, the running time rules out only what is behind it.
     */
    private long choose(long[] sorted, int known, long steadyMs) {
        long medianMs = sorted[(known - 1) / 2];
        long expectedMs = runningOffsetMs.orElse(medianMs - steadyMs) + steadyMs;
        long nearestMs = medianMs;
        for (int place = known - 1 - sorted.length / 2; place <= sorted.length / 2; place++) {
            nearestMs = offByMs(sorted[place], expectedMs) < offByMs(nearestMs, expectedMs) ? sorted[place] : nearestMs;
        }
        boolean isLikelier = medianMs < expectedMs || offByMs(nearestMs, expectedMs) == 0;
        boolean hasLeft = offByMs(medianMs, expectedMs) > JUMP_MS / 2 && Math.abs(nearestMs - medianMs) > JUMP_MS;
        boolean fallsBehind = expectedMs - medianMs > Math.max(TOLERANCE_MS, Math.abs(nearestMs - expectedMs));
        return (isLikelier && hasLeft) || fallsBehind ? nearestMs : medianMs;
    }

    /** The running time errs only on the early side, by as long as a stall. */
    private static long offByMs(long timeMs, long expectedMs) {
        return Math.max(0, Math.max(expectedMs - TOLERANCE_MS - timeMs, timeMs - expectedMs - LONGEST_STALL_MS));
    }

    private long doubtIfJumped(long medianMs, long ownMs, long steadyMs) {
        long expectedMs = runningOffsetMs.isPresent() ? runningOffsetMs.getAsLong() + steadyMs : medianMs;
        Optional<Long> witnessedMs = Math.abs(medianMs - expectedMs) <= JUMP_MS || steadyMs >= doubtEndsAtMs
                ? Optional.empty()
                : clockNear(expectedMs, ownMs, steadyMs);
        if (witnessedMs.isEmpty()) {
            doubtEndsAtMs = Long.MAX_VALUE;
        } else if (doubtEndsAtMs == Long.MAX_VALUE) {
            doubtEndsAtMs = steadyMs + SteadiedClock.DOUBT_MS;
            LOG.warn(
                    "The voters' clocks seem to have jumped by {} ms. For up to {} s, time goes by one that has not",
                    medianMs - expectedMs,
                    SteadiedClock.DOUBT_MS / 1000);
        }
        return witnessedMs.orElse(medianMs);
    }

    /** A new leader expects too early a time, by as long as the last tick took to commit. */
    private Optional<Long> clockNear(long expectedMs, long ownMs, long steadyMs) {
        LongStream others = readings.keySet().stream()
                .filter(node -> !node.equals(self))
                .flatMapToLong(node -> estimate(node, steadyMs).stream());
        return LongStream.concat(LongStream.of(ownMs), others)
                .filter(timeMs -> timeMs >= expectedMs - TOLERANCE_MS && timeMs <= expectedMs + JUMP_MS)
                .boxed()
                .min(Comparator.comparingLong(timeMs -> Math.abs(timeMs - expectedMs)));
    }

    /** Delay only makes a reading too early, so the latest estimate is the best. */
    private OptionalLong estimate(String node, long steadyMs) {
        Deque<Reading> latest = readings.get(node);
        long bestMs = Long.MIN_VALUE;
        if (latest != null) {
            for (Reading reading : latest) {
                if (steadyMs - reading.atMs() < READING_LIFE_MS) {
                    bestMs = Math.max(bestMs, reading.wallMinusSteadyMs() + steadyMs);
                }
            }
        }
        return bestMs == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(bestMs);
    }
}
