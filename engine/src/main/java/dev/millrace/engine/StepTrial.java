package dev.millrace.engine;

import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds out whether some rows are too much for one step of a query on measured time, before they are in the log. It folds and merges them
 * as a fork would, and throws the outcome away.
 *
 * @param partialBytes what a fold may make of them
 * @param stateBytes what they may add to its windows
 */
public record StepTrial(
        LoggedRows rows, Tables tables, Map<Edition, Long> editions, long partialBytes, long stateBytes) {
    /** The most that a plan can make of each row, which is a group in a pane of its own. */
    public record Appetite(long rowBytes, long textColumns) {
        /** With its place among the others. */
        private static final int PANE_BYTES = 512;

        /** A query that can be split by key is never stopped for one step. */
        public static Appetite of(QueryPlan plan) {
            if (Engine.splitsByKey(plan)) {
                return new Appetite(0, 0);
            }
            FoldShape shape = FoldShape.inGraph(plan.source());
            return new Appetite(
                    shape.groupBytes() + PANE_BYTES,
                    shape.expressions().stream()
                            .filter(expr -> expr.type() == ColumnType.VARCHAR)
                            .count());
        }

        public long mostBytes(EncodedRows rows) {
            return rowBytes * rows.rowCount() + textColumns * rows.bytes().length();
        }
    }

    /** Whether each query would have room in a fork of its own. */
    public boolean fitsEach(List<RegisteredQuery> queries) {
        int half = queries.size() / 2;
        return fitTogether(queries)
                || (half > 0 && fitsEach(queries.subList(0, half)) && fitsEach(queries.subList(half, queries.size())));
    }

    private boolean fitTogether(List<RegisteredQuery> queries) {
        return queries.stream()
                .map(RegisteredQuery::lane)
                .distinct()
                .allMatch(lane -> fitIn(
                        lane,
                        queries.stream()
                                .filter(query -> query.lane() == lane)
                                .map(query -> query.inPartition(0))
                                .sorted(Comparator.comparingLong(RegisteredQuery::startsAt))
                                .toList()));
    }

    private boolean fitIn(Lane lane, List<RegisteredQuery> queries) {
        long epochEnd = lane.epochEnd(rows.acceptedAt());
        List<Bytes> partial = fold(lane, epochEnd, queries);
        if (partial.isEmpty()) {
            return false;
        }
        WindowShard shard = Engine.newShard(lane);
        editions.forEach(shard::changeRulesAt);
        queries.forEach(shard::add);
        shard.limitTo(stateBytes, Long.MAX_VALUE);
        shard.merge(epochEnd, partial.get(0));
        return shard.takeOutgrown().isEmpty();
    }

    /** Empty if it overflows. */
    private List<Bytes> fold(Lane lane, long epochEnd, List<RegisteredQuery> queries) {
        MegaGraph graph = Engine.newGraph(1);
        editions.forEach(graph::changeRulesAt);
        queries.forEach(graph::add);
        graph.limitTo(new FoldLimits(partialBytes, false, 0, FoldLimits.UNTIMED, () -> false));
        MegaGraph.Fold fold = graph.open(lane, epochEnd);
        graph.fold(rows, tables, List.of(fold));
        return fold.overflow() == null ? fold.finish() : List.of();
    }
}
