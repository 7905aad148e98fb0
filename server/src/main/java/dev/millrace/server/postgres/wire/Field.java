package dev.millrace.server.postgres.wire;

import dev.millrace.records.Column;
import dev.millrace.sql.plan.Flavour;
import java.util.List;
import java.util.stream.IntStream;

/** A column of an answer, as the client is told of it. */
public record Field(String name, PgType type) {
    public static List<Field> of(List<Column> columns) {
        return columns.stream()
                .map(column -> new Field(column.name().written(), PgType.of(column.type())))
                .toList();
    }

    public static List<Field> of(List<Column> columns, List<Flavour> flavours) {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new Field(
                        columns.get(index).name().written(),
                        PgType.ofResult(columns.get(index).type(), flavours.get(index))))
                .toList();
    }
}
