package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.group.TextNumbers;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct pairs of a parent group and one key's value, in order of first sight. Text is numbered first, and
 * NULL is a value under the parent's complement, so every pair is an int and a long. The table is our own because no
 * library map takes such a key without an object for each.
 *
 * <p>A lookup gives a group's <em>label</em>, which is its cell if this is the last key.
 */
final class KeyColumn {
    private static final int LEAST_CAPACITY = 8;
    private static final int ALWAYS_KEPT = 4096;

    /** So few texts keep their numbers from one partial to the next. */
    private static final int KEPT_TEXT_BYTES = 32 << 10;

    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final long PARENT_SPREAD = 0xC2B2AE3D27D4EB4FL;

    /** Open addressing, at most half full: one more than a group's number, or 0. */
    private int[] table = new int[LEAST_CAPACITY];

    /** For each group, its value, and then its label above its parent. */
    private long[] pairs = new long[LEAST_CAPACITY];

    private int size;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    /** Null unless the values are text. */
    private @Nullable TextNumbers texts;

    private final IntUnaryOperator labelOfNew;

    KeyColumn(IntUnaryOperator labelOfNew) {
        this.labelOfNew = labelOfNew;
    }

    /** Whether an array that is kept from one epoch to the next has become far too large. */
    static boolean isMostlyUnused(int used, int capacity) {
        return capacity > ALWAYS_KEPT && used < capacity / 16;
    }

    int size() {
        return size;
    }

    /** By row, the ordered long or the text's number of each value that is not NULL. They are in the column's own array or in the scratch. */
    long[] codesOf(ColumnVector values, int[] rows, int count, long[] scratch) {
        if (values.type != ColumnType.VARCHAR) {
            return OrderedLongs.of(values, rows, count, scratch);
        }
        if (texts == null) {
            texts = new TextNumbers();
        }
        texts.number(values, rows, count, scratch);
        return scratch;
    }

    /** Whether the codes will mean the same in the next partial. */
    boolean keepsCodes() {
        return texts == null || texts.retainedBytes() <= KEPT_TEXT_BYTES;
    }

    /** Sets each {@code labels[i]} for {@code parents[i]} and the value of {@code rows[i]}. They may be one array. */
    void split(
            ColumnVector values, long[] codes, int[] rows, int[] parents, int count, int[] labels, FoldWorkspace work) {
        makeRoomFor(count);
        int[] guesses = work.steps;
        int[] missed = work.positions;
        guess(codes, rows, parents, count, guesses);
        for (int i = 0, left = takeRightGuesses(values, codes, rows, parents, count, labels, work); i < left; i++) {
            int row = rows[missed[i]];
            labels[missed[i]] = values.isNull(row) ? find(~guesses[i], 0) : find(guesses[i], codes[row]);
        }
    }

    /** The label of another parent's group that has this one's value. */
    int sameValueIn(int parent, int group) {
        return labelOfValue(isNull(group) ? ~parent : parent, valueOf(group));
    }

    int labelOfValue(int parent, long value) {
        makeRoomFor(1);
        return find(parent, value);
    }

    boolean isNull(int group) {
        return (int) pairs[2 * group + 1] < 0;
    }

    int labelOf(int group) {
        return (int) (pairs[2 * group + 1] >>> Integer.SIZE);
    }

    /** An ordered long, a text's number, or 0 for NULL. */
    long valueOf(int group) {
        return pairs[2 * group];
    }

    int parentOf(int group) {
        int parent = (int) pairs[2 * group + 1];
        return parent < 0 ? ~parent : parent;
    }

    /** Fetches what {@link #writeValue} will need for these groups, many at a time, and replaces each with its parent. */
    void warmValues(int[] groups, int count) {
        long read = 0;
        for (int i = 0; texts != null && i < count; i++) {
            read += isNull(groups[i]) ? 0 : texts.warm((int) valueOf(groups[i]));
        }
        for (int i = 0; i < count; i++) {
            groups[i] = parentOf(groups[i]);
        }
        warmed = read;
    }

