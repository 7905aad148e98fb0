package dev.millrace.cluster.view;

import dev.millrace.engine.Twin;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** A {@link Twin}'s windows are kept for the longest retention of its query and those above that, whose subscribers are told of them too. They
 * are also kept for the length of each window on the way up, which may lack the rows until it closes. */
public final class TwinRetentions {
    private final ClusterView view;

    /** By id, for the queries that others read. */
    private final Map<Long, Long> longestAboveMs = new HashMap<>();

    /** The same, with the lengths of the windows above. */
    private final Map<Long, Long> neededAboveMs = new HashMap<>();

    private long asOfTick = -1;

    TwinRetentions(ClusterView view) {
        this.view = view;
    }

    /** Of a query's results, or a twin's. */
    public long of(QueryInfo either) {
        return Twin.isTwin(either.id())
                ? ofTwin(Objects.requireNonNullElse(view.catalog().query(Twin.queryOf(either.id())), either))
                : either.retentionMs();
    }

    /** The longest of the query's and its twin's. */
    public long withTwin(QueryInfo query) {
        if (!query.hasTwin()) {
            return query.retentionMs();
        }
        return query.isDropped() ? longestOf(query) : ofTwin(query);
    }

    /** Whether a query above this dropped one still needs the twins or the stalls that are found through it, or through an earlier life of its name. */
    public boolean keepsFromExpiry(QueryInfo dropped) {
        return view.catalog().lives(dropped.name()).stream()
                .anyMatch(life -> life.id() <= dropped.id()
                        && longestOf(life) > life.retentionMs()
                        && (view.shortfalls().hasAnyIn(view.expiredThrough(longestOf(life)), life.endsAt())
                                || !LateSource.of(life, view).isEmpty()));
    }

    /** Whether a query above this one is in the catalog, and finds twins through it. A PURGE does not delete that query's notices. */
    public boolean isNeededAbove(QueryInfo query) {
        return longestAbove(query) > 0 && !LateSource.of(query, view).isEmpty();
    }

    private long ofTwin(QueryInfo query) {
        return Math.max(longestOf(query), neededAboveMs.getOrDefault(query.id(), 0L)) + query.sizeMs();
    }

    private long longestOf(QueryInfo query) {
        return Math.max(query.retentionMs(), longestAbove(query));
    }

    private long longestAbove(QueryInfo query) {
        if (asOfTick != view.tickIndex()) {
            asOfTick = view.tickIndex();
            longestAboveMs.clear();
            neededAboveMs.clear();
            view.derived().rememberedIds().flatMap(view.catalog()::queriesOn).forEach(reader -> {
                passDown(reader, reader.retentionMs(), longestAboveMs, above -> 0);
                passDown(reader, reader.retentionMs(), neededAboveMs, QueryInfo::sizeMs);
            });
        }
        return longestAboveMs.getOrDefault(Twin.queryOf(query.id()), 0L);
    }

    private void passDown(QueryInfo reader, long aboveMs, Map<Long, Long> byId, ToLongFunction<QueryInfo> moreMs) {
        long retentionMs = aboveMs + moreMs.applyAsLong(reader);
        for (QueryInfo input : view.derived().inputsOf(reader, view.catalog())) {
            if (retentionMs > byId.getOrDefault(input.id(), 0L)) {
                byId.put(input.id(), retentionMs);
                passDown(input, retentionMs, byId, moreMs);
            }
        }
    }
}
