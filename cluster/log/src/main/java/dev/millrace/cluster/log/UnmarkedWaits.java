package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The waits that this node learns of too late for a mark: a request lay unread here while nobody waited for this node, or its sender says that
 * it is old. Each is told in a notice, unless the log already has one for it.
 */
final class UnmarkedWaits {
    private static final int MOST_NUMBERS = 4096;

    /**
     * Its times are on the steady clock. With no numbers, it cannot turn out to have been only of copies.
     *
     * @param readAtMs a request that was in the log by then did not get there from this node
     */
    private record Wait(Gap span, long readAtMs, Set<ProducerNumber> numbers) {
        Wait joinedWith(Wait other) {
            if (numbers.isEmpty() || other.numbers.isEmpty() || numbers.size() + other.numbers.size() > MOST_NUMBERS) {
                numbers.clear();
            } else {
                numbers.addAll(other.numbers);
            }
            return new Wait(span.joinedWith(other.span), Math.min(readAtMs, other.readAtMs), numbers);
        }
    }

    private final Clock clock;
    private final Ticks ticks;

    /** By stream. */
    private final Map<Integer, Wait> untold = new TreeMap<>();

    private final Set<Integer> beingTold = new HashSet<>();

    /** By producer, the requests for any stream whose waits had begun when the first of them was read. Never iterated. */
    private final Map<String, Set<ProducerNumber>> waitedTogether = new HashMap<>();

    private long firstReadAtMs = Long.MIN_VALUE;

    /** The last stretch in which this node read no requests, on the steady clock. */
    private Gap unread = new Gap(Long.MIN_VALUE, Long.MIN_VALUE);

    /** What the log's time is ahead of the steady clock. */
    private long toLogTime = Long.MIN_VALUE;

    private boolean isCheckingTime;

    UnmarkedWaits(Clock clock, Ticks ticks) {
        this.clock = clock;
        this.ticks = ticks;
    }

    /** The newest tick may have been long on its way. So the log is believed to have fallen behind only on the word of a fresh one. */
    private void followTime() {
        long seen = ticks.view().time() - clock.steadyMs();
        toLogTime = Math.max(toLogTime, seen);
        if (seen < toLogTime - Patience.STALL_MS && ticks.silenceMs() <= Patience.LEAST_MS && !isCheckingTime) {
            isCheckingTime = true;
            ticks.afterFreshTick(
                    () -> {
                        isCheckingTime = false;
                        toLogTime = ticks.view().time() - clock.steadyMs();
                    },
                    unreachable -> isCheckingTime = false);
        }
    }

    /** The node may have read no request from then until now. */
    void noteUnreadFrom(long fromMs) {
        long nowMs = clock.steadyMs();
        if (nowMs - fromMs > Patience.STALL_MS) {
            unread = new Gap(earliestSendingOf(fromMs), nowMs);
        }
    }

    /** It takes a moment to read all the sockets after a stall. */
    long earliestSendingOf(long arrivalMs) {
        return arrivalMs <= unread.to() + Patience.STALL_MS ? Math.min(arrivalMs, unread.from()) : arrivalMs;
    }

    /** The start of the last stretch in which this node read nothing, unless that was well over by then. */
    OptionalLong unreadFromSince(long sinceMs) {
        return sinceMs <= unread.to() + Patience.STALL_MS ? OptionalLong.of(unread.from()) : OptionalLong.empty();
    }

    /** Rows of the stream have waited from then until now. The voters judge a request by the one before it, so they are told if that waited too. */
    void add(int streamId, @Nullable ProducerNumber number, long fromMs) {
        long nowMs = clock.steadyMs();
        Wait wait = new Wait(new Gap(fromMs, nowMs), nowMs, new LinkedHashSet<>());
        if (number != null && number.goesByNumber()) {
            if (fromMs > firstReadAtMs || waitedTogether.size() >= MOST_NUMBERS) {
                firstReadAtMs = nowMs;
                waitedTogether.clear();
            }
            Set<ProducerNumber> own = waitedTogether.computeIfAbsent(number.producerId(), id -> new LinkedHashSet<>());
            if (own.size() >= Limits.REMEMBERED_SEQUENCES) {
                own.remove(own.iterator().next());
            }
            own.add(new ProducerNumber(number.producerId(), number.sequence()));
            wait = new Wait(wait.span, firstReadAtMs, new LinkedHashSet<>(own));
        }
        untold.merge(streamId, wait, Wait::joinedWith);
    }

    /** It goes ahead of the rows. What a node has to tell while it is cut off is sent again until it is back. */
    void tell() {
        if (ticks.self() == null) {
            return;
        }
        followTime();
        for (int streamId : List.copyOf(untold.keySet())) {
            Wait wait = beingTold.contains(streamId) ? null : untold.remove(streamId);
            if (wait != null) {
                tell(streamId, wait);
            }
        }
    }

    private void tell(int streamId, Wait wait) {
        ClusterView view = ticks.view();
        Gap waited = new Gap(wait.span.from() + toLogTime, wait.span.to() + toLogTime);
        long overdueAt = waited.from() + Patience.STALL_MS;
        if (view.waitsOnlyForServingNodes()
                && overdueAt < clock.steadyMs() + toLogTime
                && view.shortfalls().delays().getOrDefault(streamId, List.of()).stream()
                        .noneMatch(told -> told.from() <= overdueAt && waited.to() < told.to())) {
            beingTold.add(streamId);
            ticks.submit(
                    new Submission.LandingLate(
                            streamId, new Gap(waited.from(), wait.readAtMs + toLogTime), List.copyOf(wait.numbers)),
                    outcome -> {
                        beingTold.remove(streamId);
                        if (outcome instanceof Outcome.Unknown) {
                            untold.merge(streamId, wait, Wait::joinedWith);
                        }
                    });
        }
    }
}
