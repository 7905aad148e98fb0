package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.group.TextNumbers;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct pairs of a parent group and one key's value, in order of first sight. Text is numbered first, and
 * NULL is a value under the parent's complement, so every pair is an int and a long. The table is our own because no
 * library map takes such a key without an object for each.
 */
final class KeyColumn {
    private static final int LEAST_CAPACITY = 8;
    private static final int ALWAYS_KEPT = 4096;
    private static final int CACHED_CAPACITY = 1 << 16;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final long PARENT_SPREAD = 0xC2B2AE3D27D4EB4FL;

    /** Open addressing, at most half full: one more than a group's number, or 0. */
    private int[] table = new int[LEAST_CAPACITY];

    /** For each group, its value and then its parent. */
    private long[] pairs = new long[LEAST_CAPACITY];

    private int size;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    /** Null unless the values are text. */
    private @Nullable TextNumbers texts;

    /** Whether an array that is kept from one epoch to the next has become far too large. */
    static boolean isMostlyUnused(int used, int capacity) {
        return capacity > ALWAYS_KEPT && used < capacity / 16;
    }

    int size() {
        return size;
    }

    /** Sets each {@code groups[i]} for {@code parents[i]} and the value of {@code rows[i]}. They may be one array. */
    void split(ColumnVector values, int[] rows, int[] parents, int count, int[] groups, long[] scratch) {
        makeRoomFor(count);
        long[] codes = values.type == ColumnType.VARCHAR
                ? numberTexts(values, rows, count, scratch)
                : OrderedLongs.of(values, rows, count, scratch);
        if (table.length > CACHED_CAPACITY) {
            warm(codes, rows, parents, count);
        }
        if (values.mayHaveNulls) {
            for (int i = 0; i < count; i++) {
                groups[i] = values.nulls[rows[i]] ? groupOf(~parents[i], 0) : groupOf(parents[i], codes[rows[i]]);
            }
        } else {
            for (int i = 0; i < count; i++) {
                groups[i] = groupOf(parents[i], codes[rows[i]]);
            }
        }
    }

    /** The group of another parent that has this group's value. */
    int sameValueIn(int parent, int group) {
        return groupOfValue(isNull(group) ? ~parent : parent, valueOf(group));
    }

    int groupOfValue(int parent, long value) {
        makeRoomFor(1);
        return groupOf(parent, value);
    }

    boolean isNull(int group) {
        return pairs[2 * group + 1] < 0;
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
        if (texts != null) {
            texts.clear();
        }
    }

    private void makeRoomFor(int count) {
        if (2L * (size + count) > table.length) {
            rebuild(size + count);
        }
    }

    /** Reads where each lookup will start, so that the cache misses of a large table overlap. */
    private void warm(long[] codes, int[] rows, int[] parents, int count) {
        for (int i = 0; i < count; i++) {
            warmed += pairs[2 * Math.max(0, table[home(parents[i], codes[rows[i]])] - 1)];
        }
    }

    private int groupOf(int parent, long value) {
        int mask = table.length - 1;
        for (int at = home(parent, value); ; at = (at + 1) & mask) {
            int group = table[at] - 1;
            if (group < 0) {
                table[at] = size + 1;
                return add(parent, value);
            } else if (pairs[2 * group] == value && pairs[2 * group + 1] == parent) {
                return group;
            }
        }
    }

    private int add(int parent, long value) {
        pairs[2 * size] = value;
        pairs[2 * size + 1] = parent;
        return size++;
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

    private long[] numberTexts(ColumnVector values, int[] rows, int count, long[] codes) {
        texts = texts == null ? new TextNumbers() : texts;
        texts.number(values, rows, count, codes);
        return codes;
    }
}
