package dev.millrace.records;

import java.util.List;

/** A stream's declared columns. {@code accepted_at} is not among them: the log supplies it. */
public record Schema(List<Column> columns, boolean ignoresUnknownFields) {
    public List<ColumnType> types() {
        return columns.stream().map(Column::type).toList();
    }
}
