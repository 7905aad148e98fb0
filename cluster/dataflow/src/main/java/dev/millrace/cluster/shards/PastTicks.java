package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import dev.millrace.engine.time.Gap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Makes the ticks from before a backfill's queries were created read as they would have if those had been created at their starts. */
final class PastTicks {
    private final ClusterView view;
    private final Backfill backfill;
    private final Lane lane;
    private final Windows windows;
    private final long firstStart;
    /** The queries that have yet to start, in order of their starts. */
    private final Deque<QueryInfo> waiting = new ArrayDeque<>();

    PastTicks(ShardId shard, Backfill backfill, long from, ClusterView view, Windows windows) {
        this.view = view;
        this.backfill = backfill;
        this.windows = windows;
        lane = shard.lane();
        List<QueryInfo> queries = view.shardMap().queriesByStartOf(shard);
        firstStart = queries.isEmpty() ? 0 : startOf(queries.get(0));
        queries.stream().filter(query -> startOf(query) > from).forEach(waiting::add);
        if (from == Checkpoint.beginning(shard, view).time() && backfill.watermark() > 0 && !lane.hasWindows()) {
            windows.moveWatermark(new Change.WatermarkMoved(backfill.streamId(), from, backfill.watermark()));
        }
    }

    /** Its queries' tables are those that had their names then. */
    long createdByTick() {
        return backfill.createdByTick();
    }

    TickBatch asLogged(TickBatch batch, Tick tick) {
        return tick.index() <= backfill.createdByTick() && batch.streamId() == backfill.streamId()
                ? batch.alsoFor(lane)
                : batch;
    }

    /** A query that starts where the log has lost its end is told of the rest of that loss. */
    Gap fromFirstStart(Gap missingLog) {
        return missingLog.from() < firstStart && firstStart < missingLog.to()
                ? new Gap(firstStart, missingLog.to())
                : missingLog;
    }

    void startThrough(long time, Consumer<QueryInfo> start) {
        while (!waiting.isEmpty() && startOf(waiting.element()) <= time) {
            start.accept(waiting.remove());
        }
    }

    /** The first windows begin before their queries do, and are marked for what happened in that part too. */
    void markEarlierStalls(Tick tick, List<Change> changes, boolean isBeforeEdge) {
        if (tick.index() == backfill.firstTick()) {
            view.shortfalls().delays().getOrDefault(backfill.streamId(), List.of()).stream()
                    .filter(span -> span.from() < Math.min(tick.time(), firstStart))
                    .reduce((earlier, later) -> later)
                    .map(span -> new Gap(span.from(), Math.min(span.to(), Math.min(tick.time(), firstStart))))
                    .ifPresent(span -> windows.markDelay(new Change.RowsDelayed(backfill.streamId(), span)));
        }
        for (Change change : isBeforeEdge ? changes : List.<Change>of()) {
            if (change instanceof Change.TimeSkipped skipped) {
                windows.gap(skipped.gap());
            } else if (change instanceof Change.TimeBent bent) {
                windows.markWindows(bent.span());
            } else if (change instanceof Change.RowsDelayed delayed) {
                windows.markDelay(delayed);
            }
        }
    }

    private static long startOf(QueryInfo query) {
        return query.registration().startsAt();
    }
}
