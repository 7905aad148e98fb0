package dev.millrace.engine.fold;

import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.CutSum;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.TextPool;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rows added up by one or two columns, before any filter has seen them. Each distinct pair of values is a <em>group</em>, with a cell and a copy of its first row.
 * On measured time, it is one in each slice of a {@link Cut}.
 */
final class Subtotals {
    /** Cuts measured time into slices of one length, each of which lies in one pane of every fold. */
    record Cut(Expr.Input stamp, long sliceMs) {
        /** For one more template. */
        static Cut of(Template.Stamping stamping, @Nullable Cut others) {
            long grainMs = stamping.panes().grainMs();
            return new Cut(stamping.stamp(), others == null ? grainMs : Cadence.commonGrain(grainMs, others.sliceMs));
        }
    }

    static final int MOST_COLUMNS = 2;

    private static final int MOST_GROUPS = 1 << 14;
    private static final long MOST_BYTES = 8 << 20;

    /** The cells may take one part in so many of a fold's limit. */
    private static final int PARTS_OF_THE_LIMIT = 4;

    private static final int PLACE_BITS = 14;
    private static final int PLACE_WORDS = 3;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final long SLICE_SPREAD = 0xC2B2AE3D27D4EB4FL;

    final List<Expr.Input> columns;
    final @Nullable Cut cut;
    final List<FoldShape.State> states;
    final CellLayout layout;
    final Cells cells = new Cells(0);

    /** By group. */
    final KeptRows firstRows;

    /** Room for a block of those. */
    final KeptRows tile;

    int rowCount;

    /**
     * By a hash of the first column, which is the finer: the two values, and the slice above the cell, of the newest group that had it. Older ones are not found
     * again. An empty place has a value that belongs elsewhere.
     */
    private final long[] places = new long[PLACE_WORDS << PLACE_BITS];

    private final IntArrayList usedPlaces = new IntArrayList();

    private final CutSum[] sums;

    /** For each row of the block in hand, counted from {@link #firstSlice}. They are all 0 on {@code accepted_at}. */
    private final int[] slices = new int[Pairs.CAPACITY];

    private long firstSlice;

    /** The states count rows, or take a column as it is. */
    Subtotals(List<Expr.Input> columns, @Nullable Cut cut, List<FoldShape.State> states) {
        this.cut = cut;
        this.columns = columns;
        this.states = states;
        layout = new FoldShape(List.of(), states).newLayout();
        Set<Expr.Input> kept = new LinkedHashSet<>(columns);
        if (cut != null) {
            kept.add(cut.stamp);
        }
        firstRows = new KeptRows(kept);
        tile = new KeptRows(kept);
        sums = new CutSum[states.size()];
        Arrays.setAll(sums, state -> new CutSum(cells, layout.wordCount(), layout.offsetOf(state)));
        empty(placeOf(0, 0));
    }

    /** Every key has a cell with all the states, whether or not any fold wants it. So wide cells may have no room for even one block. */
    static boolean canFit(List<FoldShape.State> states, FoldLimits limits) {
        return mostGroups(new FoldShape(List.of(), states).newLayout(), limits) >= Pairs.CAPACITY;
    }

    /** Texts and very wide sums lie beside the cells, and may take as much again. */
    boolean hasRoomForABlock(FoldLimits limits) {
        return firstRows.count + Pairs.CAPACITY <= mostGroups(layout, limits)
                && rowCount + Pairs.CAPACITY <= CutSum.MOST_ROWS
                && cells.retainedBytes() <= 2 * mostBytes(limits);
    }

    /** Takes the batch's first so many rows, of which none is late. Returns false, and adds none, if a value of the columns is NULL or is a text without a tag. */
    boolean tryToAdd(ColumnBatch batch, int count, FoldWorkspace work) {
        ColumnVector first = batch.column(columns.get(0).index());
        ColumnVector last = batch.column(columns.get(columns.size() - 1).index());
        if (!hasCodes(first, count) || !hasCodes(last, count) || (cut != null && !findSlices(cut, batch, count))) {
            return false;
        }
        int newCount = findCells(codesOf(first), codesOf(last), count, work.cells, work.positions);
        for (int i = 0; i < newCount; i++) {
            usedPlaces.add(placeOf(codesOf(first)[work.positions[i]], slices[work.positions[i]]));
        }
        firstRows.add(batch, work.positions, 0, newCount);
        if (firstRows.count * layout.wordCount() > cells.capacity()) {
            cells.resize(Math.min(mostGroups(layout, work.limits), 2 * firstRows.count) * layout.wordCount());
        }
        for (int state = 0; state < states.size(); state++) {
            add(state, batch, count, work);
        }
        rowCount += count;
        return true;
    }

