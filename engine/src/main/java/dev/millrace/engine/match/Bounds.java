package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The simple constraints of every term in one array, in a form that is tested without a branch. Each is a run of keys that may wrap
 * round from the highest to NULL, so it also serves {@code <>}, NOT BETWEEN and "or NULL". They come first in a box.
 */
final class Bounds {
    private static final int MOST = 4;

    /** For each term: a field for each constraint, and then each one's first key and length. */
    private static final int STRIDE = 1 + 2 * MOST;

    /** A field is a dimension, above a bit that says whether NULL fails even though the run has it. */
    private static final int FIELD_BITS = Long.SIZE / MOST;

    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

    private long[] words = LongArrays.EMPTY_ARRAY;

    static boolean isSimple(int dimension, long[] keys) {
        return dimension <= FIELD_MASK / 2
                && (keys.length == 2 || (keys.length == 4 && keys[3] == Keys.HIGHEST && wrapsAt(keys[0], keys[1])));
    }

    /** Takes a box's first simple constraints, and returns where the others start. */
    int set(int term, long[] box, Dimensions dimensions) {
        words = LongArrays.grow(words, (term + 1) * STRIDE);
        int base = term * STRIDE;
        long fields = 0;
        int at = 0;
        for (int place = 0; place < MOST; place++) {
            long first = 0;
            long length = -1;
            int dimension = at == 0 ? 0 : Box.dimension(box, 0);
            boolean needsValue = false;
            if (at < box.length && isSimple(box, at, dimensions)) {
                int last = Box.next(box, at) - 2;
                dimension = Box.dimension(box, at);
                first = box[last];
                length = box[at + 2] - first;
                needsValue = box[at + 1] >= Keys.LOWEST;
                at = last + 2;
            }
            fields |= (2L * dimension + (needsValue ? 1 : 0)) << (FIELD_BITS * place);
            words[base + 1 + 2 * place] = first;
            words[base + 2 + 2 * place] = length + Long.MIN_VALUE;
        }
        words[base] = fields;
        return at;
    }

    /** Lets the cache fetch them. */
    int touch(int term) {
        return (int) (words[term * STRIDE] + words[term * STRIDE + STRIDE - 1]);
    }

    /** 0 if the row passes, and otherwise -1. The term has a simple constraint. */
    int test(int term, int row, BlockKeys block) {
        int base = term * STRIDE;
        long fields = words[base];
        int fails = 0;
        for (int place = 0; place < MOST; place++) {
            int field = (int) (fields >>> (FIELD_BITS * place)) & FIELD_MASK;
            long key = block.keys(field >>> 1)[row];
            long distance = key - words[base + 1 + 2 * place] + Long.MIN_VALUE;
            fails |= OrderedLongs.maskIfLess(words[base + 2 + 2 * place], distance)
                    | (OrderedLongs.maskIfLess(key, Keys.LOWEST) & -(field & 1));
        }
        return fails;
    }

    private static boolean isSimple(long[] box, int at, Dimensions dimensions) {
        int dimension = Box.dimension(box, at);
        return !dimensions.get(dimension).hasParts
                && Box.pairCount(box, at) <= 2
                && isSimple(dimension, Arrays.copyOfRange(box, at + 1, Box.next(box, at)));
    }

    private static boolean wrapsAt(long low, long high) {
        return low == Keys.LOWEST || (low == Keys.NULL && high == Keys.NULL);
    }
}
