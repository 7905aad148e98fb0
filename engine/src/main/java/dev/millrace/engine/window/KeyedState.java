package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.Grids;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.group.SavedGroups;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A windowed fold that has keys, and so groups of its own. */
final class KeyedState extends PaneState {
    /** One of a fold's windows. */
    record Span(KeyedState fold, long start, long end) {}

    private @Nullable SlidingGroups groups;
    private boolean isWorthPreparing;

    KeyedState(FoldIdentity identity, CellLayout layout, PaneCommons commons) {
        super(identity, layout, commons);
    }

    @Override
    int mergeGroups(ByteReader body, long time, StandingQuery named) {
        SlidingGroups all = groups();
        all.moveTo(grids().at(time), cutFor(named), commons.scratch);
        return commons.merger.merge(body, all);
    }

    @Override
    SlidingGroups.Counts countSince(long time, long start, long slideMs) {
        return groups().countSince(time, start, slideMs);
    }

    @Override
    long retainedBytes() {
        return groups == null ? 0 : groups.retainedBytes();
    }

    @Override
    void sampleKeys(KeyBounds into) {
        if (groups != null) {
            into.add(groups);
        }
        queries.stream()
                .filter(query -> !query.shed)
                .forEach(query -> into.keepTo(
                        Objects.requireNonNull(query.projection).groupRows.keyCount()));
    }

    /** Does now what it can of closing the windows with this end. No row before {@code now} is still to come. */
    void prepare(long now, long end, Results results) {
        results.room.takeInHand(queries.get(0).id);
        groups().passTo(grids().at(now), commons.scratch);
        for (StandingQuery query : queries) {
            if (query.nextEnd == end) {
                groups().tidy(end, !results.hasFixedLimits(end), commons.scratch);
                groups().prepareSince(readsFrom(query), commons.scratch);
            }
        }
        results.room.putDown();
        recount(results.room);
    }

    /** A window with no rows makes the query idle. */
    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        SlidingGroups all = groups();
        all.tidy(query.nextEnd, !results.hasFixedLimits(query.nextEnd), commons.scratch);
        if (query.isRehearsing()) {
            return true;
        }
        Projection projection = Objects.requireNonNull(query.projection);
        Rollup rollup = projection.rollup;
        long start = readsFrom(query);
        Rollup.Rolled known =
                rollup == null || scheduledCount == 1 ? null : commons.rolled.get(new Span(this, start, query.nextEnd));
        if (rollup != null && known != null) {
            return commons.writer.begin(query, known.coarse().size())
                    && commons.writer.write(query, rollup.of(known, projection.groupRows.layout));
        } else if (!commons.writer.begin(query, all, start)) {
            return false;
        }
        int[] order = projection.readsInOrder() ? all.sort() : null;
        WindowGroups window = all.since(start, commons.scratch);
        boolean anyGroup = rollup == null
                ? commons.writer.write(query, window, order)
                : commons.writer.write(query, rollUp(rollup, query, window, order));
        Grids.Edges edges = grids().at(query.nextEnd);
        if (start <= edges.closingFrom()) {
            all.keepOnly(window, commons.scratch);
        }
        setWorthPreparing(all.isWorthPreparing());
        if (!isWorthPreparing && scheduledCount == 1) {
            // The panes are in the cache now, and will not be when the next rows come.
            all.passTo(edges, commons.scratch);
        }
        return anyGroup;
    }

    /** The fold's other queries are spared the work. */
    private Rollup.Rolled rollUp(Rollup rollup, StandingQuery query, WindowGroups window, int @Nullable [] order) {
        Projection projection = Objects.requireNonNull(query.projection);
        Rollup.Rolled rolled =
                rollup.of(window, order, projection.groupRows.layout, query, projection.rowsInBlock(window));
        if (scheduledCount > 1) {
            if (!commons.rolled.isEmpty() && commons.rolled.keySet().iterator().next().end != query.nextEnd) {
                commons.rolled.clear();
            }
            commons.rolled.put(new Span(this, readsFrom(query), query.nextEnd), rolled);
        }
        return rolled;
    }

    @Override
    void clear() {
        groups = null;
        firstRowTime = Long.MAX_VALUE;
        setWorthPreparing(false);
    }

    @Override
    long warmForMerge(int step) {
        return groups == null ? 0 : groups.warmForMerge(step);
    }

    @Override
    long warmForClose(int step) {
        return groups == null ? 0 : groups.warmForClose(step);
    }

    @Override
    void write(ByteWriter out) {
        SavedGroups.write(groups(), out, commons.scratch);
    }

    @Override
    void readPanes(Bytes state, KeyRange keys) {
        SavedGroups.read(state, keys, groups(), commons.scratch);
    }

    private void setWorthPreparing(boolean isWorthIt) {
        if (isWorthIt && !isWorthPreparing) {
            commons.worthPreparing.add(this);
        } else if (!isWorthIt && isWorthPreparing) {
            commons.worthPreparing.remove(this);
        }
        isWorthPreparing = isWorthIt;
    }

    private SlidingGroups groups() {
        if (groups == null) {
            groups = new SlidingGroups(layout, this);
        }
        return groups;
    }
}
