package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.Grids;
import dev.millrace.engine.group.Sliding;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of a windowed fold, with a pane wherever one of the fold's queries starts a window. */
abstract class PaneState extends FoldState implements Sliding {
    final CellLayout layout;
    final PaneCommons commons;

    /** Those of the queries that still give windows, or null if they have changed since anyone asked. */
    private @Nullable Grids grids;

    /** It has no row from before this. */
    long firstRowTime = Long.MAX_VALUE;

    /** No query can pass a limit before this many more panes are made, since each adds at most one to any count. */
    private int headroom;

    PaneState(FoldIdentity identity, CellLayout layout, PaneCommons commons) {
        super(identity);
        this.layout = layout;
        this.commons = commons;
        headroom = commons.fullHeadroom;
    }

    /** Merges a body from just after its layout. Returns how many of its groups had no rows in that pane. */
    abstract int mergeGroups(ByteReader body, long time, StandingQuery named);

    abstract SlidingGroups.Counts countSince(long time, long start, long slideMs);

    abstract void readPanes(Bytes state, KeyRange keys);

    @Override
    final boolean merge(Bytes body, long time, StandingQuery named) {
        firstRowTime = Math.min(firstRowTime, time);
        headroom -= mergeGroups(PartialEntry.afterLayout(body, layout), time, named);
        return headroom < 0;
    }

    @Override
    final void endEpoch(Results results, boolean hasFixedLimits) {
        headroom = hasFixedLimits ? commons.fullHeadroom : Integer.MAX_VALUE;
        for (StandingQuery query : queries) {
            if (hasFixedLimits && query.isScheduled() && query.nextEnd <= query.endsAt) {
                enforceLimits(query, results);
            }
        }
    }

    @Override
    final void read(Bytes state, KeyRange keys) {
        firstRowTime = Long.MIN_VALUE;
        readPanes(state, keys);
        headroom = 0;
    }

    @Override
    void onQueriesChanged() {
        if (grids != null) {
            commons.grids.release(grids.all());
            grids = null;
        }
    }

    @Override
    public final Grids grids() {
        if (grids == null) {
            Set<WindowGrid> all = new HashSet<>();
            for (StandingQuery query : queries) {
                if (!query.stopped) {
                    all.add(query.grid);
                }
            }
            grids = commons.grids.share(Set.copyOf(all), Grids::new);
        }
        return grids;
    }

    @Override
    public final long queryStartBy(long time) {
        long latest = Long.MIN_VALUE;
        for (StandingQuery query : queries) {
            if (query.startsAt <= time && query.isScheduled() && readsFrom(query) > query.nextStart()) {
                latest = Math.max(latest, query.startsAt);
            }
        }
        return latest;
    }

    @Override
    public final long seed() {
        return identity.example().id();
    }

    /** Where the query's oldest open window starts among the panes. Its own start matters only if there are rows from before it. */
    final long readsFrom(StandingQuery query) {
        return firstRowTime < query.startsAt ? query.seesFrom() : query.nextStart();
    }

    /** The rows that the query sees must not join those from before this. */
    final long cutFor(StandingQuery query) {
        return firstRowTime < query.startsAt ? query.startsAt : Long.MIN_VALUE;
    }

    private void enforceLimits(StandingQuery query, Results results) {
        WindowLimits limits = results.limits;
        SlidingGroups.Counts counts = countSince(readsFrom(query), query.nextStart(), query.grid.slideMs());
        if (counts.groups() > limits.groups()) {
            results.stop(query, query.nextEnd, limits.tooManyGroups());
        } else if (counts.groupSlides() > limits.groupSlides()) {
            results.stop(query, query.nextEnd, limits.tooManyGroupSlides());
        } else {
            headroom = (int) Math.min(
                    headroom, Math.min(limits.groups() - counts.groups(), limits.groupSlides() - counts.groupSlides()));
        }
    }
}
