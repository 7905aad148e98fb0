package dev.millrace.engine.table;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Texts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One column of a {@link RowStore}, in the narrowest array that holds its type. */
final class StoredColumn {
    /** A column shares one text for so many rows of its capacity. */
    static final int ROWS_PER_COMMON_TEXT = 16;

    /** What a Java string takes besides its characters. */
    private static final int STRING_BYTES = 44;

    private final ColumnType type;
    private final int capacity;
    private final boolean[] flags;
    private final int[] ints;
    private final long[] longs;
    private final String[] texts;

    /** Made for the first NULL. A reader that does not see it yet is reading earlier rows. */
    private boolean @Nullable [] nulls;

    private final Map<String, String> commonTexts = new HashMap<>();
    private long textBytes;
    private int longestTextBytes;

    StoredColumn(ColumnType type, int capacity) {
        this.type = type;
        this.capacity = capacity;
        flags = new boolean[type == ColumnType.BOOLEAN ? capacity : 0];
        ints = new int[type == ColumnType.INT ? capacity : 0];
        texts = new String[type == ColumnType.VARCHAR ? capacity : 0];
        longs = new long[capacity - flags.length - ints.length - texts.length];
    }

    /** What each row takes, apart from its text. */
    static int rowBytes(ColumnType type) {
        int nullBytes = 1;
        return nullBytes
                + switch (type) {
                    case BOOLEAN -> 1;
                    case INT, VARCHAR -> Integer.BYTES;
                    case BIGINT, TIMESTAMP, DOUBLE -> Long.BYTES;
                };
    }

    static long bytesOf(String text) {
        return STRING_BYTES + Texts.heapBytes(text);
    }

    /** A copy with more room. */
    StoredColumn grownTo(int newCapacity) {
        StoredColumn grown = new StoredColumn(type, newCapacity);
        System.arraycopy(flags, 0, grown.flags, 0, flags.length);
        System.arraycopy(ints, 0, grown.ints, 0, ints.length);
        System.arraycopy(longs, 0, grown.longs, 0, longs.length);
        System.arraycopy(texts, 0, grown.texts, 0, texts.length);
        grown.nulls = nulls == null ? null : Arrays.copyOf(nulls, newCapacity);
        grown.commonTexts.putAll(commonTexts);
        grown.textBytes = textBytes;
        grown.longestTextBytes = longestTextBytes;
        return grown;
    }

    long retainedBytes() {
        return flags.length
                + 4L * ints.length
                + 8L * longs.length
                + 4L * texts.length
                + textBytes
                + (nulls == null ? 0 : capacity);
    }

    int longestTextBytes() {
        return longestTextBytes;
    }

    void set(int row, ColumnVector from, int at) {
        if (from.isNull(at)) {
            if (nulls == null) {
                nulls = new boolean[capacity];
            }
            nulls[row] = true;
        }
        switch (type) {
            case BOOLEAN -> flags[row] = from.longs[at] != 0;
            case INT -> ints[row] = (int) from.longs[at];
            case BIGINT, TIMESTAMP -> longs[row] = from.longs[at];
            case DOUBLE -> longs[row] = Double.doubleToRawLongBits(from.doubles[at]);
            case VARCHAR -> texts[row] = from.isNull(at) ? "" : shared(from.texts[at]);
        }
    }

    boolean isTrue(int row) {
        return flags[row];
    }

    /** What a key hashes by. */
    long codeOf(int row) {
        return switch (type) {
            case BOOLEAN -> flags[row] ? 1 : 0;
            case INT -> ints[row];
            case BIGINT, TIMESTAMP, DOUBLE -> longs[row];
            case VARCHAR -> texts[row].hashCode();
        };
    }

    /** Whether the row has this value, counting NULL as one. */
    boolean holds(int row, ColumnVector values, int at) {
        boolean[] known = nulls;
        boolean isNull = known != null && known[row];
        if (isNull || values.isNull(at)) {
            return isNull == values.isNull(at);
        }
        return switch (type) {
            case BOOLEAN -> flags[row] == (values.longs[at] != 0);
            case INT -> ints[row] == values.longs[at];
            case BIGINT, TIMESTAMP -> longs[row] == values.longs[at];
            case DOUBLE -> longs[row] == Double.doubleToRawLongBits(values.doubles[at]);
            case VARCHAR -> texts[row].equals(values.texts[at]);
        };
    }

    /** Clears {@code same[i]} where a key differs. Numbers take no branch, so that their cache misses overlap. */
    void compare(int[] rows, ColumnVector keys, int[] positions, int count, boolean[] same) {
        if (longs.length > 0) {
            for (int i = 0; i < count; i++) {
                same[i] &= longs[rows[i]] == keys.longs[positions[i]];
            }
        } else if (type == ColumnType.INT) {
            for (int i = 0; i < count; i++) {
                same[i] &= ints[rows[i]] == keys.longs[positions[i]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                same[i] &= holds(rows[i], keys, positions[i]);
            }
        }
    }

    /** Copies each {@code rows[i]} to {@code positions[i]}, where the vector must not be NULL yet. */
    void gather(int[] rows, int[] positions, int count, ColumnVector into) {
        switch (type) {
            case BOOLEAN -> {
                for (int i = 0; i < count; i++) {
                    into.longs[positions[i]] = flags[rows[i]] ? 1 : 0;
                }
            }
            case INT -> {
                for (int i = 0; i < count; i++) {
                    into.longs[positions[i]] = ints[rows[i]];
                }
            }
            case BIGINT, TIMESTAMP -> {
                for (int i = 0; i < count; i++) {
                    into.longs[positions[i]] = longs[rows[i]];
                }
            }
            case DOUBLE -> {
                for (int i = 0; i < count; i++) {
                    into.doubles[positions[i]] = Double.longBitsToDouble(longs[rows[i]]);
                }
            }
            case VARCHAR -> {
                for (int i = 0; i < count; i++) {
                    into.texts[positions[i]] = texts[rows[i]];
                }
            }
        }
        boolean[] known = nulls;
        for (int i = 0; known != null && i < count; i++) {
            if (known[rows[i]]) {
                into.setNull(positions[i]);
            }
        }
    }

    /** Names such as a feeder's repeat, and one string then serves all their rows. A column of distinct ones stops trying. */
    private String shared(String text) {
        String common = commonTexts.get(text);
        if (common != null) {
            return common;
        }
        if (commonTexts.size() <= capacity / ROWS_PER_COMMON_TEXT) {
            commonTexts.put(text, text);
        }
        long bytes = bytesOf(text);
        textBytes += bytes;
        longestTextBytes = (int) Math.max(longestTextBytes, bytes);
        return text;
    }
}
