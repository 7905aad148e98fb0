package dev.millrace.cluster.runtime;

import dev.millrace.records.FadingSum;
import java.util.ArrayDeque;
import java.util.Deque;

/** How long one stage of a node takes: as long as its recent work took, or as its oldest work has taken so far. */
public final class StageDelay {
    /** A stage that is given no more work, because it was slow, must come to be tried again. */
    private static final double MEMORY_MS = 200;

    private static final double NEWEST_WEIGHT = 0.25;

    private final Clock clock;
    private final FadingSum recentMs = new FadingSum(MEMORY_MS);

    /** Oldest first. One that ends out of turn leaves once it is first. */
    private final Deque<Visit> visits = new ArrayDeque<>();

    public StageDelay(Clock clock) {
        this.clock = clock;
    }

    public Visit begin() {
        Visit visit = new Visit();
        visits.add(visit);
        return visit;
    }

    public double expectedMs() {
        return Math.max(
                recentMs.at(clock.steadyMs()),
                visits.isEmpty() ? 0 : visits.element().ageMs());
    }

    /** One piece of work's stay in the stage. */
    public final class Visit {
        private final long beganNanos = clock.steadyNanos();
        private boolean ended;

        private Visit() {}

        public double ageMs() {
            return (clock.steadyNanos() - beganNanos) / 1e6;
        }

        public void end() {
            ended = true;
            long nowMs = clock.steadyMs();
            recentMs.add(NEWEST_WEIGHT * (ageMs() - recentMs.at(nowMs)), nowMs);
            while (!visits.isEmpty() && visits.element().ended) {
                visits.remove();
            }
        }
    }
}
