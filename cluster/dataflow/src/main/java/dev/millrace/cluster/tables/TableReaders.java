package dev.millrace.cluster.tables;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.TableInfo;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The queries that read a table which is stuck. They wait for it in forks, so that all others can go on without it. */
final class TableReaders {
    private static final long ASK_GAP_MS = 1000;

    /** The shard joins the stream's records that are accepted before this time. */
    private record Need(int streamId, ShardId shard, long until) {}

    private final Ticks ticks;
    private final ClusterView view;
    private final ShardMap map;

    /** By table. Finding them takes a look at each plan. */
    private final Map<Integer, List<QueryInfo>> known = new HashMap<>();

    private final Map<Integer, List<Need>> needs = new HashMap<>();
    private long knownVersion;
    private long knownChange;
    private long askAt;

    TableReaders(Ticks ticks) {
        this.ticks = ticks;
        view = ticks.view();
        map = view.shardMap();
    }

    /** Whether any of them needs the batch in one of these shards. */
    boolean anyJoins(TableInfo table, BatchRef batch, Predicate<ShardId> shards) {
        return needsOf(table).stream()
                .anyMatch(need -> need.streamId() == batch.batch().streamId()
                        && need.until() > batch.acceptedAt()
                        && shards.test(need.shard()));
    }

    /** Asks for those to leave that a founding shard would otherwise wait for. */
    void splitOff(List<Integer> tableIds, Predicate<ShardId> isHeldUp) {
        if (tableIds.isEmpty() || view.time() < askAt) {
            return;
        }
        askAt = view.time() + ASK_GAP_MS;
        tableIds.stream()
                .flatMap(id -> Stream.ofNullable(view.catalog().table(id)))
                .flatMap(table -> of(table).stream())
                .filter(query ->
                        !query.shard().isForked() && map.foldsUntil(query.shard(), query) > map.floorOf(query.shard()))
                .filter(query -> isHeldUp.test(query.shard()))
                .collect(Collectors.groupingBy(QueryInfo::shard, LinkedHashMap::new, Collectors.toList()))
                .forEach(this::ask);
    }

    private void ask(ShardId shard, List<QueryInfo> queries) {
        long[] queryIds = queries.stream().mapToLong(QueryInfo::id).distinct().toArray();
        long epochEnd = shard.lane().epochEnd(map.floorOf(shard));
        ticks.submit(
                new Submission.Outgrown(shard, epochEnd, 1, List.of(new Submission.Load(queryIds, 1)), List.of()),
                outcome -> {});
    }

    private List<Need> needsOf(TableInfo table) {
        List<QueryInfo> readers = of(table);
        return needs.computeIfAbsent(
                table.id(),
                id -> readers.stream()
                        .flatMap(query -> map.stays(query).stream()
                                .map(stay -> new Need(
                                        query.registration().streamId(),
                                        stay.shard(),
                                        map.foldsUntil(stay.shard(), query))))
                        .distinct()
                        .toList());
    }

    private List<QueryInfo> of(TableInfo table) {
        if (knownVersion != view.catalog().queryVersion() || knownChange != map.changedAt()) {
            knownVersion = view.catalog().queryVersion();
            knownChange = map.changedAt();
            known.clear();
            needs.clear();
        }
        return known.computeIfAbsent(
                table.id(),
                id -> table.joinedBy().stream()
                        .flatMap(view.catalog()::queriesOn)
                        .filter(query -> table.isJoinedBy(
                                query.registration(), view.catalog().stream(id).name()))
                        .toList());
    }
}
