package dev.millrace.engine.window;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.StrictEvaluator;
import dev.millrace.engine.group.BodyMerger;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.group.GroupScratch;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a window's groups into result rows, a block at a time. One serves a whole shard. */
final class WindowWriter {
    final GroupScratch scratch;
    final BodyMerger merger = new BodyMerger();
    final Tallies tallies = new Tallies();

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final Effort effort;
    private final StrictEvaluator evaluator;
    private boolean hasLargeScratch;
    private final Interner<GroupRows.Shape, GroupRows> groupRowsByShape = new Interner<>();

    private final Interner<Rollup.Shape, Rollup> rollupsByShape = new Interner<>();

    /** Queries with equal projections share one, which then stays in the cache. */
    private final Interner<Projection, Projection> projections = new Interner<>();

    private final int[] everyRow = IntStream.range(0, GroupRows.CAPACITY).toArray();
    private final int[] passed = new int[GroupRows.CAPACITY];

    private final byte[] keyScratch = new byte[Long.BYTES];
    private final GroupBlock block = new GroupBlock();
    private ColumnVector[] columns = {};

    /** How many aggregates of the window in hand overflowed. */
    private long overflows;

    private boolean staysOpen;

    WindowWriter(Room room) {
        effort = room.work().effort;
        scratch = new GroupScratch(room::mostScratchBytes);
        evaluator = new StrictEvaluator(effort);
    }

    /** Closes a window within the query's limits. Returns what {@code close} does, or false if that was broken off. */
    boolean attempt(StandingQuery query, Results results, BooleanSupplier close) {
        return results.room.work().attempt(query, () -> staysOpen = close.getAsBoolean(), () -> tidy(query, results))
                && staysOpen;
    }

    Projection projectionOf(QueryPlan.Windowed plan, FoldShape shape) {
        Projection projection = new Projection(
                plan.keptValues().isEmpty() ? null : rollupsByShape.share(Rollup.Shape.of(plan, shape), Rollup::new),
                groupRowsByShape.share(GroupRows.Shape.of(plan, shape), GroupRows::new),
                plan);
        return projections.share(projection, Function.identity());
    }

    /** For each query that got it from {@link #projectionOf}, once that query has gone. */
    void forget(Projection projection) {
        projections.release(projection);
        groupRowsByShape.release(projection.groupRows.shape);
        if (projection.rollup != null) {
            rollupsByShape.release(projection.rollup.shape);
        }
    }

    /**
     * Gives the query's oldest open window. Returns whether it had any group, before HAVING.
     *
     * @param order of the groups by key, if the query {@link Projection#readsInOrder} and that is not their own
     */
    boolean write(StandingQuery query, WindowGroups kept, int @Nullable [] order, Results results) {
        Projection projection = Objects.requireNonNull(query.projection);
        Rollup rollup = projection.rollup;
        block.limit = projection.rowsInBlock(kept);
        hasLargeScratch |= projection.isLarge;
        WindowGroups window =
                rollup == null ? kept : rollup.of(kept, order, projection.groupRows.layout, query, block.limit);
        if (rollup != null) {
            results.addFaults(query, rollup.overflows);
        }
        boolean anyGroup;
        if (projection.selects()) {
            Standings passing = new Standings(projection.ranking, window.keys()::compareKeys, effort);
            anyGroup = select(query, projection, window, passing);
            results.addFaults(query, overflows);
            IntArrayList best = passing.best();
            writeRows(query, projection, window, best.elements(), best.size(), results);
        } else {
            anyGroup = writeRows(query, projection, window, rollup == null ? order : null, window.size(), results) > 0;
            results.addFaults(query, overflows);
        }
        results.addFaults(query, evaluator.takeFaults());
        overflows = 0;
        projection.groupRows.release(window.size());
        return anyGroup;
    }

    /** Follows an advance. What is kept until the next is in no account, so it must be small. */
    void release() {
        scratch.release();
        if (hasLargeScratch) {
            evaluator.reset();
            columns = new ColumnVector[0];
            hasLargeScratch = false;
        }
    }

    private void tidy(StandingQuery query, Results results) {
        Projection projection = Objects.requireNonNull(query.projection);
        projection.groupRows.release(GroupRows.CAPACITY);
        evaluator.reset();
        columns = new ColumnVector[0];
        overflows = 0;
        results.dropWindowInHand();
        results.alarms.tidy(query);
    }

    private boolean select(StandingQuery query, Projection projection, WindowGroups window, Standings passing) {
        GroupRows rows = projection.groupRows;
        Expr having = projection.having;
        boolean anyGroup = false;
        for (int next = 0; next < window.size(); ) {
            next = block.fill(window, null, next, window.size());
            overflows += rows.set(window, block.groups, block.count, query, projection.keysToSelect);
            anyGroup |= block.count > 0;
            if (having == null) {
                passing.add(rows.batch, block.groups, everyRow, block.count, evaluator);
            } else {
                int passedCount = evaluator.filter(having, rows.batch, everyRow, block.count, passed);
                passing.add(rows.batch, block.groups, passed, passedCount, evaluator);
            }
        }
        return anyGroup;
    }

    private int writeRows(
            StandingQuery query,
            Projection projection,
            WindowGroups window,
            int @Nullable [] order,
            int count,
            Results results) {
        int outputCount = projection.textKeys.length;
        columns = ObjectArrays.grow(columns, outputCount);
        int written = 0;
        for (int next = 0; next < count && !results.isOverflowing(); written += block.count) {
            next = block.fill(window, order, next, count);
            overflows += projection.groupRows.set(window, block.groups, block.count, query, projection.keysToWrite);
            for (int i = 0; i < outputCount; i++) {
                columns[i] = evaluator.evaluate(
                        projection.outputs.get(i), projection.groupRows.batch, everyRow, block.count);
            }
            writeBlock(window, projection.textKeys, results);
            evaluator.release();
        }
        results.endWindow(query, written);
        return written;
    }

    private void writeBlock(WindowGroups window, int[] textKeys, Results results) {
        ByteWriter out = results.rows();
        long overflowsAt = results.overflowsAt();
        for (int row = 0; row < block.count && out.size() <= overflowsAt; row++) {
            for (int i = 0; i < textKeys.length && out.size() <= overflowsAt; i++) {
                if (textKeys[i] < 0) {
                    ResultValues.write(columns[i], row, out);
                } else {
                    GroupKeys.copyText(window.keys().key(block.groups[row], keyScratch), textKeys[i], out);
                }
            }
        }
    }
}
