package dev.millrace.engine.match;

import dev.millrace.engine.expression.Effort;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The parts of one block's texts on one dimension. Each distinct text is searched once, when a row first needs it. */
final class BlockParts {
    private final DistinctTexts distinct = new DistinctTexts();
    private final ColumnVector copied = new ColumnVector(ColumnType.VARCHAR, ColumnBatch.MAX_ROWS);
    private final int[][] byRow = new int[ColumnBatch.MAX_ROWS][];
    private final long[] knownRows = new long[ColumnBatch.MAX_ROWS / Long.SIZE];
    private TextIds ids = new TextIds(Dimension.Kind.VALUE);

    /** Null while every text is taken to be NULL. */
    private @Nullable ColumnVector texts;

    void begin(TextIds ofDimension) {
        ids = ofDimension;
        texts = null;
        distinct.clear();
        Arrays.fill(knownRows, 0);
    }

    /** The column stays as it is throughout the block. */
    void read(ColumnVector column) {
        texts = column;
    }

    /** @param firsts for each row, the row that has its value, unless each has its own */
    void copy(ColumnVector values, int[] rows, int count, int @Nullable [] firsts) {
        copied.mayHaveNulls = true;
        for (int i = 0; i < count; i++) {
            int from = firsts == null ? rows[i] : firsts[rows[i]];
            copied.nulls[rows[i]] = values.isNull(from);
            copied.texts[rows[i]] = values.texts[from];
        }
        texts = copied;
    }

    int @Nullable [] of(int row, Effort effort) {
        if (texts == null || texts.isNull(row)) {
            return null;
        }
        int first = isKnown(row) ? row : distinct.firstOf(texts.texts, row);
        if (!isKnown(first)) {
            byRow[first] = ids.partsOf(texts.texts[first], effort);
            knownRows[first / Long.SIZE] |= 1L << first;
        }
        return byRow[first];
    }

    private boolean isKnown(int row) {
        return (knownRows[row / Long.SIZE] & (1L << row)) != 0;
    }
}
