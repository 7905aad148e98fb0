package dev.millrace.records;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A stream's declared columns. {@code accepted_at} is not among them: the log supplies it.
 *
 * @param version how many columns have been added, at the end, since the stream was created
 */
public record Schema(List<Column> columns, boolean ignoresUnknownFields, int version) {
    public Schema(List<Column> columns, boolean ignoresUnknownFields) {
        this(columns, ignoresUnknownFields, 0);
    }

    public Schema plus(Column column) {
        return new Schema(
                Stream.concat(columns.stream(), Stream.of(column)).toList(), ignoresUnknownFields, version + 1);
    }

    /** How many columns it had at this version or an earlier one. */
    public int widthAt(int earlierVersion) {
        return columns.size() - (version - earlierVersion);
    }

    public Schema asOf(int earlierVersion) {
        return new Schema(columns.subList(0, widthAt(earlierVersion)), ignoresUnknownFields, earlierVersion);
    }

    public List<ColumnType> types() {
        // Called for every request, where a stream pipeline would cost as much as parsing a record.
        ColumnType[] types = new ColumnType[columns.size()];
        Arrays.setAll(types, index -> columns.get(index).type());
        return List.of(types);
    }
}
