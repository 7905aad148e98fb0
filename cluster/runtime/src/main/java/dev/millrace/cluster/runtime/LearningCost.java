package dev.millrace.cluster.runtime;

/**
 * The CPU time that a graph on this node has lately taken to learn of one query. It ranges from 10 to over 100 µs, by the query and by how
 * much of the code has been compiled. Every node learns the same queries, so the leader's own figure stands for all. Safe from any thread.
 */
public final class LearningCost {
    /** Fewer at once are not timed. They are seldom a burst, and find nothing in the cache. */
    public static final int FEWEST_CHANGES = 16;

    private static final long UNKNOWN_NANOS = 60_000;

    /** Other queries may come after so long a pause. */
    private static final long HOLDS_MS = 2000;

    /** A figure from so many queries replaces half of what was known. */
    private static final int HALVING_CHANGES = 100;

    private final Clock clock;
    private long nanos;
    private long holdsUntilMs = Long.MIN_VALUE;

    public LearningCost(Clock clock) {
        this.clock = clock;
    }

    /** Runs the action, which tells a graph of so many changes. */
    public void time(int changes, Runnable action) {
        if (changes < FEWEST_CHANGES) {
            action.run();
            return;
        }
        long beganNanos = clock.threadCpuNanos();
        action.run();
        add(changes, clock.threadCpuNanos() - beganNanos);
    }

    /** Above zero. */
    public synchronized long nanosEach() {
        return clock.steadyMs() < holdsUntilMs ? Math.max(1, nanos) : UNKNOWN_NANOS;
    }

    private synchronized void add(int changes, long spentNanos) {
        long nowMs = clock.steadyMs();
        long weight = nowMs < holdsUntilMs ? HALVING_CHANGES : 0;
        nanos = (weight * nanos + spentNanos) / (weight + changes);
        holdsUntilMs = nowMs + HOLDS_MS;
    }
}
