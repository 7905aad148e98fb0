package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;

/** Up to a block's worth of rows, each with a number whose meaning depends on the stage. */
public final class Pairs {
    public static final int CAPACITY = ColumnBatch.MAX_ROWS;

    public final int[] rows = new int[CAPACITY];
    public final int[] ids = new int[CAPACITY];
    public int count;

    /** Becomes those of the given pairs whose row is not NULL. They may be its own. */
    public void selectKnown(ColumnVector values, int[] fromRows, int[] fromIds, int fromCount) {
        int kept = 0;
        for (int i = 0; i < fromCount; i++) {
            int row = fromRows[i];
            rows[kept] = row;
            ids[kept] = fromIds[i];
            kept += 1 - values.oneIfNull(row);
        }
        count = kept;
    }

    /** Becomes those of the given rows whose id, already in place, is not negative. They may be its own. */
    void selectFound(int[] fromRows, int fromCount) {
        int signs = 0;
        for (int i = 0; i < fromCount; i++) {
            signs |= ids[i];
        }
        if (signs >= 0) {
            System.arraycopy(fromRows, 0, rows, 0, fromCount);
            count = fromCount;
            return;
        }
        int kept = 0;
        for (int i = 0; i < fromCount; i++) {
            int id = ids[i];
            rows[kept] = fromRows[i];
            ids[kept] = id;
            kept += ~id >>> 31;
        }
        count = kept;
    }

    /** Lists where the numbers are negative, and returns how many are. */
    public static int listNegative(int[] numbers, int count, int[] positions) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            positions[found] = i;
            found += numbers[i] >>> 31;
        }
        return found;
    }
}
