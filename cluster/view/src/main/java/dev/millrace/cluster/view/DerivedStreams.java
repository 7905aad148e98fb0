package dev.millrace.cluster.view;

import dev.millrace.engine.alarm.Leans;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.Derivation;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The live derived streams, and the inputs of the dropped ones that the catalog still has. */
public final class DerivedStreams {
    /** Of all of them together. */
    public static final int MOST_INPUTS = 10_000;

    private final Map<Integer, DerivedStream> byId = new TreeMap<>();
    private final Map<Integer, DerivedStream.State> states = new TreeMap<>();
    private final Map<Integer, Change.WeakMarksKept> weakMarks = new TreeMap<>();
    private final Map<Integer, Change.InputsBegun> starts = new TreeMap<>();
    private final Map<String, Set<Integer>> idsByInput = new HashMap<>();
    private final Map<Integer, DerivedStream> dropped = new TreeMap<>();
    private final Map<Integer, Change.StartDoubted> doubts = new TreeMap<>();
    private final Map<Integer, Change.RowsWhole> whole = new TreeMap<>();
    private final Map<Integer, Change.RowsLean> leaning = new TreeMap<>();

    /** In order of id, so each comes after those under it. */
    public Collection<DerivedStream> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    public @Nullable DerivedStream get(int streamId) {
        return byId.get(streamId);
    }

    /** The registrations whose results the query reads or, if it has been dropped, did read. */
    public List<QueryInfo> inputsOf(QueryInfo query, Catalog catalog) {
        int streamId = query.registration().streamId();
        DerivedStream stream = byId.getOrDefault(streamId, dropped.get(streamId));
        return stream == null
                ? List.of()
                : IntStream.range(0, stream.lives().length)
                        .boxed()
                        .flatMap(input -> stream.registrations(input, catalog).stream()
                                .filter(life -> life.startsAt() == stream.lives()[input]
                                        || life.startsAt() < catalog.worksUntil(query)))
                        .toList();
    }

    /** The stream of records under the query's first input, as far as the catalog still knows. */
    public int streamUnder(QueryInfo query, Catalog catalog) {
        List<QueryInfo> inputs = inputsOf(query, catalog);
        return inputs.isEmpty() ? query.registration().streamId() : streamUnder(inputs.get(0), catalog);
    }

    /** A stream as an operator knows it, since a derived one's name says nothing. */
    public String describe(int streamId, Catalog catalog) {
        DerivedStream stream = byId.getOrDefault(streamId, dropped.get(streamId));
        return stream == null
                ? "stream " + catalog.stream(streamId).name().written()
                : stream.plan().inputs().stream()
                        .map(input -> input.query().written())
                        .collect(Collectors.joining(" and ", "the results read from ", ""));
    }

    /** With those that were dropped. */
    Stream<Integer> rememberedIds() {
        return Stream.concat(byId.keySet().stream(), dropped.keySet().stream());
    }

    /** Of a live one. */
    public DerivedStream.State state(int streamId) {
        return Objects.requireNonNull(states.get(streamId));
    }

    /** Those that its watermark has yet to pass. */
    public Marks weakMarks(int streamId) {
        Change.WeakMarksKept kept = weakMarks.get(streamId);
        return kept == null ? Marks.NONE : kept.marks();
    }

    void put(Change.WeakMarksKept kept) {
        weakMarks.put(kept.streamId(), kept);
    }

    /** Those that have the query for an input, in order of id. */
    public List<DerivedStream> reading(Name query) {
        return idsByInput.getOrDefault(query.key(), Set.of()).stream()
                .map(id -> Objects.requireNonNull(byId.get(id)))
                .toList();
    }

    /** The query's windows that end after this have yet to be read into some derived stream. */
    public long readThrough(QueryInfo query, Catalog catalog) {
        long through = Long.MAX_VALUE;
        for (DerivedStream stream : idsByInput.isEmpty() ? List.<DerivedStream>of() : reading(query.name())) {
            DerivedStream.State state = state(stream.streamId());
            for (int input = 0; input < stream.lives().length; input++) {
                if (state.failure() == null
                        && stream.registrations(input, catalog).stream().anyMatch(life -> life.id() == query.id())) {
                    long read = Math.max(state.place().through(), startOf(stream.streamId(), input));
                    through = Math.min(
                            through, read + stream.plan().inputs().get(input).trailMs());
                }
            }
        }
        return through;
    }

