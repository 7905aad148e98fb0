package dev.millrace.engine.measured;

import dev.millrace.engine.window.FoldReader;

/** A query on a measured timestamp, as its shard follows it. */
final class MeasuredQuery {
    final long id;
    final long sizeMs;
    final Cohort cohort;

    /** In the log's time, as the next is. */
    final long startsAt;

    long endsAt = Long.MAX_VALUE;

    /** It gives no window that ends after this, in measured time. */
    long lastEnd = Long.MAX_VALUE;

    boolean shed;

    boolean takesOver;

    /** Its twin tells of the rows that are accepted from this time on. */
    long tellsFrom;

    long twinStepMs;

    /** See {@link FoldReader#lacksFrom}. */
    long lacksFrom = Long.MAX_VALUE;

    /** How many rows it has given at its latest place. */
    private long rowsAtPlace;

    private long place;

    MeasuredQuery(long id, long startsAt, long sizeMs, Cohort cohort) {
        this.startsAt = startsAt;
        this.id = id;
        this.sizeMs = sizeMs;
        this.cohort = cohort;
    }

    /** Returns how many it has then given at this place. */
    long countRows(long newPlace, int rows) {
        rowsAtPlace = (newPlace == place ? rowsAtPlace : 0) + rows;
        place = newPlace;
        return rowsAtPlace;
    }
}
