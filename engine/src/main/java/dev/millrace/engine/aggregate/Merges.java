package dev.millrace.engine.aggregate;

import java.util.Arrays;

/** Merges of one cell into another that are put off, to be done together. */
public final class Merges {
    private int[] fromCells = new int[16];
    private int[] cells = new int[16];
    private int count;

    public void add(int fromCell, int cell) {
        if (count == cells.length) {
            fromCells = Arrays.copyOf(fromCells, 2 * count);
            cells = Arrays.copyOf(cells, 2 * count);
        }
        fromCells[count] = fromCell;
        cells[count++] = cell;
    }

    /** Does them in order, and is then empty. */
    public void run(CellLayout layout, Cells from, Cells into) {
        if (count > 0) {
            layout.merge(from, fromCells, cells, count, into);
            count = 0;
        }
    }

    /** The same for only these states of each cell. */
    public void run(CellLayout layout, int[] states, Cells within) {
        for (int state : states) {
            layout.merge(state, within, fromCells, cells, count, within);
        }
        count = 0;
    }
}
