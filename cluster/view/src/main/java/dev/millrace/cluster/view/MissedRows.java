package dev.millrace.cluster.view;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.rules.Level8;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rows whose stamps are not yet believed wait in the windows of the queries that there are. One that is created later lacks them. They may be
 * years ahead, so it cannot take everything before them for partial. Only the windows that they are in are marked.
 */
public final class MissedRows {
    /** Past this, the two that are nearest become one. */
    private static final int MOST_STRETCHES = 16;

    /** Of stamps, both inclusive. */
    public record Stretch(long first, long last) {}

    /** By stream. Each list is in order, and is never changed. */
    private final Map<Integer, List<Stretch>> unbelieved = new TreeMap<>();

    private final Map<Long, List<Stretch>> byQuery = new TreeMap<>();

    public boolean isKnown(int streamId, Stretch stamps) {
        return unbelieved.getOrDefault(streamId, List.of()).stream()
                .anyMatch(known -> known.first <= stamps.first && stamps.last <= known.last);
    }

    List<Stretch> unbelievedIn(int streamId) {
        return unbelieved.getOrDefault(streamId, List.of());
    }

    public List<Stretch> of(QueryInfo query) {
        return byQuery.getOrDefault(query.id(), List.of());
    }

    /** Without what its partial windows cover. */
    public List<Gap> spansOf(QueryInfo query) {
        return of(query).stream()
                .map(missed -> new Gap(Math.max(missed.first, query.completeFrom()), missed.last + 1))
                .toList();
    }

    void add(Change.StampsUnbelieved news) {
        List<Stretch> all = new ArrayList<>(unbelieved.getOrDefault(news.streamId(), List.of()));
        all.addAll(news.stamps());
        all.sort(Comparator.comparingLong(Stretch::first));
        while (all.size() > 1) {
            int nearest = IntStream.range(1, all.size())
                    .boxed()
                    .min(Comparator.comparingLong(at -> all.get(at).first - all.get(at - 1).last))
                    .orElseThrow();
            Stretch earlier = all.get(nearest - 1);
            if (all.get(nearest).first - earlier.last > StampSummary.NEAR_MS && all.size() <= MOST_STRETCHES) {
                break;
            }
            all.set(nearest - 1, new Stretch(earlier.first, Math.max(earlier.last, all.remove(nearest).last)));
        }
        unbelieved.put(news.streamId(), List.copyOf(all));
    }

    void add(Change.RowsMissed missed) {
        Arrays.stream(missed.queryIds()).forEach(id -> byQuery.put(id, missed.stamps()));
    }

    void onMoved(Change.WatermarkMoved moved) {
        List<Stretch> left = from(moved.watermark(), moved.streamId());
        unbelieved.compute(moved.streamId(), (id, before) -> left.isEmpty() ? null : left);
    }

    void onCreated(QueryInfo query) {
        List<Stretch> missed = from(query.completeFrom(), query.registration().streamId());
        if (query.measured() != null && !missed.isEmpty()) {
            byQuery.put(query.id(), missed);
        }
    }

    void forgetOthers(Catalog catalog) {
        byQuery.keySet().removeIf(id -> catalog.query(id) == null);
        unbelieved.keySet().removeIf(id -> !catalog.isLive(catalog.stream(id)));
    }

    /** They must follow the queries, which would else be taken for new ones. */
    List<Change> toChanges() {
        Map<List<Stretch>, List<Long>> alike = new LinkedHashMap<>();
        byQuery.forEach((id, missed) ->
                alike.computeIfAbsent(missed, unused -> new ArrayList<>()).add(id));
        List<Change> changes = new ArrayList<>();
        alike.forEach((missed, ids) -> changes.add(
                new Change.RowsMissed(ids.stream().mapToLong(Long::longValue).toArray(), missed)));
        unbelieved.forEach((streamId, stamps) -> changes.add(new Change.StampsUnbelieved(streamId, stamps)));
        return changes;
    }

    private List<Stretch> from(long stamp, int streamId) {
        return from(stamp, unbelievedIn(streamId));
    }

    /**
     * What a new query on a stream's measured time may lack. Its shard tells only the queries that it has of the rows that a stall may make
     * late, so one that begins while those are awaited is told of them here.
     *
     * @param unbelieved as they were at its start
     */
    public static List<Stretch> lackedBy(RegisteredQuery query, List<Stretch> unbelieved, ClusterView view) {
        List<Stretch> lacked = from(query.completeFrom(), unbelieved);
        Spells spells = view.spells(query.streamId());
        long until = view.follows(Level8.NEW_QUERIES_LACK_MARKED_ROWS) && spells.markedBefore() > query.startsAt()
                ? spells.markedBefore(query.startsAt())
                : 0;
        return until <= Math.max(query.startsAt(), query.completeFrom())
                ? lacked
                : Stream.concat(lacked.stream(), Stream.of(new Stretch(query.completeFrom(), until - 1)))
                        .sorted(Comparator.comparingLong(Stretch::first))
                        .toList();
    }

    /** Those that reach the stamp. */
    private static List<Stretch> from(long stamp, List<Stretch> all) {
        return all.isEmpty() || all.get(0).last >= stamp
                ? all
                : all.stream().filter(stretch -> stretch.last >= stamp).toList();
    }
}
