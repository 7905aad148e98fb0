package dev.millrace.engine.pattern;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.RowPattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates one pattern's expressions, on a pattern row that it fills from the row in hand and from an attempt's tallies. */
final class RowJudge {
    private static final long CALL_WORK = 30;

    /** The tallies of an attempt that has no row yet. */
    final Bytes[] blank;

    private final QueryPlan.Matches plan;
    private final PatternWorkspace work;

    /** Other patterns use its columns between any two pieces of work. */
    private final ColumnBatch row;

    private final int[] textColumns;
    private final int nameColumn;
    private final Tally[] tallies;
    private final Function<Expr, ColumnVector> valueInRow = this::evaluate;

    /** For each variable, the tallies that its rows go into, and those that its condition reads. */
    private final int[][] fedBy;

    private final int[][] readBy;

    /** Those that any condition reads, which are all that an attempt's future can depend on. */
    private final int[] deciding;

    /** The variables whose conditions read no tally and have been tested on the row in hand, and those of them that it met. */
    private long tested;

    private long met;
    private long overflows;

    RowJudge(QueryPlan.Matches plan, List<ColumnType> rowTypes, PatternWorkspace work) {
        this.plan = plan;
        this.work = work;
        List<RowPattern.Tally> planned = plan.pattern().tallies();
        List<RowPattern.Variable> variables = plan.pattern().variables();
        nameColumn = rowTypes.size();
        List<ColumnType> types = new ArrayList<>(rowTypes);
        types.add(ColumnType.VARCHAR);
        planned.forEach(tally -> types.add(tally.type()));
        row = work.patternRowOf(types);
        textColumns = IntStream.range(0, types.size())
                .filter(column -> types.get(column) == ColumnType.VARCHAR)
                .toArray();
        tallies = planned.stream().map(Tally::of).toArray(Tally[]::new);
        blank = new Bytes[tallies.length];
        Arrays.fill(blank, Tally.NO_ROWS);
        fedBy = IntStream.range(0, variables.size())
                .mapToObj(variable -> IntStream.range(0, planned.size())
                        .filter(tally -> (planned.get(tally).variables() & (1L << variable)) != 0)
                        .toArray())
                .toArray(int[][]::new);
        readBy = variables.stream()
                .map(variable -> talliesIn(variable.condition(), rowTypes.size() + 1))
                .toArray(int[][]::new);
        deciding = Arrays.stream(readBy).flatMapToInt(Arrays::stream).distinct().toArray();
    }

    void takeInHand(ColumnBatch rows, int position) {
        for (int column = 0; column < nameColumn; column++) {
            ColumnVector from = rows.column(column);
            ColumnVector into = row.column(column);
            into.mayHaveNulls = into.nulls[0] = from.isNull(position);
            switch (from.type) {
                case DOUBLE -> into.doubles[0] = from.doubles[position];
                case VARCHAR -> into.texts[0] = from.texts[position];
                default -> into.longs[0] = from.longs[position];
            }
        }
        row.column(nameColumn).mayHaveNulls = false;
        tested = met = 0;
    }

    /** The tallies with the row in hand taken as this variable, or null if it fails the variable's condition. */
    Bytes @Nullable [] take(int variable, Bytes[] before, long position) {
        RowPattern.Variable taken = plan.pattern().variables().get(variable);
        row.column(nameColumn).texts[0] = taken.name();
        boolean readsTallies = readBy[variable].length > 0;
        if (!readsTallies && !meetsAlone(variable, taken.condition())) {
            return null;
        }
        Bytes[] after = fedBy[variable].length == 0 ? before : before.clone();
        for (int tally : fedBy[variable]) {
            after[tally] = tallies[tally].add(before[tally], valueInRow, position);
            work.evaluator.release();
            work.effort.add(CALL_WORK + after[tally].length() / Long.BYTES);
        }
        for (int tally : readBy[variable]) {
            load(after, tally);
        }
        return !readsTallies || meets(taken.condition()) ? after : null;
    }

    boolean hasDecidingTallies() {
        return deciding.length > 0;
    }

    List<Bytes> decidingAmong(Bytes[] states) {
        List<Bytes> some = new ArrayList<>(deciding.length);
        for (int tally : deciding) {
            some.add(states[tally]);
        }
        return some;
    }

    /** A whole match as a row of results, or null if the query's WHERE leaves it out. */
    @Nullable
    Bytes measure(Bytes[] states) {
        for (int tally = 0; tally < tallies.length; tally++) {
            load(states, tally);
        }
        if (!meets(plan.condition())) {
            return null;
        }
        ByteWriter out = new ByteWriter();
        for (Expr column : plan.columns()) {
            ResultValues.write(evaluate(column), 0, out);
            work.evaluator.release();
            work.effort.checkRoomFor(out.size());
        }
        return Bytes.of(out.toArray());
    }

    /** Ends a piece of work, and returns how often its arithmetic gave NULL. */
    long finish() {
        for (int column : textColumns) {
            row.column(column).texts[0] = "";
        }
        long faults = overflows + work.evaluator.takeFaults();
        overflows = 0;
        return faults;
    }

    private boolean meetsAlone(int variable, Expr condition) {
        long bit = 1L << variable;
        if ((tested & bit) == 0) {
            tested |= bit;
            met |= meets(condition) ? bit : 0;
        }
        return (met & bit) != 0;
    }

    private boolean meets(Expr condition) {
        work.effort.add(CALL_WORK);
        return work.evaluator.filter(condition, row, work.everyRow, 1, work.passed) > 0;
    }

    private ColumnVector evaluate(Expr expr) {
        return work.evaluator.evaluate(expr, row, work.everyRow, 1);
    }

    private void load(Bytes[] states, int tally) {
        ColumnVector into = row.column(nameColumn + 1 + tally);
        into.mayHaveNulls = false;
        overflows += tallies[tally].load(states[tally], into);
        work.effort.add(CALL_WORK + states[tally].length() / Long.BYTES);
    }

    private static int[] talliesIn(Expr expr, int firstTally) {
        BitSet columns = new BitSet();
        Exprs.forEachInput(expr, columns::set);
        return columns.stream()
                .map(column -> column - firstTally)
                .filter(tally -> tally >= 0)
                .toArray();
    }
}
