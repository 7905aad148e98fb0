package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.KeepFollowing;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpans;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Pulse;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** This node's feeds, each of which lasts while a subscription needs it, and their leases on the replicas. */
final class Feeds {
    private static final long REVIEW_MS = 50;

    private final Environment environment;
    private final Messenger messenger;
    private final Ticks ticks;
    private final ClusterView view;
    private final Map<ShardId, Feed> feeds = new LinkedHashMap<>();
    private final Gathering gathering;
    private final Pulse review;
    private Map<String, List<ShardId>> leases = Map.of();
    private long renewedAtMs;
    private long lastVersion;
    private long secondsFromPrimaries;
    private long secondsFromSpares;

    Feeds(Environment environment, Messenger messenger, Ticks ticks) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        view = ticks.view();
        gathering = new Gathering(environment.loop());
        review = new Pulse(environment.loop(), REVIEW_MS, this::review);
        // A span meant for this node's previous start must not match a new version.
        lastVersion = environment.random().nextLong(1L << 62);
        messenger.on(ResultSpans.class, (replica, message) -> message.spans().forEach(span -> onSpan(replica, span)));
    }

    Feed of(ShardId shard) {
        review.start();
        return feeds.computeIfAbsent(
                shard, id -> new Feed(id, environment, messenger, view, () -> ++lastVersion, this::takeSecond));
    }

    /** The shards' whole seconds that came first from the primary, and from another replica. */
    StepCounts counts() {
        return new StepCounts("close", secondsFromPrimaries, secondsFromSpares, 0);
    }

    Gathering gathering() {
        return gathering;
    }

    private void takeSecond(Feed first, long end, String replica, Runnable dispatch) {
        boolean isPrimary = replica.equals(view.topology().primaryOf(first.shard()));
        secondsFromPrimaries += isPrimary ? 1 : 0;
        secondsFromSpares += isPrimary ? 0 : 1;
        gathering.take(
                ShardId.allOf(first.shard().lane())
                        .map(feeds::get)
                        .allMatch(feed -> feed == null || feed.equals(first) || feed.position() >= end),
                dispatch);
    }

    /** The shard's replicas, the likeliest to answer first. */
    List<String> rankedReplicas(ShardId shard) {
        return Sources.ranked(shard, view, messenger);
    }

    /** The same, for the rows of a window that the feed may only just have brought. */
    List<String> replicasWithNewest(ShardId shard) {
        List<String> ranked = rankedReplicas(shard);
        Feed feed = feeds.get(shard);
        if (feed != null) {
            feed.sources().putQuickestFirst(ranked);
        }
        return ranked;
    }

    /** Call it when the subscriptions have seen the new view. */
    void onViewAdvanced() {
        if (feeds.values().stream().anyMatch(Feed::hasEarlySpans)) {
            List.copyOf(feeds.values()).forEach(Feed::takeEarlySpans);
        }
    }

    void onSpan(String replica, ResultSpan span) {
        Feed feed = feeds.get(span.shard());
        if (feed != null) {
            feed.onSpan(replica, span);
            if (feed.hasEarlySpans()) {
                ticks.hurry();
            }
        }
    }

    private boolean review() {
        feeds.values().removeIf(Feed::isUnused);
        List.copyOf(feeds.values()).forEach(Feed::review);
        renewLeases();
        return !feeds.isEmpty();
    }

    /** Now and then, and at once where a shard is no longer wanted. */
    private void renewLeases() {
        Map<String, List<ShardId>> wanted = new TreeMap<>();
        leases.keySet().forEach(replica -> wanted.put(replica, new ArrayList<>()));
        for (Feed feed : feeds.values()) {
            for (String replica : feed.sources().followed()) {
                wanted.computeIfAbsent(replica, address -> new ArrayList<>()).add(feed.shard());
            }
        }
        long nowMs = environment.clock().steadyMs();
        if (leases.isEmpty()) {
            renewedAtMs = nowMs;
        }
        boolean due = nowMs - renewedAtMs >= FeedMessages.RENEWAL_MS;
        if (due) {
            renewedAtMs = nowMs;
        }
        wanted.forEach((replica, shards) -> {
            if (due || !shards.containsAll(leases.getOrDefault(replica, List.of()))) {
                messenger.send(replica, new KeepFollowing(shards));
            }
        });
        wanted.values().removeIf(List::isEmpty);
        leases = wanted;
    }
}
