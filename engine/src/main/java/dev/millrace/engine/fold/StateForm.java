package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.AggregateState;
import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.match.Residual;
import dev.millrace.engine.match.RowEvaluator;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A kind of state and its argument, but for the argument's constants. All the matches that have one form go through one vector pass. */
final class StateForm {
    /** Hears of what the values cost. A position counts among the rows that were given. */
    interface Listener extends RowEvaluator.FaultListener {
        /** A state may keep the text of each {@code rows[position]}. */
        void onTexts(ColumnVector texts, int[] rows, int count);
    }

    final FoldShape.State example;

    /** Null if the argument has no constant that may become a column. */
    final @Nullable Residual lifted;

    /** It counts rows, or takes a column as it is and keeps no text. So it can neither fault nor cost more than a state does. */
    final boolean isPlain;

    private final int plainColumn;
    private final AggregateState state;
    private final Aggregate.@Nullable Ordered ordered;

    private final boolean countsRows;

    StateForm(FoldShape.State example) {
        this.example = example;
        ordered = Aggregate.Ordered.of(example.argument());

        countsRows = example.equals(FoldShape.State.RECORD_COUNT);
        state = CellLayout.stateOf(example.kind());
        plainColumn = example.argument() instanceof Expr.Input input
                        && !example.kind().isText()
                ? input.index()
                : -1;
        isPlain = countsRows || plainColumn >= 0;
        List<Expr> constants = new ArrayList<>();
        Residual.Shape shape = lift(example.argument(), constants);
        lifted = shape == null ? null : new Residual(0, shape, constants.size());
    }

    /** Equal for the states of one form. It is the state itself if that has no constants. */
    static Object keyOf(FoldShape.State state) {
        Residual.Shape shape = lift(state.argument(), new ArrayList<>());
        return shape == null ? state : List.of(state.kind(), shape);
    }

    /** Keeps the constants of a state of this form, and returns the number of that use. */
    int addUse(FoldShape.State state) {
        if (lifted == null) {
            return 0;
        }
        List<Expr> constants = new ArrayList<>();
        lift(state.argument(), constants);
        return lifted.addUse(constants);
    }

    void removeUse(int use) {
        if (lifted != null) {
            lifted.removeUse(use);
        }
    }

    /**
     * Adds each {@code rows[i]} to the state at {@code cells[i]}.
     *
     * @param uses whose constants each row gets, or null for those of the example
     */
    void accumulate(
            RowBlock block,
            int[] rows,
            int @Nullable [] uses,
            int[] cells,
            int count,
            Cells into,
            Listener listener,
            FoldWorkspace work) {
        if (countsRows) {
            state.accumulate(new Arguments(work.noValues, block.stamps, block.offsets), rows, cells, count, into, 0);
        } else if (lifted != null && uses != null) {
            ColumnBatch operands = lifted.gather(block.batch, rows, uses, count, work.matching.operands);
            ColumnVector values =
                    work.evaluator.evaluateDistinct(lifted.shape.condition(), operands, work.everyRow, count, listener);
            Arguments arguments = new Arguments(values, at -> block.stampOf(rows[at]), at -> block.offsetOf(rows[at]));
            noteTexts(values, work.everyRow, count, listener);
            addKnown(state, arguments, work.everyRow, cells, count, into, 0, work.known);
        } else if (ordered != null) {
            Function<Expr, ColumnVector> evaluate = expr -> {
                ColumnVector values = work.evaluator.evaluate(expr, block.batch, rows, count, listener);
                noteTexts(values, rows, count, listener);
                return values;
            };
            addOrdered(state, ordered, evaluate, block.offsets, rows, cells, count, into, 0, work.known);
        } else {
            ColumnVector values = work.evaluator.evaluate(example.argument(), block.batch, rows, count, listener);
            noteTexts(values, rows, count, listener);
            addKnown(
                    state, new Arguments(values, block.stamps, block.offsets), rows, cells, count, into, 0, work.known);
        }
        work.evaluator.release();
    }

    /** Adds each {@code rows[i]} to the state that is so far into {@code cells[i]}. It {@link #isPlain}. */
    void addPlain(
            RowBlock block,
            int[] rows,
            int[] cells,
            int count,
            boolean areOneCell,
            Cells into,
            int offset,
            FoldWorkspace work) {
        ColumnVector values = countsRows ? work.noValues : block.batch.column(plainColumn);
        if (!areOneCell || !state.tryToAddAll(values, rows, count, into, cells[0] + offset)) {
            addKnown(
                    state,
                    new Arguments(values, block.stamps, block.offsets),
                    rows,
                    cells,
                    count,
                    into,
                    offset,
                    work.known);
        }
    }

    private void noteTexts(ColumnVector values, int[] rows, int count, Listener listener) {
        if (values.type == ColumnType.VARCHAR && example.kind() != StateKind.COUNT) {
            listener.onTexts(values, rows, count);
        }
    }

    /** What the rows are ordered by stands in for their stamps. */
    static void addOrdered(
            AggregateState state,
            Aggregate.Ordered ordered,
            Function<Expr, ColumnVector> evaluate,
            IntToLongFunction recordOffsets,
            int[] rows,
            int[] cells,
            int count,
            Cells into,
            int offset,
            Pairs known) {
        ColumnVector by = evaluate.apply(ordered.by());
        ColumnVector values = evaluate.apply(ordered.value());
        long inversion = ordered.isFalling() ? -1 : 0;
        ColumnVector offsets = ordered.offset() == null ? null : evaluate.apply(ordered.offset());
        Arguments arguments = new Arguments(
                values,
                row -> OrderedLongs.of(by, row) ^ inversion,
                offsets == null ? recordOffsets : row -> offsets.longs[row]);
        known.selectKnown(by, rows, cells, count);
        addKnown(state, arguments, known.rows, known.ids, known.count, into, offset, known);
    }

    /** Adds the values that are not NULL. */
    static void addKnown(
            AggregateState state,
            Arguments arguments,
            int[] rows,
            int[] cells,
            int count,
            Cells into,
            int offset,
            Pairs known) {
        if (arguments.values().mayHaveNulls) {
            known.selectKnown(arguments.values(), rows, cells, count);
            state.accumulate(arguments, known.rows, known.ids, known.count, into, offset);
        } else {
            state.accumulate(arguments, rows, cells, count, into, offset);
        }
    }

    /** Null if it has no constant that may become a column. A pattern may not, since it is compiled. */
    private static Residual.@Nullable Shape lift(Expr argument, List<Expr> constants) {
        Residual.Shape shape =
                argument instanceof Expr.Call && Aggregate.Ordered.of(argument) == null && !hasPattern(argument)
                        ? Residual.shapeOf(argument, constants)
                        : null;
        return constants.isEmpty() ? null : shape;
    }

    private static boolean hasPattern(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return false;
        }
        for (Expr operand : call.operands()) {
            if (hasPattern(operand)) {
                return true;
            }
        }
        return call.operator() == Operator.LIKE;
    }
}
