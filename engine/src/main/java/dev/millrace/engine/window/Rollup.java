package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.ValueCounts;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.group.GroupRecords;
import dev.millrace.engine.group.Groups;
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
 * Gives COUNT(DISTINCT) and the percentiles. Their fold keeps <em>fine</em> groups, whose keys are the query's and then
 * these aggregates' arguments, so sliding, merging, limits and checkpoints need nothing new. When a window closes, this
 * merges the fine groups into the query's own. Each of those gets its extra aggregates as the one value of an extra MAX.
 */
final class Rollup {
    private static final int[] FIRST_ROW = {0};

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
    }

    final GroupRows fine;
    final Shape shape;
    /** How many sums of the last window were too large for their type. */
    int overflows;

    private final GroupBlock block = new GroupBlock();
    private final @Nullable ColumnVector[] keptValues;
    private final int[] rowCells = new int[GroupRows.CAPACITY];

    Rollup(Shape shape, GroupRows fine) {
        this.shape = shape;
        this.fine = fine;
        keptValues = new ColumnVector[fine.keyCount()];
        Arrays.setAll(keptValues, key -> key < shape.keyCount ? null : fine.key(key));
    }

    /** The query's own groups in its oldest open window. The layout is the fold's, and then a MAX for each summary. */
    WindowGroups of(
            WindowGroups window, int @Nullable [] order, CellLayout layout, StandingQuery query, int rowsInBlock) {
        block.limit = rowsInBlock;
        overflows = 0;
        Gathering gathering = new Gathering(layout);
        for (int next = 0; next < window.size(); ) {
            next = block.fill(window, order, next, window.size());
            fine.set(window, block, query, keptValues);
            for (int row = 0; row < block.count; row++) {
                rowCells[row] = gathering.add(window.keys(), block.groups[row], row);
            }
            // The coarse layout begins as the fine one does.
            fine.layout.merge(window.totals(), block.cells, rowCells, block.count, gathering.coarse);
        }
        gathering.finishGroup();
        fine.release(window.size());
        return gathering.coarse.asWindow();
    }

    /** One window's work. The fine groups come in order, so those of one coarse group are together. */
    private final class Gathering {
        private static final int NO_CELL = -1;

        final Groups coarse;
        private final CellLayout layout;
        private final List<ValueCounts> values;
        private final List<Arguments> results;
        private final int[] cell = {NO_CELL};
        private final byte[] keyScratch = new byte[Long.BYTES];
        private Bytes coarseKey = Bytes.EMPTY;

        Gathering(CellLayout layout) {
            this.layout = layout;
            coarse = new Groups(layout);
            values = shape.fine.keyTypes().stream()
                    .skip(shape.keyCount)
                    .map(ValueCounts::new)
                    .toList();
            results = shape.summaries.stream()
                    .map(summary ->
                            new Arguments(new ColumnVector(summary.type, 1), row -> Arguments.NO_STAMP, row -> 0))
                    .toList();
        }

        /** Returns the cell of the row's coarse group. */
        int add(GroupRecords keys, int group, int row) {
            if (cell[0] == NO_CELL || shape.keyCount > 0) {
                Bytes whole = keys.key(group, keyScratch);
                // A short key needs its last zeros again, to compare with a long one's.
                Bytes key =
                        GroupKeys.values(whole.length() < Long.BYTES ? Bytes.of(keyScratch) : whole, 0, shape.keyCount);
                if (cell[0] == NO_CELL || !key.equals(coarseKey)) {
                    finishGroup();
                    cell[0] = coarse.fill(key);
                    coarseKey = Bytes.of(key.toArray());
                }
            }
            long records = shape.fine.finishers().isEmpty() ? 1 : fine.aggregate(0).longs[row];
            for (int i = 0; i < values.size(); i++) {
                values.get(i).add(fine.key(shape.keyCount + i), row, records);
            }
            return cell[0];
        }

        void finishGroup() {
            for (int i = 0; cell[0] != NO_CELL && i < results.size(); i++) {
                Summary summary = shape.summaries.get(i);
                if (values.get(summary.argument)
                        .finish(summary.kind, summary.fraction, results.get(i).values())) {
                    layout.accumulate(shape.fine.states().size() + i, results.get(i), FIRST_ROW, cell, 1, coarse);
                } else if (!values.get(summary.argument).isEmpty()) {
                    overflows++;
                }
            }
            values.forEach(ValueCounts::clear);
        }
    }
}
