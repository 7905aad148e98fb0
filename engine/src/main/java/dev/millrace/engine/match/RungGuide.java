package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import java.util.Arrays;

/** Finds the rungs of many rows on one ladder without a search. A table over evenly spaced values gives each row a rung at or just below its own. */
final class RungGuide {
    /** So few rows have to go on from their rung that the branch is seldom mispredicted. */
    private static final int PLACES_FOR_A_RUNG = 32;

    private static final int MOST_PLACES = 1 << 16;

    private final long least;
    private final int shift;

    /** For each place, the tightest rung that its least value passes. */
    private final char[] rungs;

    /** By rung: the greatest value that passes no tighter one, and its slot. */
    private final long[] lasts;

    private final int[] slots;

    /** Takes a ladder as {@link KeyRoute} keeps it. */
    RungGuide(long[] ladder) {
        int count = (int) ladder[0];
        least = ladder[1];
        lasts = new long[count];
        slots = new int[count];
        Arrays.setAll(lasts, rung -> rung + 1 < count ? ladder[2 * rung + 3] - 1 : Long.MAX_VALUE);
        Arrays.setAll(slots, rung -> (int) ladder[2 * rung + 2]);
        long span = ladder[2 * count - 1] - least;
        int places = Math.min(MOST_PLACES, PLACES_FOR_A_RUNG * count);
        shift = Math.max(1, Long.numberOfLeadingZeros(places) - Long.numberOfLeadingZeros(span));
        rungs = new char[(int) (span >>> shift) + 2];
        for (int place = 1; place < rungs.length - 1; place++) {
            rungs[place] = (char) rungFrom(rungs[place - 1], least + ((long) place << shift));
        }
        rungs[rungs.length - 1] = (char) (count - 1);
    }

    /** Adds the matches of {@code rows[from]} up to {@code rows[to]}. See {@link KeyRoute.Shape#flip}. */
    void match(long[] keys, long flip, int[] rows, int from, int to, Pairs found) {
        int first = found.count;
        found.count = selectPassing(keys, flip, rows, from, to, found.rows, first);
        findSlots(keys, flip, found.rows, first, found.count, found.ids);
    }

    private int selectPassing(long[] keys, long flip, int[] rows, int from, int to, int[] into, int first) {
        // The keys that pass the loosest rung, of which NULL is none.
        long low = flip == 0 ? least : Keys.LOWEST;
        long reach = ((flip == 0 ? Keys.HIGHEST : ~least) - low) ^ Long.MIN_VALUE;
        int kept = first;
        for (int i = from; i < to; i++) {
            int row = rows[i];
            into[kept] = row;
            kept += 1 + OrderedLongs.maskIfLess(reach, keys[row] - (low ^ Long.MIN_VALUE));
        }
        return kept;
    }

    private void findSlots(long[] keys, long flip, int[] rows, int from, int to, int[] into) {
        char[] table = rungs;
        long last = table.length - 1L;
        for (int i = from; i < to; i++) {
            long value = keys[rows[i]] ^ flip;
            long past = ((value - least) >>> shift) - last;
            into[i] = slots[rungFrom(table[(int) (last + (past & (past >> 63)))], value)];
        }
    }

    private int rungFrom(int first, long value) {
        return value <= lasts[first] ? first : search(first + 1, value);
    }

    /** Bounds may crowd into one place. */
    private int search(int first, long value) {
        int rung = first;
        for (int left = lasts.length - first; left > 1; left -= left >> 1) {
            rung += (left >> 1) & OrderedLongs.maskIfLess(lasts[rung + (left >> 1) - 1], value);
        }
        return rung;
    }
}
