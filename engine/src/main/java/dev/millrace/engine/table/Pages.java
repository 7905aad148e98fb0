package dev.millrace.engine.table;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * An array of type {@code A} in pieces, each made when it is first written. It grows without being copied, and no piece is so large that
 * the collector rounds it up to whole regions. A reader may see no page for rows that it is not to read yet.
 */
final class Pages<A> {
    static final int SHIFT = 12;
    static final int ROWS = 1 << SHIFT;
    static final int MASK = ROWS - 1;

    /** By a row's number, shifted. It is null where nothing was written. */
    final A[] all;

    private final IntFunction<A> newPage;
    private final int capacity;
    private int madeRows;

    Pages(int capacity, IntFunction<A[]> newDirectory, IntFunction<A> newPage) {
        this(capacity, newDirectory.apply(countFor(capacity)), newPage);
    }

    private Pages(int capacity, A[] all, IntFunction<A> newPage) {
        this.capacity = capacity;
        this.all = all;
        this.newPage = newPage;
    }

    /** Shares its pages, but for a short last one. */
    Pages<A> grownTo(int rows) {
        Pages<A> grown =
                new Pages<>(Math.max(rows, capacity), Arrays.copyOf(all, countFor(Math.max(rows, capacity))), newPage);
        grown.madeRows = madeRows;
        int last = all.length - 1;
        if (last >= 0 && all[last] != null && grown.rowsIn(last) > rowsIn(last)) {
            grown.make(last);
            grown.madeRows -= rowsIn(last);
            System.arraycopy(all[last], 0, grown.all[last], 0, rowsIn(last));
        }
        return grown;
    }

    /** The page that has this row, at its number masked. */
    A toWrite(int row) {
        if (all[row >>> SHIFT] == null) {
            make(row >>> SHIFT);
        }
        return all[row >>> SHIFT];
    }

    /** How many rows its pages have room for. */
    int madeRows() {
        return madeRows;
    }

    private void make(int page) {
        all[page] = newPage.apply(rowsIn(page));
        madeRows += rowsIn(page);
    }

    private int rowsIn(int page) {
        return Math.min(ROWS, capacity - (page << SHIFT));
    }

    private static int countFor(int rows) {
        return (rows + MASK) >>> SHIFT;
    }
}
