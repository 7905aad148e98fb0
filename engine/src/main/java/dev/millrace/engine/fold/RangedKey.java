package dev.millrace.engine.fold;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.match.Pairs;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;

/**
 * One integer key. Ids often lie close together, and about where they lay in the last partial. A fold whose keys did
 * has a <em>range</em>: a group for each value, found by a subtraction. Its cells are then in order of key, so they are
 * written, copied down a ladder and merged by a shard in one sweep each. Other values are <em>strays</em>, which are
 * hashed, and numbered after all the ranges.
 */
final class RangedKey implements Grouping {
    /** A range is kept while at least one in so many of its values has lately occurred. */
    private static final int SPARSEST = 8;

    /** @param groups about how many it has lately had. An epoch's last partial may be small, and the next large again */
    private record Span(long low, int length, int groups) {}

    private static final Span NO_SPAN = new Span(0, 0, 0);

    private final HashedKeys strays = new HashedKeys(1);
    private final IntArrayList listedStrays = new IntArrayList();

    /** By slot: the spans that no entry has taken yet, and those for the next partial. */
    private Int2ObjectOpenHashMap<Span> spans = new Int2ObjectOpenHashMap<>(0);

    private Int2ObjectOpenHashMap<Span> nextSpans = new Int2ObjectOpenHashMap<>(0);

    /** By entry. A range's groups end where the next entry's begin. */
    private int[] slots = IntArrays.EMPTY_ARRAY;

    private long[] lows = LongArrays.EMPTY_ARRAY;
    private int[] firstGroups = new int[1];
    private int[] earlierCounts = IntArrays.EMPTY_ARRAY;

    private int firstStray;

    /** For each group of a range, 1 once it has had a row. */
    private byte[] used = ByteArrays.EMPTY_ARRAY;

    @Override
    public void open(int entry, int slot) {
        strays.open(entry, slot);
        slots = IntArrays.grow(slots, entry + 1);
        lows = LongArrays.grow(lows, entry + 1);
        firstGroups = IntArrays.grow(firstGroups, entry + 2);
        earlierCounts = IntArrays.grow(earlierCounts, entry + 1);
        Span span = Objects.requireNonNullElse(spans.remove(slot), NO_SPAN);
        slots[entry] = slot;
        lows[entry] = span.low;
        earlierCounts[entry] = span.groups;
        firstGroups[entry + 1] = firstGroups[entry] + span.length;
    }

    @Override
    public void assign(ColumnVector[] keys, int[] rows, int[] entries, int count, int[] groups, FoldWorkspace work) {
        ColumnVector key = keys[0];
        int[] positions = work.strayPositions;
        int strayCount = 0;
        for (int i = 0; i < count; i++) {
            int group = key.isNull(rows[i]) ? -1 : useInRange(entries[i], key.longs[rows[i]]);
            groups[i] = group;
            if (group < 0) {
                positions[strayCount++] = i;
            }
        }
        Pairs pairs = work.known;
        for (int i = 0; i < strayCount; i++) {
            pairs.rows[i] = rows[positions[i]];
            pairs.ids[i] = entries[positions[i]];
        }
        strays.assign(keys, pairs.rows, pairs.ids, strayCount, pairs.ids, work);
        for (int i = 0; i < strayCount; i++) {
            groups[positions[i]] = firstStray + pairs.ids[i];
        }
    }

    @Override
    public int limit() {
        return firstStray + strays.limit();
    }

    @Override
    public void list(int entry, IntArrayList groups) {
        int first = firstGroups[entry];
        int end = firstGroups[entry + 1];
        groups.size(end - first);
        int[] listed = groups.elements();
        int count = 0;
        for (int group = first; group < end; group++) {
            listed[count] = group;
            count += used[group];
        }
        groups.size(count);
        listedStrays.clear();
        strays.list(entry, listedStrays);
        for (int i = 0; i < listedStrays.size(); i++) {
            groups.add(firstStray + listedStrays.getInt(i));
        }
        planNextSpan(entry, Math.max(groups.size(), earlierCounts[entry] / 2));
    }

    @Override
    public int sameKeysIn(int otherEntry, int entry, int group) {
        KeyColumn column = strays.lastColumn();
        if (group >= firstStray && column.isNull(group - firstStray)) {
            return firstStray + column.sameValueIn(otherEntry, group - firstStray);
        }
        long value = group < firstStray ? valueInRange(entry, group) : column.valueOf(group - firstStray);
        int ranged = useInRange(otherEntry, value);
        return ranged >= 0 ? ranged : firstStray + column.groupOfValue(otherEntry, value);
    }

    @Override
    public void writeKey(int entry, int group, ByteWriter out) {
        if (group < firstStray) {
            long value = valueInRange(entry, group);
            GroupKeys.putNumber(value, out.putByte(GroupKeys.lengthOfNumber(value)));
        } else {
            strays.writeKey(entry, group - firstStray, out);
        }
    }

    @Override
    public int setAside() {
        return firstStray;
    }

    @Override
    public long retainedBytes() {
        return used.length + strays.retainedBytes();
    }

    @Override
    public void clear(long mostSetAside) {
        strays.clear(0);
        spans = nextSpans;
        nextSpans = new Int2ObjectOpenHashMap<>(spans.size());
        long wanted = spans.values().stream().mapToLong(Span::length).sum();
        if (wanted > mostSetAside) {
            spans.clear();
        }
        firstStray = spans.isEmpty() ? 0 : Math.toIntExact(wanted);
        used = new byte[firstStray];
    }

    /** Returns -1 for a stray. */
    private int useInRange(int entry, long value) {
        long offset = value - lows[entry];
        int first = firstGroups[entry];
        if (offset < 0 || offset >= firstGroups[entry + 1] - first) {
            return -1;
        }
        used[first + (int) offset] = 1;
        return first + (int) offset;
    }

    private long valueInRange(int entry, int group) {
        return lows[entry] + (group - firstGroups[entry]);
    }

    /** The entry's range, widened to hold its strays. If that is too sparse, the next partial starts afresh. */
    private void planNextSpan(int entry, int groupCount) {
        int length = firstGroups[entry + 1] - firstGroups[entry];
        long low = length > 0 ? lows[entry] : Long.MAX_VALUE;
        long high = length > 0 ? low + length - 1 : Long.MIN_VALUE;
        KeyColumn column = strays.lastColumn();
        for (int i = 0; i < listedStrays.size(); i++) {
            int stray = listedStrays.getInt(i);
            if (!column.isNull(stray)) {
                low = Math.min(low, column.valueOf(stray));
                high = Math.max(high, column.valueOf(stray));
            }
        }
        if (low <= high && Long.compareUnsigned(high - low, (long) SPARSEST * groupCount) < 0) {
            nextSpans.put(slots[entry], new Span(low, (int) (high - low + 1), groupCount));
        }
    }
}
