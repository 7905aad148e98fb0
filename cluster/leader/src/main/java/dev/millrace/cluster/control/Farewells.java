package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.AskLastWindows;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.LastEnds;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Before a fork retires or queries expire, it asks their shards for the {@link LastEnds}. The decision is put off until they have answered, and is
 * made again at a later review. If none can answer it goes ahead, and cursors in doubt get 410.
 */
final class Farewells {
    private static final long TIMEOUT_MS = 2_000;

    private final ClusterView view;
    private final Messenger messenger;
    private final Map<ShardId, Survey> ofForks = new LinkedHashMap<>();
    private @Nullable Survey ofExpiry;
    private long[] expiring = {};

    Farewells(ClusterView view, Messenger messenger) {
        this.view = view;
        this.messenger = messenger;
    }

    /** Passes on the decisions of one review, but for those that must wait. */
    void sift(List<Decision> decisions, Consumer<Decision> decide) {
        Consumer<Change> make = change -> decide.accept(new Decision.Make(change));
        ofForks.keySet().retainAll(view.shards());
        for (Decision decision : decisions) {
            Change change = decision instanceof Decision.Make made ? made.change() : null;
            if (change instanceof Change.QueriesExpired expired) {
                expire(expired.queryIds(), make);
            } else if (change instanceof Change.ForkStaged staged && staged.stage() == Fork.Stage.RETIRED) {
                retire(staged, make);
            } else {
                decide.accept(decision);
            }
        }
    }

    private void retire(Change.ForkStaged staged, Consumer<Change> make) {
        ShardId fork = staged.shard();
        Survey survey = ofForks.computeIfAbsent(
                fork, same -> new Survey(QueryInfo.withTwins(view.shardMap().queriesOf(fork)), fork));
        if (survey.asking == 0) {
            make.accept(survey.findings(fork));
            make.accept(staged);
        }
    }

    private void expire(long[] due, Consumer<Change> make) {
        if (ofExpiry == null) {
            expiring = due;
            ofExpiry = new Survey(
                    Arrays.stream(due)
                            .mapToObj(view.catalog()::query)
                            .flatMap(this::withItsMoves)
                            .toList(),
                    null);
        }
        if (ofExpiry.asking == 0) {
            make.accept(ofExpiry.findings(null));
            make.accept(new Change.QueriesExpired(expiring));
            ofExpiry = null;
        }
    }

    /** The registrations that it moved from expire with it. */
    private Stream<QueryInfo> withItsMoves(@Nullable QueryInfo query) {
        return query == null || query.isUnderstudy()
                ? Stream.empty()
                : view.catalog().lives(query.name()).stream().filter(life -> life.startsAt() == query.startsAt());
    }

    private final class Survey {
        private final Map<Long, Long> ends = new TreeMap<>();
        int asking;

        /** Of one shard, or with none of all that the queries have been in. */
        Survey(List<QueryInfo> queries, @Nullable ShardId only) {
            Map<ShardId, List<AskLastWindows>> asks = new LinkedHashMap<>();
            for (QueryInfo query : queries) {
                ends.put(query.id(), 0L);
                for (Stay stay : view.shardMap().stays(query)) {
                    long from = Math.max(stay.after(), query.givesAfter());
                    long through = Math.min(stay.through(), view.catalog().worksUntil(query));
                    if (from >= through || (only != null && !only.equals(stay.shard()))) {
                        continue;
                    }
                    if (stay.retired()) {
                        ends.merge(query.id(), view.catalog().lastEnds().in(stay.shard(), query.id()), Math::max);
                    } else {
                        asks.computeIfAbsent(stay.shard(), shard -> new ArrayList<>())
                                .add(new AskLastWindows(stay.shard(), new long[] {query.id()}, from, through));
                    }
                }
            }
            asking = asks.size();
            asks.forEach((shard, each) -> ask(
                    new AskLastWindows(
                            shard,
                            each.stream().mapToLong(one -> one.queryIds()[0]).toArray(),
                            each.stream().mapToLong(AskLastWindows::from).min().orElseThrow(),
                            each.stream()
                                    .mapToLong(AskLastWindows::through)
                                    .max()
                                    .orElseThrow()),
                    view.replicaMembers(shard.partition()).stream()
                            .filter(Member::up)
                            .toList()
                            .iterator()));
        }

        /** Only of the queries that the catalog still has, since it would keep the rest for good. */
        Change findings(@Nullable ShardId retired) {
            long[] ids = ends.keySet().stream()
                    .filter(id -> view.catalog().query(id) != null)
                    .mapToLong(Long::longValue)
                    .toArray();
            return new Change.LastWindowsFound(
                    retired,
                    ids,
                    Arrays.stream(ids)
                            .map(id -> ends.getOrDefault(id, LastEnds.UNKNOWN))
                            .toArray());
        }

        private void ask(AskLastWindows request, Iterator<Member> replicas) {
            if (!replicas.hasNext()) {
                Arrays.stream(request.queryIds()).forEach(id -> ends.put(id, LastEnds.UNKNOWN));
                asking--;
                return;
            }
            Runnable askNext = () -> ask(request, replicas);
            messenger.ask(
                    replicas.next().address(),
                    request,
                    AskLastWindows.Reply.class,
                    TIMEOUT_MS,
                    reply -> {
                        if (reply.ends().length == 0) {
                            askNext.run();
                            return;
                        }
                        for (int query = 0; query < reply.ends().length; query++) {
                            ends.merge(request.queryIds()[query], reply.ends()[query], Math::max);
                        }
                        asking--;
                    },
                    askNext);
        }
    }
}
