package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/** Numbers the constants, all longs or all strings, that clauses compare one value with. Uses are counted. */
final class ConstantTable {
    static final int ABSENT = -1;

    /** Longs are looked up in a plain array while that needs at most this many cells for each. */
    private static final int DENSE_CELLS = 16;

    private final Long2IntOpenHashMap numberIds = new Long2IntOpenHashMap(0, 0.6f);
    private final Object2IntOpenHashMap<String> textIds = new Object2IntOpenHashMap<>(0, 0.6f);

    /** A string, or a marker for a long, which is then in {@link #numbers}. */
    private final Slots<Object> constants = new Slots<>();

    private long[] numbers = LongArrays.EMPTY_ARRAY;
    private int[] uses = IntArrays.EMPTY_ARRAY;
    private int[] dense = IntArrays.EMPTY_ARRAY;
    private long denseBase;
    private boolean denseIsStale;

    /** A one-hash Bloom filter of the longs. Most lookups find nothing, and it tells so without probing the map. */
    private long[] sieve = new long[1];

    private int sievedCount;

    ConstantTable() {
        numberIds.defaultReturnValue(ABSENT);
        textIds.defaultReturnValue(ABSENT);
    }

    int acquire(Object constant) {
        int id = constant instanceof Long number ? numberIds.get(number.longValue()) : textIds.getInt(constant);
        if (id == ABSENT) {
            id = constants.add(constant instanceof String ? constant : Long.class);
            uses = IntArrays.grow(uses, id + 1);
            if (constant instanceof Long number) {
                numbers = LongArrays.grow(numbers, id + 1);
                numbers[id] = number;
                numberIds.put(numbers[id], id);
                addToSieve(number);
                denseIsStale |= !setDense(number, id);
            } else {
                textIds.put((String) constant, id);
            }
        }
        uses[id]++;
        return id;
    }

    void release(int id) {
        if (--uses[id] > 0) {
            return;
        }
        if (constants.get(id) instanceof String text) {
            textIds.removeInt(text);
        } else {
            numberIds.remove(numbers[id]);
            setDense(numbers[id], ABSENT);
        }
        constants.remove(id);
    }

    long number(int id) {
        return numbers[id];
    }

    int idOf(long number) {
        long bit = sieveBit(number);
        return (sieve[(int) (bit >>> 6)] & (1L << bit)) == 0 ? ABSENT : numberIds.get(number);
    }

    /** Sets each {@code ids[i]} for the value of {@code rows[i]}. */
    void lookUp(long[] values, int[] rows, int count, int[] ids) {
        if (denseIsStale) {
            rebuildDense();
        }
        int[] table = dense;
        long base = denseBase;
        if (table.length == 0) {
            for (int i = 0; i < count; i++) {
                ids[i] = idOf(values[rows[i]]);
            }
            return;
        }
        // A value outside the array reads its last cell, which is always absent. That needs no branch.
        long last = table.length - 1L;
        for (int i = 0; i < count; i++) {
            long cell = values[rows[i]] - base;
            long outside = (cell | (last - cell)) >> 63;
            ids[i] = table[(int) (cell ^ ((cell ^ last) & outside))];
        }
    }

    void lookUp(Probe probe, String[] values, int[] rows, int count, int[] ids) {
        for (int i = 0; i < count; i++) {
            ids[i] = textIds.getInt(probe.partOf(values[rows[i]]));
        }
    }

    private long sieveBit(long number) {
        return HashCommon.mix(number) & ((long) sieve.length * Long.SIZE - 1);
    }

    /** Rebuilding drops the released constants too, and leaves at most one bit in sixteen set. */
    private void addToSieve(long number) {
        if (++sievedCount > 4 * sieve.length) {
            sievedCount = numberIds.size();
            sieve = new long[Integer.highestOneBit(sievedCount)];
            numberIds.keySet().forEach(this::markInSieve);
        }
        markInSieve(number);
    }

    private void markInSieve(long number) {
        long bit = sieveBit(number);
        sieve[(int) (bit >>> 6)] |= 1L << bit;
    }

    private boolean setDense(long number, int id) {
        long cell = number - denseBase;
        boolean fits = cell >= 0 && cell < dense.length - 1;
        if (fits) {
            dense[(int) cell] = id;
        }
        return fits;
    }

    private void rebuildDense() {
        denseIsStale = false;
        LongSummaryStatistics keys = numberIds.keySet().longStream().summaryStatistics();
        long span = keys.getMax() - keys.getMin();
        boolean compact = span >= 0 && span < DENSE_CELLS * (keys.getCount() + 64);
        dense = new int[compact ? (int) span + 2 : 0];
        denseBase = keys.getMin();
        Arrays.fill(dense, ABSENT);
        if (compact) {
            numberIds.long2IntEntrySet().fastForEach(entry -> setDense(entry.getLongKey(), entry.getIntValue()));
        }
    }
}
