package dev.millrace.cluster.overview;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.shards.QueryTally;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The hottest and slowest queries, from what the shards' owners last said. It asks again without waiting for them. */
final class Rankings {
    private static final long ASK_EVERY_MS = 2500;
    private static final long ANSWER_WITHIN_MS = 2000;
    private static final int MOST_SLOW = 10;

    /** Takes each of an owner's tallies, and starts new ones. */
    record AskTallies() {}

    record Tallies(List<QueryTally.Summary> shards) {}

    private final Messenger messenger;
    private final Clock clock;
    private final ClusterView view;
    private final Map<String, Tallies> byOwner = new TreeMap<>();
    private long nextAskAtMs = Long.MIN_VALUE;

    Rankings(Messenger messenger, Clock clock, ClusterView view) {
        this.messenger = messenger;
        this.clock = clock;
        this.view = view;
    }

    void refresh() {
        if (clock.steadyMs() < nextAskAtMs) {
            return;
        }
        nextAskAtMs = clock.steadyMs() + ASK_EVERY_MS;
        List<String> owners = view.members().stream()
                .filter(member -> member.up() && view.topology().isOwner(member))
                .map(Member::address)
                .toList();
        byOwner.keySet().retainAll(owners);
        for (String owner : owners) {
            messenger.ask(
                    owner,
                    new AskTallies(),
                    Tallies.class,
                    ANSWER_WITHIN_MS,
                    tallies -> byOwner.put(owner, tallies),
                    () -> byOwner.remove(owner));
        }
    }

    List<Overview.HotQuery> hottest() {
        return quickestReplicas()
                .flatMap(shard -> shard.hottest().stream())
                .sorted(QueryTally.Hot.HOTTEST_FIRST)
                .flatMap(hot -> live(hot.queryId())
                        .map(query -> new Overview.HotQuery(
                                view.catalog().spellingOf(query.name()),
                                query.shard().toString(),
                                hot.cost(),
                                hot.rows())))
                .limit(QueryTally.MOST_HOT)
                .toList();
    }

    List<Overview.SlowQuery> slowest() {
        return quickestReplicas()
                .flatMap(shard -> Stream.ofNullable(shard.slowest()))
                .flatMap(slow -> live(slow.queryId())
                        .map(query -> new Overview.SlowQuery(
                                view.catalog().spellingOf(query.name()),
                                query.shard().toString(),
                                slow.delayMs(),
                                slow.closedWith())))
                .sorted(Comparator.comparingLong(Overview.SlowQuery::delayMs).reversed())
                .limit(MOST_SLOW)
                .toList();
    }

    /** Subscribers are served by whichever replica has a result first. */
    private Stream<QueryTally.Summary> quickestReplicas() {
        Map<ShardId, QueryTally.Summary> quickest = new LinkedHashMap<>();
        for (Tallies tallies : byOwner.values()) {
            for (QueryTally.Summary summary : tallies.shards()) {
                quickest.merge(summary.shard(), summary, (one, other) -> delayMs(one) <= delayMs(other) ? one : other);
            }
        }
        // A backfill's windows are old, and not slow.
        return quickest.values().stream().filter(summary -> view.backfills().of(summary.shard()) == null);
    }

    private static long delayMs(QueryTally.Summary summary) {
        return summary.slowest() == null ? Long.MAX_VALUE : summary.slowest().delayMs();
    }

    /** A dropped query counts while a late shard is still working on it. */
    private Stream<QueryInfo> live(long queryId) {
        return Stream.ofNullable(view.catalog().query(queryId)).filter(query -> !query.isUnderstudy());
    }
}