    void writeValue(int group, ByteWriter out) {
        if (isNull(group)) {
            GroupKeys.putNull(out);
        } else if (texts == null) {
            GroupKeys.putNumber(valueOf(group), out);
        } else {
            texts.write((int) valueOf(group), out);
        }
    }

    /** Writes a whole key that has only this value, behind its length. */
    void writeAlone(long code, ByteWriter out) {
        if (texts == null) {
            GroupKeys.putNumber(code, out.putByte(GroupKeys.lengthOfNumber(code)));
        } else {
            texts.write((int) code, out.putUnsigned(texts.lengthOf((int) code)));
        }
    }

    long retainedBytes() {
        return (long) table.length * (Integer.BYTES + Long.BYTES) + (texts == null ? 0 : texts.retainedBytes());
    }

    void clear() {
        int used = size;
        size = 0;
        if (isMostlyUnused(2 * used, table.length)) {
            rebuild(used);
        } else {
            Arrays.fill(table, 0);
        }
        if (texts != null && keepsCodes()) {
            texts.forgetStrings();
        } else if (texts != null) {
            texts.clear();
        }
    }

    private void makeRoomFor(int count) {
        if (2L * (size + count) > table.length) {
            rebuild(size + count);
        }
    }

    /** Finds the first group to try for each. In loops with no branch, the cache misses overlap. */
    private void guess(long[] codes, int[] rows, int[] parents, int count, int[] guesses) {
        for (int i = 0; i < count; i++) {
            guesses[i] = table[home(parents[i], codes[rows[i]])] - 1;
        }
    }

    /** Returns how many were wrong. Those have their positions in the workspace, and their parents in place of the first guesses. */
    private int takeRightGuesses(
            ColumnVector values, long[] codes, int[] rows, int[] parents, int count, int[] labels, FoldWorkspace work) {
        int[] guesses = work.steps;
        int[] missed = work.positions;
        long[] known = pairs;
        int missedCount = 0;
        for (int i = 0; i < count; i++) {
            int parent = parents[i];
            int none = guesses[i] >> 31;
            int at = 2 * (guesses[i] & ~none);
            long second = known[at + 1];
            long wrong =
                    (known[at] ^ codes[rows[i]]) | ((int) second ^ parent) | none | (values.isNull(rows[i]) ? 1 : 0);
            labels[i] = (int) (second >>> Integer.SIZE);
            guesses[missedCount] = parent;
            missed[missedCount] = i;
            missedCount += (int) ((wrong | -wrong) >>> 63);
        }
        return missedCount;
    }

    private int find(int parent, long value) {
        int mask = table.length - 1;
        for (int at = home(parent, value); ; at = (at + 1) & mask) {
            int group = table[at] - 1;
            if (group < 0) {
                table[at] = size + 1;
                return add(parent, value);
            } else if (pairs[2 * group] == value && (int) pairs[2 * group + 1] == parent) {
                return labelOf(group);
            }
        }
    }

    private int add(int parent, long value) {
        int group = size++;
        pairs[2 * group] = value;
        pairs[2 * group + 1] = Integer.toUnsignedLong(parent);
        int label = labelOfNew.applyAsInt(group);
        pairs[2 * group + 1] |= (long) label << Integer.SIZE;
        return label;
    }

    /** Fibonacci hashing, which spreads runs of consecutive ids with hardly a collision. */
    private int home(int parent, long value) {
        return (int) ((value * SPREAD + parent * PARENT_SPREAD) >>> Long.numberOfLeadingZeros(table.length - 1L));
    }

    private void rebuild(int groups) {
        table = new int[Math.max(LEAST_CAPACITY, 4 * Integer.highestOneBit(groups))];
        pairs = Arrays.copyOf(pairs, table.length);
        for (int group = 0; group < size; group++) {
            int at = home((int) pairs[2 * group + 1], pairs[2 * group]);
            while (table[at] != 0) {
                at = (at + 1) & (table.length - 1);
            }
            table[at] = group + 1;
        }
    }
}
