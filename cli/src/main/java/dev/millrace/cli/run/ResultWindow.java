package dev.millrace.cli.run;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** @param rows in the encoding of {@link ResultValues} */
record ResultWindow(ResultShape shape, long start, long end, boolean partial, boolean gap, int rowCount, Bytes rows) {
    /** Whether it only tells of marked windows that gave nothing, as a {@code lost} line does. */
    boolean isLoss() {
        return rowCount == 0;
    }

    /** Gives each row under its shape's headings, as Boolean, Long, Double, String, Instant or null. */
    void forEachRow(Consumer<List<@Nullable Object>> action) {
        ByteReader in = new ByteReader(rows);
        for (int row = 0; row < rowCount; row++) {
            List<@Nullable Object> cells = new ArrayList<>();
            shape.lead().forEach(column -> cells.add(valueOf(column)));
            for (ColumnType type : shape.types()) {
                Object value = ResultValues.read(in);
                cells.add(
                        type == ColumnType.TIMESTAMP && value instanceof Long time
                                ? Instant.ofEpochMilli(time)
                                : value);
            }
            action.accept(cells);
        }
    }

    private Object valueOf(ResultShape.Lead column) {
        return switch (column) {
            case WINDOW_START -> Instant.ofEpochMilli(start);
            case WINDOW_END -> Instant.ofEpochMilli(end);
            case PARTIAL -> partial || gap;
        };
    }
}
