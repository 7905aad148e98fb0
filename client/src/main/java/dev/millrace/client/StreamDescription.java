package dev.millrace.client;

import dev.millrace.client.transport.Json;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.OnTime;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream as the cluster describes it.
 *
 * @param createdAt tells it from an earlier stream of the same name
 * @param onTime null unless it has a watermark
 */
public record StreamDescription(
        String name,
        Schema schema,
        long createdAt,
        @Nullable OnTime onTime) {
    static StreamDescription parse(Bytes json) {
        Map<String, Object> reply = Json.parseObject(json);
        List<Column> columns = Stream.of("columns", "added_columns")
                .filter(field -> field.equals("columns") || reply.containsKey(field))
                .flatMap(field -> Json.objects(reply, field, StreamDescription::columnOf).stream())
                .toList();
        List<String> names =
                columns.stream().map(column -> column.name().written()).toList();
        List<Integer> key = reply.get("key") instanceof List<?> keyNames
                ? keyNames.stream().map(names::indexOf).toList()
                : List.of();
        Watermark watermark = reply.get("watermark") instanceof Map<?, ?> rule ? watermarkOf(rule, names) : null;
        return new StreamDescription(
                Json.field(reply, "name", String.class),
                new Schema(columns, "ignore".equals(reply.get("unknown_fields")), 0, key, watermark),
                reply.get("created_at") instanceof Long time ? time : 0,
                reply.get("on_time") instanceof Map<?, ?> range
                        ? new OnTime(Json.field(range, "from", Long.class), Json.field(range, "through", Long.class))
                        : null);
    }

    private static Watermark watermarkOf(Map<?, ?> rule, List<String> columns) {
        return new Watermark(
                columns.indexOf(Json.field(rule, "column", String.class)),
                Json.field(rule, "follows_data", Boolean.class),
                Json.field(rule, "delay_ms", Long.class),
                Json.field(rule, "max_ahead_ms", Long.class),
                Json.field(rule, "max_jump_ms", Long.class));
    }

    private static Column columnOf(Map<?, ?> column) {
        return new Column(
                new Name(Json.field(column, "name", String.class), Boolean.TRUE.equals(column.get("quoted"))),
                ColumnType.valueOf(Json.field(column, "type", String.class).toUpperCase(Locale.ROOT)));
    }
}
