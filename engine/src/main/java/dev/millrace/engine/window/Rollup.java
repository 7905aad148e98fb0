package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.ValueCounts;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.group.GroupRecords;
import dev.millrace.engine.group.Groups;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.group.ValueGroups;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives COUNT(DISTINCT) and the percentiles. Their fold makes <em>fine</em> groups, whose keys are the query's and then these
 * aggregates' arguments, and {@link KeptValues} keeps them. When a window closes, each of the query's own groups gets its extra
 * aggregates as the one value of an extra MAX.
 */
final class Rollup {
    private static final int[] FIRST_ROW = {0};
    private static final int NO_CELL = -1;

    /** An aggregate of the values of the fine groups' key at this position after the query's own. */
    record Summary(Aggregate.Kind kind, int argument, double fraction, ColumnType type) {}

    /** The fine groups' only finisher, if they have one, counts their records. */
    record Shape(GroupRows.Shape fine, int keyCount, List<Summary> summaries) {
        static Shape of(QueryPlan.Windowed plan, FoldShape fold) {
            List<Expr> arguments =
                    fold.columns().subList(plan.keys().size(), fold.columns().size());
            List<Summary> summaries = new ArrayList<>();
            for (Aggregate aggregate : plan.aggregates()) {
                if (aggregate.kind().keepsValues()) {
                    double fraction = aggregate.fraction() == null
                            ? 0
                            : aggregate.fraction().value();
                    summaries.add(new Summary(
                            aggregate.kind(), arguments.indexOf(aggregate.argument()), fraction, aggregate.type()));
                }
            }
            int count = fold.states().indexOf(FoldShape.State.RECORD_COUNT);
            GroupRows.Shape fine = new GroupRows.Shape(
                    fold.columns().stream().map(Expr::type).toList(),
                    fold.states().stream().map(FoldShape.State::kind).toList(),
                    count < 0
                            ? List.of()
                            : List.of(new GroupRows.Finisher(Aggregate.Kind.COUNT, count, ColumnType.BIGINT)));
            return new Shape(fine, plan.keys().size(), summaries);
        }

        ValueGroups.Shape ofValues() {
            return new ValueGroups.Shape(
                    keyCount,
                    fine.keyTypes().subList(keyCount, fine.keyTypes().size()),
                    fine.finishers().isEmpty() ? -1 : fine.finishers().get(0).state());
        }
    }

    final GroupRows fine;
    final Shape shape;
    private final GroupBlock block = new GroupBlock();
    private final @Nullable ColumnVector[] keptValues;
    private final int[] rowCells = new int[GroupRows.CAPACITY];
    private final int[] oneCell = new int[1];
    private final byte[] keyScratch = new byte[Long.BYTES];
    private final Arguments[] results;

    /**
     * A window of a fold, as some query's own groups, with each group's values in order. Any other query of the fold can make its groups
     * of that.
     *
     * @param order of the groups by key, unless that is the order of their numbers
     * @param overflows how many sums were too large for their type
     */
    record Rolled(Rollup maker, WindowGroups coarse, int @Nullable [] order, List<ValueCounts> values, int overflows) {
        /** As if it shared nothing with its fold but the keys of its groups. */
        long bytes() {
            long bytes = coarse.totals().retainedBytes() + (order == null ? 0 : (long) Integer.BYTES * order.length);
            bytes += coarse.keys() instanceof SlidingGroups ? 0 : coarse.keys().retainedBytes();
            return bytes + values.stream().mapToLong(ValueCounts::bytes).sum();
        }
    }

    Rollup(Shape shape, GroupRows fine) {
        this.shape = shape;
        this.fine = fine;
        keptValues = new ColumnVector[fine.keyCount()];
        Arrays.setAll(keptValues, key -> key < shape.keyCount ? null : fine.key(key));
        results = shape.summaries.stream()
                .map(summary -> new Arguments(new ColumnVector(summary.type, 1), row -> Arguments.NO_STAMP, row -> 0))
                .toArray(Arguments[]::new);
    }

