package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.FollowShard;
import dev.millrace.cluster.delivery.FeedMessages.KeepFollowing;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpans;
import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.results.ReadResults;
import dev.millrace.cluster.results.ReadRows;
import dev.millrace.cluster.results.ReplicaRead.DoYouHearMe;
import dev.millrace.cluster.results.SkimResults;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Pulse;
import dev.millrace.cluster.ticks.AskLastWindows;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.Invariants;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** The replica's end of the feeds. One message carries the spans of all the shards that a node follows here. */
final class Publisher {
    private static final long LEASE_MS = 3 * FeedMessages.RENEWAL_MS;

    /** A shard that waits for room appends nothing, so something else must have its results saved. */
    private static final long CHORES_MS = 250;

    private final Loop loop;
    private final Clock clock;
    private final Messenger messenger;
    private final Consumer<ResultSpan> localFeeds;
    private final Map<ShardId, HostedShard> shards = new LinkedHashMap<>();
    private final Set<String> dueFollowers = new LinkedHashSet<>();
    private final Pulse heartbeat;
    private final Pulse chores;

    Publisher(Environment environment, Messenger messenger, Consumer<ResultSpan> localFeeds) {
        loop = environment.loop();
        clock = environment.clock();
        this.messenger = messenger;
        this.localFeeds = localFeeds;
        heartbeat = new Pulse(loop, FeedMessages.HEARTBEAT_MS, this::beat);
        chores = new Pulse(loop, CHORES_MS, () -> {
            shards.values().forEach(HostedShard::doChores);
            return !shards.isEmpty();
        });
        messenger.on(FollowShard.class, this::onFollow);
        messenger.on(KeepFollowing.class, this::onKeepFollowing);
        answerReads(ReadResults.class, ReadResults::shard, HostedShard::read);
        answerReads(SkimResults.class, request -> request.read().shard(), HostedShard::read);
        answerReads(ReadRows.class, ReadRows::shard, HostedShard::read);
        messenger.answer(DoYouHearMe.class, DoYouHearMe.class, (from, call, reply) -> reply.accept(call));
        messenger.answer(AskLastWindows.class, AskLastWindows.Reply.class, (from, request, reply) -> {
            HostedShard shard = shards.get(request.shard());
            if (shard == null) {
                reply.accept(AskLastWindows.Reply.UNKNOWN);
            } else {
                shard.answer(request, reply);
            }
        });
    }

    private interface Reading<Q> {
        void read(HostedShard shard, Q request, Consumer<ReadReply> reply);
    }

    private <Q extends Record> void answerReads(Class<Q> type, Function<Q, ShardId> shardOf, Reading<Q> reading) {
        messenger.answer(type, ReadReply.class, (from, request, reply) -> {
            HostedShard shard = shards.get(shardOf.apply(request));
            if (shard == null) {
                reply.accept(new ReadReply.NotNow());
            } else {
                reading.read(shard, request, reply);
            }
        });
    }

    String address() {
        return messenger.address();
    }

    Set<ShardId> hosted() {
        return shards.keySet();
    }

    List<String> problems() {
        return shards.values().stream()
                .map(HostedShard::problem)
                .filter(Objects::nonNull)
                .toList();
    }

    void add(ShardId shard, HostedShard hosted) {
        Invariants.check(shards.put(shard, hosted) == null, "a shard's results are open only once");
        chores.start();
    }

    void remove(ShardId shard, HostedShard hosted) {
        shards.remove(shard, hosted);
    }

    /** To this node's own feed, without waiting for a turn of the loop. */
    void handOver(ResultSpan span) {
        localFeeds.accept(span);
    }

    /** Sends on the next turn, so that shards which close together share a message. */
    void sendSoon(String follower) {
        if (dueFollowers.isEmpty()) {
            loop.execute(this::sendDue);
        }
        dueFollowers.add(follower);
    }

    private void sendDue() {
        List<String> followers = List.copyOf(dueFollowers);
        dueFollowers.clear();
        for (String follower : followers) {
            List<ResultSpan> spans = new ArrayList<>();
            for (HostedShard shard : shards.values()) {
                Watch watch = shard.watchOf(follower);
                if (watch != null && (watch.owesHeartbeat || watch.hasMoved())) {
                    watch.owesHeartbeat = false;
                    spans.add(shard.take(watch));
                }
            }
            if (follower.equals(address())) {
                spans.forEach(localFeeds);
            } else if (!spans.isEmpty()) {
                messenger.send(follower, new ResultSpans(spans));
            }
        }
    }

    private void onFollow(String follower, FollowShard request) {
        HostedShard shard = shards.get(request.shard());
        if (shard != null) {
            shard.follow(follower, request, clock.steadyMs());
            sendSoon(follower);
            heartbeat.start();
        }
    }

    private void onKeepFollowing(String follower, KeepFollowing kept) {
        shards.forEach((id, shard) -> {
            Watch watch = shard.watchOf(follower);
            if (watch != null && kept.shards().contains(id)) {
                watch.renewedAtMs = clock.steadyMs();
            } else {
                shard.unfollow(follower);
            }
        });
    }

    private boolean beat() {
        long nowMs = clock.steadyMs();
        for (HostedShard shard : shards.values()) {
            for (Watch watch : shard.watches()) {
                if (nowMs - watch.renewedAtMs > LEASE_MS) {
                    shard.unfollow(watch.follower);
                } else {
                    watch.owesHeartbeat = true;
                    sendSoon(watch.follower);
                }
            }
        }
        return !dueFollowers.isEmpty();
    }
}
