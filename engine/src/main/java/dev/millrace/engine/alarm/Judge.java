package dev.millrace.engine.alarm;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.expression.StrictEvaluator;
import dev.millrace.engine.expression.TextBlocks;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates rules over readings, for all of a shard's alarms. Any call may throw {@link dev.millrace.engine.expression.BrokenOff}. */
public final class Judge {
    /** What a call costs beside its expressions, and what a key costs that a table may shut out. */
    private static final long CALL_WORK = 50;

    private static final long MOST_WORK_FOR_A_GUESS = 1 << 18;
    private static final long MOST_WORK_FOR_A_SEARCH = 1 << 24;

    public final Effort effort;

    /** The rows that {@link #find} found, in order. */
    final int[] found = new int[ColumnBatch.MAX_ROWS];

    private final StrictEvaluator evaluator;
    private final int[] everyRow = IntStream.range(0, ColumnBatch.MAX_ROWS).toArray();
    private final int[] oneRow = new int[1];
    private final Effort guessing = new Effort();
    private final Evaluator guesser = new Evaluator(guessing);
    private final int[] guessedRows = new int[Readings.CAPACITY];
    private final boolean[] guesses = new boolean[Readings.CAPACITY];
    private ByteWriter values = new ByteWriter();
    private Joins joins;
    private long faults;

    public Judge(Effort effort) {
        this.effort = effort;
        evaluator = new StrictEvaluator(effort);
        joins = new Joins(effort);
    }

    /** Follows work that was broken off. */
    public void tidy() {
        evaluator.reset();
        values = new ByteWriter();
        joins = new Joins(effort);
        faults = 0;
    }

    /** False only if the first row is known not to meet the condition. It has a small limit of its own, and counts no faults. */
    boolean mayMeet(Expr condition, ColumnBatch rows) {
        guessing.allow(MOST_WORK_FOR_A_GUESS, TextBlocks.BYTES, () -> false);
        return guesser.filter(condition, rows, everyRow, 1, oneRow) > 0 || guessing.isSpent();
    }

    /** The same for any row of the batches, with a larger limit for them all. */
    boolean mayAnyMeet(Expr condition, Stream<ColumnBatch> batches) {
        guessing.allow(MOST_WORK_FOR_A_SEARCH, TextBlocks.BYTES, () -> false);
        return batches.anyMatch(
                rows -> guesser.filter(condition, rows, everyRow, rows.rowCount(), found) > 0 || guessing.isSpent());
    }

    /** By row, false only if it is known to fail the condition without a fault. As above, and it lasts until the next call. */
    boolean[] mayMeetOrFault(Expr condition, ColumnBatch rows) {
        guessing.allow(MOST_WORK_FOR_A_GUESS, TextBlocks.BYTES, () -> false);
        guesser.takeFaults();
        long before = guessing.work();
        int count = guesser.filter(condition, rows, everyRow, rows.rowCount(), guessedRows);
        Arrays.fill(guesses, 0, rows.rowCount(), guesser.takeFaults() > 0 || guessing.isSpent());
        for (int i = 0; i < count; i++) {
            guesses[guessedRows[i]] = true;
        }
        effort.spend(Math.min(guessing.work() - before, MOST_WORK_FOR_A_GUESS));
        return guesses;
    }

    /** Returns how many rows meet the condition. */
    int find(Expr condition, ColumnBatch rows) {
        effort.spend(CALL_WORK);
        return evaluator.filter(condition, rows, everyRow, rows.rowCount(), found);
    }

    /** The rows that meet a condition with joined columns, as of this time. It leaves {@link #found} alone, and counts no faults. */
    BitSet findJoined(Expr condition, ColumnBatch rows, Tables tables, long time) {
        effort.spend(CALL_WORK * rows.rowCount());
        BitSet met = new BitSet();
        forEachJoined(condition, List.of(), rows, tables, time, (none, row) -> met.set(row));
        return met;
    }

    /** Shows the values of expressions with joined columns, as of this time, for the rows that meet a condition. It counts no faults. */
    void forEachJoined(
            Expr condition,
            List<Expr> exprs,
            ColumnBatch rows,
            Tables tables,
            long time,
            ObjIntConsumer<ColumnVector[]> action) {
        effort.spend(CALL_WORK + rows.rowCount());
        Expr filled = joins.acquire(condition);
        List<Expr> filledExprs = exprs.stream().map(joins::acquire).toList();
        joins.fill(rows, everyRow, rows.rowCount(), tables, time);
        int[] passed = new int[rows.rowCount()];
        faults += evaluator.takeFaults();
        int count = evaluator.filter(filled, rows, everyRow, rows.rowCount(), passed);
        ColumnVector[] columns = new ColumnVector[exprs.size()];
        Arrays.setAll(columns, i -> evaluator.evaluate(filledExprs.get(i), rows, passed, count));
        Arrays.stream(passed, 0, count).forEach(row -> action.accept(columns, row));
        evaluator.release();
        evaluator.takeFaults();
        exprs.forEach(joins::release);
        joins.release(condition);
    }

    /** Takes a verdict without counting its faults. */
    <T> T uncounted(Supplier<T> verdict) {
        long before = takeFaults();
        T met = verdict.get();
        takeFaults();
        faults = before;
        return met;
    }

    /** Asked only about the rows of kept keys, which are usually few. */
    boolean meets(AlarmRule.Trigger trigger, Readings readings, int row) {
        return meets(trigger.condition(), readings, row);
    }

    boolean meets(Expr condition, Readings readings, int row) {
        effort.spend(CALL_WORK);
        oneRow[0] = row;
        return evaluator.filter(condition, readings.batch, oneRow, 1, oneRow) > 0;
    }

    /** The expression's value for one row, as a literal. */
    Expr valueOf(Expr expr, Readings readings, int row) {
        effort.spend(CALL_WORK);
        oneRow[0] = row;
        values.truncate(0);
        ResultValues.write(evaluator.evaluate(expr, readings.batch, oneRow, 1), row, values);
        evaluator.release();
        Object value = ResultValues.read(new ByteReader(values.view()));
        if (value instanceof Boolean truth) {
            return truth ? Literals.TRUE : Literals.FALSE;
        } else if (value instanceof Long whole) {
            return new Expr.LongLiteral(whole, expr.type());
        } else if (value instanceof Double real) {
            return new Expr.DoubleLiteral(real);
        }
        return value instanceof String text ? new Expr.TextLiteral(text) : new Expr.NullLiteral(expr.type());
    }

    /** The reported values of one row, in the encoding of {@link ResultValues}. */
    Bytes report(AlarmRule.OnCondition rule, Readings readings, int row) {
        return valuesOf(rule.report(), readings, row);
    }

    /** The same for any expressions. */
    Bytes valuesOf(List<Expr> exprs, Readings readings, int row) {
        values.truncate(0);
        oneRow[0] = row;
        for (Expr expr : exprs) {
            ResultValues.write(evaluator.evaluate(expr, readings.batch, oneRow, 1), row, values);
            evaluator.release();
            effort.checkRoomFor(values.size());
        }
        effort.spend(CALL_WORK + values.size());
        return Bytes.of(values.toArray());
    }

    public long takeFaults() {
        long taken = faults + evaluator.takeFaults();
        faults = 0;
        return taken;
    }
}
