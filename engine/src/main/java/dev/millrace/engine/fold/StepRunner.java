package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.AggregateState;
import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.fold.Steps.Op;
import dev.millrace.engine.match.Pairs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/** Takes a selection of rows through one fold's {@link Steps}. Operators are left to the {@link Evaluator}, and states to their {@link AggregateState}s. */
final class StepRunner {
    // In the units of an effort.
    private static final int FOLD_WORK = 300;
    static final int WORK_OF_A_WORD = 2;

    private static final ColumnVector[] NO_KEYS = {};
    private static final byte[][] NO_CODES = {};

    /** The rows in hand, which tests narrow in place. */
    final int[] rows = new int[Pairs.CAPACITY];

    final Evaluator evaluator;

    private final FoldWorkspace work;
    private final ColumnVector[] registers = new ColumnVector[Steps.REGISTERS];
    private final int[] slots = new int[Pairs.CAPACITY];
    private final byte[] marks = new byte[Pairs.CAPACITY];
    private final Pairs narrowed = new Pairs();
    private ColumnBatch batch = new ColumnBatch(List.of(), 0);
    private byte[][] codes = NO_CODES;
    private IntToLongFunction stamps = row -> Arguments.NO_STAMP;
    private IntToLongFunction offsets = row -> 0;
    private Expr[] exprs = {};
    private int firstExpr;

    StepRunner(FoldWorkspace work) {
        this.work = work;
        evaluator = new Evaluator(work.effort);
        Arrays.setAll(
                registers, at -> new ColumnVector(at % 2 == 0 ? ColumnType.DOUBLE : ColumnType.BIGINT, Pairs.CAPACITY));
    }

    void readFrom(ColumnBatch newBatch) {
        readFrom(newBatch, NO_CODES);
    }

    /** With the {@link CommonTexts} codes of its text columns. */
    void readFrom(ColumnBatch newBatch, byte[][] codesByColumn) {
        batch = newBatch;
        codes = codesByColumn;
    }

    /** Only some states ask for these. */
    void orderBy(IntToLongFunction newStamps, IntToLongFunction newOffsets) {
        stamps = newStamps;
        offsets = newOffsets;
    }

    /** The steps that follow count their expressions from this one. */
    void useExprs(Expr[] all, int first) {
        if (exprs != all) {
            exprs = all;
        }
        firstExpr = first;
    }

    /** Returns how many of the first so many {@link #rows} pass. */
    int test(long[] steps, int from, int to, int count) {
        work.effort.add((long) count * (to - from));
        int left = count;
        for (int at = from; at < to && left > 0; at += Steps.opOf(steps[at]).words) {
            switch (Steps.opOf(steps[at])) {
                case KEEP_RANGE -> left = keepWithin(steps, at, left, rows);
                case MARK_RANGE -> mark(keepWithin(steps, at, left, narrowed.rows));
                case KEEP_MARKED -> left = keepMarked(left);
                case KEEP -> left = evaluator.filter(exprOf(Steps.operandOf(steps[at])), batch, rows, left, rows);
                case KEEP_TEXTS -> left = keepTexts(steps, at, left);
                default -> calculate(steps, at, left);
            }
        }
        evaluator.release();
        return left;
    }

    /** Adds the first so many {@link #rows} to the fold's states, unless there is no room for their groups. */
    void add(long[] steps, int from, int to, int count, GroupTable table, int slot) {
        work.effort.add(FOLD_WORK + (long) count * WORK_OF_A_WORD * (to - from));
        int keyCount = table.keyCount;
        ColumnVector[] keys = keyCount == 0 ? NO_KEYS : new ColumnVector[keyCount];
        for (int at = from; at < to; at += Steps.opOf(steps[at]).words) {
            long step = steps[at];
            switch (Steps.opOf(step)) {
                case KEY -> keys[Steps.placeOf(step)] = valuesOf(Steps.operandOf(step), rows, count);
                case GROUP -> {
                    int found = keyCount == 0 ? 1 : count;
                    Arrays.fill(slots, 0, found, slot);
                    if (!table.findCells(keys, rows, slots, found, work)) {
                        evaluator.release();
                        return;
                    }
                }
                case NARROW -> {
                    narrow(steps, at, count, keyCount > 0);
                    at += Op.NARROW.words;
                    addTo(steps[at], narrowed.rows, keyCount > 0 ? narrowed.ids : work.cells, narrowed.count, table);
                }
                case COUNT_ROWS, ADD, ADD_ORDERED -> addTo(step, rows, work.cells, count, table);
                default -> calculate(steps, at, count);
            }
        }
        evaluator.release();
    }

    private void calculate(long[] steps, int at, int count) {
        int operand = Steps.operandOf(steps[at]);
        if (Steps.opOf(steps[at]) == Op.CONSTANT) {
            fill(registers[~operand], steps[at + 1], count);
            return;
        }
        ColumnVector left = valuesOf(operand, rows, count);
        ColumnVector right = (int) steps[at + 1] == operand ? left : valuesOf((int) steps[at + 1], rows, count);
        ColumnVector result = registers[Steps.placeOf(steps[at])];
        result.mayHaveNulls = left.mayHaveNulls || right.mayHaveNulls;
        if (result.mayHaveNulls) {
            int knownCount =
                    selectKnown(left.mayHaveNulls ? left : right, right.mayHaveNulls ? right : left, count, result);
            evaluator.calculate(Steps.operatorOf(steps[at]), left, right, narrowed.rows, knownCount, result);
        } else {
            evaluator.calculate(Steps.operatorOf(steps[at]), left, right, rows, count, result);
        }
    }

