package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One copy of the mega graph, with the queue that alone may touch it, and the partials that it is adding to. */
final class Folder {
    /** A partial in the making. The loop keeps its coverage, and the queue's tasks its content. */
    static final class OpenPartial {
        final Lane lane;
        final long epochEnd;
        final LongArrayList covered = new LongArrayList();
        final LongArrayList lost = new LongArrayList();
        private MegaGraph.@Nullable Fold fold;

        OpenPartial(Lane lane, long epochEnd) {
            this.lane = lane;
            this.epochEnd = epochEnd;
        }

        private MegaGraph.Fold in(MegaGraph graph) {
            if (fold == null) {
                fold = graph.open(lane, epochEnd);
            }
            return fold;
        }

        private LanePartial finish(MegaGraph graph, boolean spare, long mapChangedAt) {
            List<Bytes> pieces = in(graph).finish();
            return new LanePartial(
                    lane,
                    epochEnd,
                    covered.toLongArray(),
                    lost.toLongArray(),
                    spare,
                    mapChangedAt,
                    IntStream.range(0, pieces.size())
                            .mapToObj(at -> new LanePartial.Piece(at, pieces.get(at)))
                            .toList());
        }
    }

    private record Step(LoggedRows rows, Tables tables, List<OpenPartial> into) {}

    private final WorkQueue queue;
    private final Remit remit;
    private final ClusterView view;
    private final MegaGraph graph = Engine.newGraph(ClusterView.PARTITIONS);
    private final List<OpenPartial> open = new ArrayList<>();
    /** A lone folder is not timed, which spares a small node the classes that do it. */
    private final LongSupplier cpuNanos;

    /** Added to by the queue's tasks, and taken on the loop. */
    private final AtomicLong spentCpuNanos = new AtomicLong();

    private long lastEndedNanos = Long.MIN_VALUE;

    Folder(Remit remit, ClusterView view, Clock clock) {
        cpuNanos = remit.folders() > 1 ? clock::threadCpuNanos : () -> 0;
        this.remit = remit;
        this.view = view;
        queue = remit.newQueue().get();
        List<QueryInfo> queries =
                view.catalog().queries().stream().filter(remit::includes).toList();
        Map<Long, Long> ends = new LinkedHashMap<>();
        for (QueryInfo query : queries) {
            long until = view.catalog().worksUntil(query);
            if (until != QueryInfo.NOT_DROPPED) {
                ends.put(query.id(), until);
            }
        }
        long rulesChangedAt = view.rulesChangedAt();
        queue.run(
                () -> {
                    graph.changeRulesAt(rulesChangedAt);
                    queries.forEach(query -> graph.add(query.registration()));
                    ends.forEach(graph::end);
                },
                () -> {});
    }

    int taskCount() {
        return queue.size();
    }

    /** Notes that a job has ended, and says how long it took, apart from its wait for the job before. */
    long busyNanos(long handedOverNanos, long endedNanos) {
        long beganNanos = Math.max(handedOverNanos, lastEndedNanos);
        lastEndedNanos = endedNanos;
        return endedNanos - beganNanos;
    }

    /** The CPU time spent on folding since the last call. */
    long takeCpuNanos() {
        return spentCpuNanos.getAndSet(0);
    }

    void apply(List<Change> changes) {
        queue.post(() -> {
            for (Change change : changes) {
                if (change instanceof Change.QueryCreated created && remit.includes(created.query())) {
                    graph.add(created.query().registration());
                } else if (change instanceof Change.QueryDropped dropped) {
                    graph.end(dropped.queryId(), dropped.endsAt());
                } else if (change instanceof Change.RulesChanged changed) {
                    graph.changeRulesAt(changed.time());
                } else if (change instanceof Change.QueryStopped stopped) {
                    graph.end(stopped.queryId(), stopped.time());
                } else if (change instanceof Change.Cut cut) {
                    graph.forgetEndedBy(cut.time());
                }
            }
        });
    }

