package dev.millrace.engine.table;

import static dev.millrace.engine.table.Pages.MASK;
import static dev.millrace.engine.table.Pages.SHIFT;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Texts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One column of a {@link RowStore}, in the narrowest arrays that hold its type. */
final class StoredColumn {
    /** A column shares one text for so many rows of its capacity. */
    static final int ROWS_PER_COMMON_TEXT = 16;

    /** What a Java string takes besides its characters. */
    private static final int STRING_BYTES = 44;

    private final ColumnType type;
    private final int capacity;
    private final Pages<boolean[]> flags;
    private final Pages<int[]> ints;
    private final Pages<long[]> longs;
    private final Pages<String[]> texts;
    private final Pages<boolean[]> nulls;

    /** Null once its pages hold only its own rows, each at its number. */
    private final @Nullable Survivors survivors;

    private final Map<String, String> commonTexts;
    private long textBytes;
    private int longestTextBytes;

    StoredColumn(ColumnType type, int capacity) {
        this.type = type;
        this.capacity = capacity;
        flags = new Pages<>(capacity, boolean[][]::new, boolean[]::new);
        ints = new Pages<>(capacity, int[][]::new, int[]::new);
        longs = new Pages<>(capacity, long[][]::new, long[]::new);
        texts = new Pages<>(capacity, String[][]::new, String[]::new);
        nulls = new Pages<>(capacity, boolean[][]::new, boolean[]::new);
        survivors = null;
        commonTexts = new HashMap<>();
    }

    private StoredColumn(StoredColumn shared, int capacity, @Nullable Survivors survivors) {
        this.capacity = capacity;
        this.survivors = survivors;
        type = shared.type;
        int places = placeOf(capacity);
        flags = shared.flags.grownTo(places);
        ints = shared.ints.grownTo(places);
        longs = shared.longs.grownTo(places);
        texts = shared.texts.grownTo(places);
        nulls = shared.nulls.grownTo(places);
        commonTexts = new HashMap<>(shared.commonTexts);
        textBytes = shared.textBytes;
        longestTextBytes = shared.longestTextBytes;
    }

    static StoredColumn ofNulls(ColumnType type, int rows, int capacity) {
        StoredColumn column = new StoredColumn(type, capacity);
        ColumnVector nothing = new ColumnBatch(List.of(type), 1).column(0);
        nothing.setNull(0);
        for (int row = 0; row < rows; row++) {
            column.set(row, nothing, 0);
        }
        return column;
    }

