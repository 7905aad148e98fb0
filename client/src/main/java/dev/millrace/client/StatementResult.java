package dev.millrace.client;

import dev.millrace.client.transport.Json;
import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one SQL statement.
 *
 * @param name empty for a listing
 * @param startsAt present for a created query, or for a change to a table
 * @param ofTable the statement created, changed or dropped a table
 * @param endsAt present for a dropped query
 * @param notice something that the statement's author should know, for people to read
 * @param droppedQueries present for a dropped stream: the queries that went with it
 * @param listing present for SHOW, DESCRIBE and EXPLAIN
 */
public record StatementResult(
        String name,
        OptionalLong startsAt,
        OptionalLong endsAt,
        Optional<String> notice,
        Optional<List<String>> droppedQueries,
        Optional<Listing> listing,
        boolean ofTable) {

    public StatementResult(String name, OptionalLong startsAt, OptionalLong endsAt) {
        this(name, startsAt, endsAt, Optional.empty(), Optional.empty(), Optional.empty(), false);
    }

    /** Reads an entry of the reply. */
    static StatementResult of(Map<?, ?> entry) {
        boolean listed = entry.containsKey("rows");
        return new StatementResult(
                listed ? "" : Json.field(entry, "name", String.class),
                optionalLong(entry.get("starts_at")),
                optionalLong(entry.get("ends_at")),
                Optional.ofNullable((String) entry.get("notice")),
                entry.containsKey("dropped_queries") ? Optional.of(texts(entry, "dropped_queries")) : Optional.empty(),
                listed ? Optional.of(listing(entry)) : Optional.empty(),
                "table".equals(entry.get("kind")));
    }

    private static Listing listing(Map<?, ?> entry) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (Object row : Json.field(entry, "rows", List.class)) {
            rows.add(new ArrayList<@Nullable Object>((List<?>) row));
        }
        List<ColumnType> types =
                texts(entry, "types").stream().map(ColumnType::valueOf).toList();
        return new Listing(texts(entry, "columns"), types, rows);
    }

    private static List<String> texts(Map<?, ?> entry, String field) {
        List<?> values = Json.field(entry, field, List.class);
        return values.stream().map(String.class::cast).toList();
    }

    private static OptionalLong optionalLong(@Nullable Object value) {
        return value instanceof Long number ? OptionalLong.of(number) : OptionalLong.empty();
    }
}
