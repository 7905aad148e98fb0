package dev.millrace.cluster.results;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;

/** For backups: the stretches of time for which one copy of a shard lacks results. */
public record LostResults(Spans spans) {
    public static final LostResults NONE = new LostResults(Spans.NONE);

    /** Those of a copy with this manifest, whose log gives the results after {@code through}. */
    public static LostResults in(Bytes manifest, long through) {
        Spans held = Codec.of(Manifest.class).read(new ByteReader(manifest)).held();
        return new LostResults(new Spans(held.gapsIn(0, through)));
    }

    public boolean isEmpty() {
        return spans.spans().isEmpty();
    }

    /** Only the parts in which some query of the shard may have given results that would still be kept. */
    public LostResults unexpired(ShardId shard, ClusterView view) {
        Spans kept = Spans.NONE;
        for (QueryInfo query : queries(shard, view)) {
            for (Spans.Span part : partsOf(query, shard, view)) {
                kept = kept.plus(part.from(), part.to());
            }
        }
        return new LostResults(kept);
    }

    /** Those that may lack results that would still be kept. */
    public List<QueryInfo> queries(ShardId shard, ClusterView view) {
        return isEmpty()
                ? List.of()
                : view.shardMap()
                        .unexpiredIn(shard)
                        .filter(query -> !partsOf(query, shard, view).isEmpty())
                        .toList();
    }

    /** Whether the other copy has any of these, if it reaches only through the given time. */
    public boolean exceed(LostResults other, long through) {
        return spans.spans().stream()
                .anyMatch(span -> !other.spans
                        .gapsIn(span.from(), Math.min(span.to(), through))
                        .isEmpty());
    }

    private List<Spans.Span> partsOf(QueryInfo query, ShardId shard, ClusterView view) {
        Fork fork = view.shardMap().fork(shard);
        long givenAfter = Math.max(query.givesAfter(), fork == null ? 0 : fork.edge());
        long goneThrough = Math.max(
                view.resultRetentions().expiredThrough(query), view.purges().through(query.id()));
        long from = Math.max(givenAfter, goneThrough);
        long to = view.shardMap().foldsUntil(shard, query);
        return spans.spans().stream()
                .map(span -> new Spans.Span(Math.max(span.from(), from), Math.min(span.to(), to)))
                .filter(part -> part.from() < part.to())
                .toList();
    }
}
