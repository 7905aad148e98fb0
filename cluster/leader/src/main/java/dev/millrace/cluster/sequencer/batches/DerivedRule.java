package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.sequencer.statements.Registry;
import dev.millrace.cluster.sequencer.statements.StartMarks;
import dev.millrace.cluster.view.Arrears;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.DerivedStream.State;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.Marks;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.WatermarkTrail;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Condition;
import dev.millrace.records.Condition.Derived.Mark;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.sql.plan.Derivation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the ticks do with derived streams: take each piece once, move the watermark, pass on marks and stops, and drop what nobody reads. */
public final class DerivedRule {
    /** {@link Arrears#FORGIVEN_MS} in the log of release 0.2.0. */
    private static final long SECOND_FORGIVEN_MS = 2_000;

    private final ClusterView view;
    private final Registry registry;
    private final Consumer<Change> make;

    /** Those whose watermarks the next tick may move, or whose readers it may stop. No snapshot has it, so it must follow from the view. */
    private final Set<Integer> restless = new TreeSet<>();

    /** The inputs of the streams that this tick has dropped. */
    private final List<Name> orphans = new ArrayList<>();

    /** The readers that this tick has dropped while they were far behind. */
    private final List<Change.QueryDropped> abandoned = new ArrayList<>();

    public DerivedRule(ClusterView view, Registry registry, Consumer<Change> make) {
        this.view = view;
        this.registry = registry;
        this.make = make;
    }

    /** Call after the view has been restored, or has come to new rules. */
    public void restore() {
        restless.clear();
        view.derived().all().stream()
                .map(DerivedStream::streamId)
                .filter(streamId ->
                        view.follows(Level3.READERS_OF_A_FAILED_STREAM_ARE_STOPPED) || !hasStoppedReaders(streamId))
                .forEach(restless::add);
    }

    /** Release 0.2.0 stopped a failed stream's readers only once, in the tick after the watermark had arrived. */
    private boolean hasStoppedReaders(int streamId) {
        State state = view.derived().state(streamId);
        WatermarkTrail trail = view.watermarks(streamId);
        return state.failure() != null
                && trail.at(view.time() - 1) >= state.place().through();
    }

    /** Why a request is left out. If it is not, its rows must be taken, since this has moved the stream past them. */
    Outcome.@Nullable Refused judge(int streamId, @Nullable ProducerNumber number) {
        Condition.Derived piece = number == null ? null : number.piece();
        if (number == null || piece == null) {
            return new Outcome.Refused(
                    ErrorCode.BAD_REQUEST, "this stream holds the results of queries, and takes no records");
        }
        State state = piece.streamId() == streamId ? view.derived().state(streamId) : null;
        if (state == null || state.failure() != null || !state.place().equals(piece.from())) {
            return new Outcome.Refused(ErrorCode.POSITION_MOVED, "another node has gone on from there");
        }
        Marks marks = with(state.marks(), piece.marks());
        make.accept(new Change.DerivedMoved(streamId, new State(piece.to(), marks, piece.failure())));
        if (number.condition() instanceof Condition.WeaklyMarked weak) {
            setWeakMarks(streamId, with(view.derived().weakMarks(streamId), weak.marks()));
        }
        restless.add(streamId);
        return null;
    }

    /** After the tick's batches and marks, and before its definitions. */
    public void move(List<Change> changes, long previousTime) {
        if (view.derived().all().isEmpty()) {
            restless.clear();
            return;
        }
        long limit = firstUnsealed(changes, previousTime);
        restless.removeIf(streamId -> view.derived().get(streamId) == null || !move(streamId, previousTime, limit));
        passOnMarks(List.copyOf(changes), previousTime);
    }