    /** Comes before the cells are read. */
    void finish() {
        for (CutSum sum : sums) {
            sum.finish(firstRows.count);
        }
    }

    void clear() {
        usedPlaces.forEach((int place) -> empty(place));
        usedPlaces.clear();
        cells.clear(0, firstRows.count * layout.wordCount());
        Arrays.stream(sums).forEach(CutSum::reset);
        firstRows.clear();
        rowCount = 0;
    }

    long retainedBytes() {
        return (long) Long.BYTES * places.length
                + (long) Integer.BYTES * usedPlaces.elements().length
                + cells.retainedBytes()
                + firstRows.retainedBytes()
                + tile.retainedBytes();
    }

    private static int mostGroups(CellLayout layout, FoldLimits limits) {
        return (int) Math.min(MOST_GROUPS, mostBytes(limits) / Long.BYTES / Math.max(1, layout.wordCount()));
    }

    private static long mostBytes(FoldLimits limits) {
        return Math.min(MOST_BYTES, limits.bytes() / PARTS_OF_THE_LIMIT);
    }

    /** Returns false if they are too far from the first to be numbered. */
    private boolean findSlices(Cut cut, ColumnBatch batch, int count) {
        long[] stamps = batch.column(cut.stamp.index()).longs;
        firstSlice = rowCount == 0 ? stamps[0] / cut.sliceMs : firstSlice;
        long start = 0;
        long end = 0;
        long slice = 0;
        for (int row = 0; row < count; row++) {
            if (stamps[row] < start || stamps[row] >= end) {
                slice = stamps[row] / cut.sliceMs - firstSlice;
                start = (slice + firstSlice) * cut.sliceMs;
                end = start + cut.sliceMs;
                if (slice != (int) slice) {
                    return false;
                }
            }
            slices[row] = (int) slice;
        }
        return true;
    }

    /** Lists the rows that begin groups too. The loop calls nothing, so that its variables stay in registers. */
    private int findCells(long[] firsts, long[] lasts, int count, int[] into, int[] newRows) {
        long[] table = places;
        int cellWords = layout.wordCount();
        int knownCount = firstRows.count;
        int newCount = 0;
        for (int row = 0; row < count; row++) {
            long first = firsts[row];
            int slice = slices[row];
            int place = placeOf(first, slice);
            if (table[place] != first || table[place + 1] != lasts[row] || table[place + 2] >> Integer.SIZE != slice) {
                table[place] = first;
                table[place + 1] = lasts[row];
                table[place + 2] = (long) slice << Integer.SIZE | (long) (knownCount + newCount) * cellWords;
                newRows[newCount++] = row;
            }
            into[row] = (int) table[place + 2];
        }
        return newCount;
    }

    /** Only a sum of doubles ever uses its {@link CutSum}. */
    private void add(int state, ColumnBatch batch, int count, FoldWorkspace work) {
        FoldShape.State own = states.get(state);
        ColumnVector values = own.argument() instanceof Expr.Input input ? batch.column(input.index()) : work.noValues;
        if (own.kind() != StateKind.DOUBLE_SUM
                || values.mayHaveNulls
                || !sums[state].tryToAdd(values.doubles, work.cells, count)) {
            sums[state].finish(firstRows.count);
            StateForm.addKnown(
                    CellLayout.stateOf(own.kind()),
                    new Arguments(values, row -> Arguments.NO_STAMP, row -> 0),
                    work.everyRow,
                    work.cells,
                    count,
                    cells,
                    layout.offsetOf(state),
                    work.known);
        }
    }

    private void empty(int place) {
        places[place] = place == placeOf(0, 0) ? 1 : 0;
        places[place + 2] = 0;
    }

    private static boolean hasCodes(ColumnVector values, int count) {
        boolean isText = values.type == ColumnType.VARCHAR;
        if (values.mayHaveNulls || (isText && values.tags.length == 0)) {
            return false;
        }
        for (int row = 0; isText && row < count; row++) {
            if (values.tags[row] == TextPool.NO_TAG) {
                return false;
            }
        }
        return true;
    }

    private static long[] codesOf(ColumnVector values) {
        return values.type == ColumnType.VARCHAR ? values.tags : values.longs;
    }

    /** Fibonacci hashing, which spreads runs of consecutive ids with hardly a collision. */
    private static int placeOf(long key, int slice) {
        return PLACE_WORDS * (int) ((key * SPREAD + slice * SLICE_SPREAD) >>> -PLACE_BITS);
    }
}
