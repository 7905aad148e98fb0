package dev.millrace.cluster.status;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Leaves the leader's loop time for ticks between costly answers. Describing hundreds of nodes takes tens of milliseconds, so ten callers at once
 * would otherwise stop the ticks for as long as a failure does.
 */
final class PacedAnswers {
    /** A caller behind so many would have given up. */
    private static final int MOST_WAITING = 64;

    private static final long LONGEST_REST_MS = 25;

    private final Loop loop;
    private final Clock clock;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private boolean isResting;

    PacedAnswers(Loop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    void add(Runnable answer) {
        if (waiting.size() == MOST_WAITING) {
            waiting.remove();
        }
        waiting.add(answer);
        if (!isResting) {
            answerUntilCostly();
        }
    }

    private void answerUntilCostly() {
        isResting = false;
        while (!isResting && !waiting.isEmpty()) {
            long beganNanos = clock.steadyNanos();
            loop.contain(waiting.remove(), unanswered -> {});
            long tookMs = (clock.steadyNanos() - beganNanos) / 1_000_000;
            if (tookMs > 0) {
                isResting = true;
                loop.schedule(Math.min(LONGEST_REST_MS, tookMs), this::answerUntilCostly);
            }
        }
    }
}