    /** Alerts do not wait while a stall is in doubt, so their readers must, until any mark that reaches back has been passed on. */
    private long firstUnsealed(List<Change> changes, long previousTime) {
        return changes.stream()
                .mapToLong(change -> change instanceof Change.Unsealed unsealed
                        ? unsealed.sealedThrough()
                        : change instanceof Change.RowsDelayed delayed
                                        && delayed.span().from() < previousTime
                                ? delayed.span().from()
                                : Long.MAX_VALUE)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** At the end of a tick. Readers go before what they read, so one pass from the top drops all that has been left unread. */
    public void dropUnread(List<Change> changes) {
        if (changes.stream().noneMatch(DerivedRule::mayLeaveUnread)) {
            return;
        }

        abandoned.forEach(dropped -> registry.stop(
                new QueryStop(
                        dropped.queryId(),
                        dropped.endsAt(),
                        "it was dropped while the results that it reads were not getting through, and its last windows were given up"),
                make));
        abandoned.clear();
        List<DerivedStream> streams = new ArrayList<>(view.derived().all());
        Collections.reverse(streams);
        dropOrphans();
        for (DerivedStream stream : streams) {
            if (registry.laneMask(stream.streamId()) == 0) {
                registry.enact(new Change.StreamDropped(stream.streamId()), "", make);
                dropOrphans();
            }
        }
        if (changes.stream().anyMatch(Change.StreamDerived.class::isInstance)) {
            markInputs(
                    view.follows(Level5.NEW_READERS_GET_EVERY_OPEN_MARK)
                            ? this::markedSpanOfOpenWindows
                            : this::delayUnderWay);
            tellAlarms(this::markedSpanOfOpenWindows);
        }
        if (view.follows(Level8.NEW_READERS_DOUBT_THEIR_START)) {
            StartMarks starts = new StartMarks(view);
            for (Change change : List.copyOf(changes)) {
                if (change instanceof Change.StreamDerived made
                        && view.derived().get(made.stream().streamId()) != null) {
                    starts.of(made.stream()).ifPresent(make);
                    starts.rowsOf(made.stream()).ifPresent(make);
                }
            }
        }
    }

    /** A delay reaches some seconds ahead, so a new stream may begin inside one. */
    private @Nullable Gap delayUnderWay(QueryInfo input) {
        long until = view.spells(input.registration().streamId()).delayedBefore();
        return input.measured() == null && until > view.time() ? new Gap(view.time(), until) : null;
    }

    /** A new stream reads windows that are already open, so also those that a mark reached earlier. The span may end before it begins. */
    private @Nullable Gap markedSpanOfOpenWindows(QueryInfo input) {
        Spells spells = view.spells(input.registration().streamId());
        boolean onArrival = input.measured() == null;
        long until = onArrival
                ? Math.max(
                        spells.delayedBefore(),
                        view.distortedBefore(input.registration().streamId()))
                : spells.markedBefore();
        long countsFrom = view.follows(Level8.MARKS_COUNT_FROM_A_QUERYS_FIRST_RECORD)
                ? Lives.countsFrom(input)
                : input.startsAt();
        return until > (onArrival ? countsFrom : 0) ? new Gap(input.clock().endAt(view.time(), view), until) : null;
    }

    /** Comes before the view forgets the stream. */
    public void onDropping(int streamId) {
        DerivedStream stream = view.derived().get(streamId);
        if (stream != null) {
            stream.plan().inputs().forEach(input -> orphans.add(input.query()));
        }
    }

    /** Comes before the view knows of it. */
    public void onDropping(Change.QueryDropped dropped) {
        QueryInfo query = Objects.requireNonNull(view.catalog().query(dropped.queryId()));
        boolean logsEnds = view.follows(Level3.A_READERS_END_IS_LOGGED);
        if (query.isUnderstudy() || (logsEnds && query.ending() != QueryInfo.Ending.DROPPED)) {
            return;
        }
        long forgivenMs = logsEnds ? Arrears.FORGIVEN_MS : SECOND_FORGIVEN_MS;
        if (!query.name().isInternal() && new Arrears(view, view.time() - forgivenMs).areOwedTo(query.id())) {
            abandoned.add(dropped);
        }
        noteEnd(query, true);
    }

    /** Comes before the view knows of it. */
    public void onStopping(Change.QueryStopped stopped) {
        noteEnd(Objects.requireNonNull(view.catalog().query(stopped.queryId())), false);
    }

    private void noteEnd(QueryInfo query, boolean isDrop) {
        Arrears arrears = new Arrears(view, view.time());
        if (view.follows(Level3.A_READERS_END_IS_LOGGED) && !query.isUnderstudy() && arrears.isLiveReader(query)) {
            make.accept(new Change.ReaderEnded(
                    query.id(), isDrop ? arrears.endOf(query) : QueryInfo.NOT_DROPPED, arrears.rootsOf(query)));
        }
    }

    private void dropOrphans() {
        for (Name name : orphans) {
            if (isSubquery(name) && view.derived().reading(name).isEmpty()) {
                Stream.concat(
                                view.catalog().lives(name).stream(),
                                Stream.ofNullable(view.catalog().understudy(name)))
                        .filter(query -> !query.isDropped())
                        .toList()
                        .forEach(query -> registry.enact(
                                new Change.QueryDropped(query.id(), query.shard(), view.time()), "", make));
            }
        }
        orphans.clear();
    }

    /** A reader may have spelt its name in quotes, which release 0.2.0 took for another kind of query. */
    private boolean isSubquery(Name name) {
        return view.follows(Level3.SUBQUERIES_ARE_KNOWN_BY_THEIR_LIVES)
                ? view.catalog().lives(name).stream()
                        .anyMatch(life -> !life.isDropped() && life.name().isInternal())
                : name.isInternal();
    }

    private static boolean mayLeaveUnread(Change change) {
        return change instanceof Change.QueryDropped
                || change instanceof Change.QueryStopped
                || change instanceof Change.StreamDerived
                || change instanceof Change.StreamDropped;
    }

    /** The watermark pauses at the start of each mark, so the mark reaches no window that ends before it. Returns whether there is more to do. */
    private boolean move(int streamId, long previousTime, long limit) {
        State state = view.derived().state(streamId);
        long watermark = view.watermarks(streamId).at(view.time());
        if (watermark >= state.place().through()) {
            if (state.failure() != null) {
                stopReaders(streamId, state.failure());
            }
            // This very tick may give a failed stream another reader.
            return state.failure() != null && view.follows(Level3.READERS_OF_A_FAILED_STREAM_ARE_STOPPED);
        }
        if (watermark >= limit) {
            return true;
        }
        long next = Math.min(limit, state.place().through());
        for (Mark mark : state.marks().all()) {
            if (mark.from() > watermark) {
                next = Math.min(next, mark.from());
            } else {
                make.accept(new Change.WindowsMarked(streamId, previousTime, mark.to()));
                if (mark.lost()) {
                    make.accept(new Change.WindowsLost(streamId, previousTime, mark.to()));
                    tellOfHiddenResults(streamId, mark);
                }
            }
        }
        Marks weakMarks = view.derived().weakMarks(streamId);
        for (Mark mark : weakMarks.all()) {
            if (mark.from() > watermark) {
                next = Math.min(next, mark.from());
            } else {
                make.accept(new Change.WindowsDoubted(streamId, previousTime, mark.to()));
                tellOfHiddenResults(streamId, mark);
            }
        }
        make.accept(new Change.WatermarkMoved(streamId, view.time(), next));
        setWeakMarks(streamId, weakMarks.endingAfter(next));
        setMarks(streamId, state.marks().endingAfter(next));
        return next < state.place().through() || state.failure() != null;
    }

    /** Marks for as long as a session or a match may last would blind the alarms above, so it is a notice. A second of stamps has at most one. */
    private void tellOfHiddenResults(int streamId, Mark mark) {
        long toldThrough = view.sourceLosses().lastOf(streamId).to();
        if (view.follows(Level8.HIDDEN_RESULTS_ARE_TOLD)
                && mark.to() > toldThrough
                && view.catalog()
                        .queriesOn(streamId)
                        .anyMatch(query -> !query.isDropped()
                                && !query.registration().isAlarm()
                                && query.registration().doubt().hidesResults()
                                && mark.to() > StartMarks.settledFrom(query, view))) {
            Gap stamps = new Gap(Math.max(toldThrough, mark.from()), Lane.WHOLE_SECONDS.epochEnd(mark.to() - 1));
            make.accept(new Change.SourceLost(streamId, stamps));
        }
    }

    private void stopReaders(int streamId, String why) {
        view.catalog()
                .queriesOn(streamId)
                .filter(query -> !query.isDropped())
                .toList()
                .forEach(query -> registry.stop(new QueryStop(query.id(), view.time() + 1, why), make));
    }

    /** A window with no rows gives no line that could carry its mark, so the ticks' own causes are passed on too. */
    private void passOnMarks(List<Change> changes, long previousTime) {
        Map<Integer, Long> markedBefore = new TreeMap<>();
        Map<Integer, Gap> delays = new TreeMap<>();
        for (Change change : changes) {
            Gap stall = change instanceof Change.TimeSkipped skipped
                    ? skipped.gap()
                    : change instanceof Change.TimeBent bent ? bent.span() : null;
            if (stall != null) {
                passOn(input -> input.measured() == null ? stall : null);
            } else if (change instanceof Change.WindowsMarked marked) {
                markedBefore.merge(marked.streamId(), marked.startsBefore(), Math::max);
            } else if (change instanceof Change.RowsDelayed delayed) {
                delays.put(delayed.streamId(), delayed.span());
            }
        }
        if (!delays.isEmpty()) {
            passOn(input ->
                    input.measured() == null ? delays.get(input.registration().streamId()) : null);
        }
        if (!markedBefore.isEmpty()) {
            passOn(input -> {
                Long before = input.measured() == null
                        ? null
                        : markedBefore.get(input.registration().streamId());
                return before == null ? null : new Gap(input.clock().endAt(previousTime, view), before);
            });
        }
    }

    private void passOn(Function<QueryInfo, @Nullable Gap> spans) {
        markInputs(spans);
        tellAlarms(spans);
    }

    /** Marks the stamps of each input's windows that overlap its span, if it has one. */
    private void markInputs(Function<QueryInfo, @Nullable Gap> spans) {
        for (DerivedStream stream : view.derived().all()) {
            for (int input = 0; input < stream.lives().length; input++) {
                QueryInfo query = stream.input(input, view.catalog());
                Gap span = query == null ? null : spans.apply(query);
                if (span != null) {
                    addMarks(stream.streamId(), marksOf(stream, input, span.from(), span.to(), false));
                }
            }
        }
    }

    /**
     * An alarm with no change has no line to carry a mark, so its stream takes the span as a loss. Only those of streams of records count, through
     * any number of layers, since a layer's own marks may come from its data.
     */
    private void tellAlarms(Function<QueryInfo, @Nullable Gap> spans) {
        if (!view.follows(Level6.MARKS_PASS_THROUGH_QUIET_ALARMS)) {
            return;
        }
        Map<Integer, Marks> reached = new TreeMap<>();
        for (DerivedStream stream : view.derived().all()) {
            for (int input = 0; input < stream.lives().length; input++) {
                QueryInfo query = stream.input(input, view.catalog());
                for (Mark below : query == null ? List.<Mark>of() : causesOf(query, spans, reached)) {
                    for (Mark mark : marksOf(stream, input, below.from(), below.to(), true)) {
                        reached.put(
                                stream.streamId(),
                                reached.getOrDefault(stream.streamId(), Marks.NONE)
                                        .with(mark));
                    }
                }
            }
        }
        for (QueryInfo query :
                reached.isEmpty() ? List.<QueryInfo>of() : view.catalog().queries()) {
            int streamId = query.registration().streamId();
            // An alarm on an alert's rows judges each of them, whenever it comes.
            if (query.registration().isAlarm() && !query.isDropped() && query.sizeMs() > 1) {
                Objects.requireNonNullElse(reached.remove(streamId), Marks.NONE)
                        .all()
                        .forEach(mark -> addMarks(streamId, List.of(mark)));
            }
        }
    }

    private List<Mark> causesOf(
            QueryInfo input, Function<QueryInfo, @Nullable Gap> spans, Map<Integer, Marks> reached) {
        int streamId = input.registration().streamId();
        if (view.derived().get(streamId) != null) {
            return reached.getOrDefault(streamId, Marks.NONE).all();
        }
        Gap span = spans.apply(input);
        return span == null ? List.of() : List.of(new Mark(span.from(), span.to(), true));
    }

    /** For the stamps of the input's windows that overlap the span. */
    private List<Mark> marksOf(DerivedStream stream, int input, long from, long to, boolean lost) {
        Derivation.Input read = stream.plan().inputs().get(input);
        WindowGrid grid = WindowGrid.of(read.cadence().asRead());
        Mark mark = new Mark(
                grid.firstEndAfter(read.trailMs() == 0 ? from : read.asRead(from)) - 1,
                grid.lastEndHolding(to - 1),
                lost);
        if (mark.from() >= mark.to()) {
            return List.of();
        }
        return view.follows(Level8.INPUTS_ARE_MARKED_BY_WINDOW) ? stream.byWindow(input, mark) : List.of(mark);
    }

    private void addMarks(int streamId, List<Mark> added) {
        setMarks(streamId, with(view.derived().state(streamId).marks(), added));
    }

    private Marks with(Marks marks, List<Mark> added) {
        Marks all = marks;
        for (Mark mark : added) {
            all = view.follows(Level8.MARKS_OF_INPUTS_ARE_JOINED) ? all.joining(mark) : all.with(mark);
        }
        return all;
    }

    private void setWeakMarks(int streamId, Marks marks) {
        if (!marks.equals(view.derived().weakMarks(streamId))) {
            make.accept(new Change.WeakMarksKept(streamId, marks));
        }
    }

    private void setMarks(int streamId, Marks marks) {
        State state = view.derived().state(streamId);
        if (!marks.equals(state.marks())) {
            make.accept(new Change.DerivedMoved(streamId, new State(state.place(), marks, state.failure())));
        }
    }
}
