package dev.millrace.server.http;

import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.StatementResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply to {@code POST /v1/sql}: a {@link StatementResult} or a {@link Table} for each statement. */
record SqlReply(List<Record> results) {
    record Table(
            List<String> columns,
            List<String> types,
            @Nullable List<List<@Nullable Object>> rows,
            @Nullable String notice) {}

    static SqlReply of(List<StatementResult> results) {
        return new SqlReply(results.stream().map(SqlReply::entryOf).toList());
    }

    /** The fields before its rows. */
    static Table headOf(Listing listing) {
        return new Table(
                listing.columns().stream()
                        .map(column -> column.name().written())
                        .toList(),
                listing.columns().stream().map(column -> column.type().name()).toList(),
                null,
                null);
    }

    private static Record entryOf(StatementResult result) {
        Listing listing = result.listing();
        if (listing == null) {
            return result;
        }
        Table head = headOf(listing);
        return new Table(head.columns(), head.types(), listing.rows(), result.notice());
    }
}
