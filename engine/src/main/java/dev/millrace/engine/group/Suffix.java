package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Tile;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Every group's total from some time on. */
final class Suffix extends Cells {
    long[] filled = new long[1];
    long start = SlidingGroups.NEVER;

    /** The newest pane is in it too. Its window is closing, so it is not needed again once anything changes. */
    boolean whole;

    @Nullable
    Suffix next;

    /** The words after these hold anything. */
    private int usedWords;

    Suffix() {
        super(0);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + (long) Long.BYTES * filled.length;
    }

    /** Reads the first totals, this many references away, and returns something of them. */
    long warm(int step) {
        return step == 0
                ? start
                : step == 1 ? filled[0] + warmWords(0, Math.min(usedWords, PaneStack.MOST_WARMED_WORDS)) : 0;
    }

    void empty(int groups, int wordCount) {
        Arrays.fill(filled, 0);
        detachAll();
        usedWords = 0;
        cover(groups, wordCount);
    }

    /** The totals so far stay. */
    void cover(int groups, int wordCount) {
        if (filled.length <= groups / Tile.SLOTS) {
            filled = LongArrays.grow(filled, 1 + groups / Tile.SLOTS);
        }
        if (capacity() < groups * wordCount) {
            resize((groups + groups / 8) * wordCount);
        }
        clear(usedWords, groups * wordCount);
        usedWords = groups * wordCount;
    }
}
