package dev.millrace.cluster.view;

import dev.millrace.engine.time.Edition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmAction;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The sinks in a view, in order of name. */
public final class Sinks implements ViewPart {
    private final ClusterView view;
    private final Map<String, Sink> byKey = new TreeMap<>();
    private final Map<String, Change.SinkNoted> notesByKey = new TreeMap<>();

    Sinks(ClusterView view) {
        this.view = view;
    }

    public Collection<Sink> all() {
        return Collections.unmodifiableCollection(byKey.values());
    }

    public @Nullable Sink get(Name name) {
        return byKey.get(name.key());
    }

    public SinkNotes notesOf(Name name) {
        Change.SinkNoted noted = notesByKey.get(name.key());
        return noted == null ? SinkNotes.NONE : noted.notes();
    }

    /** The members among which the sinks are shared out. */
    public List<Member> runners() {
        List<Member> up = view.topology().active().stream().filter(Member::up).toList();
        List<Member> sound =
                up.stream().filter(member -> !view.isDegraded(member)).toList();
        return sound.isEmpty() ? up : sound;
    }

    /** The address of the one that runs the sink, or "" if there are none. */
    public static String runnerOf(Sink sink, List<Member> runners) {
        return runners.isEmpty()
                ? ""
                : runners.get(Math.floorMod(sink.turn(), runners.size())).address();
    }

    /** What an operator should know, in plain sentences. */
    public List<String> problems() {
        return all().stream()
                .flatMap(sink -> sink.problem(view).stream()
                        .map(cause -> "Sink " + sink.name().written() + " is "
                                + sink.state(view).word() + ": " + cause + "."))
                .toList();
    }

    /** For the sequencer. Of two nodes that both take the sink for theirs, only one gets to send a new parcel. Before the eighth edition, none does if it has missed a SHELVE. */
    public Outcome move(Submission.MoveSink move, Consumer<Change> make) {
        Sink sink = get(move.sink());
        if (sink == null
                || sink.progress().movedAt() != move.movedAt()
                || (move.parcel() != null
                        && (sink.paused()
                                || (sink.shelvedAt() != move.shelvedAt() && !view.follows(Edition.EIGHTH))))) {
            return new Outcome.Refused(ErrorCode.POSITION_MOVED, "the sink has changed");
        }
        make.accept(new Change.SinkMoved(sink.name(), new Sink.Progress(view.time(), move.position(), move.parcel())));
        return new Outcome.Done();
    }

    /** For the sequencer. */
    public Outcome moveNoted(Submission.MoveNotedSink noted, Consumer<Change> make) {
        Outcome outcome = move(noted.move(), make);
        if (outcome instanceof Outcome.Done) {
            make.accept(new Change.SinkNoted(noted.move().sink(), noted.notes()));
        }
        return outcome;
    }

    /** For the sequencer. */
    public void fail(Submission.FailSink failure, Consumer<Change> make) {
        Sink sink = get(failure.sink());
        if (sink != null
                && sink.progress().movedAt() == failure.movedAt()
                && sink.turn() == failure.turn()
                && !sink.paused()) {
            make.accept(new Change.SinkFailed(sink.name(), view.time(), failure.cause()));
        }
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.SinkDefined.class, defined -> define(defined.sink()));
        changes.on(Change.SinkDropped.class, dropped -> {
            byKey.remove(dropped.sink().key());
            notesByKey.remove(dropped.sink().key());
        });
        changes.on(Change.SinkNoted.class, noted -> notesByKey.put(noted.sink().key(), noted));
        changes.on(Change.SinkPaused.class, paused -> update(paused.sink(), sink -> sink.withPaused(paused.paused())));
        changes.on(
                Change.SinkMoved.class,
                moved -> update(
                        moved.sink(),
                        sink -> sink.movedTo(
                                moved.progress(),
                                view.follows(Edition.EIGHTH) && sink.gainsNothingBy(moved.progress()))));
        changes.on(
                Change.SinkFailed.class,
                failed -> update(failed.sink(), sink -> sink.failedAt(failed.time(), failed.cause())));
        changes.on(Change.AlarmHandled.class, this::noteShelving);
    }

    private void define(Sink sink) {
        Sink former = byKey.put(sink.name().key(), sink);
        if (former != null && !former.progress().equals(sink.progress())) {
            notesByKey.remove(sink.name().key());
        }
    }

    private void noteShelving(Change.AlarmHandled handled) {
        QueryInfo alarm = view.catalog().query(handled.queryId());
        if (alarm != null && handled.action().kind() == AlarmAction.Kind.SHELVE) {
            byKey.replaceAll((key, sink) ->
                    sink.givesAlerts() && sink.query().key().equals(alarm.name().key())
                            ? sink.shelvedAt(handled.time())
                            : sink);
        }
    }

    private void update(Name name, UnaryOperator<Sink> change) {
        byKey.put(name.key(), change.apply(Objects.requireNonNull(get(name))));
    }

    @Override
    public void snapshot(List<Change> changes) {
        all().forEach(sink -> changes.add(new Change.SinkDefined(sink)));
        changes.addAll(notesByKey.values());
    }

    @Override
    public void clear() {
        byKey.clear();
        notesByKey.clear();
    }
}
