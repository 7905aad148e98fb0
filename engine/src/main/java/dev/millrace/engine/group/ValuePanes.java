package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One argument's values over time. The newest pane is a {@link ValueTable}, and the older ones are packed. The totals of a few windows
 * stay from one close to the next, and slide by one pass that adds the new values and takes away the panes that have left.
 */
final class ValuePanes {
    private static final int MOST_TOTALS = 4;
    private static final int OWN_BYTES = 128;
    private static final int BYTES_BESIDE_A_PANE = 52;

    /** Fewer panes are not worth thinning. */
    private static final int FEW_PANES = 8;

    /** @param bytesBefore of all the panes before it, from any origin */
    private record Pane(long time, byte[] packed, long bytesBefore) {}

    private static final ValueTable NOTHING = new ValueTable();
    private static final Pane DROPPED = new Pane(Long.MIN_VALUE, new byte[0], 0);

    /** The values of the newest pane, and of the others from a time on. */
    private static final class Total {
        final ValueTable table;
        long from;

        /** The end of the last window that read it. Until the next end, it does not change. */
        long readAt;

        Total(ValueTable table) {
            this.table = table;
        }
    }

    /** In order of time. Those before {@link #oldest} have been dropped. */
    private final List<Pane> panes = new ArrayList<>(0);

    private int oldest;
    private long bytesEver;
    private long tidiedFrom = Long.MIN_VALUE;
    private int thinsAt = FEW_PANES;
    private ValueTable newest = new ValueTable();

    /** Belongs to the newest pane. It waits, so that a total can take it in the pass by which it slides. */
    private ValueTable added = NOTHING;

    private final List<Total> totals = new ArrayList<>(0);

    long retainedBytes() {
        long bytes = OWN_BYTES + added.retainedBytes() + newest.retainedBytes() + bytesBetween(oldest, panes.size());
        for (Total total : totals) {
            bytes += total.table.retainedBytes();
        }
        return bytes + (long) BYTES_BESIDE_A_PANE * panes.size();
    }

    /** How many entries it takes a pass through to {@link #add} some. */
    long passSize() {
        long size = (long) added.size() + newest.size();
        for (Total total : totals) {
            size += total.table.size();
        }
        return size;
    }

    /** Adds to the newest pane, which may keep the table. */
    void add(ValueTable values) {
        settle(null);
        added = values;
    }

    /** Spares what was last added its own room, where no window is about to close. */
    void settle() {
        settle(null);
    }

    /** The newest pane has this time, and takes no more. No window starts before {@code neededFrom}. */
    void retire(long time, long neededFrom) {
        if (time < neededFrom) {
            totals.clear();
            drop(panes.size());
        }
        settle(null);
        if (time >= neededFrom && newest.size() > 0) {
            append(time, newest.pack());
        }
        newest = new ValueTable();
    }

    /** The values of a window that has the newest pane in it. They do not change before the next end's windows close, or more come. */
    ValueTable since(long start, long end) {
        int first = firstSince(start);
        if (first == panes.size()) {
            settle(null);
            return newest;
        }
        Total nearest = null;
        long distance = bytesBetween(first, panes.size());
        for (Total total : totals) {
            long own = Math.abs(bytesBetween(firstSince(total.from), first));
            if (own < distance) {
                nearest = total;
                distance = own;
            }
        }
        boolean movesInPlace = nearest != null && (nearest.readAt != end || distance == 0);
        ValueTable values = settle(movesInPlace ? nearest : null);
        Total total = nearest != null && movesInPlace ? nearest : keep(nearest == null ? newest : nearest.table);
        int from = nearest == null ? panes.size() : firstSince(nearest.from);
        ValueTable change = first < from ? sum(first, from, 1) : sum(from, first, -1);
        if (movesInPlace) {
            change.add(values);
        }
        total.table.add(change);
        total.from = start;
        total.readAt = end;
        return total.table;
    }

    /**
     * Comes before the windows of one end. None of them, and no later one, starts before {@code neededFrom}.
     *
     * @param startBy the latest start of a window, at or before a time
     */
    void tidy(long neededFrom, LongUnaryOperator startBy) {
        // A total keeps the panes that it will take away when it next slides, but only for one turn of the longest
        // window.
        if (neededFrom != tidiedFrom) {
            totals.removeIf(total -> total.from < tidiedFrom);
            tidiedFrom = neededFrom;
        }
        long keptFrom = neededFrom;
        for (Total total : totals) {
            keptFrom = Math.min(keptFrom, total.from);
        }
        drop(firstSince(keptFrom));
        if (panes.size() - oldest >= thinsAt) {
            thin(startBy);
        }
    }

