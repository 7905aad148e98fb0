package dev.millrace.engine.window;

import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.group.BodyMerger;
import dev.millrace.engine.group.GroupScratch;
import dev.millrace.engine.group.Groups;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a window's groups into result rows, a block at a time. One serves a whole shard. */
final class WindowWriter {
    final GroupScratch scratch = new GroupScratch();
    final BodyMerger merger = new BodyMerger();
    final Tallies tallies = new Tallies();

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final Evaluator evaluator = new Evaluator();
    private final Map<GroupRows.Shape, GroupRows> groupRowsByShape = new HashMap<>();

    private final Map<Rollup.Shape, Rollup> rollupsByShape = new HashMap<>();

    /** Queries with equal projections share one, which then stays in the cache. */
    private final Interner<Projection> projections = new Interner<>();

    private final int[] everyRow = IntStream.range(0, GroupRows.CAPACITY).toArray();
    private final int[] passed = new int[GroupRows.CAPACITY];

    /** The block in hand: each row's group, and how many aggregates overflowed. */
    private final int[] rowGroups = new int[GroupRows.CAPACITY];

    private int rowCount;
    private long overflows;

    Projection projectionOf(QueryPlan.Windowed plan, FoldShape shape) {
        Projection projection = new Projection(
                plan.keptValues().isEmpty()
                        ? null
                        : rollupsByShape.computeIfAbsent(Rollup.Shape.of(plan, shape), Rollup::new),
                groupRowsByShape.computeIfAbsent(GroupRows.Shape.of(plan, shape), GroupRows::new),
                plan.having().equals(Literals.TRUE) ? null : plan.having(),
                plan.ranking(),
                plan.outputs());
        return projections.share(projection);
    }

    /** Gives the query's oldest open window. Returns whether it had any group, before HAVING. */
    boolean write(StandingQuery query, Groups kept, Results results) {
        Projection projection = Objects.requireNonNull(query.projection);
        Rollup rollup = projection.rollup();
        Groups groups = rollup == null ? kept : rollup.of(kept, projection.groupRows().layout, query, scratch);
        boolean anyGroup;
        if (projection.having() == null && projection.ranking() == null) {
            groups.sort();
            anyGroup = writeRows(query, projection, groups, null, results) > 0;
            results.addFaults(query, overflows);
        } else {
            Standings passing = new Standings(projection.ranking());
            anyGroup = select(query, projection, groups, passing);
            results.addFaults(query, overflows);
            writeRows(query, projection, groups, passing.best(groups::compareKeys), results);
        }
        results.addFaults(query, evaluator.takeFaults());
        overflows = 0;
        return anyGroup;
    }

    private boolean select(StandingQuery query, Projection projection, Groups groups, Standings passing) {
        GroupRows rows = projection.groupRows();
        Expr having = projection.having();
        boolean anyGroup = false;
        for (int next = 0; next < groups.size(); ) {
            next = fill(rows, query, groups, null, next);
            anyGroup |= rowCount > 0;
            if (having == null) {
                passing.add(rows.batch, rowGroups, everyRow, rowCount, evaluator);
            } else {
                int passedCount = evaluator.filter(having, rows.batch, everyRow, rowCount, passed);
                passing.add(rows.batch, rowGroups, passed, passedCount, evaluator);
            }
        }
        return anyGroup;
    }

    private int writeRows(
            StandingQuery query, Projection projection, Groups groups, @Nullable IntArrayList chosen, Results results) {
        List<Expr> outputs = projection.outputs();
        ColumnVector[] columns = new ColumnVector[outputs.size()];
        ByteWriter out = results.rows();
        int written = 0;
        for (int next = 0; next < countOf(groups, chosen) && !results.isOverflowing(); written += rowCount) {
            next = fill(projection.groupRows(), query, groups, chosen, next);
            for (int i = 0; i < columns.length; i++) {
                columns[i] = evaluator.evaluate(outputs.get(i), projection.groupRows().batch, everyRow, rowCount);
            }
            for (int row = 0; row < rowCount && !results.isOverflowing(); row++) {
                for (ColumnVector column : columns) {
                    ResultValues.write(column, row, out);
                }
            }
            evaluator.release();
        }
        results.endWindow(query, written);
        return written;
    }

    /** Fills a block with the next of the chosen groups, or of all, that have rows. Returns where to go on from. */
    private int fill(GroupRows rows, StandingQuery query, Groups groups, @Nullable IntArrayList chosen, int from) {
        rowCount = 0;
        long seesFrom = query.seesFrom();
        int next = from;
        for (; next < countOf(groups, chosen) && rowCount < GroupRows.CAPACITY; next++) {
            int group = chosen == null ? next : chosen.getInt(next);
            if (groups.hasRowsSince(group, seesFrom)) {
                rowGroups[rowCount++] = group;
            }
        }
        overflows += rows.set(groups, rowGroups, rowCount, query, scratch);
        return next;
    }

    private static int countOf(Groups groups, @Nullable IntArrayList chosen) {
        return chosen == null ? groups.size() : chosen.size();
    }
}
