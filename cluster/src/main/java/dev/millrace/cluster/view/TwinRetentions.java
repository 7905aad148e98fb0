package dev.millrace.cluster.view;

import dev.millrace.engine.Twin;
import java.util.HashMap;
import java.util.Map;

/** A {@link Twin}'s windows are kept for the longest retention of its query and those above that, whose subscribers are told of them too. */
public final class TwinRetentions {
    private final ClusterView view;

    /** By id, for the queries that others read. */
    private final Map<Long, Long> longestAboveMs = new HashMap<>();

    private long asOfTick = -1;

    TwinRetentions(ClusterView view) {
        this.view = view;
    }

    /** Of a query's results, or a twin's. */
    public long of(QueryInfo either) {
        return Twin.isTwin(either.id()) ? longestOf(either) : either.retentionMs();
    }

    /** The longest of the query's and its twin's. */
    public long withTwin(QueryInfo query) {
        return longestOf(query) > query.retentionMs() && query.hasTwin() ? longestOf(query) : query.retentionMs();
    }

    /** Whether a query above this dropped one still needs the twins that are found through it, or through an earlier life of its name. */
    public boolean keepsFromExpiry(QueryInfo dropped) {
        return view.catalog().lives(dropped.name()).stream()
                .anyMatch(life -> life.id() <= dropped.id()
                        && longestOf(life) > life.retentionMs()
                        && !LateSource.of(life, view).isEmpty());
    }

    /** Whether a query above this one is in the catalog, and finds twins through it. A PURGE does not delete that query's notices. */
    public boolean isNeededAbove(QueryInfo query) {
        return longestAbove(query) > 0 && !LateSource.of(query, view).isEmpty();
    }

    private long longestOf(QueryInfo query) {
        return Math.max(query.retentionMs(), longestAbove(query));
    }

    private long longestAbove(QueryInfo query) {
        if (asOfTick != view.tickIndex()) {
            asOfTick = view.tickIndex();
            longestAboveMs.clear();
            view.derived()
                    .rememberedIds()
                    .flatMap(view.catalog()::queriesOn)
                    .forEach(reader -> passDown(reader, reader.retentionMs()));
        }
        return longestAboveMs.getOrDefault(Twin.queryOf(query.id()), 0L);
    }

    private void passDown(QueryInfo reader, long retentionMs) {
        for (QueryInfo input : view.derived().inputsOf(reader, view.catalog())) {
            if (retentionMs > longestAboveMs.getOrDefault(input.id(), 0L)) {
                longestAboveMs.put(input.id(), retentionMs);
                passDown(input, retentionMs);
            }
        }
    }
}
