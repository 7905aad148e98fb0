package dev.millrace.simulator.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query that is replaced again and again. It gives the count and the sum of the ids in each tumbling window. */
public final class Replacements {
    public static final String NAME = "replaced";
    public static final List<Long> SIZES_MS = List.of(70L, 200L, 400L, 1000L, 3000L);

    /** What its subscriber saw. It is kept apart, since no client can tell beforehand which definition gives a window. */
    public final History heard = new History();

    /** Set once it has been created. */
    public long startsAt = Long.MAX_VALUE;

    public @Nullable StreamSpec stream;

    public static String sql(StreamSpec stream, long sizeMs) {
        return "CREATE OR REPLACE QUERY " + NAME + " AS SELECT COUNT(*) AS n, SUM(id) AS ids FROM TUMBLE("
                + stream.name() + ", accepted_at, INTERVAL '" + sizeMs + " ms') GROUP BY window_end";
    }
}
