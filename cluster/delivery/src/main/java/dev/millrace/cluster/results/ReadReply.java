package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/** The answer to {@link ReadResults} or {@link ReadRows}. */
public sealed interface ReadReply permits ReadReply.Page, ReadReply.Piece, ReadReply.Missing, ReadReply.NotNow {
    /**
     * Takes at least one query forward. The arrays are parallel to the request's.
     *
     * @param throughs the page has every kept window of the query that ends after its cursor and no later than this
     * @param partEnds where results lie in {@linkplain Chunk parts}, it also has every window that ends by this, whatever its place
     * @param lastDeleted the end of the query's last window that has been deleted, or 0 if none matters here
     * @param knownAt splits and stops through this time may have taken windows out, and notices may be due before its windows, so the page
     *     waits for a view that is as new
     */
    record Page(
            ResultBlock results,
            long[] throughs,
            long[] partEnds,
            long[] lastDeleted,
            List<QueryStop> stops,
            long knownAt)
            implements ReadReply, Bulk {}

    record Piece(Bytes bytes) implements ReadReply, Bulk {}

    /** The replica has passed the start of the read, and holds nothing from there until this time. */
    record Missing(long until) implements ReadReply {}

    /** The replica is busy, has not come so far yet, lacks the window, or cannot be reached. */
    record NotNow() implements ReadReply {}
}