    void forEachValue(LongConsumer action) {
        settle(null);
        newest.forEachValue(action);
        for (Pane pane : panes.subList(oldest, panes.size())) {
            ValueTable.unpack(pane.packed, 1, KeyRange.ALL).forEachValue(action);
        }
    }

    /** The function keeps the values' order. */
    void replaceValues(LongUnaryOperator function) {
        settle(null);
        newest.replaceValues(function);
        totals.forEach(total -> total.table.replaceValues(function));
        List<Pane> old = takePanes();
        for (Pane pane : old) {
            ValueTable table = ValueTable.unpack(pane.packed, 1, KeyRange.ALL);
            table.replaceValues(function);
            append(pane.time, table.pack());
        }
    }

    void write(ByteWriter out) {
        out.putBytes(Bytes.of(newest.pack())).putBytes(Bytes.of(added.pack()));
        out.putUnsigned(panes.size() - oldest);
        for (Pane pane : panes.subList(oldest, panes.size())) {
            out.putSigned(pane.time).putBytes(Bytes.of(pane.packed));
        }
    }

    void read(ByteReader in, KeyRange range) {
        newest = ValueTable.unpack(in.getBytes().toArray(), 1, range).copy();
        added = ValueTable.unpack(in.getBytes().toArray(), 1, range).copy();
        for (int left = in.getCount(); left > 0; left--) {
            long time = in.getSigned();
            byte[] packed = in.getBytes().toArray();
            append(
                    time,
                    range.isAll() ? packed : ValueTable.unpack(packed, 1, range).pack());
        }
    }

    /** Takes what was last added into the newest pane and the totals, but for one, and returns it. */
    private ValueTable settle(@Nullable Total but) {
        ValueTable values = added;
        if (values.size() == 0) {
            return values;
        }
        added = NOTHING;
        for (Total total : totals) {
            if (!total.equals(but)) {
                total.table.add(values);
            }
        }
        if (newest.size() == 0) {
            newest = values;
        } else {
            newest.add(values);
        }
        return values;
    }

    /** A total that begins as a copy, and stays if there is room for it. */
    private Total keep(ValueTable table) {
        Total total = new Total(table.copy());
        if (totals.size() < MOST_TOTALS) {
            totals.add(total);
        }
        return total;
    }

    private ValueTable sum(int from, int to, int sign) {
        return sum(panes, from, to, sign);
    }

    private static ValueTable sum(List<Pane> panes, int from, int to, int sign) {
        if (to - from <= 1) {
            return from == to ? new ValueTable() : ValueTable.unpack(panes.get(from).packed, sign, KeyRange.ALL);
        }
        int middle = (from + to) >>> 1;
        ValueTable sum = sum(panes, from, middle, sign);
        sum.add(sum(panes, middle, to, sign));
        return sum;
    }

    /** Joins the panes between which neither a window nor a total starts. */
    private void thin(LongUnaryOperator startBy) {
        List<Pane> old = takePanes();
        for (int from = 0, to = 1; from < old.size(); to++) {
            long time = old.get(from).time;
            if (to == old.size() || latestStartBy(old.get(to).time, startBy) > time) {
                append(
                        time,
                        to - from == 1
                                ? old.get(from).packed
                                : sum(old, from, to, 1).pack());
                from = to;
            }
        }
        thinsAt = Math.max(FEW_PANES, 2 * panes.size());
    }

    private long latestStartBy(long time, LongUnaryOperator startBy) {
        long latest = startBy.applyAsLong(time);
        for (Total total : totals) {
            latest = total.from <= time ? Math.max(latest, total.from) : latest;
        }
        return latest;
    }

    private List<Pane> takePanes() {
        List<Pane> taken = List.copyOf(panes.subList(oldest, panes.size()));
        panes.clear();
        oldest = 0;
        return taken;
    }

    private void append(long time, byte[] packed) {
        panes.add(new Pane(time, packed, bytesEver));
        bytesEver += packed.length;
    }

    private void drop(int before) {
        for (; oldest < before; oldest++) {
            panes.set(oldest, DROPPED);
        }
        if (oldest > panes.size() / 4) {
            panes.subList(0, oldest).clear();
            oldest = 0;
        }
    }

    private int firstSince(long time) {
        int low = oldest;
        for (int high = panes.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (panes.get(middle).time < time) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long bytesBetween(int from, int to) {
        return bytesBefore(to) - bytesBefore(from);
    }

    private long bytesBefore(int pane) {
        return pane == panes.size() ? bytesEver : panes.get(pane).bytesBefore;
    }
}
