package dev.millrace.engine.window;

import dev.millrace.engine.expression.BrokenOff;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.StrictEvaluator;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.group.GroupRecords;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a window's groups into result rows, a block at a time and within its query's limits. One serves a whole shard. */
final class WindowWriter {
    private static final long WINDOW_WORK = 1500;
    private static final long GROUP_WORK = 20;

    private final Results results;
    private final QueryWork work;
    private final Effort effort;
    private final StrictEvaluator evaluator;
    private boolean hasLargeScratch;

    private final int[] everyRow;
    private final int[] passed;
    private final GroupBlock block;
    private final Shortlists shortlists;

    /** How many aggregates of the window in hand overflowed. */
    private long overflows;

    WindowWriter(Results results, ShardScratch scratch) {
        everyRow = scratch.everyRow;
        passed = scratch.passed;
        block = scratch.block;
        this.results = results;
        shortlists = new Shortlists(results.room);
        work = results.room.work();
        effort = work.effort;
        evaluator = new StrictEvaluator(effort);
    }

    /** As the other, for groups that the query may not have to read all of. Its rows are those from a time on. */
    boolean begin(StandingQuery query, GroupRecords groups, long readsFrom) {
        return !query.brokenOff && begin(query, shortlists.begin(query, groups, readsFrom));
    }

    /** Charges the query for a window of so many groups. Unless that breaks it off, it returns true, and {@link #write} must follow. */
    boolean begin(StandingQuery query, int groups) {
        if (query.brokenOff) {
            return false;
        }
        work.begin(query);
        long reading = WINDOW_WORK + GROUP_WORK * groups;
        query.fold.work += groups;
        // The fold's cost has this already, as the groups that were read.
        query.fold.effort -= reading;
        try {
            effort.spend(reading);
        } catch (BrokenOff spent) {
            breakOff(query);
            return false;
        }
        results.room.addGroupsRead(query.id, groups);
        return true;
    }

    /**
     * Gives the query's oldest open window. Returns whether it had any group before HAVING, and was not broken off.
     *
     * @param order of the groups by key, if the query {@link Projection#readsInOrder} and that is not their own
     */
    boolean write(StandingQuery query, WindowGroups kept, int @Nullable [] order) {
        return write(query, kept, order, 0);
    }

    /** The same for a query that has a {@link Rollup}. */
    boolean write(StandingQuery query, Rollup.Rolled rolled) {
        return write(query, rolled.coarse(), rolled.order(), rolled.overflows());
    }

    private boolean write(StandingQuery query, WindowGroups window, int @Nullable [] order, long faults) {
        try {
            boolean anyGroup = writeWindow(query, window, order, faults);
            shortlists.finish();
            work.end(query);
            return anyGroup;
        } catch (BrokenOff spent) {
            breakOff(query);
            return false;
        }
    }

    void release() {
        shortlists.release();
        if (hasLargeScratch) {
            evaluator.reset();
            hasLargeScratch = false;
        }
    }

    private boolean writeWindow(StandingQuery query, WindowGroups window, int @Nullable [] order, long earlierFaults) {
        Projection projection = Objects.requireNonNull(query.projection);
        block.limit = projection.rowsInBlock(window);
        hasLargeScratch |= projection.isLarge;
        long faults = earlierFaults;
        overflows = 0;
        boolean anyGroup;
        if (projection.selects()) {
            Standings passing = new Standings(projection.ranking, window.keys(), effort);
            anyGroup = select(query, projection, window, passing);
            faults += overflows;
            int count = passing.choose();
            writeRows(query, projection, window, passing.groups(), count);
        } else {
            anyGroup = writeRows(query, projection, window, order, window.size()) > 0;
            faults += overflows;
        }
        results.addFaults(query, faults + evaluator.takeFaults());
        projection.groupRows.release(window.size());
        return anyGroup;
    }

    private void breakOff(StandingQuery query) {
        query.brokenOff = true;
        shortlists.finish();
        Objects.requireNonNull(query.projection).groupRows.release(GroupRows.CAPACITY);
        evaluator.reset();
        results.dropWindowInHand();
        results.alarms.tidy(query);
        work.end(query);
    }

    private boolean select(StandingQuery query, Projection projection, WindowGroups window, Standings passing) {
        GroupRows rows = projection.groupRows;
        Expr having = projection.having;
        boolean anyGroup = false;
        Shortlists.Shortlist few = shortlists.shortlist();
        Shortlists.Order order = shortlists.wanted();
        for (int next = 0, count = few == null ? window.size() : few.groups().length; next < count; ) {
            next = block.fill(window, few == null ? null : few.groups(), next, count);
            overflows += rows.set(window, block, query, projection.keysToSelect);
            if (order != null) {
                order.add(
                        rows.batch.column(
                                Objects.requireNonNull(projection.lead).column().index()),
                        block);
            }
            anyGroup |= block.count > 0;
            if (having == null) {
                passing.add(rows.batch, block.groups, everyRow, block.count, evaluator);
            } else {
                projection.setBounds(query.bounds, block.count);
                int passedCount = evaluator.filter(having, rows.batch, everyRow, block.count, passed);
                passing.add(rows.batch, block.groups, passed, passedCount, evaluator);
            }
        }
        if (order != null) {
            order.sort(overflows, anyGroup);
        }
        overflows = few == null ? overflows : few.overflows();
        return few == null ? anyGroup : few.hasAnyGroup();
    }

    private int writeRows(
            StandingQuery query, Projection projection, WindowGroups window, int @Nullable [] order, int count) {
        int written = 0;
        for (int next = 0; next < count && !results.isOverflowing(); written += block.count) {
            next = block.fill(window, order, next, count);
            overflows += projection.groupRows.set(window, block, query, projection.keysToWrite);
            if (projection.plainColumns != null) {
                writeBlock(window, projection.plainColumns, projection.textKeys);
            } else {
                ColumnVector[] columns = new ColumnVector[projection.outputs.length];
                for (int i = 0; i < columns.length; i++) {
                    columns[i] = evaluator.evaluate(
                            projection.outputs[i], projection.groupRows.batch, everyRow, block.count);
                }
                writeBlock(window, columns, projection.textKeys);
                evaluator.release();
            }
        }
        results.endWindow(query, written);
        return written;
    }

    private void writeBlock(WindowGroups window, ColumnVector[] columns, int[] textKeys) {
        ByteWriter out = results.rows();
        long overflowsAt = results.overflowsAt();
        for (int row = 0; row < block.count && out.size() <= overflowsAt; row++) {
            for (int i = 0; i < textKeys.length && out.size() <= overflowsAt; i++) {
                if (textKeys[i] < 0) {
                    ResultValues.write(columns[i], row, out);
                } else {
                    GroupKeys.copyText(window.keys().key(block.groups[row], block.keyScratch), textKeys[i], out);
                }
            }
        }
    }
}
