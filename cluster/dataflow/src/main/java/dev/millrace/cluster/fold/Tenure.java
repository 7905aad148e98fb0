package dev.millrace.cluster.fold;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Edition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A query of a shard, and {@link ShardMap#foldsUntil} for it. */
public record Tenure(long queryId, OptionalLong tookOverAt, long until) {
    /** In order of start. */
    public static List<Tenure> allIn(ShardId shard, ClusterView view) {
        ShardMap map = view.shardMap();
        return map.queriesByStartOf(shard).stream()
                .map(query -> new Tenure(query.id(), view.catalog().tookOverAt(query), map.foldsUntil(shard, query)))
                .toList();
    }

    /** What gives them to a new graph of one partition. One that left before it began is not learnt. It may run on any thread. */
    public static Consumer<MegaGraph> toGraph(List<Tenure> tenures, ShardId shard, ClusterView view) {
        return toPartitions(List.of(tenures), shard, view);
    }

    /** The same for a graph with a partition for each list. They are all under the rules of this shard. */
    static Consumer<MegaGraph> toPartitions(List<List<Tenure>> byPartition, ShardId shard, ClusterView view) {
        List<Tenure> tenures = byPartition.stream().flatMap(List::stream).toList();
        List<RegisteredQuery> queries = IntStream.range(0, byPartition.size())
                .boxed()
                .flatMap(partition -> byPartition.get(partition).stream()
                        .flatMap(tenure -> Stream.ofNullable(view.catalog().query(tenure.queryId()))
                                .filter(query -> query.startsAt() < tenure.until()))
                        .map(query -> query.registration().inPartition(partition)))
                .sorted(Comparator.comparingLong(RegisteredQuery::startsAt).thenComparingLong(RegisteredQuery::id))
                .toList();
        Map<Edition, Long> editions = view.editionsOf(shard);
        return graph -> {
            editions.forEach(graph::changeRulesAt);
            queries.forEach(graph::add);
            for (Tenure tenure : tenures) {
                tenure.tookOverAt().ifPresent(time -> graph.takeOver(tenure.queryId(), time));
                graph.end(tenure.queryId(), tenure.until());
            }
        };
    }
}