    /**
     * The query's own groups in its oldest open window. The layout is the fold's, and then a MAX for each summary. The fine groups come in
     * order, so those of one coarse group are together.
     */
    Rolled of(WindowGroups window, int @Nullable [] order, CellLayout layout, StandingQuery query, int rowsInBlock) {
        block.limit = rowsInBlock;
        Groups coarse = new Groups(fine.layout);
        ValueCounts[] values = new ValueCounts[fine.keyCount() - shape.keyCount];
        Arrays.setAll(values, at -> new ValueCounts(shape.fine.keyTypes().get(shape.keyCount + at), window.count()));
        Bytes coarseKey = Bytes.EMPTY;
        int cell = NO_CELL;
        for (int next = 0; next < window.size(); ) {
            next = block.fill(window, order, next, window.size());
            fine.set(window, block, query, keptValues);
            for (int row = 0; row < block.count; row++) {
                Bytes key = shape.keyCount == 0 ? coarseKey : coarseKeyOf(window.keys(), block.groups[row]);
                if (cell == NO_CELL || (shape.keyCount > 0 && !key.equals(coarseKey))) {
                    cell = coarse.fill(key);
                    coarseKey = Bytes.of(key.toArray());
                    for (ValueCounts each : values) {
                        each.beginGroup();
                    }
                }
                rowCells[row] = cell;
                long records = shape.fine.finishers().isEmpty() ? 1 : fine.aggregate(0).longs[row];
                for (int at = 0; at < values.length; at++) {
                    values[at].add(fine.key(shape.keyCount + at), row, records);
                }
            }
            fine.layout.merge(window.totals(), block.cells, rowCells, block.count, coarse);
        }
        fine.release(window.size());
        for (ValueCounts each : values) {
            each.endGroup();
        }
        return of(coarse.asWindow(), null, List.of(values), layout);
    }

    /** The same, from what another query of the fold has made of that window. */
    Rolled of(Rolled other, CellLayout layout) {
        return other.maker.equals(this) ? other : of(other.coarse, other.order, other.values, layout);
    }

    /** The same, from the query's own groups, and the values of those that have rows, in order. It shares their keys. */
    Rolled of(WindowGroups window, int @Nullable [] order, List<ValueCounts> values, CellLayout layout) {
        block.limit = GroupRows.CAPACITY;
        WindowGroups coarse = new WindowGroups(
                window.keys(),
                new Cells(Math.multiplyExact(window.size(), layout.wordCount())),
                0,
                layout.wordCount(),
                window.filled().clone());
        int overflows = 0;
        for (int next = 0, place = 0; next < window.size(); place += block.count) {
            next = block.fill(window, order, next, window.size());
            for (int row = 0; row < block.count; row++) {
                block.cells[row] = window.cellOf(block.groups[row]);
                rowCells[row] = coarse.cellOf(block.groups[row]);
            }
            fine.layout.merge(window.totals(), block.cells, rowCells, block.count, coarse.totals());
            overflows += summariseBlock(place, values, layout, coarse.totals());
        }
        return new Rolled(this, coarse, order, values, overflows);
    }

    private Bytes coarseKeyOf(GroupRecords keys, int group) {
        Bytes whole = keys.key(group, keyScratch);
        // A short key needs its last zeros again, to compare with a long one's.
        return GroupKeys.values(whole.length() < Long.BYTES ? Bytes.of(keyScratch) : whole, 0, shape.keyCount);
    }

    /** The block's first group has this place among the values. Returns how many sums overflowed. */
    private int summariseBlock(int place, List<ValueCounts> values, CellLayout layout, Cells into) {
        int overflows = 0;
        for (int i = 0; i < results.length; i++) {
            Summary summary = shape.summaries.get(i);
            ValueCounts own = values.get(summary.argument);
            for (int row = 0; row < block.count; row++) {
                if (own.finish(place + row, summary.kind, summary.fraction, results[i].values())) {
                    oneCell[0] = rowCells[row];
                    layout.accumulate(shape.fine.states().size() + i, results[i], FIRST_ROW, oneCell, 1, into);
                } else if (!own.isEmpty(place + row)) {
                    overflows++;
                }
            }
        }
        return overflows;
    }
}
