package dev.millrace.client;

import dev.millrace.records.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table that answers SELECT, SHOW, DESCRIBE or EXPLAIN.
 *
 * @param rows each value is null, or a Boolean, Long, Double or String. A TIMESTAMP is its epoch milliseconds.
 */
public record Listing(List<String> columns, List<ColumnType> types, List<List<@Nullable Object>> rows) {}
