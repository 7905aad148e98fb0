package dev.millrace.engine.parts;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The turns of some of the unread rows. It only guides how long a span is. */
final class TurnSample {
    static final int ROWS_FOR_A_TURN = 256;

    private final LongArrayList turns = new LongArrayList(0);
    private boolean isSorted = true;

    /** Rows are drawn by a hash, since every nth row of a file may be each meter's first. */
    void offer(long turn, long hash) {
        if (Math.floorMod(hash, ROWS_FOR_A_TURN) == 0) {
            turns.add(turn);
            isSorted = false;
        }
    }

    /** A later turn than the first unread one, with about so many rows between them. */
    long turnAfter(long first, long rows) {
        if (!isSorted) {
            LongArrays.radixSort(turns.elements(), 0, turns.size());
            isSorted = true;
        }
        long at = countBelow(first) + rows / ROWS_FOR_A_TURN;
        return at < turns.size() ? Math.max(first + 1, turns.getLong((int) at)) : Long.MAX_VALUE;
    }

    /** Call it before rows are offered, which may have any turns. */
    void forgetBelow(long first) {
        turns.removeIf(turn -> turn < first);
        turns.trim();
    }

    long retainedBytes() {
        return (long) Long.BYTES * turns.elements().length;
    }

    private int countBelow(long turn) {
        int at = Arrays.binarySearch(turns.elements(), 0, turns.size(), turn);
        while (at > 0 && turns.getLong(at - 1) == turn) {
            at--;
        }
        return at >= 0 ? at : -at - 1;
    }
}
