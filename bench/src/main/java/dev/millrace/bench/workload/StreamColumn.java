package dev.millrace.bench.workload;

import dev.millrace.records.ColumnType;
import java.util.List;
import java.util.stream.Collectors;

/** A column of a run's stream. A DOUBLE has at most {@code decimals} of them. */
public record StreamColumn(String name, ColumnType type, int decimals) {
    public static String sql(List<StreamColumn> columns) {
        return columns.stream().map(column -> column.name + " " + column.type).collect(Collectors.joining(", "));
    }
}
