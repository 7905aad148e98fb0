package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import java.util.Arrays;

/** A cell for each of a block of groups. */
public final class Totals extends Cells {
    /** Where each lies. */
    public final int[] cells;

    private final int wordCount;

    public Totals(CellLayout layout, int capacity) {
        super(capacity * layout.wordCount());
        wordCount = layout.wordCount();
        cells = new int[capacity];
        Arrays.setAll(cells, index -> index * wordCount);
    }

    void clearFirst(int count) {
        clear(0, count * wordCount);
    }
}
