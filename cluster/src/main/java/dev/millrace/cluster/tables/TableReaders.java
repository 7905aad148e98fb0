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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The queries that read a table which is stuck. They wait for it in forks, so that all others can go on without it. */
final class TableReaders {
    private static final long ASK_GAP_MS = 1000;

    private final Ticks ticks;
    private final ClusterView view;
    private final ShardMap map;

    /** By table. Finding them takes a look at each plan. */
    private final Map<Integer, List<QueryInfo>> known = new HashMap<>();

    private long knownVersion;
    private long askAt;

    TableReaders(Ticks ticks) {
        this.ticks = ticks;
        view = ticks.view();
        map = view.shardMap();
    }

    /** Whether any of them needs the batch in this fork, or else in any founding shard. */
    boolean anyJoins(TableInfo table, BatchRef batch, ShardId shard) {
        return of(table).stream()
                .filter(query ->
                        query.registration().streamId() == batch.batch().streamId())
                .filter(query -> shard.isForked()
                        ? map.hasHad(shard, query)
                        : !query.shard().isForked())
                .anyMatch(
                        query -> map.foldsUntil(shard.isForked() ? shard : query.shard(), query) > batch.acceptedAt());
    }

    /** Asks for those to leave that a founding shard would otherwise wait for. */
    void splitOff(List<Integer> tableIds) {
        if (tableIds.isEmpty() || view.time() < askAt) {
            return;
        }
        askAt = view.time() + ASK_GAP_MS;
        tableIds.stream()
                .flatMap(id -> Stream.ofNullable(view.catalog().table(id)))
                .flatMap(table -> of(table).stream())
                .filter(query ->
                        !query.shard().isForked() && map.foldsUntil(query.shard(), query) > map.floorOf(query.shard()))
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

    private List<QueryInfo> of(TableInfo table) {
        if (knownVersion != view.catalog().queryVersion()) {
            knownVersion = view.catalog().queryVersion();
            known.clear();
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
