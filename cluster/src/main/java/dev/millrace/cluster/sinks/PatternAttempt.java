package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.NamePattern;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkBranch;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.cluster.view.SinkPlaces;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.cluster.view.SinkWatch;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmAction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sink of many alarms from where the view has it. Its {@link Lookout} finds the names that have something to send, and each of those
 * runs as a {@link Branch}. Only the receiver's failure is the whole sink's, which passes it to another node.
 */
final class PatternAttempt implements SinkRun, Poster.Owner {
    private static final long SAVE_EVERY_MS = 10_000;
    private static final long SAVE_SOONEST_MS = 2_000;
    /** A sink that has failed, and has had nothing to post for so long, is failing no more. */
    private static final long QUIET_MS = 5_000;

    private static final int NAMES_A_TURN = 2_000;
    private static final int MOST_MOVES_AT_ONCE = 1_000;
    private static final long SURVEY_GAP_MS = 50;
    private static final long READ_AGAIN_MS = 1_000;

    private record Move(Submission.BranchMove move, Runnable then) {}

    final SinkHost.Context context;
    /** As it was when this began. */
    final Sink sink;
    /** The last time that Alertmanager was down. */
    final Sink.@Nullable Failure outage;

    final SinkPlaces places;
    final Courier courier;
    final SharedFeeds feeds = new SharedFeeds(this);
    final SharedReads reads = new SharedReads(this);
    final Lookout lookout;
    final Branches branches;
    final Rounds rounds;

    private final ClusterView view;
    private final Tenure tenure;
    private final NamePattern pattern;
    private final PatternNotices notices;
    private final Gatherer<Name, Move> moves = new Gatherer<>(this, MOST_MOVES_AT_ONCE, this::submit);
    private final MemoryAccount.Share.Holding held;
    private final long definedAt;
    private final long beganAt;
    private long movedAt;
    private long lossVersion = -1;
    private boolean hasPlacedAll;
    private boolean isLeaving;
    private boolean isSaving;
    private boolean isMoving;
    private boolean hasFailed;
    private boolean closed;

    PatternAttempt(SinkHost.Context context, Sink sink, Tenure tenure) {
        this.context = context;
        this.sink = sink;
        this.tenure = tenure;
        view = context.view();
        definedAt = view.sinks().branchesOf(sink).definedAt();
        beganAt = view.time();
        movedAt = sink.progress().movedAt();
        pattern = view.sinks().branchesOf(sink).pattern();
        outage = sink.failure() != null && sink.failure().count() > 1
                ? sink.failure()
                : view.sinks().branchesOf(sink).watch().outage();
        held = context.memory().newHoldingForAlarms();
        places = new SinkPlaces(sink, view);
        courier = new Courier(this, tenure);
        notices = new PatternNotices(
                this, courier, view.sinks().notesOf(sink.name()).told());
        branches = new Branches(
                this,
                tenure,
                tenure.hasNewDoubt ? beganAt + context.termsOf(sink).leaseMs() : 0);
        lookout = new Lookout(this, notices, branches::wake);
        rounds = new Rounds(this, tenure, pattern);
        // Each branch notes a doubt only when it next runs, so no move of the whole sink says that all have.
        tenure.hasNewDoubt = true;
    }

    @Override
    public void start() {
        List<Name> known = new ArrayList<>(tenure.branchNames());
        view.sinks().branchesOf(sink).all().forEach(entry -> known.add(entry.alarm()));
        Iterator<QueryInfo> queries =
                view.catalog().rememberedQueries().toList().iterator();
        contain(() -> placeSome(known.iterator(), queries));
    }

    private void placeSome(Iterator<Name> known, Iterator<QueryInfo> queries) {
        for (int count = 0; count < NAMES_A_TURN && (known.hasNext() || queries.hasNext()); count++) {
            if (known.hasNext()) {
                placeKnown(known.next());
                continue;
            }
            QueryInfo query = queries.next();
            if (follows(query)) {
                lookout.place(query.name());
            }
        }
        hasPlacedAll = !known.hasNext() && !queries.hasNext();
        if (hasPlacedAll) {
            lookOut();
        } else {
            after(1, () -> placeSome(known, queries));
        }
    }

    /** New raises wait for the subscriptions, so those go before the survey. */
    private void lookOut() {
        after(
                1,
                lookout.proceed()
                        ? this::lookOut
                        : () -> surveySome(lookout.names().iterator()));
    }

