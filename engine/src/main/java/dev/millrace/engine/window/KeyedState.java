package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.Grids;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.group.SavedGroups;
import dev.millrace.engine.group.Sections;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A windowed fold that has keys, and so groups of its own. */
final class KeyedState extends PaneState {
    /** A saved state that has {@link KeptValues} begins with it, and no {@link SavedGroups} do. */
    private static final long WITH_VALUES = Integer.MAX_VALUE + 1L;

    /** By all the fold's keys. */
    private @Nullable SlidingGroups groups;

    private @Nullable KeptValues values;
    private boolean areValuesReviewed;
    private boolean isWorthPreparing;

    KeyedState(FoldIdentity identity, CellLayout layout, PaneCommons commons) {
        super(identity, layout, commons);
    }

    @Override
    int mergeGroups(ByteReader body, long time, StandingQuery named) {
        KeptValues kept = values();
        ByteReader rest = body;
        if (kept != null) {
            Bytes bytes = body.getRaw(body.remaining());
            if (!kept.merge(bytes, time, cutFor(named), groups)) {
                groups = null;
                return 0;
            }
            rest = new ByteReader(bytes);
        }
        SlidingGroups all = groups();
        all.moveTo(grids().at(time), cutFor(named), commons.scratch);
        return commons.merger.merge(rest, all);
    }

    @Override
    void onQueriesChanged() {
        super.onQueriesChanged();
        areValuesReviewed = false;
    }

    @Override
    SlidingGroups.Counts countSince(long time, long start, long slideMs) {
        return groups().countSince(time, start, slideMs);
    }

    @Override
    long retainedBytes() {
        return (groups == null ? 0 : groups.retainedBytes()) + (values == null ? 0 : values.retainedBytes());
    }

    @Override
    void sampleKeys(KeyBounds into) {
        allGroups().forEach(into::add);
        queries.stream()
                .filter(query -> !query.shed)
                .forEach(query -> into.keepTo(
                        Objects.requireNonNull(query.projection).groupRows.keyCount()));
    }

    /** Does now what it can of closing the windows with this end. No row before {@code now} is still to come. */
    void prepare(long now, long end, Results results) {
        results.room.takeInHand(queries.get(0).id);
        allGroups().forEach(all -> all.passTo(grids().at(now), commons.scratch));
        for (StandingQuery query : queries) {
            if (query.nextEnd == end) {
                SlidingGroups all = groupsFor(query);
                all.tidy(end, !results.hasFixedLimits(end), commons.scratch);
                all.prepareSince(readsFrom(query), commons.scratch);
            }
        }
        results.room.putDown();
        recount(results.room);
    }

    /** A window with no rows makes the query idle. */
    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        SlidingGroups all = groupsFor(query);
        all.beginClosing(query.nextEnd, !results.hasFixedLimits(query.nextEnd), commons.scratch);
        if (query.isRehearsing()) {
            return true;
        }
        Projection projection = Objects.requireNonNull(query.projection);
        Rollup rollup = projection.rollup;
        long start = readsFrom(query);
        KeptValues kept = rollup == null ? null : Objects.requireNonNull(values);
        Rollup.Rolled known = kept == null ? null : kept.findRolled(query, all, start);
        if (rollup != null && known != null) {
            return commons.writer.begin(query, known.coarse().size())
                    && commons.writer.write(query, rollup.of(known, projection.groupRows.layout));
        } else if (!(rollup == null
                ? commons.writer.begin(query, all, start)
                : commons.writer.begin(query, all.weight()))) {
            return false;
        }
        int[] order = projection.readsInOrder() ? all.sort() : null;
        WindowGroups window = all.since(start, commons.scratch);
        boolean anyGroup = kept == null
                ? commons.writer.write(query, window, order)
                : commons.writer.write(query, kept.rollUp(query, all, start, window, order));
        Grids.Edges edges = grids().at(query.nextEnd);
        if (start <= edges.closingFrom()) {
            all.keepOnly(window, commons.scratch);
            if (values != null) {
                tidyOthers(all, start, query.nextEnd);
            }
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
        values = null;
        areValuesReviewed = false;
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
        SlidingGroups fine = groups;
        if (values == null || values.all().isEmpty()) {
            SavedGroups.write(groups(), out, commons.scratch);
            return;
        }
        Sections.write(out.putUnsigned(WITH_VALUES), section -> {
            if (fine != null) {
                SavedGroups.write(fine, section, commons.scratch);
            }
        });
        values.write(out);
    }

    @Override
    void readPanes(Bytes state, KeyRange keys) {
        ByteReader in = new ByteReader(state);
        boolean hasValues = in.remaining() > 0 && in.getUnsigned() == WITH_VALUES;
        Bytes fine = hasValues ? in.getBytes() : state;
        if (fine.length() > 0) {
            SavedGroups.read(fine, keys, groups(), commons.scratch);
        }
        KeptValues kept = hasValues ? values() : null;
        if (kept != null) {
            kept.read(in, keys);
        }
    }

    /** No query that reads them may have the fold's longest window, which has just closed. */
    private void tidyOthers(SlidingGroups read, long start, long end) {
        for (SlidingGroups other : allGroups()) {
            if (!other.equals(read)) {
                other.beginClosing(end, true, commons.scratch);
                other.keepOnly(other.since(start, commons.scratch), commons.scratch);
            }
        }
    }

    private List<SlidingGroups> allGroups() {
        List<SlidingGroups> all = new ArrayList<>(values == null ? List.of() : values.all());
        if (groups != null) {
            all.add(groups);
        }
        return all;
    }

    private SlidingGroups groupsFor(StandingQuery query) {
        KeptValues kept = values();
        SlidingGroups own = kept == null ? null : kept.groupsFor(query, readsFrom(query));
        return own == null ? groups() : own;
    }

    private @Nullable KeptValues values() {
        if (!areValuesReviewed) {
            values = KeptValues.review(this, values);
            areValuesReviewed = true;
        }
        return values;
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
