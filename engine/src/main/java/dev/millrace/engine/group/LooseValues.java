package dev.millrace.engine.group;

import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Counted values of numbered groups as they arrive, in no order and with repeats. */
final class LooseValues {
    private static final int OWN_BYTES = 80;
    private static final int ALWAYS_KEPT = 64;

    private int[] groups = IntArrays.EMPTY_ARRAY;
    private long[] values = LongArrays.EMPTY_ARRAY;
    private long[] counts = LongArrays.EMPTY_ARRAY;
    private int size;

    int size() {
        return size;
    }

    long retainedBytes() {
        return OWN_BYTES + (Integer.BYTES + 2L * Long.BYTES) * groups.length;
    }

    void add(int group, long value, long count) {
        if (size == groups.length) {
            resize(ValueTable.roomFor(size + 1));
        }
        groups[size] = group;
        values[size] = value;
        counts[size++] = count;
    }

    /** Follows {@link #drain}, where as many may not come again. */
    void release() {
        resize(0);
    }

    LooseValues copy() {
        LooseValues copy = new LooseValues();
        copy.groups = groups;
        copy.values = values;
        copy.counts = counts;
        copy.size = size;
        copy.resize(size);
        return copy;
    }

    /** Is then empty. The order is that of the groups by key, unless it is that of their numbers. */
    ValueTable drain(GroupRecords keys, int @Nullable [] order) {
        int[] ends = new int[keys.size()];
        for (int i = 0; i < size; i++) {
            ends[groups[i]]++;
        }
        for (int i = 0, start = 0; i < ends.length; i++) {
            int group = order == null ? i : order[i];
            start += ends[group];
            ends[group] = start - ends[group];
        }
        long[] sorted = new long[size];
        long[] sortedCounts = new long[size];
        for (int i = 0; i < size; i++) {
            int at = ends[groups[i]]++;
            sorted[at] = values[i];
            sortedCounts[at] = counts[i];
        }
        PairSort sorter = new PairSort(sorted, sortedCounts, values, counts);
        ByteWriter index = new ByteWriter(0);
        byte[] scratch = new byte[Long.BYTES];
        int kept = 0;
        for (int i = 0, from = 0; i < ends.length; i++) {
            int group = order == null ? i : order[i];
            if (from < ends[group]) {
                sorter.sort(from, ends[group]);
                int entries = joinRepeats(sorted, sortedCounts, from, ends[group], kept) - kept;
                index.putBytes(keys.key(group, scratch)).putUnsigned(entries);
                kept += entries;
                from = ends[group];
            }
        }
        if (groups.length > ALWAYS_KEPT && size < groups.length / 4) {
            resize(size);
        }
        size = 0;
        ValueTable table = new ValueTable(index.view(), sorted, sortedCounts, kept);
        return kept < sorted.length / 2 ? table.copy() : table;
    }

    /** Writes each value once from {@code into} on, with a running count. Returns where they end. */
    private static int joinRepeats(long[] values, long[] counts, int from, int to, int into) {
        int last = into;
        long total = 0;
        values[last] = values[from];
        for (int at = from; at < to; at++) {
            total += counts[at];
            last += values[at] == values[last] ? 0 : 1;
            values[last] = values[at];
            counts[last] = total;
        }
        return last + 1;
    }

    private void resize(int capacity) {
        groups = Arrays.copyOf(groups, capacity);
        values = Arrays.copyOf(values, capacity);
        counts = Arrays.copyOf(counts, capacity);
    }
}
