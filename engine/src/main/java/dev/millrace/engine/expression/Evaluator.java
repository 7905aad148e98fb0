package dev.millrace.engine.expression;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A vectorised interpreter of {@link Expr}. One thread uses it at a time.
 *
 * <p>Every call takes a selection: the first {@code count} entries of {@code rows}, which are positions in a batch of at
 * most {@link ColumnBatch#MAX_ROWS} rows. Its cost follows the selection, not the batch. AND, OR, CASE and COALESCE
 * evaluate an operand only for the rows that still need it.
 */
public final class Evaluator {
    private static final Set<Operator> READS_ALL_TEXT = EnumSet.of(
            Operator.LIKE, Operator.LOWER, Operator.UPPER, Operator.CONCAT, Operator.CAST, Operator.FUNCTION);

    /** A square is only a product. */
    private static final long POWER_WORK = 60;

    private final Scratch scratch = new Scratch();
    private final Faults faults = new Faults();
    private final Arithmetic arithmetic = new Arithmetic(faults);
    private final Casts casts = new Casts(faults);
    private final Patterns patterns = new Patterns();
    private final Effort effort;
    private final Texts texts;
    private final ScalarCalls scalars;

    public Evaluator(Effort effort) {
        this.effort = effort;
        texts = new Texts(faults, effort);
        scalars = new ScalarCalls(faults, effort);
    }

    /**
     * The expression's value at each selected position. Other positions are unspecified. The vector is valid until
     * {@link #release}, and must not be changed, since it may be the batch's own column.
     */
    public ColumnVector evaluate(Expr expr, ColumnBatch batch, int[] rows, int count) {
        if (expr instanceof Expr.Input input) {
            return batch.column(input.index());
        }
        ColumnVector result = scratch.vector(expr.type(), rows, count);
        effort.add(count);
        if (expr instanceof Expr.Call && effort.isSpent()) {
            estimate(expr, batch, rows, count);
            result.setNulls(rows, count);
        } else if (expr instanceof Expr.Call call) {
            int mark = scratch.mark();
            long textMark = effort.textBytes();
            call(call, batch, rows, count, result);
            scratch.releaseTo(mark);
            // What passed the limit must stay counted until the limit has been looked at.
            if (effort.textBytes() > textMark && !effort.isSpent()) {
                effort.keepText(textMark, result, rows, count);
            }
        } else {
            Vectors.fill(expr, rows, count, result);
        }
        return result;
    }

    /**
     * Writes the selected rows for which the condition is TRUE to {@code passed}, in order, and returns their number.
     * {@code passed} may be {@code rows}. This needs no {@link #release}.
     */
    public int filter(Expr condition, ColumnBatch batch, int[] rows, int count, int[] passed) {
        if (condition instanceof Expr.LongLiteral constant) {
            System.arraycopy(rows, 0, passed, 0, count);
            return constant.value() != 0 ? count : 0;
        }
        effort.add(count);
        if (effort.isSpent()) {
            estimate(condition, batch, rows, count);
            return 0;
        }
        if (condition instanceof Expr.Call call && call.operator() == Operator.AND) {
            int left = count;
            for (int i = 0; i < call.operands().size() && left > 0; i++) {
                left = filter(call.operands().get(i), batch, i == 0 ? rows : passed, left, passed);
            }
            return left;
        }
        if (condition instanceof Expr.Call call && call.operator() == Operator.OR) {
            return filterAny(call.operands(), batch, rows, count, passed);
        }
        int mark = scratch.mark();
        int passedCount = condition instanceof Expr.Call call && Predicates.decides(call.operator())
                ? select(call, batch, rows, count, passed, null)
                : Vectors.selectTrue(evaluate(condition, batch, rows, count), rows, count, passed);
        releaseTo(mark);
        return passedCount;
    }

    /** Applies an arithmetic operator to operands that are not NULL in the selection. One that has a single operand ignores {@code right}. */
    public void calculate(
            Operator operator, ColumnVector left, ColumnVector right, int[] rows, int count, ColumnVector result) {
        arithmetic.apply(operator, left, right, rows, count, result);
    }

    /** Frees every vector that {@link #evaluate} has returned. */
    public void release() {
        releaseTo(0);
    }

    /** How often division by zero, overflow, a non-finite result or a failed cast gave NULL since the last call. */
    public long takeFaults() {
        return faults.take();
    }

    /** Whether {@link #takeFaults} would give any. */
    public boolean hasFaults() {
        return faults.any();
    }

    /** How many of those were in one row. Only if there are any. */
    public int faultsAt(int row) {
        return faults.at(row);
    }

    private void releaseTo(int mark) {
        scratch.releaseTo(mark);
        if (mark == 0) {
            effort.releaseText();
        }
    }

    /** Counts what the expression would cost if every operand were needed. */
    private void estimate(Expr expr, ColumnBatch batch, int[] rows, int count) {
        if (expr instanceof Expr.Call call) {
            effort.add(count * (1 + extraWorkOf(call)));
            for (Expr operand : call.operands()) {
                if (operand instanceof Expr.Input input && READS_ALL_TEXT.contains(call.operator())) {
                    effort.read(batch.column(input.index()), rows, count);
                }
                estimate(operand, batch, rows, count);
            }
        }
    }

    /** For each row, beside its characters. Most operators take about a unit, but these make or parse a text. */
    private static long extraWorkOf(Expr.Call call) {
        return switch (call.operator()) {
            case CAST ->
                call.type() == ColumnType.VARCHAR || call.operands().get(0).type() == ColumnType.VARCHAR ? 80 : 0;
            case LOWER, UPPER, CONCAT -> Effort.TEXT_VALUE_WORK;
            default -> 0;
        };
    }

    private int filterAny(List<Expr> alternatives, ColumnBatch batch, int[] rows, int count, int[] passed) {
        int mark = scratch.mark();
        int[] open = scratch.copyOf(rows, count);
        int openCount = count;
        int[] taken = scratch.rows();
        for (int i = 0; i < alternatives.size() && openCount > 0; i++) {
            int takenCount = filter(alternatives.get(i), batch, open, openCount, taken);
            openCount = takenCount == 0 ? openCount : Vectors.remove(taken, takenCount, open, openCount);
        }
        System.arraycopy(rows, 0, passed, 0, count);
        int passedCount = Vectors.remove(open, openCount, passed, count);
        releaseTo(mark);
        return passedCount;
    }

    private void call(Expr.Call call, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        List<Expr> operands = call.operands();
        switch (call.operator()) {
            case AND -> connect(operands, 0, batch, rows, count, result);
            case OR -> connect(operands, 1, batch, rows, count, result);
            case CASE -> choose(operands, batch, rows, count, result);
            case COALESCE -> coalesce(operands, batch, rows, count, result);
            case NULLIF -> nullIf(operands, batch, rows, count, result);
            case CONCAT -> concatenate(operands, batch, rows, count, result);
            case FUNCTION -> function(Scalar.of(call), Scalar.argumentsOf(call), batch, rows, count, result);
            case LOWER, UPPER -> {
                ColumnVector source = evaluate(Texts.withoutCaseChanges(call), batch, rows, count);
                int[] known = scratch.rows();
                texts.changeCase(call, source, known, Vectors.selectKnown(source, rows, count, known, result), result);
            }
            case IS_NULL -> Vectors.flagNulls(evaluate(operands.get(0), batch, rows, count), rows, count, result);
            default -> {
                if (Predicates.decides(call.operator())) {
                    int[] passed = scratch.rows();
                    Vectors.fillLongs(0, rows, count, result);
                    Vectors.fillLongs(1, passed, select(call, batch, rows, count, passed, result), result);
                } else {
                    compute(call, batch, rows, count, result);
                }
            }
        }
    }

    /** Selects the rows where a predicate is TRUE, and marks those where it is NULL in {@code unknown}. */
    private int select(
            Expr.Call call, ColumnBatch batch, int[] rows, int count, int[] passed, @Nullable ColumnVector unknown) {
        Expr second = call.operands().get(1);
        ColumnVector left = evaluate(call.operands().get(0), batch, rows, count);
        int[] known = left.mayHaveNulls ? passed : rows;
        int knownCount = left.mayHaveNulls ? Vectors.selectKnown(left, rows, count, passed, unknown) : count;
        if (call.operator() == Operator.LIKE) {
            effort.read(left, known, knownCount);
            knownCount = effort.isSpent() ? 0 : knownCount;
        }
        if (Predicates.readsLiterals(call)) {
            return Predicates.selectByLiterals(call, left, known, knownCount, passed);
        }
        ColumnVector right = evaluate(second, batch, known, knownCount);
        knownCount = Vectors.selectKnown(right, known, knownCount, passed, unknown);
        effort.compare(right, passed, knownCount);
        return call.operator() == Operator.LIKE
                ? patterns.select(call, left, right, passed, knownCount, effort)
                : Predicates.compare(call.operator(), left, right, passed, knownCount);
    }

    /** An operator of one or two operands that gives NULL if either is NULL. */
    private void compute(Expr.Call call, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        List<Expr> operands = call.operands();
        ColumnVector left = evaluate(operands.get(0), batch, rows, count);
        ColumnVector right = operands.size() == 1 ? left : evaluate(operands.get(1), batch, rows, count);
        int[] known = rows;
        int knownCount = count;
        if (left.mayHaveNulls || right.mayHaveNulls) {
            known = scratch.rows();
            knownCount = Vectors.selectKnown(left, rows, count, known, result);
            knownCount = Vectors.selectKnown(right, known, knownCount, known, result);
        }
        effort.read(left, known, knownCount);
        effort.add(knownCount * extraWorkOf(call));
        for (int i = 0; call.operator() == Operator.POWER && i < knownCount; i++) {
            effort.add(right.doubles[known[i]] == 2 ? 0 : POWER_WORK);
        }
        switch (call.operator()) {
            case NOT -> Vectors.invert(left, known, knownCount, result);
            case CAST -> casts.apply(left, known, knownCount, result);
            default -> arithmetic.apply(call.operator(), left, right, known, knownCount, result);
        }
    }

    private void function(
            Scalar function, List<Expr> arguments, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        int[] known = scratch.copyOf(rows, count);
        if (function.family == Scalar.Family.EXTREME) {
            result.setNulls(rows, count);
            int mark = scratch.mark();
            for (Expr argument : arguments) {
                ColumnVector candidate = evaluate(argument, batch, rows, count);
                effort.read(candidate, rows, count);
                ScalarCalls.keepExtreme(function, candidate, rows, count, result, known);
                scratch.releaseTo(mark);
            }
            return;
        }
        int knownCount = count;
        ColumnVector[] values = new ColumnVector[arguments.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = evaluate(arguments.get(i), batch, rows, count);
            knownCount = Vectors.selectKnown(values[i], known, knownCount, known, result);
            if (function.family != Scalar.Family.CALENDAR) {
                effort.read(values[i], known, knownCount);
            }
        }
        scalars.apply(function, values, known, knownCount, result);
    }

    /** AND and OR, which differ only in the value that settles a row: FALSE for AND, TRUE for OR. */
    private void connect(
            List<Expr> operands, long decisive, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        Vectors.fillLongs(1 - decisive, rows, count, result);
        int[] open = scratch.copyOf(rows, count);
        int openCount = count;
        int mark = scratch.mark();
        for (int i = 0; i < operands.size() && openCount > 0; i++) {
            ColumnVector operand = evaluate(operands.get(i), batch, open, openCount);
            int stillOpen = 0;
            for (int j = 0; j < openCount; j++) {
                int row = open[j];
                if (operand.isNull(row)) {
                    result.setNull(row);
                } else if (operand.longs[row] == decisive) {
                    result.longs[row] = decisive;
                    result.nulls[row] = false;
                    continue;
                }
                open[stillOpen++] = row;
            }
            openCount = stillOpen;
            scratch.releaseTo(mark);
        }
    }

    private void choose(List<Expr> operands, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        int[] open = scratch.copyOf(rows, count);
        int openCount = count;
        int[] taken = scratch.rows();
        int mark = scratch.mark();
        int otherwise = operands.size() - 1;
        for (int i = 0; i < otherwise && openCount > 0; i += 2) {
            int takenCount = filter(operands.get(i), batch, open, openCount, taken);
            if (takenCount > 0) {
                Vectors.copy(evaluate(operands.get(i + 1), batch, taken, takenCount), taken, takenCount, result);
                openCount = Vectors.remove(taken, takenCount, open, openCount);
                scratch.releaseTo(mark);
            }
        }
        Vectors.copy(evaluate(operands.get(otherwise), batch, open, openCount), open, openCount, result);
    }

    private void coalesce(List<Expr> operands, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        int[] open = scratch.copyOf(rows, count);
        int openCount = count;
        int[] known = scratch.rows();
        int mark = scratch.mark();
        for (int i = 0; i < operands.size() && openCount > 0; i++) {
            ColumnVector operand = evaluate(operands.get(i), batch, open, openCount);
            int knownCount = Vectors.selectKnown(operand, open, openCount, known, null);
            Vectors.copy(operand, known, knownCount, result);
            openCount = Vectors.remove(known, knownCount, open, openCount);
            scratch.releaseTo(mark);
        }
        result.setNulls(open, openCount);
    }

    private void nullIf(List<Expr> operands, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        ColumnVector left = evaluate(operands.get(0), batch, rows, count);
        ColumnVector right = evaluate(operands.get(1), batch, rows, count);
        int[] equal = scratch.rows();
        int knownCount = Vectors.selectKnown(left, rows, count, equal, null);
        knownCount = Vectors.selectKnown(right, equal, knownCount, equal, null);
        effort.compare(right, equal, knownCount);
        Vectors.copy(left, rows, count, result);
        result.setNulls(equal, Predicates.compare(Operator.EQUAL, left, right, equal, knownCount));
    }

    private void concatenate(List<Expr> operands, ColumnBatch batch, int[] rows, int count, ColumnVector result) {
        int[] known = scratch.copyOf(rows, count);
        int knownCount = count;
        int mark = scratch.mark();
        int limit = 0;
        for (int i = 0; i < count; i++) {
            limit = Math.max(limit, rows[i] + 1);
        }
        StringBuilder[] built = new StringBuilder[limit];
        for (int i = 0; i < count; i++) {
            built[rows[i]] = new StringBuilder();
        }
        for (int i = 0; i < operands.size() && knownCount > 0; i++) {
            ColumnVector operand = evaluate(operands.get(i), batch, known, knownCount);
            knownCount = Vectors.selectKnown(operand, known, knownCount, known, result);
            knownCount = texts.append(operand, known, knownCount, built, result);
            scratch.releaseTo(mark);
        }
        for (int i = 0; i < knownCount; i++) {
            result.texts[known[i]] = built[known[i]].toString();
        }
    }
}
