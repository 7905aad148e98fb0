package dev.millrace.engine;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a batch: those in a range of its rows whose {@linkplain #turnOf turns} are in a span. The others keep their offsets, so a
 * row's order among equal stamps is the same in any part.
 */
public record Part(int fromRow, int untilRow, long fromTurn, long untilTurn) {
    /** The turn of a row that no watermark waits for. */
    public static final long FIRST_TURN = -1;

    public static final Part WHOLE = new Part(0, Integer.MAX_VALUE, FIRST_TURN, Long.MAX_VALUE);

    /** The row's stamp, unless it has none or would be late under any watermark. */
    public static long turnOf(@Nullable Watermark rule, ColumnBatch rows, int row, long acceptedAt) {
        return rule == null || rule.isLate(rows, row, acceptedAt, 0)
                ? FIRST_TURN
                : rows.column(rule.column()).longs[row];
    }

    public boolean has(int row, long turn) {
        return fromRow <= row && row < untilRow && fromTurn <= turn && turn < untilTurn;
    }
}
