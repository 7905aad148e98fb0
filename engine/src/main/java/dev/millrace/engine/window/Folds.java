package dev.millrace.engine.window;

import dev.millrace.engine.FoldCost;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.sharing.Cutoff;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.Invariants;
import dev.millrace.sql.plan.Arrivals;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A shard's queries, the folds that they share, and when each query is next due. */
final class Folds {
    final Long2ObjectOpenHashMap<StandingQuery> queries = new Long2ObjectOpenHashMap<>();
    final Schedule schedule = new Schedule();
    final PaneCommons commons;

    private final Room room;
    private final Map<FoldIdentity, FoldState> byIdentity = new Object2ObjectLinkedOpenHashMap<>();
    private final Interner<WindowGrid, WindowGrid> grids = new Interner<>();
    private final Projections projections;

    Folds(Results results, ShardScratch scratch) {
        projections = new Projections(scratch.columns);
        room = results.room;
        commons = new PaneCommons(results, scratch);
    }

    Collection<FoldState> all() {
        return byIdentity.values();
    }

    /** A query with its fold, which it has yet to {@link #join}. */
    StandingQuery create(RegisteredQuery registered, QueryPlan plan) {
        FoldShape shape = FoldShape.of(plan);
        LongArrayList bounds = new LongArrayList();
        Projection projection = plan instanceof QueryPlan.Windowed windowed && !shape.packsRows()
                ? projections.share(windowed, shape, bounds)
                : null;
        FoldState fold = byIdentity.computeIfAbsent(new FoldIdentity(registered, plan, shape), identity -> {
            if (projection == null) {
                return shape.packsRows() ? new PatternState(identity) : new AlertState(identity);
            }
            GroupRows rows = projection.foldRows();
            Cutoff cutoff = Cutoff.of(registered, plan);
            return rows.keyCount() > 0
                    ? new KeyedState(identity, rows.layout, commons)
                    : new KeylessState(
                            identity, rows.layout, commons, cutoff == null || !cutoff.startsBetweenEndsInAZone());
        });
        WindowGrid grid = grids.share(WindowGrid.of(plan), Function.identity());
        boolean ignoresArrival = registered.isPlainWindow() && !Arrivals.matterTo(plan);
        return new StandingQuery(registered, grid, fold, projection, bounds.toLongArray(), ignoresArrival);
    }

    void join(StandingQuery query) {
        Invariants.check(queries.put(query.id, query) == null, "a query is added once");
        query.fold.queries.add(query);
        query.fold.queryCount++;
        query.fold.onQueriesChanged();
    }

    /** It is idle. */
    void remove(StandingQuery query) {
        queries.remove(query.id);
        grids.release(query.grid);
        if (query.projection != null) {
            projections.release(query.projection);
        }
        List<StandingQuery> sharers = query.fold.queries;
        sharers.remove(Collections.binarySearch(
                sharers,
                query,
                Comparator.<StandingQuery>comparingLong(sharer -> sharer.startsAt)
                        .thenComparingLong(sharer -> sharer.id)));
        query.fold.queryCount--;
        query.fold.onQueriesChanged();
        if (sharers.isEmpty()) {
            byIdentity.remove(query.fold.identity);
        }
    }

    /** Schedules the fold's idle queries that see rows of this time. Returns whether any query wants rows. */
    boolean wake(FoldState fold, long time) {
        for (int i = 0; fold.scheduledCount < fold.queryCount && i < fold.queryCount; i++) {
            StandingQuery query = fold.queries.get(i);
            if (!query.isScheduled() && !query.stopped && query.startsAt <= time) {
                schedule.add(query, query.grid.firstEndAfter(time));
                fold.scheduledCount++;
            }
        }
        return fold.scheduledCount > 0;
    }

    void unschedule(StandingQuery query) {
        if (query.isScheduled()) {
            schedule.remove(query);
            query.fold.onQueryIdle();
            if (--query.fold.scheduledCount == 0) {
                query.fold.clear();
            }
            query.fold.recount(room);
        }
        if (query.stopped) {
            query.fold.onQueriesChanged();
        }
    }

    List<FoldCost> costs(long leastWork, long leastStateBytes) {
        return all().stream()
                .filter(fold ->
                        (fold.allWork() >= leastWork || fold.allStateBytes() >= leastStateBytes) && fold.hasCost())
                .map(FoldState::cost)
                .filter(cost -> cost.queryIds().length > 0)
                .toList();
    }

    void restartCosts() {
        all().forEach(FoldState::restartCost);
    }
}
