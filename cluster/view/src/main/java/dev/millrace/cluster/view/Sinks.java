package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmAction;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The sinks in a view, in order of name. */
public final class Sinks implements ViewPart {
    private final ClusterView view;
    private final Map<String, Sink> byKey = new TreeMap<>();
    private final Map<String, Change.SinkNoted> notesByKey = new TreeMap<>();
    private final Map<String, SinkBranches> branchesByKey = new TreeMap<>();
    private final Set<Long> shelvedIds = new TreeSet<>();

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

    /** The sink must follow many alarms, and be in the view. */
    public SinkBranches branchesOf(Sink sink) {
        return branchesOf(sink.name());
    }

    private SinkBranches branchesOf(Name sink) {
        return Objects.requireNonNull(branchesByKey.get(sink.key()));
    }

    /** False only if none of its keys has ever been shelved. */
    public boolean mayHaveShelves(QueryInfo alarm) {
        return !view.follows(Level9.SHELVED_ALARMS_ARE_NOTED)
                || view.backdated().createdAt(alarm) <= view.rulesChangedAt(Level9.SHELVED_ALARMS_ARE_NOTED)
                || shelvedIds.contains(alarm.id());
    }

    /** Whether the query that starts at {@code life} was created before the sink followed its name. One that is forgotten goes by its start. */
    public boolean beganBefore(Sink sink, long life) {
        return view.catalog().rememberedLives(sink.query()).stream()
                        .filter(each -> each.startsAt() == life)
                        .mapToLong(view.backdated()::createdAt)
                        .reduce(life, Math::max)
                < sink.createdAt();
    }

    /** What grows with the alarms that they follow. */
    public long bytes() {
        return branchesByKey.isEmpty()
                ? 0
                : branchesByKey.values().stream().mapToLong(SinkBranches::bytes).sum();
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
                                || (sink.shelvedAt() != move.shelvedAt()
                                        && !view.follows(Level8.SINKS_MOVE_PAST_A_NEW_SHELF))))) {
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
    public Outcome moveWatch(Submission.MoveWatch move, Consumer<Change> make) {
        Outcome outcome = moveNoted(move.move(), make);
        Name sink = move.move().move().sink();
        if (outcome instanceof Outcome.Done && branchesByKey.containsKey(sink.key())) {
            make.accept(new Change.SinkWatched(sink, move.watch(), move.forgottenKeys()));
        }
        return outcome;
    }

    /** For the sequencer. */
    public void moveBranches(Submission.MoveBranches moves, Consumer<Change> make) {
        Sink sink = get(moves.sink());
        if (sink != null && sink.followsMany() && branchesOf(sink).definedAt() == moves.definedAt()) {
            branchesOf(sink).move(moves.moves(), sink.paused(), view.time(), make);
        }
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
            branchesByKey.remove(dropped.sink().key());
        });
        changes.on(
                Change.SinkWatched.class, watched -> branchesOf(watched.sink()).take(watched));
        changes.on(Change.BranchesMoved.class, moved -> moved.branches().forEach(branchesOf(moved.sink())::put));
        changes.on(Change.SinkNoted.class, noted -> notesByKey.put(noted.sink().key(), noted));
        changes.on(Change.SinkPaused.class, paused -> update(paused.sink(), sink -> sink.withPaused(paused.paused())));
        changes.on(
                Change.SinkMoved.class,
                moved -> update(
                        moved.sink(),
                        sink -> sink.movedTo(
                                moved.progress(),
                                view.follows(Level8.IDLE_MOVES_OF_SINKS_ARE_NOTED)
                                        && sink.gainsNothingBy(moved.progress()))));
        changes.on(
                Change.SinkFailed.class,
                failed -> update(failed.sink(), sink -> sink.failedAt(failed.time(), failed.cause())));
        changes.on(Change.AlarmHandled.class, this::noteShelving);
        changes.on(Change.AlarmsShelved.class, shelved -> shelvedIds.addAll(shelved.queryIds()));
        changes.on(
                Change.QueriesExpired.class,
                expired -> Arrays.stream(expired.queryIds()).forEach(shelvedIds::remove));
    }

    /** A request may define a sink several times, so only the view knows where each definition takes over. */
    private void define(Sink sink) {
        Sink old = get(sink.name());
        if (old == null || !view.follows(Level9.REPLACED_SINKS_KEEP_THEIR_PLACES) || !old.mayShareNamesWith(sink)) {
            put(sink);
        } else if (old.sendsTheSameAs(sink.query(), sink.target())) {
            put(old.withTarget(sink.target()));
        } else {
            SinkSuccession.Heir heir = new SinkSuccession(view, old, sink).heir();
            String key = sink.name().key();
            byKey.put(key, heir.sink());
            notesByKey.put(key, new Change.SinkNoted(sink.name(), heir.notes()));
            branchesByKey.compute(key, (same, former) -> heir.branches());
        }
    }

    private void put(Sink sink) {
        Sink former = byKey.put(sink.name().key(), sink);
        if (former != null && !former.progress().equals(sink.progress())) {
            notesByKey.remove(sink.name().key());
        }
        if (!sink.followsMany()) {
            branchesByKey.remove(sink.name().key());
        } else if (former == null
                || former.createdAt() != sink.createdAt()
                || !former.query().equals(sink.query())) {
            branchesByKey.put(sink.name().key(), new SinkBranches(sink));
        }
    }

    private void noteShelving(Change.AlarmHandled handled) {
        QueryInfo alarm = view.catalog().query(handled.queryId());
        if (alarm != null && handled.action().kind() == AlarmAction.Kind.SHELVE) {
            if (view.follows(Level9.SHELVED_ALARMS_ARE_NOTED)) {
                shelvedIds.add(alarm.id());
            }
            byKey.replaceAll((key, sink) -> (sink.givesAlerts() || view.follows(Level9.EVERY_SINK_NOTES_A_SHELF))
                            && sink.query().key().equals(alarm.name().key())
                    ? sink.shelvedAt(handled.time())
                    : sink);
            all().stream()
                    .filter(Sink::followsMany)
                    .forEach(sink -> branchesOf(sink).noteShelving(alarm.name(), handled.time()));
        }
    }

    private void update(Name name, UnaryOperator<Sink> change) {
        byKey.put(name.key(), change.apply(Objects.requireNonNull(get(name))));
    }

    @Override
    public void snapshot(List<Change> changes) {
        all().forEach(sink -> changes.add(new Change.SinkDefined(sink)));
        changes.addAll(notesByKey.values());
        branchesByKey.values().forEach(branches -> branches.snapshot(changes));
        if (!shelvedIds.isEmpty()) {
            changes.add(new Change.AlarmsShelved(List.copyOf(shelvedIds)));
        }
    }

    @Override
    public void clear() {
        byKey.clear();
        notesByKey.clear();
        branchesByKey.clear();
        shelvedIds.clear();
    }
}
