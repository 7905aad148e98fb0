package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One line of a subscription. The HTTP reference gives the meaning of each. */
public sealed interface ResultLine
        permits ResultLine.Window,
                ResultLine.MoreRows,
                ResultLine.Lost,
                ResultLine.Raised,
                ResultLine.Progress,
                ResultLine.Ended,
                ResultLine.Stopped,
                ResultLine.Failed,
                ResultLine.QueryNotice,
                ResultLine.StreamNotice {
    /** Of a window's rows, in this line. */
    default long rowBytes() {
        if (this instanceof Window window) {
            return window.rows().length();
        }
        return this instanceof MoreRows more ? more.rows().length() : 0;
    }

    /** The query that this line names, unless it names several or none. */
    default Optional<QueryInfo> about() {
        if (this instanceof Window window) {
            return Optional.of(window.query());
        } else if (this instanceof Lost lost) {
            return Optional.of(lost.query());
        } else if (this instanceof QueryNotice own) {
            return Optional.of(own.query());
        } else if (this instanceof Raised raised) {
            return Optional.of(raised.query());
        } else if (this instanceof Ended ended) {
            return Optional.of(ended.query());
        }
        return this instanceof Stopped stopped ? Optional.of(stopped.query()) : Optional.empty();
    }

    /** The notice that this line gives to the query which lines spell so, if it gives one. */
    default Optional<Notice> noticeFor(String name) {
        if (this instanceof QueryNotice own && own.query().name().written().equals(name)) {
            return Optional.of(own.notice());
        }
        return this instanceof StreamNotice shared
                        && (shared.queries().isEmpty() || shared.queries().contains(name))
                ? Optional.of(shared.notice())
                : Optional.empty();
    }

    /**
     * The rows are in the encoding of {@link ResultValues}.
     *
     * @param moreBytes so much more of the rows comes in the next lines, unless a {@link Failed} line cuts the window off
     * @param isWeak as in {@link dev.millrace.engine.WindowNote}. Only the queries above are told
     */
    record Window(
            QueryInfo query,
            long start,
            long end,
            boolean gap,
            int rowCount,
            Bytes rows,
            long moreBytes,
            boolean isWeak)
            implements ResultLine {
        public Window(QueryInfo query, long start, long end, boolean gap, int rowCount, Bytes rows, long moreBytes) {
            this(query, start, end, gap, rowCount, rows, moreBytes, false);
        }

        /** A window that is all here. */
        public Window(QueryInfo query, long start, long end, boolean gap, int rowCount, Bytes rows) {
            this(query, start, end, gap, rowCount, rows, 0);
        }

        /** A window of its query's usual size, with no gap. */
        public Window(QueryInfo query, long end, int rowCount, Bytes rows) {
            this(query, end - query.sizeMs(), end, false, rowCount, rows);
        }

        public boolean isPartial() {
            return start < query.completeFrom();
        }
    }

    /** The next piece of a large window. It may begin and end inside a row. */
    record MoreRows(Bytes rows) implements ResultLine {}

    /** Lost records could have given results over this stretch, which has none. Like a window's end, {@code to} is a cursor. For {@code isWeak}, see {@link Window}. */
    record Lost(QueryInfo query, long from, long to, boolean isWeak) implements ResultLine {
        public Lost(QueryInfo query, long from, long to) {
            this(query, from, to, false);
        }
    }

    /** Rows came too late for this query. */
    record QueryNotice(QueryInfo query, Notice notice) implements ResultLine {}

    /**
     * Rows of a stream were held up or lost.
     *
     * @param queries the names that it concerns, or none if it concerns all of the subscription's
     */
    record StreamNotice(String stream, Notice notice, List<String> queries) implements ResultLine {}

    /** What an alarm had raised after its result that ends at {@code asOf}. */
    record Raised(QueryInfo query, long asOf, RaisedNow keys) implements ResultLine {}

    /**
     * No later window ends at or before {@code time}.
     *
     * @param logTime only where a query is on measured time: all that the log had closed by then has been sent
     * @param ahead the queries that begin later than {@code time}, in such a subscription's first line or the first after a name went on to its next query
     * @param goingOn the names that have come to an end, and are since known to have a later query
     * @param notices only where a query can have late rows
     * @param lives by name, the {@code starts_at} of each query whose lines follow, unless the subscriber knows it
     * @param witness for the subscriber's next cursors, from level 9
     */
    record Progress(
            long time,
            @Nullable Long logTime,
            List<Cursor> ahead,
            List<String> goingOn,
            @Nullable NoticeProgress notices,
            Map<String, Long> lives,
            @Nullable Long witness)
            implements ResultLine {
        public Progress(long time, @Nullable Long logTime, List<Cursor> ahead, List<String> goingOn) {
            this(time, logTime, ahead, goingOn, null, Map.of(), null);
        }

        public Progress(long time) {
            this(time, null, List.of());
        }

        public Progress(long time, @Nullable Long logTime, List<Cursor> ahead) {
            this(time, logTime, ahead, List.of());
        }
    }

    /**
     * No later notice has its {@code at} at or before {@code time}.
     *
     * @param ahead by name, where the notices begin that begin later than that, unless the subscriber said so itself
     */
    record NoticeProgress(long time, Map<String, Long> ahead) {
        /** The time while earlier notices are being sought. It is no position. */
        public static final long UNTOLD = 0;
    }

    /** {@code goesOn} says that the name is known to have a later query. */
    record Ended(QueryInfo query, boolean goesOn) implements ResultLine {
        public Ended(QueryInfo query) {
            this(query, false);
        }
    }

    /** For {@code goesOn}, see {@link Ended}. */
    record Stopped(QueryInfo query, String message, boolean goesOn) implements ResultLine {
        public Stopped(QueryInfo query, String message) {
            this(query, message, false);
        }
    }

    /** The last line. */
    record Failed(MillraceException error) implements ResultLine {}
}