    private void surveySome(Iterator<Name> names) {
        for (int count = 0; count < NAMES_A_TURN && names.hasNext(); count++) {
            survey(names.next());
        }
        if (names.hasNext()) {
            after(SURVEY_GAP_MS, () -> surveySome(names));
        }
    }

    /** One that has had no post for a while has a chore only if the survey finds it raised. */
    private void placeKnown(Name name) {
        if (!pattern.matches(name)) {
            tenure.forgetBranch(name);
            return;
        }
        lookout.place(name);
        SinkBranch entry = places.entryOf(name);
        if (tenure.hasBranch(name)
                || lookout.cohortOf(name) == null
                || entry.shelvedAt()
                        > (entry.progress() == null
                                ? 0
                                : entry.progress().position().refreshedAt())
                || entry.notes()
                        .oldestDoubt(outage == null ? beganAt : outage.since())
                        .isPresent()) {
            branches.remind(name);
        }
    }

    /** No line tells of a key that was raised before the mark. */
    private void survey(Name name) {
        Cohort cohort = lookout.cohortOf(name);
        if (cohort != null && sink.givesAlerts()) {
            reads.read(
                    cohort,
                    name,
                    null,
                    line -> {
                        if (line instanceof ResultLine.Raised raised
                                && raised.keys().rowCount() > 0) {
                            branches.remind(name);
                        }
                    },
                    error -> after(READ_AGAIN_MS, () -> survey(name)));
        }
    }

    private boolean follows(QueryInfo query) {
        return query.registration().isAlarm() && !query.name().isInternal() && pattern.matches(query.name());
    }

    @Override
    public void onTick(Tick tick) {
        if (!tick.changes().isEmpty()) {
            ifStillOn(() -> tick.changes().forEach(this::follow));
        }
    }

    private void follow(Change change) {
        if (change instanceof Change.RuleReplaced rule) {
            alarmsAmong(rule.queryId()).filter(branches::has).forEach(branches::remind);
        } else if (change instanceof Change.AlarmHandled order) {
            if (sink.givesAlerts() && order.action().kind() == AlarmAction.Kind.SHELVE) {
                alarmsAmong(order.queryId()).forEach(alarm -> {
                    // It may come before the name's turn at the start.
                    lookout.place(alarm);
                    branches.wake(alarm);
                });
            }
        } else {
            alarmsAmong(view.shardMap().queriesRoutedBy(change)).forEach(lookout::place);
        }
    }

    private Stream<Name> alarmsAmong(long... queryIds) {
        return Arrays.stream(queryIds)
                .mapToObj(id -> Optional.ofNullable(view.catalog().query(id)))
                .flatMap(Optional::stream)
                .filter(this::follows)
                .map(QueryInfo::name);
    }

    @Override
    public void onViewReplaced() {
        close();
    }

    @Override
    public boolean isStillFor(@Nullable Sink now) {
        return !closed
                && now != null
                && now.goesOnFrom(sink)
                && now.query().equals(sink.query())
                && view.sinks().branchesOf(now).definedAt() == definedAt
                && context.clusterId().get().isPresent()
                && (isMoving || now.progress().movedAt() == movedAt);
    }

    boolean isOn() {
        return isStillFor(view.sinks().get(sink.name()));
    }

    @Override
    public void followRunners(String address, Runners runners) {
        isLeaving = runners.awaitsHandOver(sink);
        if (!runners.of(sink).equals(address)) {
            close();
        }
    }

    @Override
    public void proceed() {
        ifStillOn(this::step);
    }

    private void step() {
        courier.halt(isLeaving || hasFailed);
        if (hasPlacedAll) {
            lookout.proceed();
            rounds.proceed();
        }
        branches.proceed();
        held.resize(
                closed ? 0 : Charges.FOLLOWED_ALARM_BYTES * lookout.size() + branches.heldBytes() + rounds.heldBytes());
        if (isMoving || hasFailed || closed) {
            return;
        } else if (isLeaving && !courier.isPosting()) {
            move(view.sinks().branchesOf(sink).watch(), view.sinks().notesOf(sink.name()), List.of());
        } else if (hasPlacedAll && !isSaving && isSaveDue()) {
            isSaving = true;
            SinkWatch watch = lookout.watch(outage);
            SinkNotes notes = new SinkNotes(notices.told(), List.of(), null, List.of());
            notices.afterAll(() -> move(watch, notes, reviewEnded()));
        }
    }

