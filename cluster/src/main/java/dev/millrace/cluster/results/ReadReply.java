package dev.millrace.cluster.results;

import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import java.util.List;

/** The answer to {@link ReadResults}. */
public sealed interface ReadReply permits ReadReply.Page, ReadReply.Missing, ReadReply.NotNow {
    /**
     * Takes at least one query forward. The arrays are parallel to the request's.
     *
     * @param throughs the page has every kept window of the query that ends after its cursor and no later than this
     * @param lastDeleted the end of the query's last window that retention has deleted, or 0 if none matters here
     */
    record Page(ResultBlock results, long[] throughs, long[] lastDeleted, List<QueryStop> stops) implements ReadReply {}

    /** The replica has passed the start of the read, and holds nothing from there until this time. */
    record Missing(long until) implements ReadReply {}

    /** The replica is busy, has not come so far yet, or cannot be reached. */
    record NotNow() implements ReadReply {}
}
