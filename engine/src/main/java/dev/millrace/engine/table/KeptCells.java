package dev.millrace.engine.table;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/** The NULLs of one block of changes that stand for whatever value the table has there. */
final class KeptCells {
    private final Map<Integer, BitSet> rowsByColumn = new TreeMap<>();

    void add(int column, int fromRow, int toRow) {
        rowsByColumn.computeIfAbsent(column, none -> new BitSet()).set(fromRow, toRow);
    }

    void clear() {
        rowsByColumn.clear();
    }

    boolean isEmpty() {
        return rowsByColumn.isEmpty();
    }

    boolean has(int column, int row) {
        BitSet rows = rowsByColumn.get(column);
        return rows != null && rows.get(row);
    }

    void forEachColumnOf(int row, IntConsumer action) {
        rowsByColumn.forEach((column, rows) -> {
            if (rows.get(row)) {
                action.accept(column);
            }
        });
    }
}