    private void fill(ColumnVector register, long word, int count) {
        register.mayHaveNulls = false;
        if (register.type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                register.doubles[rows[i]] = Double.longBitsToDouble(word);
            }
        } else {
            for (int i = 0; i < count; i++) {
                register.longs[rows[i]] = word;
            }
        }
    }

    /** Lists the rows where neither is NULL, and makes the result NULL in just the others. */
    @SuppressWarnings("ShortCircuitBoolean") // A branch on NULL would often be mispredicted.
    private int selectKnown(ColumnVector one, ColumnVector other, int count, ColumnVector result) {
        int[] known = narrowed.rows;
        int knownCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            result.nulls[row] = one.nulls[row] | other.nulls[row];
            known[knownCount] = row;
            knownCount += 1 - result.oneIfNull(row);
        }
        return knownCount;
    }

    private int keepWithin(long[] steps, int at, int count, int[] kept) {
        ColumnVector values = valuesOf(Steps.operandOf(steps[at]), rows, count);
        return OrderedLongs.selectWithin(
                values, steps[at + 1], steps[at + 2], Steps.detailOf(steps[at]) != 0, rows, count, kept);
    }

    private void mark(int count) {
        for (int i = 0; i < count; i++) {
            marks[narrowed.rows[i]] = 1;
        }
    }

    private int keepMarked(int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += marks[row];
            marks[row] = 0;
        }
        return kept;
    }

    /** The condition is evaluated until it has met each of the rows' texts. */
    private int keepTexts(long[] steps, int at, int count) {
        int column = Steps.placeOf(steps[at]);
        if (column >= codes.length) {
            return evaluator.filter(exprOf(Steps.operandOf(steps[at])), batch, rows, count, rows);
        }
        byte[] own = codes[column];
        long met = codesAmong(own, count);
        if ((met & ~steps[at + 1]) != 0) {
            int passed = evaluator.filter(exprOf(Steps.operandOf(steps[at])), batch, rows, count, rows);
            steps[at + 1] |= work.effort.isSpent() ? 0 : met & ~(1L << CommonTexts.OTHER);
            steps[at + 2] |= codesAmong(own, passed);
            return passed;
        }
        long passing = steps[at + 2];
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += (int) (passing >>> own[row]) & 1;
        }
        return kept;
    }

    private long codesAmong(byte[] own, int count) {
        long met = 0;
        for (int i = 0; i < count; i++) {
            met |= 1L << own[rows[i]];
        }
        return met;
    }

    private void narrow(long[] steps, int at, int count, boolean hasKeys) {
        narrowed.count = keepWithin(steps, at, count, narrowed.rows);
        if (hasKeys) {
            int[] cellOfRow = work.steps;
            for (int i = 0; i < count; i++) {
                cellOfRow[rows[i]] = work.cells[i];
            }
            for (int i = 0; i < narrowed.count; i++) {
                narrowed.ids[i] = cellOfRow[narrowed.rows[i]];
            }
        }
    }

    /** Without keys, only the first of the cells is set. */
    private void addTo(long step, int[] taken, int[] cells, int count, GroupTable table) {
        AggregateState state = Steps.stateOf(step);
        int offset = Steps.placeOf(step);
        ColumnVector values =
                Steps.opOf(step) == Op.ADD ? valuesOf(Steps.operandOf(step), taken, count) : work.noValues;
        if (table.keyCount == 0) {
            if (state.tryToAddAll(values, taken, count, table.cells(), cells[0] + offset)) {
                return;
            }
            Arrays.fill(cells, 0, count, cells[0]);
        }
        if (Steps.opOf(step) == Op.ADD_ORDERED) {
            StateForm.addOrdered(
                    state,
                    Objects.requireNonNull(Aggregate.Ordered.of(exprOf(Steps.operandOf(step)))),
                    expr -> noteAnyTexts(evaluator.evaluate(expr, batch, taken, count), taken, count, table),
                    offsets,
                    taken,
                    cells,
                    count,
                    table.cells(),
                    offset,
                    work.known);
        } else {
            Arguments arguments = new Arguments(noteAnyTexts(values, taken, count, table), stamps, offsets);
            StateForm.addKnown(state, arguments, taken, cells, count, table.cells(), offset, work.known);
        }
    }

    private ColumnVector noteAnyTexts(ColumnVector values, int[] taken, int count, GroupTable table) {
        if (values.type == ColumnType.VARCHAR) {
            table.noteTexts(values, taken, 0, count, work);
        }
        return values;
    }

    private ColumnVector valuesOf(int operand, int[] taken, int count) {
        if (operand >= 0) {
            return batch.column(operand);
        }
        return ~operand < Steps.REGISTERS
                ? registers[~operand]
                : evaluator.evaluate(exprOf(operand), batch, taken, count);
    }

    private Expr exprOf(int operand) {
        return exprs[firstExpr + ~operand - Steps.REGISTERS];
    }
}
