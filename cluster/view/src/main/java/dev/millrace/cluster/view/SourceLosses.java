package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rows that streams' sources have reported as lost before they were sent, and those that were rejected. Subscribers are told of them. For a derived stream, they are the stamps of marked results that may have begun a session or a match. */
public final class SourceLosses implements ViewPart {
    /** For each stream. Past this the two oldest become one, which tells of more than it must. */
    private static final int KEPT = 256;

    /** By stream, in the order of their ends. They may overlap. */
    private final Map<Integer, List<Gap>> spans = new TreeMap<>();

    /** The same for rejected rows. No two touch, so a steady trickle is one stretch. */
    private final Map<Integer, List<Gap>> rejected = new TreeMap<>();

    private long version;

    /** Each stream's are in the order of their ends. */
    public Stream<Change.SourceLost> all() {
        return allIn(spans);
    }

    /** A query lacks these as it lacks lost rows. Each stream's are in order, and its last may grow. */
    public Stream<Change.SourceLost> rejections() {
        return allIn(rejected);
    }

    /** The one that ends last, or an empty one at time 0. */
    public Gap lastOf(int streamId) {
        return lastIn(spans, streamId);
    }

    /** The same for rejected rows. */
    public Gap lastRejectionOf(int streamId) {
        return lastIn(rejected, streamId);
    }

    /** Whether a live query, or one under it, has gone on without such rows. The test is for one state of the catalog. */
    public Predicate<QueryInfo> lackRows(ClusterView view) {
        PlanFacts plans = new PlanFacts();
        List<Change.SourceLost> latest = Stream.concat(
                        latestIn(spans), latestIn(rejected).filter(rows -> isStillLacked(rows, view)))
                .toList();
        Spread spread = new Spread(
                view,
                query -> latest.stream()
                        .filter(loss -> SourceReaders.wouldHaveRead(query, loss, view.catalog(), plans)
                                || SourceReaders.expiredInputThatMissed(query, loss, view) != null)
                        .findFirst()
                        .map(Change.SourceLost::span)
                        .orElse(null));
        return query -> !latest.isEmpty() && spread.in(query) != null;
    }

    /** Whether a query whose results are kept lacks some of this table's changes. */
    public boolean reachKeptResults(int streamId, Catalog catalog) {
        PlanFacts plans = new PlanFacts();
        return Stream.of(spans, rejected)
                .flatMap(kind -> kind.getOrDefault(streamId, List.of()).stream())
                .reduce(Gap::joinedWith)
                .map(span -> new Change.SourceLost(streamId, span))
                .filter(loss -> catalog.queries().stream()
                        .anyMatch(query -> SourceReaders.wouldHaveRead(query, loss, catalog, plans)))
                .isPresent();
    }

    /** Rises whenever they may have changed. It is not the same on every node. */
    public long version() {
        return version;
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(
                Change.SourceLost.class,
                lost -> add(spans.computeIfAbsent(lost.streamId(), id -> new ArrayList<>()), lost.span()));
        changes.on(Change.RowsRejected.class, rows -> {
            boolean goesOn =
                    rows.span().from() <= lastRejectionOf(rows.streamId()).to();
            List<Gap> known = rejected.computeIfAbsent(rows.streamId(), id -> new ArrayList<>());
            add(known, goesOn ? known.remove(known.size() - 1).joinedWith(rows.span()) : rows.span());
        });
    }

    void forget(int streamId) {
        spans.remove(streamId);
        rejected.remove(streamId);
    }

    @Override
    public void snapshot(List<Change> changes) {
        all().forEach(changes::add);
        rejections().forEach(rows -> changes.add(new Change.RowsRejected(rows.streamId(), rows.span())));
    }

    @Override
    public void clear() {
        spans.clear();
        rejected.clear();
        version++;
    }

    private void add(List<Gap> known, Gap span) {
        known.add(span);
        if (known.size() > KEPT) {
            known.set(0, known.remove(0).joinedWith(known.get(0)));
        }
        version++;
    }

    private static Stream<Change.SourceLost> allIn(Map<Integer, List<Gap>> kind) {
        return kind.entrySet().stream()
                .flatMap(
                        stream -> stream.getValue().stream().map(span -> new Change.SourceLost(stream.getKey(), span)));
    }

    /** A table keeps a key's old row until that key changes again, which may be never. */
    private static boolean isStillLacked(Change.SourceLost rejectedRows, ClusterView view) {
        return view.time() < rejectedRows.span().to() + Gap.NEXT_READING_MS
                || view.catalog().stream(rejectedRows.streamId()).schema().isTable();
    }

    private static Stream<Change.SourceLost> latestIn(Map<Integer, List<Gap>> kind) {
        return kind.keySet().stream().map(streamId -> new Change.SourceLost(streamId, lastIn(kind, streamId)));
    }

    private static Gap lastIn(Map<Integer, List<Gap>> kind, int streamId) {
        List<Gap> known = kind.get(streamId);
        return known == null ? new Gap(0, 0) : known.get(known.size() - 1);
    }
}
