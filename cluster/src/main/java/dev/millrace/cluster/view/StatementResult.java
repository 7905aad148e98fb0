package dev.millrace.cluster.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to one SQL statement.
 *
 * @param name empty for a listing
 * @param notice something that the statement's author should know, for people to read
 * @param droppedQueries for DROP STREAM, the queries that went with it
 */
public record StatementResult(
        String name,
        @Nullable Long startsAt,
        @Nullable Long endsAt,
        @Nullable String notice,
        @Nullable List<String> droppedQueries,
        @Nullable Listing listing) {

    public StatementResult(String name, @Nullable Long startsAt, @Nullable Long endsAt) {
        this(name, startsAt, endsAt, null, null, null);
    }

    public static StatementResult of(Listing listing) {
        return new StatementResult("", null, null, null, null, listing);
    }

    public static StatementResult ofDroppedStream(String name, List<String> droppedQueries) {
        return new StatementResult(name, null, null, null, droppedQueries, null);
    }

    /** The records accepted from this time on see the change. */
    public static StatementResult ofChangedTable(String name, long time) {
        return new StatementResult(name, time, null);
    }

    public StatementResult withNotice(@Nullable String text) {
        String all = notice == null ? text : text == null ? notice : notice + "; " + text;
        return new StatementResult(name, startsAt, endsAt, all, droppedQueries, listing);
    }
}
