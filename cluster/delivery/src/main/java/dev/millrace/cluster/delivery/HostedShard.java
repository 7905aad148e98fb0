package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.FollowShard;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.results.ReadResults;
import dev.millrace.cluster.results.ReadRows;
import dev.millrace.cluster.results.ResultStore;
import dev.millrace.cluster.results.SkimResults;
import dev.millrace.cluster.results.Spill;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.ticks.AskLastWindows;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A shard of which this node is a replica. It stores each append, and hands it to the nodes that follow the shard. */
final class HostedShard implements ShardResults {
    /** It outlasts its watches, so that a node which asks for a few more queries is not indexed again for the rest. */
    private static final class Follower {
        Watch watch;

        Follower(Watch watch) {
            this.watch = watch;
        }
    }

    private static final long[] NO_QUERIES = {};

    private final ShardId shard;
    private final ResultStore store;
    private final Publisher publisher;
    private final ClusterView view;
    private final Timings timings;

    private final Map<String, Follower> followers = new LinkedHashMap<>();
    private final QueryIndex<Follower> followersByQuery = new QueryIndex<>();
    private @Nullable String dataLost;

    HostedShard(ShardId shard, ResultStore store, Publisher publisher, ClusterView view, Timings timings) {
        this.view = view;
        this.timings = timings;

        this.shard = shard;
        this.store = store;
        this.publisher = publisher;
    }

    @Nullable
    String problem() {
        return store.problem();
    }

    @Override
    public void append(long from, long to, ResultBlock computed, List<QueryStop> stops) {
        dataLost = null;
        ResultBlock results = store.append(from, to, computed);
        store.addStops(stops);
        if (results.windowCount() > 0 && view.topology().primaryOf(shard).equals(publisher.address())) {
            timings.reach(Timings.Stage.RELEASED, shard.lane(), results.windowEnds()[0]);
        }
        for (Follower follower : followers.values()) {
            Watch watch = follower.watch;
            watch.cover(from, to);
            // Other slices wait for a fork, and so does a query that leaves it, so even its silence is news.
            if ((shard.isForked() || FeedMessages.endsASecond(shard, from, to)) && !isLocal(watch)) {
                publisher.sendSoon(watch.follower);
            }
        }
        for (int window = 0; window < results.windowCount() && !followersByQuery.isEmpty(); window++) {
            for (Follower follower : followersByQuery.of(results.queryIds()[window])) {
                Watch watch = follower.watch;
                boolean wasEmpty = !watch.hasResults();
                watch.add(results, window);
                if (wasEmpty && watch.hasResults()) {
                    publisher.sendSoon(watch.follower);
                }
            }
        }

        Watch local = watchOf(publisher.address());
        if (local != null) {
            local.addWhole(results);
            publisher.handOver(take(local));
        }
    }

    @Override
    public void append(long from, long to, Spill results) {
        store.append(from, to, results);
    }

    @Override
    public LongFunction<Spill> spills() {
        return store.spills();
    }

    @Override
    public boolean hasRoom() {
        return store.hasRoom();
    }

    void doChores() {
        store.doChores();
    }

    @Override
    public void save(Runnable then) {
        store.save(then);
    }

    @Override
    public long savedThrough() {
        return store.savedThrough();
    }

    @Override
    public void copyAhead(long through, Consumer<Boolean> then) {
        store.copyAhead(through, then);
    }

    @Override
    public void onLossNamed() {
        store.onLossNamed();
    }

    @Override
    public void reportDataLost(String message) {
        dataLost = message;
    }

    @Override
    public void discard() {
        store.discard();
        publisher.remove(shard, this);
    }

    void read(ReadResults request, Consumer<ReadReply> reply) {
        read(new SkimResults(request, List.of()), reply);
    }

    void read(SkimResults request, Consumer<ReadReply> reply) {
        store.reads().read(request.read(), request.skims(), dataLost != null, reply);
    }

    void read(ReadRows request, Consumer<ReadReply> reply) {
        store.reads().read(request, reply);
    }

    void answer(AskLastWindows request, Consumer<AskLastWindows.Reply> reply) {
        store.reads().answer(request, reply);
    }

    /** Starts from where the follower is if the results since are in memory, and else from the newest. */
    void follow(String follower, FollowShard request, long nowMs) {
        Watch served = watchOf(follower);
        if (served != null && served.request.version() == request.version() && !request.hasGap()) {
            served.renewedAtMs = nowMs;
            served.owesHeartbeat = true;
            return;
        }
        Watch watch = new Watch(follower, request, nowMs);
        Follower known = followers.computeIfAbsent(follower, address -> new Follower(watch));
        known.watch = watch;
        followersByQuery.change(known, served == null ? NO_QUERIES : served.request.queryIds(), request.queryIds());
        List<ResultBlock> missed = store.recentAfter(request.after());
        if (missed == null) {
            watch.cover(store.head(), store.head());
            return;
        }
        watch.cover(request.after(), store.head());
        for (ResultBlock block : missed) {
            if (isLocal(watch)) {
                watch.addWhole(block);
                continue;
            }
            for (int window = 0; window < block.windowCount(); window++) {
                if (watch.wants(block.queryIds()[window])) {
                    watch.add(block, window);
                }
            }
        }
    }

    void unfollow(String follower) {
        Follower known = followers.remove(follower);
        if (known != null) {
            followersByQuery.change(known, known.watch.request.queryIds(), NO_QUERIES);
        }
    }

    @Nullable
    Watch watchOf(String follower) {
        Follower known = followers.get(follower);
        return known == null ? null : known.watch;
    }

    List<Watch> watches() {
        return followers.values().stream().map(follower -> follower.watch).toList();
    }

    ResultSpan take(Watch watch) {
        // The disk may have been loaded, or a gap copied, since the last append.
        watch.cover(store.head(), store.head());
        return watch.take(store.stopsOf(queryId -> isLocal(watch) || watch.wants(queryId)), store.knownAt(), dataLost);
    }

    private boolean isLocal(Watch watch) {
        return watch.follower.equals(publisher.address());
    }
}