    /** A move also says that the sink has stopped failing. */
    private boolean isSaveDue() {
        long now = view.time();
        if (sink.failure() != null && movedAt == sink.progress().movedAt()) {
            return courier.hasDelivered() || (now - beganAt > QUIET_MS && !courier.isPosting() && !courier.isRefused());
        }
        boolean isCatchingUp = now - view.sinks().branchesOf(sink).watch().mark() > 2 * SAVE_EVERY_MS;
        return now - Math.max(movedAt, beganAt) >= SAVE_SOONEST_MS && (isCatchingUp || now - movedAt >= SAVE_EVERY_MS);
    }

    /** Wakes the finished names that have a {@linkplain LateLosses late loss} to tell of, and gives the keys of those that the view can forget. */
    private List<String> reviewEnded() {
        boolean hasNewLoss = lossVersion != view.sourceLosses().version();
        lossVersion = view.sourceLosses().version();
        List<String> forgotten = new ArrayList<>();
        for (SinkBranch entry : view.sinks().branchesOf(sink).all()) {
            Sink.Progress saved = entry.progress();
            if ((saved != null && (!saved.position().isOver() || saved.parcel() != null))
                    || branches.has(entry.alarm())) {
                continue;
            }
            if (view.catalog().rememberedLives(entry.alarm()).isEmpty()) {
                forgotten.add(entry.alarm().key());
            } else if (hasNewLoss && saved != null) {
                branches.remind(entry.alarm());
            }
        }
        return forgotten;
    }

    private void move(SinkWatch watch, SinkNotes notes, List<String> forgotten) {
        if (isMoving || hasFailed) {
            isSaving = false;
            return;
        }
        isMoving = true;
        SinkPosition position = SinkPosition.ofMarks(watch.earliestMark(), watch.mark(), branches.allRefreshedAt());
        Submission.MoveSink move = new Submission.MoveSink(sink.name(), movedAt, 0, position, null);
        context.ticks()
                .submit(
                        new Submission.MoveWatch(new Submission.MoveNotedSink(move, notes), watch, forgotten),
                        outcome -> {
                            Sink now = view.sinks().get(sink.name());
                            isMoving = isSaving = false;
                            if (outcome instanceof Outcome.Done && now != null) {
                                movedAt = now.progress().movedAt();
                            } else {
                                close();
                            }
                        });
    }

    /** The step runs once the view shows whether the move was made. */
    void move(Submission.BranchMove move, Runnable then) {
        moves.add(sink.name(), new Move(move, then));
    }

    private void submit(Name name, List<Move> some) {
        long askedAtMs = context.clock().steadyMs();
        context.ticks()
                .submit(
                        new Submission.MoveBranches(
                                name, definedAt, some.stream().map(Move::move).toList()),
                        outcome -> ifStillOn(() -> {
                            if (outcome instanceof Outcome.Done) {
                                courier.onConfirmed(askedAtMs);
                            }
                            some.forEach(each -> each.then().run());
                        }));
    }

    /** Runs the step after so long, unless the attempt is over by then. */
    void after(long delayMs, Runnable step) {
        if (delayMs == 0) {
            context.loop().execute(() -> ifStillOn(step));
        } else {
            context.loop().executeAfter(delayMs, () -> ifStillOn(step));
        }
    }

    <T> CompletableFuture<T> replyTo(Consumer<T> then, Consumer<MillraceException> otherwise) {
        return context.replyTo(
                value -> ifStillOn(() -> then.accept(value)), error -> ifStillOn(() -> otherwise.accept(error)));
    }

    @Override
    public void ifStillOn(Runnable step) {
        if (isOn()) {
            contain(step);
        } else {
            close();
        }
    }

    /** A bug may have spoilt the marks, so it ends the attempt, and none is saved. */
    void contain(Runnable step) {
        context.loop().contain(step, error -> fail(String.valueOf(error.getMessage())));
    }

    void fail(String cause) {
        if (!hasFailed) {
            hasFailed = true;
            courier.halt(true);
            context.ticks()
                    .submit(new Submission.FailSink(sink.name(), movedAt, sink.turn(), cause), outcome -> close());
        }
    }

    /** A notice that comes late does no harm. */
    @Override
    public void onUnanswered() {}

    @Override
    public void onGivenUp(String cause) {
        fail(cause);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            lookout.close();
            branches.close();
            courier.close();
            held.resize(0);
        }
    }
}
