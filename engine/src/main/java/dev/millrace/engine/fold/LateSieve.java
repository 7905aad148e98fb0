package dev.millrace.engine.fold;

import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.Cutoff;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level7;

/** Parts a template's matches into those that count and those that are left out. It is used only on blocks that have late rows. */
final class LateSieve {
    private final Cutoff cutoff;
    private final WindowGrid grid;

    LateSieve(Cutoff cutoff) {
        this.cutoff = cutoff;
        grid = WindowGrid.of(cutoff.windows());
    }

    /** A row between two windows belongs to none, so once those are past it goes to neither side. */
    void sift(RowBlock block, int[] rows, int[] slots, int count, Pairs counted, Pairs leftOut) {
        long firstOpen = firstOpen(block);
        boolean hasGaps = grid.sizeMs() < grid.slideMs();
        counted.count = 0;
        leftOut.count = 0;
        for (int i = 0; i < count; i++) {
            if (!block.isLate(rows[i], firstOpen)) {
                add(counted, rows[i], slots[i]);
            } else if (!hasGaps || block.isLate(rows[i], 0) || isInAWindow(block.stampOf(rows[i]))) {
                add(leftOut, rows[i], slots[i]);
            }
        }
    }

    /** The least stamp that is in no closed window. */
    private long firstOpen(RowBlock block) {
        long first = Math.max(0, grid.lastEndAtOrBefore(block.watermark()));
        return cutoff.startsBetweenEndsInAZone()
                        && !block.follows(Level7.ZONED_WINDOWS_CLOSE_BY_THEIR_ENDS, cutoff.startsAt())
                ? Math.max(first, grid.lastStartAtOrBefore(block.watermark()))
                : first;
    }

    private boolean isInAWindow(long stamp) {
        return grid.startOf(grid.firstEndAfter(stamp)) <= stamp;
    }

    private static void add(Pairs pairs, int row, int slot) {
        pairs.rows[pairs.count] = row;
        pairs.ids[pairs.count++] = slot;
    }
}
