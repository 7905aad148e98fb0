package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Constraints that must all hold, in one array, so that testing a term costs one cache miss. A constraint is known by where it
 * starts.
 *
 * <pre>
 * constraint   dimension (high half) and number of pairs (low half), then the pairs
 * pair         the ends of a range of {@link Keys}; or a part's id, and 1 if a text must have it or 0 if it must not
 * </pre>
 */
final class Box {
    private Box() {}

    static void append(int dimension, long[] pairs, LongArrayList box) {
        box.add((long) dimension << Integer.SIZE | pairs.length / 2);
        box.addElements(box.size(), pairs);
    }

    static int dimension(long[] box, int at) {
        return (int) (box[at] >>> Integer.SIZE);
    }

    static int pairCount(long[] box, int at) {
        return (int) box[at];
    }

    static int next(long[] box, int at) {
        return at + 1 + 2 * pairCount(box, at);
    }

    static int part(long[] box, int at) {
        return (int) box[at + 1];
    }

    static boolean wantsPart(long[] box, int at) {
        return box[at + 2] != 0;
    }

    static boolean isPoints(long[] box, int at) {
        for (int pair = at + 1, end = next(box, at); pair < end; pair += 2) {
            if (box[pair] != box[pair + 1]) {
                return false;
            }
        }
        return true;
    }

    static boolean contains(long[] box, int at, long key) {
        int pair = firstReaching(box, at, key);
        return OrderedLongs.oneIfWithin(key, box[pair], box[pair + 1]) != 0;
    }

    /** Whether the constraint holds for the keys in a closed range. */
    static Verdict judge(long[] box, int at, long low, long high) {
        int pair = firstReaching(box, at, low);
        if (box[pair + 1] < low || box[pair] > high) {
            return Verdict.NEVER;
        }
        return box[pair] <= low && high <= box[pair + 1] ? Verdict.ALWAYS : Verdict.MAYBE;
    }

    /** The first range that ends at or after the key, or else the last. */
    static int firstReaching(long[] box, int at, long key) {
        int pair = at + 1;
        for (int left = pairCount(box, at); left > 1; left -= left / 2) {
            int step = left / 2 * 2;
            pair += step & OrderedLongs.maskIfLess(box[pair + step - 1], key);
        }
        return pair;
    }
}
