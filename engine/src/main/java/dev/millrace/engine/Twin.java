package dev.millrace.engine;

/**
 * Each query on measured time has a hidden <em>twin</em>, whose results tell of the rows that the query matched and left out. A twin is
 * only a second id under which the query's shard gives results. So it starts, forks, stops and ends with its query.
 *
 * <p>It has a window for each second of {@code accepted_at} in which rows were left out, whose one row is a {@link LateRows}. If the query
 * ends within a second, so does that window. Of a query's slices, only the first gives any.
 *
 * <p>A query that takes over with sliding windows lacks the rows that it left out while it gathered. Those are a second row of the window in
 * which it takes over, whose first row may then count none.
 */
public final class Twin {
    public static final long WINDOW_MS = 1000;

    /** No query's id comes near it, so twins sort after all queries. */
    private static final long BIT = 1L << 48;

    private Twin() {}

    public static long idOf(long queryId) {
        return queryId | BIT;
    }

    public static boolean isTwin(long id) {
        return (id & BIT) != 0;
    }

    /** Takes the id of a query or of its twin. */
    public static long queryOf(long id) {
        return id & ~BIT;
    }

    /** The end of the window that holds this instant, unless its query ends first. */
    public static long windowEnd(long acceptedAt) {
        return Lane.WHOLE_SECONDS.epochEnd(acceptedAt);
    }
}
