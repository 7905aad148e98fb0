package dev.millrace.records;

import java.util.Arrays;
import java.util.List;

/** A stream's declared columns. {@code accepted_at} is not among them: the log supplies it. */
public record Schema(List<Column> columns, boolean ignoresUnknownFields) {
    public List<ColumnType> types() {
        // Called for every request, where a stream pipeline would cost as much as parsing a record.
        ColumnType[] types = new ColumnType[columns.size()];
        Arrays.setAll(types, index -> columns.get(index).type());
        return List.of(types);
    }
}
