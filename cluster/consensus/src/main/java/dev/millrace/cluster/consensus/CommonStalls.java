package dev.millrace.cluster.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * How long voters stand still and yet come back, where that is no one node's sickness. To replace a leader for such a stall would not help,
 * since its successor has them too. It takes two stalls to show that, and they must not both be the same leader's.
 */
final class CommonStalls {
    /** A longer one is a failure, however common. */
    static final long LONGEST_MS = 2000;

    /** A shorter one is outlasted in any case. */
    private static final long SHORTEST_MS = 75;

    /** No election follows one this short, if it is not the first. */
    private static final long HARMLESS_MS = 150;

    /** So that a rough moment, as when queries are registered, does not slow the next failover. */
    private static final long MEMORY_MS = 10_000;

    /** Once that has proved too short. */
    private static final long LONG_MEMORY_MS = 600_000;

    /** @param leader null if it was this node's own */
    private record Stall(@Nullable String leader, long lengthMs, long atMs) {}

    /** The newest first. Those that later ones have outdone are gone. */
    private final Deque<Stall> stalls = new ArrayDeque<>();

    private long remembersLongUntilMs = Long.MIN_VALUE;

    void addOwn(long lengthMs, long nowMs) {
        add(new Stall(null, lengthMs, nowMs));
    }

    /** It may have been replaced meanwhile. */
    void addLeaders(String leader, long lengthMs, long nowMs) {
        boolean wasForeseen = lengthMs <= Math.max(HARMLESS_MS, longestSince(nowMs - MEMORY_MS));
        if (add(new Stall(leader, lengthMs, nowMs))
                && !wasForeseen
                && lengthMs <= 2 * longestSince(nowMs - LONG_MEMORY_MS)) {
            remembersLongUntilMs = nowMs + LONG_MEMORY_MS;
        }
    }

    /** How long a leader's silence is to be borne, or 0 if no stall is common. The next may be longer than those that have been seen. */
    long patienceMs(long nowMs) {
        return Math.min(
                LONGEST_MS,
                nowMs < remembersLongUntilMs
                        ? 2 * longestSince(nowMs - LONG_MEMORY_MS)
                        : 4 * longestSince(nowMs - MEMORY_MS) / 3);
    }

    private boolean add(Stall stall) {
        if (stall.lengthMs < SHORTEST_MS || stall.lengthMs > LONGEST_MS) {
            return false;
        }
        stalls.addFirst(stall);
        Pair later = new Pair();
        for (Iterator<Stall> each = stalls.iterator(); each.hasNext(); ) {
            Stall old = each.next();
            if (stall.atMs - old.atMs > LONG_MEMORY_MS || !later.take(old)) {
                each.remove();
            }
        }
        return true;
    }

    private long longestSince(long sinceMs) {
        Pair pair = new Pair();
        stalls.stream().takeWhile(stall -> stall.atMs >= sinceMs).forEach(pair::take);
        return pair.secondMs;
    }

    /** The two longest of some stalls that are not both the same leader's. */
    private static final class Pair {
        private @Nullable String firstLeader;
        private long firstMs;
        long secondMs;

        /** Returns whether it is now one of them. */
        boolean take(Stall stall) {
            boolean isOfFirst = stall.leader != null && stall.leader.equals(firstLeader);
            if (stall.lengthMs > firstMs) {
                secondMs = isOfFirst ? secondMs : firstMs;
                firstMs = stall.lengthMs;
                firstLeader = stall.leader;
                return true;
            } else if (!isOfFirst && stall.lengthMs > secondMs) {
                secondMs = stall.lengthMs;
                return true;
            }
            return false;
        }
    }
}