    ColumnType type() {
        return type;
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

    /** The same rows in the same pages, with room for more. */
    StoredColumn grownTo(int newCapacity) {
        return new StoredColumn(this, newCapacity, survivors);
    }

    /** Some rows of a packed column under new numbers, in the same pages. */
    StoredColumn keeping(Survivors kept, int newCapacity) {
        return new StoredColumn(this, newCapacity, kept);
    }

    boolean isPacked() {
        return survivors == null;
    }

    /** A copy of its first rows, in pages that hold nothing else. */
    StoredColumn packed(int size) {
        StoredColumn packed = new StoredColumn(type, capacity);
        ColumnBatch block = new ColumnBatch(List.of(type), Math.min(size, ColumnBatch.MAX_ROWS));
        int[] rows = new int[block.capacity()];
        for (int from = 0; from < size; from += rows.length) {
            int first = from;
            int count = Math.min(rows.length, size - from);
            Arrays.setAll(rows, at -> first + at);
            block.clear();
            gather(rows, TableCursor.EVERY_ROW, count, block.column(0));
            for (int at = 0; at < count; at++) {
                packed.set(from + at, block.column(0), at);
            }
        }
        return packed;
    }

    long retainedBytes() {
        return flags.madeRows()
                + 4L * ints.madeRows()
                + 8L * longs.madeRows()
                + 4L * texts.madeRows()
                + textBytes
                + nulls.madeRows();
    }

    int longestTextBytes() {
        return longestTextBytes;
    }

    void set(int row, ColumnVector from, int at) {
        int place = placeOf(row);
        int offset = place & MASK;
        // A change that was broken off may have left a NULL there.
        if (from.isNull(at) || isNullAt(place)) {
            nulls.toWrite(place)[offset] = from.isNull(at);
        }
        switch (type) {
            case BOOLEAN -> flags.toWrite(place)[offset] = from.longs[at] != 0;
            case INT -> ints.toWrite(place)[offset] = (int) from.longs[at];
            case BIGINT, TIMESTAMP -> longs.toWrite(place)[offset] = from.longs[at];
            case DOUBLE -> longs.toWrite(place)[offset] = Double.doubleToRawLongBits(from.doubles[at]);
            case VARCHAR -> texts.toWrite(place)[offset] = from.isNull(at) ? "" : shared(from.texts[at]);
        }
    }

    boolean isTrue(int row) {
        return flagAt(placeOf(row));
    }

    /** What a key hashes by. */
    long codeOf(int row) {
        int place = placeOf(row);
        return switch (type) {
            case BOOLEAN -> flagAt(place) ? 1 : 0;
            case INT -> intAt(place);
            case BIGINT, TIMESTAMP, DOUBLE -> longAt(place);
            case VARCHAR -> textAt(place).hashCode();
        };
    }

    /** Whether the row has this value, counting NULL as one. */
    boolean holds(int row, ColumnVector values, int at) {
        int place = placeOf(row);
        boolean isNull = isNullAt(place);
        if (isNull || values.isNull(at)) {
            return isNull == values.isNull(at);
        }
        return switch (type) {
            case BOOLEAN -> flagAt(place) == (values.longs[at] != 0);
            case INT -> intAt(place) == values.longs[at];
            case BIGINT, TIMESTAMP -> longAt(place) == values.longs[at];
            case DOUBLE -> longAt(place) == Double.doubleToRawLongBits(values.doubles[at]);
            case VARCHAR -> textAt(place).equals(values.texts[at]);
        };
    }

    /** Clears {@code same[i]} where a key differs. Numbers take no branch, so that their cache misses overlap. */
    void compare(int[] rows, ColumnVector keys, int[] positions, int count, boolean[] same) {
        int[] places = placesOf(rows, count);
        if (type == ColumnType.BIGINT || type == ColumnType.TIMESTAMP) {
            for (int i = 0; i < count; i++) {
                same[i] &= longAt(places[i]) == keys.longs[positions[i]];
            }
        } else if (type == ColumnType.INT) {
            for (int i = 0; i < count; i++) {
                same[i] &= intAt(places[i]) == keys.longs[positions[i]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                same[i] &= holds(rows[i], keys, positions[i]);
            }
        }
    }

    /** Copies each {@code rows[i]} to {@code positions[i]}, where the vector must not be NULL yet. */
    void gather(int[] rows, int[] positions, int count, ColumnVector into) {
        int[] places = placesOf(rows, count);
        switch (type) {
            case BOOLEAN -> {
                for (int i = 0; i < count; i++) {
                    into.longs[positions[i]] = flagAt(places[i]) ? 1 : 0;
                }
            }
            case INT -> {
                for (int i = 0; i < count; i++) {
                    into.longs[positions[i]] = intAt(places[i]);
                }
            }
            case BIGINT, TIMESTAMP -> {
                for (int i = 0; i < count; i++) {
                    into.longs[positions[i]] = longAt(places[i]);
                }
            }
            case DOUBLE -> {
                for (int i = 0; i < count; i++) {
                    into.doubles[positions[i]] = Double.longBitsToDouble(longAt(places[i]));
                }
            }
            case VARCHAR -> {
                for (int i = 0; i < count; i++) {
                    into.texts[positions[i]] = textAt(places[i]);
                }
            }
        }
        for (int i = 0; nulls.madeRows() > 0 && i < count; i++) {
            if (isNullAt(places[i])) {
                into.setNull(positions[i]);
            }
        }
    }

    /** Copies one row's value to a place where the vector is NULL. */
    void fill(int row, ColumnVector into, int at) {
        into.nulls[at] = false;
        gather(new int[] {row}, new int[] {at}, 1, into);
    }

    private int placeOf(int row) {
        return survivors == null ? row : survivors.placeOf(row);
    }

    private int[] placesOf(int[] rows, int count) {
        return survivors == null
                ? rows
                : Arrays.stream(rows, 0, count).map(survivors::placeOf).toArray();
    }

    private boolean flagAt(int place) {
        return flags.all[place >>> SHIFT][place & MASK];
    }

    private int intAt(int place) {
        return ints.all[place >>> SHIFT][place & MASK];
    }

    private long longAt(int place) {
        return longs.all[place >>> SHIFT][place & MASK];
    }

    private String textAt(int place) {
        return texts.all[place >>> SHIFT][place & MASK];
    }

    private boolean isNullAt(int place) {
        boolean[] page = nulls.all[place >>> SHIFT];
        return page != null && page[place & MASK];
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
