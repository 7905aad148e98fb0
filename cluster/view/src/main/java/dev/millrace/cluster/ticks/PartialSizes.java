package dev.millrace.cluster.ticks;

import dev.millrace.engine.Lane;
import java.util.List;

/** What a node that folds tells the leader, which chooses the routes of partials by it. A lane that it has not lately folded for is left out. */
public record PartialSizes(List<OfLane> lanes) {
    public static final long PERIOD_MS = 1000;

    /** By founding partition, the most that its partials of one recent epoch came to */
    public record OfLane(Lane lane, long[] bytes) {}
}
