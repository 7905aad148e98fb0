package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.Owners;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Inquiry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog held at one tick, in a form that another thread may read.
 *
 * @param streams the live ones that are not derived, by id
 * @param derived the others
 * @param queries the newest definition under each live name, oldest first. One that is still an understudy is waiting to
 *     replace another.
 * @param stops by the key of each name whose query has stopped, or else whose replacement has
 * @param beforeMoves the first registration of each of the queries that has moved, by its present id
 * @param forkedIds of the queries that have left their founding shards
 * @param backfillingIds of those of them whose backfill has yet to end
 * @param shadowed the queries' names of which {@link Catalog#isShadowed} is true
 * @param alteredRetentions the ids of the streams whose retention may not be the one that they were created with
 */
record Inventory(
        NavigableMap<Integer, StreamInfo> streams,
        Map<Integer, DerivedStream> derived,
        Map<Integer, Long> nextOffsets,
        List<QueryInfo> queries,
        Map<String, QueryStop> stops,
        Map<Long, QueryInfo> beforeMoves,
        Set<Long> forkedIds,
        Set<Long> backfillingIds,
        Set<Name> shadowed,
        Set<Integer> alteredRetentions,
        List<ListedSink> sinks,
        Owners owners,
        int level) {
    static Inventory of(ClusterView view) {
        Catalog catalog = view.catalog();
        NavigableMap<Integer, StreamInfo> streams = new TreeMap<>();
        catalog.liveStreams().stream()
                .filter(stream -> !stream.schema().isDerived() && !Staging.isStaged(stream))
                .forEach(stream -> streams.put(stream.id(), stream));
        Map<Integer, DerivedStream> derived = new TreeMap<>();
        view.derived().all().forEach(stream -> derived.put(stream.streamId(), stream));
        Map<Integer, Long> nextOffsets = new TreeMap<>();
        streams.keySet().forEach(id -> nextOffsets.put(id, view.nextOffset(id)));
        Map<Long, QueryInfo> beforeMoves = new TreeMap<>();
        Set<Name> shadowed = new HashSet<>();
        NavigableMap<Long, QueryInfo> byFirstId = new TreeMap<>();
        catalog.queries().stream().filter(catalog::isNewestDefinition).forEach(query -> {
            QueryInfo first = firstOf(query, catalog);
            byFirstId.put(first.id(), query);
            if (catalog.isShadowed(query.name())) {
                shadowed.add(query.name());
            }
            if (first.id() != query.id()) {
                beforeMoves.put(query.id(), first);
            }
        });
        Map<String, QueryStop> stops = new TreeMap<>();
        catalog.standingStops()
                .forEach(stopped -> stops.putIfAbsent(
                        Objects.requireNonNull(catalog.query(stopped.queryId()))
                                .name()
                                .key(),
                        stopped.stop()));
        Set<Long> forkedIds = byFirstId.values().stream()
                .filter(query -> query.shard().isForked() || view.shardMap().hasForked(query.id()))
                .map(QueryInfo::id)
                .collect(Collectors.toSet());
        return new Inventory(
                streams,
                derived,
                nextOffsets,
                List.copyOf(byFirstId.values()),
                stops,
                beforeMoves,
                forkedIds,
                byFirstId.values().stream()
                        .filter(query -> view.backfills().of(query.shard()) != null)
                        .map(QueryInfo::id)
                        .collect(Collectors.toSet()),
                shadowed,
                streams.keySet().stream().filter(view.retentions()::wasAltered).collect(Collectors.toSet()),
                ListedSink.allIn(view),
                view.owners().copy(),
                view.level());
    }

    /** A query gets a new id when it moves, which must not change its place in a listing. */
    private static QueryInfo firstOf(QueryInfo query, Catalog catalog) {
        return catalog.lives(query.name()).stream()
                .filter(life -> life.startsAt() == query.startsAt())
                .findFirst()
                .orElse(query);
    }

    /** The cursor after which the name's results are this definition's. Null while it waits to replace another. */
    @Nullable
    Long resultsAfter(QueryInfo query) {
        return query.isUnderstudy()
                ? null
                : beforeMoves.getOrDefault(query.id(), query).givesEndsAfter();
    }

    /** The stream, or the queries whose results it reads. It is empty for a reader of results that has stopped. */
    String sourceOf(RegisteredQuery query) {
        StreamInfo stream = streams.get(query.streamId());
        return stream != null
                ? stream.name().written()
                : Stream.ofNullable(derived.get(query.streamId()))
                        .flatMap(results -> results.plan().inputs().stream())
                        .map(input -> input.query().written())
                        .collect(Collectors.joining(", "));
    }

    /** How many layers of queries lie under it. What a stopped reader read is forgotten, so that counts as the deepest. */
    int depthOf(QueryInfo query) {
        int streamId = query.registration().streamId();
        DerivedStream results = derived.get(streamId);
        return results != null ? results.depth() : streams.containsKey(streamId) ? 0 : Limits.LAYERS + 1;
    }

    /** Null if the subject can only be a query. */
    @Nullable
    StreamInfo stream(Inquiry.Subject subject) {
        StreamInfo found = streams.values().stream()
                .filter(stream -> subject.mayBe(Inquiry.Kind.STREAM) && isNamed(stream.name(), subject.name()))
                .findAny()
                .orElse(null);
        if (found == null && !subject.mayBe(Inquiry.Kind.QUERY)) {
            throw new MillraceException(
                    ErrorCode.UNKNOWN_STREAM,
                    "no such stream: " + subject.name().written());
        }
        return found;
    }

    QueryInfo query(Inquiry.Subject subject) {
        String sought = subject.kind() == null ? "stream or query" : "query";
        return queries.stream()
                .filter(query -> isNamed(query.name(), subject.name()))
                .findAny()
                .orElseThrow(() -> new MillraceException(
                        ErrorCode.UNKNOWN_QUERY,
                        "no such " + sought + ": " + subject.name().written()));
    }

    private static boolean isNamed(Name name, Name sought) {
        return name.key().equals(sought.key());
    }
}
