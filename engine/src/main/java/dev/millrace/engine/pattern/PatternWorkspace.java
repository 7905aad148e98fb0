package dev.millrace.engine.pattern;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.StrictEvaluator;
import dev.millrace.engine.match.MatchWorkspace;
import dev.millrace.engine.match.RowEvaluator;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The scratch space that all of a shard's patterns share. */
public final class PatternWorkspace {
    private static final int MOST_KEPT_COLUMNS = 512;

    /** @param width how many of the types are the record's */
    record RowShape(List<ColumnType> types, int keyCount, int width) {}

    /** What one pattern's work is charged to. */
    final Effort effort;

    final StrictEvaluator evaluator;
    final int[] everyRow = IntStream.range(0, ColumnBatch.MAX_ROWS).toArray();
    final int[] passed = new int[ColumnBatch.MAX_ROWS];
    final IntArrayList stack = new IntArrayList();

    /** For what several patterns share, which has limits of its own. */
    final RowEvaluator shared = new RowEvaluator();

    private final Map<RowShape, StepRows> rowsByShape = new HashMap<>();
    private final Map<Expr.Input, ColumnVector> vectors = new HashMap<>();
    private int keptColumns;
    private @Nullable MatchWorkspace matching;
    private long[] visitedIn = LongArrays.EMPTY_ARRAY;
    private long walk;

    public PatternWorkspace(Effort effort) {
        this.effort = effort;
        evaluator = new StrictEvaluator(effort);
    }

    /** Follows work that was broken off. */
    public void tidy() {
        evaluator.reset();
        stack.clear();
    }

    StepRows rowsOf(RowShape shape) {
        if (keptColumns > MOST_KEPT_COLUMNS) {
            rowsByShape.clear();
            keptColumns = 0;
        }
        return rowsByShape.computeIfAbsent(shape, absent -> {
            keptColumns += shape.types.size();
            return new StepRows(shape.types, shape.keyCount, shape.width);
        });
    }

    /** Room for one row, in vectors that all pattern rows share. */
    ColumnBatch patternRowOf(List<ColumnType> types) {
        ColumnBatch row = new ColumnBatch(List.of(), 1);
        for (int column = types.size() - 1; column >= 0; column--) {
            row.attach(
                    column,
                    vectors.computeIfAbsent(
                            new Expr.Input(column, types.get(column)), input -> new ColumnVector(input.type(), 1)));
        }
        return row;
    }

    MatchWorkspace matching() {
        if (matching == null) {
            matching = new MatchWorkspace(shared);
        }
        return matching;
    }

    /** Forgets which of a program's instructions have been visited. */
    void beginWalk(int instructions) {
        visitedIn = LongArrays.grow(visitedIn, instructions);
        walk++;
    }

    /** Returns whether this walk had yet to visit it. */
    boolean visit(int instruction) {
        boolean isNew = visitedIn[instruction] != walk;
        visitedIn[instruction] = walk;
        return isNew;
    }
}
