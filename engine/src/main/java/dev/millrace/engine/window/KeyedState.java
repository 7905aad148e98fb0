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
        if (!commons.writer.begin(query, all.size())) {
            return false;
        }
        int[] order = Objects.requireNonNull(query.projection).readsInOrder() ? all.sort() : null;
        long start = readsFrom(query);
        WindowGroups window = all.since(start, commons.scratch);
        boolean anyGroup = commons.writer.write(query, window, order);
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
