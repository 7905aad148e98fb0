package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.Bytes;

/** One line of a subscription. The HTTP reference gives the meaning of each. */
public sealed interface ResultLine {
    /** The rows are in the encoding of {@link ResultValues}. */
    record Window(QueryInfo query, long start, long end, boolean gap, int rowCount, Bytes rows) implements ResultLine {
        /** A window of its query's usual size, with no gap. */
        public Window(QueryInfo query, long end, int rowCount, Bytes rows) {
            this(query, end - query.sizeMs(), end, false, rowCount, rows);
        }

        public boolean isPartial() {
            return start < query.startsAt();
        }
    }

    /** What an alarm had raised after its result that ends at {@code asOf}. */
    record Raised(QueryInfo query, long asOf, RaisedNow keys) implements ResultLine {}

    record Progress(long time) implements ResultLine {}

    record Ended(QueryInfo query) implements ResultLine {}

    record Stopped(QueryInfo query, String message) implements ResultLine {}

    /** The last line. */
    record Failed(MillraceException error) implements ResultLine {}
}
