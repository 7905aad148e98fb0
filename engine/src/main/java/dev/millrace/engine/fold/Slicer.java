package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deals matches out among ranges of their group keys, before any group is made of them. */
final class Slicer {
    private static final int NO_SLICE = -1;

    /** Which of a fold's columns are its GROUP BY keys. A pane's end may come before them, and kept values after. */
    record KeyColumns(int first, int count) {
        /** Null if the plan's groups cannot be told apart by key. */
        static @Nullable KeyColumns of(QueryPlan whole) {
            if (whole instanceof QueryPlan.Matches matches && matches.keyCount() > 0) {
                return new KeyColumns(matches.source().timing().watermark() == null ? 0 : 1, matches.keyCount());
            }
            if (!(whole instanceof QueryPlan.Windowed plan) || plan.keys().isEmpty()) {
                return null;
            }
            int first = FoldShape.inGraph(plan).columns().size()
                    - FoldShape.of(plan).columns().size();
            return new KeyColumns(first, plan.keys().size());
        }
    }

    interface KeyListener {
        /** The key lasts only until the next call. */
        void onKey(int position, Bytes key);
    }

    interface SliceListener {
        void onSlice(int slice, int[] rows, int[] slots, int count);
    }

    private final KeyColumns keyColumns;
    private final ByteWriter key = new ByteWriter();
    private final int[] sliceOfPair = new int[Pairs.CAPACITY];
    private final Pairs chosen = new Pairs();

    Slicer(KeyColumns keyColumns) {
        this.keyColumns = keyColumns;
    }

    /** The ranges rise, and do not overlap. A match that is in none of them is dropped. */
    void deal(
            List<KeyRange> slices,
            Template template,
            RowBlock block,
            int[] rows,
            int[] slots,
            int count,
            FoldWorkspace work,
            SliceListener listener) {
        int[] counts = new int[slices.size()];
        long[] fromPrefixes = slices.stream()
                .mapToLong(slice -> GroupKeys.prefixOf(slice.from()))
                .toArray();
        int longestBound = 0;
        for (KeyRange slice : slices) {
            longestBound = Math.max(
                    longestBound, Math.max(slice.from().length(), slice.until().length()));
        }
        forEachKey(template, block, rows, count, longestBound, work, (position, bytes) -> {
            int slice = sliceOf(bytes, slices, fromPrefixes);
            sliceOfPair[position] = slice;
            if (slice != NO_SLICE) {
                counts[slice]++;
            }
        });
        for (int slice = 0; slice < counts.length && !work.effort.isSpent(); slice++) {
            int found = 0;
            for (int i = 0; found < counts[slice]; i++) {
                chosen.rows[found] = rows[i];
                chosen.ids[found] = slots[i];
                found += sliceOfPair[i] == slice ? 1 : 0;
            }
            if (found > 0) {
                listener.onSlice(slice, chosen.rows, chosen.ids, found);
            }
        }
    }

    /** A key may be cut short once it is longer than any bound. Faults are not counted here, but by the table that takes the row. */
    void forEachKey(
            Template template,
            RowBlock block,
            int[] rows,
            int count,
            int longestBound,
            FoldWorkspace work,
            KeyListener listener) {
        ColumnVector[] columns = new ColumnVector[keyColumns.count()];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = work.evaluator.evaluate(
                    template.shape.columns().get(keyColumns.first() + i), block.batch, rows, count, (at, faults) -> {});
        }
        for (int i = 0; i < count; i++) {
            key.truncate(0);
            for (int column = 0; column < columns.length && key.size() <= longestBound; column++) {
                GroupKeys.put(columns[column], rows[i], key);
            }
            listener.onKey(i, key.view());
        }
        work.evaluator.release();
    }

    private static int sliceOf(Bytes key, List<KeyRange> slices, long[] fromPrefixes) {
        long prefix = GroupKeys.prefixOf(key) ^ Long.MIN_VALUE;
        int low = 0;
        // Which way each step goes is a toss-up, so it is arithmetic unless the prefixes tie.
        for (int left = fromPrefixes.length; left > 1; left -= left / 2) {
            int middle = low + left / 2;
            long from = fromPrefixes[middle] ^ Long.MIN_VALUE;
            int isBefore = from != prefix
                    ? OrderedLongs.maskIfLess(prefix, from)
                    : KeyRange.compare(slices.get(middle).from(), key) <= 0 ? 0 : -1;
            low += (left / 2) & ~isBefore;
        }
        return slices.get(low).contains(key) ? low : NO_SLICE;
    }
}
