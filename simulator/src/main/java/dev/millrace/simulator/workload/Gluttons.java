package dev.millrace.simulator.workload;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.history.Extras;
import dev.millrace.simulator.history.JoinSpec;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.StreamSpec;
import java.util.List;

/**
 * Greedy queries on a stream of their own, whose large requests give each of them a group or a result for every row. On a small heap
 * they split by fold and by key, move, and now and then cannot fit at all.
 */
final class Gluttons {

    /** A request's ids are numbered within its own thousand. */
    private static final int MOST_ROWS_IN_REQUEST = 1000;

    private Gluttons() {}

    static long drawRowCount(Dice dice) {
        return dice.anyScale(1, dice.chance(0.2) ? MOST_ROWS_IN_REQUEST : 60);
    }

    /** Some have the same filter, and so share a fold. */
    static QuerySpec draw(Dice dice, String name) {
        int least = dice.between(0, 2);
        QuerySpec.Filter filter = new QuerySpec.Filter("k >= " + least, row -> row.k() >= least);
        long slideMs = dice.oneOf(List.of(130L, 400L, 1000L, 4000L, 15_000L));
        QuerySpec.Window window = dice.chance(0.35)
                ? null
                : new QuerySpec.Window(
                        slideMs,
                        slideMs * dice.between(1, 2),
                        QuerySpec.Grouping.BY_ID,
                        1,
                        dice.oneOf(List.of(Extras.values())));
        return new QuerySpec(
                name, StreamSpec.GREEDY, filter, JoinSpec.NONE, window, null, StreamSpec.DEFAULT_RETENTION_MS);
    }
}
