package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/** A map from keys to numbers that are not negative, made for lookups. */
final class LongTable {
    static final int ABSENT = -1;

    /** Keys are looked up in a plain array while that needs at most this many cells for each. */
    private static final int DENSE_CELLS = 16;

    private static final int FREE_CELLS = 32;

    private static final class Hashed extends Long2IntOpenHashMap {
        private static final long serialVersionUID = 1;

        Hashed() {
            super(2, 0.4f);
        }

        /** Sets each {@code found[i]} if the key of {@code rows[i]} is in the first place to look. With no branch, the cache misses overlap. */
        void guess(long[] keys, int[] rows, int count, int[] found) {
            long[] known = key;
            int[] numbers = value;
            int last = mask;
            for (int i = 0; i < count; i++) {
                long wanted = keys[rows[i]];
                int at = (int) HashCommon.mix(wanted) & last;
                long difference = known[at] ^ wanted;
                // Zero also marks an empty place.
                found[i] = numbers[at] | (int) ((difference | -difference | ~(wanted | -wanted)) >> 63);
            }
        }
    }

    private final Hashed values = new Hashed();
    private long least = Long.MAX_VALUE;
    private long most = Long.MIN_VALUE;

    /** Its last cell is always absent. It is empty while the keys are too far apart. */
    private int[] dense = IntArrays.EMPTY_ARRAY;

    private long denseBase;

    /** A one-hash Bloom filter. Most lookups find nothing, and it tells so without probing the map. */
    private long[] sieve = new long[1];

    private int sievedCount;

    LongTable() {
        values.defaultReturnValue(ABSENT);
    }

    boolean isEmpty() {
        return values.isEmpty();
    }

    int size() {
        return values.size();
    }

    int[] values() {
        return values.values().toIntArray();
    }

    void put(long key, int value) {
        values.put(key, value);
        least = Math.min(least, key);
        most = Math.max(most, key);
        if (++sievedCount > 4 * sieve.length || values.size() == 1) {
            rebuild();
        } else if (dense.length == 0) {
            markInSieve(key);
        } else if (!setDense(key, value)) {
            rebuild();
        }
    }

    void remove(long key) {
        values.remove(key);
        setDense(key, ABSENT);
    }

    int get(long key) {
        if (dense.length > 0) {
            return cellOf(dense, key - denseBase);
        }
        long bit = sieveBit(key);
        return (sieve[(int) (bit >>> 6)] & (1L << bit)) == 0 ? ABSENT : values.get(key);
    }

    /** Gives the pairs those of the rows whose keys are here, each with its number. */
    void select(long[] keys, int[] rows, int count, Pairs found) {
        if (dense.length > 0) {
            found.count = count > 0 && rows[count - 1] == count - 1 && areAllInArray(keys, count)
                    ? selectInArray(keys, count, found.rows, found.ids)
                    : selectDense(keys, rows, count, found.rows, found.ids);
            return;
        }
        int sieved = selectInSieve(keys, rows, count, found.rows);
        values.guess(keys, found.rows, sieved, found.ids);
        for (int i = 0; i < sieved; i++) {
            if (found.ids[i] == ABSENT) {
                found.ids[i] = values.get(keys[found.rows[i]]);
            }
        }
        found.selectFound(found.rows, sieved);
    }

    /** The compiler makes vectors of this loop, and it spares the next a third of its work. */
    private boolean areAllInArray(long[] keys, int count) {
        long base = denseBase;
        long last = base + dense.length - 1;
        long signs = 0;
        for (int row = 0; row < count; row++) {
            signs |= (keys[row] - base) | (last - keys[row]);
        }
        return signs >= 0;
    }

    private int selectInArray(long[] keys, int count, int[] foundRows, int[] found) {
        int[] table = dense;
        int base = (int) denseBase;
        int kept = 0;
        for (int row = 0; row < count; row++) {
            int value = table[(int) keys[row] - base];
            foundRows[kept] = row;
            found[kept] = value;
            kept += ~value >>> 31;
        }
        return kept;
    }

    private int selectDense(long[] keys, int[] rows, int count, int[] foundRows, int[] found) {
        int[] table = dense;
        long base = denseBase;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int value = cellOf(table, keys[row] - base);
            foundRows[kept] = row;
            found[kept] = value;
            kept += ~value >>> 31;
        }
        return kept;
    }

    /** Whether a key passes the sieve is a toss-up, so there is no branch. */
    private int selectInSieve(long[] keys, int[] rows, int count, int[] into) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            long bit = sieveBit(keys[rows[i]]);
            into[kept] = rows[i];
            kept += (int) (sieve[(int) (bit >>> 6)] >>> bit) & 1;
        }
        return kept;
    }

    /** A key outside the array reads its last cell. That needs no branch. */
    private static int cellOf(int[] table, long cell) {
        long last = table.length - 1L;
        long outside = (cell | (last - cell)) >> 63;
        return table[(int) (cell ^ ((cell ^ last) & outside))];
    }

    /** The array gets room on both sides, so that keys that come in order seldom outgrow it. */
    private void rebuild() {
        sievedCount = values.size();
        sieve = new long[Integer.highestOneBit(sievedCount)];
        long span = most - least;
        boolean compact = span >= 0 && span < (long) DENSE_CELLS * values.size() + FREE_CELLS;
        dense = new int[compact ? (int) (span + span / 2) + 2 : 0];
        denseBase = least - span / 4;
        Arrays.fill(dense, ABSENT);
        values.long2IntEntrySet().fastForEach(entry -> {
            if (!setDense(entry.getLongKey(), entry.getIntValue())) {
                markInSieve(entry.getLongKey());
            }
        });
    }

    private boolean setDense(long key, int value) {
        long cell = key - denseBase;
        boolean fits = cell >= 0 && cell < dense.length - 1;
        if (fits) {
            dense[(int) cell] = value;
        }
        return fits;
    }

    private void markInSieve(long key) {
        long bit = sieveBit(key);
        sieve[(int) (bit >>> 6)] |= 1L << bit;
    }

    private long sieveBit(long key) {
        return HashCommon.mix(key) & ((long) sieve.length * Long.SIZE - 1);
    }
}
