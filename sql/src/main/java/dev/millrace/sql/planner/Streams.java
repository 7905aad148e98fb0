package dev.millrace.sql.planner;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The streams and tables, as a request's statements so far leave them. */
final class Streams {
    private final Function<Name, @Nullable Schema> existing;
    private final Map<String, StreamColumns> byKey = new HashMap<>();
    private final Set<String> dropped = new HashSet<>();

    Streams(Function<Name, @Nullable Schema> existing) {
        this.existing = existing;
    }

    /** The same, but for these streams, which are given by their keys. */
    Streams with(Map<String, Schema> others) {
        return new Streams(name -> {
            StreamColumns present = find(name);
            return present == null ? null : others.getOrDefault(name.key(), present.schema());
        });
    }

    void put(Name name, Schema schema) {
        byKey.put(name.key(), new StreamColumns(schema));
    }

    void drop(Name name) {
        byKey.remove(name.key());
        dropped.add(name.key());
    }

    boolean has(Name name) {
        return find(name) != null || findLateRows(name) != null;
    }

    Schema tableOf(NameContext tableName) {
        StreamColumns columns = find(Tokens.name(tableName));
        if (columns == null) {
            throw SqlErrors.at(
                    tableName.start,
                    ErrorCode.UNKNOWN_STREAM,
                    "unknown table " + SqlErrors.quote(Tokens.name(tableName).written()));
        }
        return columns.schema();
    }

    /** For ALTER TABLE. */
    Schema onlyTableOf(NameContext tableName) {
        Schema schema = tableOf(tableName);
        if (!schema.isTable()) {
            throw SqlErrors.bad(
                    tableName.start,
                    SqlErrors.quote(Tokens.name(tableName).written()) + " is a stream, and not a table");
        }
        return schema;
    }

    StreamColumns columnsOf(NameContext streamName) {
        Name stream = Tokens.name(streamName);
        StreamColumns columns = find(stream);
        if (columns == null) {
            columns = findLateRows(stream);
        }
        if (columns == null) {
            throw SqlErrors.at(
                    streamName.start, ErrorCode.UNKNOWN_STREAM, "unknown stream " + SqlErrors.quote(stream.written()));
        }
        if (columns.schema().isTable()) {
            throw SqlErrors.bad(
                    streamName.start,
                    SqlErrors.quote(stream.written())
                            + " is a table: it can be joined to a stream, but not queried alone, and only ALTER TABLE alters it");
        }
        return columns;
    }

    /** A query on a stream's late rows is registered on the stream itself. */
    Name loggedIn(NameContext source) {
        Name name = Tokens.name(source);
        return columnsOf(source).areOfLateRows() ? Objects.requireNonNull(Watermark.ownerOf(name)) : name;
    }

    @Nullable
    StreamColumns find(Name stream) {
        return byKey.computeIfAbsent(stream.key(), key -> {
            Schema schema = dropped.contains(key) ? null : existing.apply(stream);
            return schema == null ? null : new StreamColumns(schema);
        });
    }

    private @Nullable StreamColumns findLateRows(Name companion) {
        Name owner = Watermark.ownerOf(companion);
        StreamColumns columns = owner == null ? null : find(owner);
        return columns == null || columns.watermark() == null ? null : columns.ofLateRows();
    }
}
