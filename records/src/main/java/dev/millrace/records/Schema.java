package dev.millrace.records;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream's declared columns. {@code accepted_at} is not among them: the log supplies it.
 *
 * @param version how many columns have been added, at the end, since the stream was created
 * @param key the columns of a table's primary key, and none for any other stream
 */
public record Schema(
        List<Column> columns,
        boolean ignoresUnknownFields,
        int version,
        List<Integer> key,
        @Nullable Watermark watermark) {
    /** It follows the columns that a table was created with, and keeps that place when others are added. A row in which it is TRUE deletes the row with its key. */
    public static final Column DELETED = new Column(Name.unquoted("_deleted"), ColumnType.BOOLEAN);

    public Schema(List<Column> columns, boolean ignoresUnknownFields) {
        this(columns, ignoresUnknownFields, 0, List.of(), null);
    }

    public static Schema ofTable(List<Column> declared, boolean ignoresUnknownFields, List<Integer> key) {
        return new Schema(
                Stream.concat(declared.stream(), Stream.of(DELETED)).toList(),
                ignoresUnknownFields,
                0,
                List.copyOf(key),
                null);
    }

    /** Whether the stream's records are changes to a table. */
    public boolean isTable() {
        return !key.isEmpty();
    }

    /** Whether its records are the results of queries, which other queries read. */
    public boolean isDerived() {
        return watermark != null && watermark.isDerived();
    }

    /** Without a table's {@link #DELETED}. */
    public List<Column> declaredColumns() {
        return isTable() ? declaredPlaces().mapToObj(columns::get).toList() : columns;
    }

    /** Where those are among all the columns. */
    public IntStream declaredPlaces() {
        int deleted = deletedPlace();
        return IntStream.range(0, columns.size()).filter(place -> place != deleted);
    }

    /** That of {@link #DELETED}, or -1 unless it is a table. */
    public int deletedPlace() {
        return isTable() ? columns.lastIndexOf(DELETED) : -1;
    }

    /** The place of the declared column with this name, or -1. */
    public int indexOf(Name name) {
        return declaredPlaces()
                .filter(place -> columns.get(place).name().key().equals(name.key()))
                .findFirst()
                .orElse(-1);
    }

    public Schema plus(Column column) {
        return new Schema(
                Stream.concat(columns.stream(), Stream.of(column)).toList(),
                ignoresUnknownFields,
                version + 1,
                key,
                watermark);
    }

    /** How many columns it had at this version or an earlier one. */
    public int widthAt(int earlierVersion) {
        return columns.size() - (version - earlierVersion);
    }

    public Schema asOf(int earlierVersion) {
        return new Schema(
                columns.subList(0, widthAt(earlierVersion)), ignoresUnknownFields, earlierVersion, key, watermark);
    }

    public List<ColumnType> types() {
        // Called for every request, where a stream pipeline would cost as much as parsing a record.
        ColumnType[] types = new ColumnType[columns.size()];
        Arrays.setAll(types, index -> columns.get(index).type());
        return List.of(types);
    }
}
