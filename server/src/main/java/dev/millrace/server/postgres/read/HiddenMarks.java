package dev.millrace.server.postgres.read;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.server.postgres.wire.Values;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ReadPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a notice if a SELECT rests on a window that is partial or has a gap, and its answer does not show that. A condition on a window's
 * rows spares none, since their values are what is in doubt.
 */
final class HiddenMarks {
    private record Mark(ReadPlan.Named column, String meaning) {
        int index() {
            return ((Expr.Input) column.value()).index();
        }
    }

    private final Context context;
    private final String query;
    private final List<Mark> untold = new ArrayList<>();

    /** The filter's conditions that hold for all of a window's rows, or for none. */
    private final List<Expr> onWindows;

    private final Evaluator evaluator;

    /** @param shown the columns that the answer is made of */
    HiddenMarks(Context context, KeptResults kept, List<ReadPlan.Named> columns, Expr filter, BitSet shown) {
        this.context = context;
        query = kept.query().name().written();
        Mark partial = new Mark(columns.get(columns.size() - 2), "began before the query did");
        Mark gap = new Mark(columns.get(columns.size() - 1), "is marked, so its rows may be short or wrong");
        Stream.of(partial, gap).filter(mark -> !shown.get(mark.index())).forEach(untold::add);
        onWindows = conjunctsOf(filter)
                .filter(condition -> !Exprs.hasLeaf(
                        condition,
                        leaf -> leaf instanceof Expr.Input input
                                && input.index() > Relation.WINDOW_END.index()
                                && input.index() < partial.index()))
                .toList();

        Effort effort = new Effort();
        effort.begin(0, Long.MAX_VALUE, context.interruption()::isDue);
        evaluator = new Evaluator(effort);
    }

    /** The columns of the rows that it reads of which these outputs are made. */
    static BitSet inputsOf(ReadPlan plan, BitSet outputs) {
        BitSet inputs = new BitSet();
        outputs.stream()
                .forEach(output -> Exprs.forEachInput(plan.outputs().get(output).value(), inputs::set));
        if (plan.groups() == null) {
            return inputs;
        }

        QueryPlan.Windowed groups = plan.groups().plan();
        List<Expr> afterBounds = Stream.concat(
                        groups.keys().stream(), groups.aggregates().stream().map(Aggregate::argument))
                .toList();
        BitSet underGroups = new BitSet();
        inputs.stream()
                .map(column -> column - Relation.WINDOW_END.index() - 1)
                .filter(column -> column >= 0)
                .forEach(column -> Exprs.forEachInput(afterBounds.get(column), underGroups::set));
        return underGroups;
    }

    /** The same rows, which are a query's windows in order. */
    Source watch(Source windows) {
        return new Source() {
            @Override
            public int fill(ColumnBatch batch) {
                int count = windows.fill(batch);
                batch.setRowCount(count);
                untold.removeIf(mark -> tellOfFirst(mark, batch));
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
        long[] marked = batch.column(mark.index()).longs;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (marked[row] != 0 && (row == 0 || ends[row] != ends[row - 1]) && isWanted(batch, row)) {
                String column = mark.column().name();
                context.notices()
                        .accept("the window of " + query + " that ends at " + Values.time(ends[row]) + " "
                                + mark.meaning() + ". Select " + column + " to see each such window, or add WHERE NOT "
                                + column + " to leave them out");
                return true;
            }
        }
        return false;
    }

    private boolean isWanted(ColumnBatch batch, int row) {
        int[] rows = {row};
        boolean isWanted =
                onWindows.stream().allMatch(condition -> evaluator.filter(condition, batch, rows, 1, rows) == 1);
        evaluator.release();
        return isWanted;
    }

    private static Stream<Expr> conjunctsOf(Expr filter) {
        return filter instanceof Expr.Call call && call.operator() == Operator.AND
                ? call.operands().stream().flatMap(HiddenMarks::conjunctsOf)
                : Stream.of(filter);
    }
}