    /** Adds the batches to the open partials, then finishes those whose epochs end by {@code closedThrough}. */
    void fold(List<LoadedBatch> batches, Catalog catalog, long closedThrough, Consumer<List<LanePartial>> then) {
        List<Step> steps = plan(batches, catalog, remit.laneMask(), open);
        List<OpenPartial> closing = open.stream()
                .filter(partial -> partial.epochEnd <= closedThrough)
                .toList();
        open.removeAll(closing);
        run(steps, closing, false, then);
    }

    boolean hasPartialsEndingBy(long time) {
        return open.stream().anyMatch(partial -> partial.epochEnd <= time);
    }

    /** Folds the batches into spare partials of their own. */
    void foldAlone(List<LoadedBatch> batches, Catalog catalog, int laneMask, Consumer<List<LanePartial>> then) {
        List<OpenPartial> partials = new ArrayList<>();
        run(plan(batches, catalog, laneMask, partials), partials, true, then);
    }

    /** The partials are of one lane and epoch, and do not overlap. */
    void combine(List<LanePartial> partials, Consumer<LanePartial> then) {
        LanePartial first = partials.get(0);
        queue.submit(
                () -> {
                    List<LanePartial.Piece> pieces = new ArrayList<>();
                    for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
                        pieces.add(new LanePartial.Piece(partition, combine(partials, partition)));
                    }
                    return new LanePartial(
                            first.lane(),
                            first.epochEnd(),
                            keysIn(partials, LanePartial::covered),
                            keysIn(partials, LanePartial::lost),
                            false,
                            partials.stream()
                                    .mapToLong(LanePartial::mapChangedAt)
                                    .max()
                                    .orElse(0),
                            pieces);
                },
                then);
    }

    private static long[] keysIn(List<LanePartial> partials, Function<LanePartial, long[]> keys) {
        return partials.stream().map(keys).flatMapToLong(Arrays::stream).toArray();
    }

    private Bytes combine(List<LanePartial> partials, int partition) {
        List<Bytes> pieces = partials.stream()
                .map(partial -> partial.pieceOf(partition))
                .filter(piece -> piece.length() > 0)
                .toList();
        return pieces.isEmpty()
                ? Bytes.EMPTY
                : pieces.size() == 1
                        ? pieces.get(0)
                        : graph.combine(partials.get(0).lane(), pieces);
    }

    private List<Step> plan(List<LoadedBatch> batches, Catalog catalog, int laneMask, List<OpenPartial> partials) {
        List<Step> steps = new ArrayList<>(batches.size());
        for (LoadedBatch batch : batches) {
            List<OpenPartial> into = new ArrayList<>(2);
            for (Lane lane : Lane.values()) {
                if (batch.ref().batch().concerns(lane) && (laneMask & TickBatch.bitOf(lane)) != 0) {
                    OpenPartial partial =
                            partialFor(lane, lane.epochEnd(batch.ref().acceptedAt()), partials);
                    partial.covered.add(batch.ref().key());
                    into.add(partial);
                }
            }
            if (batch.isWrittenOff()) {
                into.forEach(partial -> partial.lost.add(batch.ref().key()));
            } else {
                steps.add(new Step(
                        batch.toLoggedRows(catalog),
                        Objects.requireNonNull(remit.tables().joinedTo(batch.ref())),
                        into));
            }
        }
        return steps;
    }

    private static OpenPartial partialFor(Lane lane, long epochEnd, List<OpenPartial> partials) {
        for (OpenPartial partial : partials) {
            if (partial.lane == lane && partial.epochEnd == epochEnd) {
                return partial;
            }
        }
        OpenPartial partial = new OpenPartial(lane, epochEnd);
        partials.add(partial);
        return partial;
    }

    private void run(List<Step> steps, List<OpenPartial> closing, boolean spare, Consumer<List<LanePartial>> then) {
        long mapChangedAt = view.shardMap().changedAt();
        queue.submit(
                () -> {
                    long beganNanos = cpuNanos.getAsLong();
                    for (Step step : steps) {
                        graph.fold(
                                step.rows(),
                                step.tables(),
                                step.into().stream()
                                        .map(partial -> partial.in(graph))
                                        .toList());
                    }
                    spentCpuNanos.addAndGet(cpuNanos.getAsLong() - beganNanos);
                    return closing.stream()
                            .map(partial -> partial.finish(graph, spare, mapChangedAt))
                            .toList();
                },
                then);
    }
}
