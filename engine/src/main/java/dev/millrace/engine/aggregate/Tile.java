package dev.millrace.engine.aggregate;

/** Up to 64 evenly spaced cells. A set of them is a long with a bit for each <em>slot</em>. */
public record Tile(Cells cells, int first, int stride, int wordCount) {
    public static final int SLOTS = Long.SIZE;

    /** Cells with nothing between them. */
    public static Tile of(Cells cells, int tile, CellLayout layout) {
        return new Tile(cells, tile * SLOTS * layout.wordCount(), layout.wordCount(), layout.wordCount());
    }

    public int cellOf(int slot) {
        return first + slot * stride;
    }

    /** Lists where these slots' cells lie, and returns how many they are. */
    public int list(long slots, int[] into) {
        int count = 0;
        for (long left = slots; left != 0; left &= left - 1) {
            into[count++] = cellOf(Long.numberOfTrailingZeros(left));
        }
        return count;
    }

    public void clear(long slots) {
        if (stride == wordCount && (slots & (slots + 1)) == 0) {
            cells.clear(first, cellOf(Long.bitCount(slots)));
            return;
        }
        for (long left = slots; left != 0; left &= left - 1) {
            int cell = cellOf(Long.numberOfTrailingZeros(left));
            cells.clear(cell, cell + wordCount);
        }
    }
}
