package dev.millrace.server.postgres.read;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.server.postgres.wire.Values;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.ReadPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a notice if a SELECT rests on a window that is partial or has a gap, and its answer does not show that. A condition on a window's
 * rows spares none, since their values are what is in doubt. If it leaves all of them out, not even the mark's column shows it.
 */
final class HiddenMarks {
    private static final long NONE = Long.MIN_VALUE;

    private static final class Mark {
        final String column;
        final int index;
        final String meaning;
        final boolean isSelected;

        /** The end of the last marked window that was looked at. */
        long lastEnd = NONE;

        /** Whether that window is wanted, and nothing has shown its mark so far. */
        boolean isHidden;

        Mark(ReadPlan.Named column, String meaning, Wanted wanted) {
            this.column = column.name();
            this.meaning = meaning;
            index = ((Expr.Input) column.value()).index();
            isSelected = wanted.columns().get(index);
        }
    }

    private final Context context;
    private final String query;
    private final List<Mark> untold = new ArrayList<>();

    /** The conditions that hold for all of a window's rows, or for none. */
    private final List<Expr> onWindows = new ArrayList<>();

    private final List<Expr> onRows = new ArrayList<>();
    private final Evaluator evaluator;

    HiddenMarks(Context context, KeptResults kept, List<ReadPlan.Named> columns, Wanted wanted) {
        this.context = context;
        query = kept.query().name().written();
        Mark partial = new Mark(columns.get(columns.size() - 2), "began before the query did", wanted);
        Mark gap = new Mark(columns.get(columns.size() - 1), "is marked, so its rows may be short or wrong", wanted);
        for (Expr condition : wanted.conditions()) {
            boolean readsRows = Exprs.hasLeaf(
                    condition,
                    leaf -> leaf instanceof Expr.Input input
                            && input.index() > Relation.WINDOW_END.index()
                            && input.index() < partial.index);
            (readsRows ? onRows : onWindows).add(condition);
        }
        Stream.of(partial, gap)
                .filter(mark -> !mark.isSelected || !onRows.isEmpty())
                .forEach(untold::add);

        Effort effort = new Effort();
        effort.begin(0, Long.MAX_VALUE, context.interruption()::isDue);
        evaluator = new Evaluator(effort);
    }

    /** The same rows, which are a query's windows in order. */
    Source watch(Source windows) {
        return new Source() {
            @Override
            public int fill(ColumnBatch batch) {
                int count = windows.fill(batch);
                batch.setRowCount(count);
                untold.removeIf(mark -> count == 0 ? tellIfHidden(mark) : tellOfFirst(mark, batch));
                return count;
            }

            @Override
            public void close() {
                windows.close();
            }
        };
    }

    private boolean tellOfFirst(Mark mark, ColumnBatch batch) {
        long[] ends = batch.column(Relation.WINDOW_END.index()).longs;
        long[] marked = batch.column(mark.index).longs;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (ends[row] != mark.lastEnd && tellIfHidden(mark)) {
                return true;
            } else if (ends[row] != mark.lastEnd && marked[row] != 0) {
                mark.lastEnd = ends[row];
                mark.isHidden = meets(onWindows, batch, row);
            }
            if (mark.isHidden && !mark.isSelected) {
                return tellIfHidden(mark);
            }
            mark.isHidden = mark.isHidden && !meets(onRows, batch, row);
        }
        return false;
    }

    private boolean tellIfHidden(Mark mark) {
        if (mark.isHidden) {
            context.notices()
                    .accept("the window of " + query + " that ends at " + Values.time(mark.lastEnd) + " " + mark.meaning
                            + (mark.isSelected
                                    ? ". None of its rows met the conditions. Add"
                                    : ". Select " + mark.column + " to see each such window, or add")
                            + " WHERE NOT " + mark.column + " to leave "
                            + (mark.isSelected ? "such windows" : "them") + " out");
        }
        return mark.isHidden;
    }

    private boolean meets(List<Expr> conditions, ColumnBatch batch, int row) {
        int[] rows = {row};
        boolean meets =
                conditions.stream().allMatch(condition -> evaluator.filter(condition, batch, rows, 1, rows) == 1);
        evaluator.release();
        return meets;
    }
}
