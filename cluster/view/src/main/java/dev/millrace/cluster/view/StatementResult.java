package dev.millrace.cluster.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to one SQL statement.
 *
 * @param name empty for a listing
 * @param notice something that the statement's author should know, for people to read
 * @param kind "table" for a statement that creates, changes or drops one
 * @param droppedQueries for DROP STREAM or a CASCADE, the queries that went with it
 */
public record StatementResult(
        String name,
        @Nullable Long startsAt,
        @Nullable Long endsAt,
        @Nullable String notice,
        @Nullable List<String> droppedQueries,
        @Nullable Listing listing,
        @Nullable String kind) {

    public StatementResult(String name, @Nullable Long startsAt, @Nullable Long endsAt) {
        this(name, startsAt, endsAt, null, null, null, null);
    }

    public static StatementResult of(Listing listing) {
        return new StatementResult("", null, null, null, null, listing, null);
    }

    public static StatementResult ofDroppedStream(String name, List<String> droppedQueries) {
        return new StatementResult(name, null, null, null, droppedQueries, null, null);
    }

    public StatementResult withName(String text) {
        return new StatementResult(text, startsAt, endsAt, notice, droppedQueries, listing, kind);
    }

    /** Marks it if the stream is a table. */
    public StatementResult about(StreamInfo stream) {
        return stream.schema().isTable()
                ? new StatementResult(name, startsAt, endsAt, notice, droppedQueries, listing, "table")
                : this;
    }

    public StatementResult withNotice(@Nullable String text) {
        String all = notice == null ? text : text == null ? notice : notice + "; " + text;
        return new StatementResult(name, startsAt, endsAt, all, droppedQueries, listing, kind);
    }
}
