package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Splits a partition whose windows stay late on every replica while the others are on time. Some of its large queries
 * go to other partitions, each through an understudy, so results keep flowing. A new leader starts afresh.
 */
final class Splits {
    private static final long LATE_MS = 150;

    /** Most windows close once a second, so a partition that is late for all of them is seen to be about that often. */
    private static final long STILL_LATE_MS = 1200;

    private static final long PATIENCE_MS = 3000;

    private record Large(QueryInfo query, long cost) {}

    private final ClusterView view;
    private final Reports reports;
    private final long[] lateSince = new long[ClusterView.PARTITIONS];
    private final long[] lateAt = new long[ClusterView.PARTITIONS];

    Splits(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    void review(Consumer<Decision> decide) {
        long[] overdueMs = reports.overdueMs(view);
        long medianMs = Arrays.stream(overdueMs).sorted().toArray()[ClusterView.PARTITIONS / 2];
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            if (overdueMs[partition] <= Math.max(LATE_MS, 2 * medianMs)) {
                continue;
            }
            if (view.time() - lateAt[partition] > STILL_LATE_MS) {
                lateSince[partition] = view.time();
            }
            lateAt[partition] = view.time();
            // Until a move is over, the costs show neither where the work was nor where it will be.
            if (view.time() - lateSince[partition] >= PATIENCE_MS
                    && view.catalog().understudies().isEmpty()) {
                lateSince[partition] = view.time();
                split(partition, decide);
                return;
            }
        }
    }

    /** Each move must leave both partitions with less than the hot one had, so no query goes back and forth. */
    private void split(int hot, Consumer<Decision> decide) {
        long[] costs = new long[ClusterView.PARTITIONS];
        Arrays.setAll(
                costs,
                partition -> largeIn(partition).stream().mapToLong(Large::cost).sum());
        for (Large large : largeIn(hot)) {
            int to = IntStream.range(0, ClusterView.PARTITIONS)
                    .boxed()
                    .min(Comparator.comparing((Integer partition) -> view.time() - lateAt[partition] <= STILL_LATE_MS)
                            .thenComparing(partition -> costs[partition]))
                    .orElseThrow();
            if (costs[to] + large.cost() < costs[hot]) {
                costs[to] += large.cost();
                costs[hot] -= large.cost();
                decide.accept(new Decision.SplitOff(large.query().id(), to));
            }
        }
    }

    /** The costliest first. */
    private List<Large> largeIn(int partition) {
        List<Large> found = new ArrayList<>();
        for (Lane lane : Lane.ORDINARY) {
            reports.furthest(new ShardId(lane, partition), view).ifPresent(progress -> {
                for (NodeReport.QueryCount cost : progress.costs()) {
                    QueryInfo query = Triage.movable(view, cost.queryId(), progress);
                    if (query != null) {
                        found.add(new Large(query, cost.count()));
                    }
                }
            });
        }
        found.sort(Comparator.comparingLong(Large::cost).reversed());
        return found;
    }
}