    /** By id, {@link #readThrough} of every registration that is being read. */
    public Map<Long, Long> readThroughs(Catalog catalog) {
        Map<Long, Long> throughs = new HashMap<>();
        all().stream()
                .flatMap(stream -> stream.plan().inputs().stream())
                .map(Derivation.Input::query)
                .distinct()
                .flatMap(name -> catalog.lives(name).stream())
                .forEach(life -> throughs.put(life.id(), readThrough(life, catalog)));
        return throughs;
    }

    public void add(DerivedStream stream) {
        byId.put(stream.streamId(), stream);
        stream.plan()
                .inputs()
                .forEach(input -> idsByInput
                        .computeIfAbsent(input.query().key(), key -> new TreeSet<>())
                        .add(stream.streamId()));
    }

    /** The input's windows that end by this are not read. It is 0 if all the inputs began together. */
    public long startOf(int streamId, int input) {
        Change.InputsBegun begun = starts.get(streamId);
        return begun == null ? 0 : begun.starts()[input];
    }

    void put(Change.InputsBegun begun) {
        starts.put(begun.streamId(), begun);
    }

    /** Its readers' windows that start before this are shown with the mark, also once it is dropped. For most streams there are none. */
    public long doubtedBefore(int streamId) {
        Change.StartDoubted doubted = doubts.isEmpty() ? null : doubts.get(streamId);
        return doubted == null ? Long.MIN_VALUE : doubted.before();
    }

    /** The same for the query's input. It is 0 for sessions that no record came before, as the stream that reads them has noted. */
    public long doubtedBefore(QueryInfo query, Catalog catalog) {
        boolean hasNoPast = query.registration().findsSessions()
                && doubts.values().stream()
                        .filter(above -> above.before() == 0)
                        .flatMap(above ->
                                Stream.ofNullable(byId.getOrDefault(above.streamId(), dropped.get(above.streamId()))))
                        .flatMap(stream -> stream.registrations(0, catalog).stream())
                        .anyMatch(life -> life.id() == query.id());
        return hasNoPast ? 0 : doubtedBefore(query.registration().streamId());
    }

    /** Whether none of the rows that the query gets comes of a partial window. It began after those, or there were none. */
    public boolean givesWholeRowsTo(QueryInfo query, Catalog catalog) {
        int streamId = query.registration().streamId();
        DerivedStream stream = byId.getOrDefault(streamId, dropped.get(streamId));
        return stream == null
                ? !catalog.isReader(query)
                : whole.containsKey(streamId) || query.completeFrom() > stream.completeFrom();
    }

    /** Of its rows that come of partial windows. Null if it has none, or is from before level 9. */
    public @Nullable Leans leansOf(int streamId) {
        Change.RowsLean rows = leaning.get(streamId);
        return rows == null ? null : rows.leans();
    }

    void put(Change.RowsLean rows) {
        leaning.put(rows.streamId(), rows);
    }

    void put(Change.RowsWhole rows) {
        whole.put(rows.streamId(), rows);
    }

    void put(Change.StartDoubted doubted) {
        doubts.put(doubted.streamId(), doubted);
    }

    public void put(Change.DerivedMoved moved) {
        states.put(moved.streamId(), moved.state());
    }

    /** Does nothing for any other stream. */
    void remove(int streamId) {
        DerivedStream stream = byId.remove(streamId);
        states.remove(streamId);
        weakMarks.remove(streamId);
        starts.remove(streamId);
        if (stream != null) {
            dropped.put(streamId, stream);
        }
        for (Derivation.Input input :
                stream == null ? List.<Derivation.Input>of() : stream.plan().inputs()) {
            idsByInput.computeIfPresent(
                    input.query().key(), (key, ids) -> ids.remove(streamId) && ids.isEmpty() ? null : ids);
        }
    }

    void forget(int streamId) {
        dropped.remove(streamId);
        doubts.remove(streamId);
        whole.remove(streamId);
        leaning.remove(streamId);
    }

    /** Only a snapshot has these, after the stream's drop. */
    void addDropped(DerivedStream stream) {
        dropped.put(stream.streamId(), stream);
    }

    List<Change> toChanges() {
        return Stream.of(
                        dropped.values().stream().map(Change.StreamDerived::new),
                        liveChanges(),
                        doubts.values().stream(),
                        whole.values().stream(),
                        leaning.values().stream())
                .<Change>flatMap(changes -> changes)
                .toList();
    }

    private Stream<Change> liveChanges() {
        return all().stream()
                .flatMap(stream -> Stream.<Change>of(
                        new Change.StreamDerived(stream),
                        new Change.DerivedMoved(stream.streamId(), state(stream.streamId())),
                        weakMarks.get(stream.streamId()),
                        starts.get(stream.streamId())))
                .filter(Objects::nonNull);
    }
}
