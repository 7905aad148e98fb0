package dev.millrace.cluster.control;

import dev.millrace.cluster.placement.Evidence;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.time.rules.Level10;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Bounds the streams whose forks lose ground. Credit does not see that work, since a request is finished before any fork reads it. A
 * stream goes by the place that most of its queries have yet to pass, and never by one query alone.
 */
final class ForkBacklogs {
    private final ClusterView view;
    private final Evidence evidence;
    private final Map<Integer, ForkBacklog> byStream = new TreeMap<>();
    private long reviewedAt;

    ForkBacklogs(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
    }

    void forget() {
        byStream.clear();
    }

    void review(Consumer<Change> make) {
        if (view.time() < reviewedAt + ForkBacklog.GAP_MS) {
            return;
        }
        reviewedAt = view.time();
        Map<Integer, List<Fork>> forksByStream = new TreeMap<>();
        for (Fork fork : view.shardMap().forks()) {
            if (view.backfills().of(fork.shard()) == null) {
                forksByStream
                        .computeIfAbsent(fork.streamId(), id -> new ArrayList<>())
                        .add(fork);
            }
        }
        byStream.keySet().retainAll(forksByStream.keySet());
        forksByStream.forEach(this::review);
        if (view.follows(Level10.FORKS_BOUND_THEIR_STREAMS)) {
            List<Change.StreamsBounded.Bound> bounds = byStream.entrySet().stream()
                    // The rows of a derived stream are as late whether they wait in the log or before it.
                    .filter(each -> view.derived().get(each.getKey()) == null)
                    .map(each -> new Change.StreamsBounded.Bound(
                            each.getKey(), each.getValue().bound()))
                    .filter(bound -> bound.beforeOffset() < Long.MAX_VALUE)
                    .toList();
            if (!bounds.equals(view.streamBounds())) {
                make.accept(new Change.StreamsBounded(bounds));
            }
        }
    }

    /** One for each stream whose results lose ground. */
    List<String> problems() {
        List<String> problems = new ArrayList<>();
        byStream.forEach((streamId, backlog) -> {
            if (backlog.losesGround() && view.catalog().isLive(streamId)) {
                boolean isBounded = view.streamBounds().stream().anyMatch(bound -> bound.streamId() == streamId);
                problems.add("The cluster is not ready, since most queries on "
                        + view.catalog().stream(streamId).name().written()
                        + " are in forks that cannot keep up with it. They are " + backlog.lagMs() / 1000 + " s behind"
                        + (isBounded ? ", and it takes only as many records as they read" : "")
                        + ". Add cores or nodes, or drop the costliest queries.");
            }
        });
        return problems;
    }

    private void review(int streamId, List<Fork> forks) {
        ForkBacklog known = byStream.get(streamId);
        boolean isWatched = view.catalog().isLive(streamId)
                && ((known != null && known.losesGround())
                        || forks.stream().anyMatch(fork -> readThrough(fork) < view.time() - ForkBacklog.USUAL_LAG_MS));
        if (isWatched) {
            byStream.computeIfAbsent(streamId, id -> new ForkBacklog(view.time()))
                    .add(view.time(), view.nextOffset(streamId), readThroughByMost(streamId, forks));
        } else {
            byStream.remove(streamId);
        }
    }

    /** Over half of the stream's queries, and at least two, have read no further. A query is as far as its slowest slice. */
    private long readThroughByMost(int streamId, List<Fork> forks) {
        Long2LongOpenHashMap byQuery = new Long2LongOpenHashMap();
        byQuery.defaultReturnValue(view.time());
        for (Fork fork : forks) {
            long through = readThrough(fork);
            for (QueryInfo query : view.shardMap().foldedAfter(fork.shard(), fork.queryIds(), view.time())) {
                byQuery.put(query.id(), Math.min(through, byQuery.get(query.id())));
            }
        }
        if (byQuery.size() < 2) {
            return view.time();
        }
        long[] sorted = view.catalog()
                .queriesOn(streamId)
                .filter(query -> !query.isDropped()
                        && !query.isUnderstudy()
                        && view.catalog().stop(query.id()) == null)
                .mapToLong(query -> byQuery.get(query.id()))
                .sorted()
                .toArray();
        return sorted.length < 2 ? view.time() : sorted[sorted.length / 2];
    }

    /** By its furthest replica. That is the present if none has reported, and the fork's edge if none has begun. */
    private long readThrough(Fork fork) {
        ShardId shard = fork.shard();
        return evidence.standings(shard, view).stream()
                .findFirst()
                .map(progress -> progress.lagMs() == 0
                        ? view.time()
                        : Math.max(fork.edge(), progress.usage().through()))
                .orElse(view.time());
    }
}
