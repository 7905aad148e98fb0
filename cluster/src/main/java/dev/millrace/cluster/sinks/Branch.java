package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkBranch;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Lookup;
import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One name of a sink of many alarms. While it has something to do, it runs an ordinary {@link Attempt}, whose requests go with the other names'. */
final class Branch implements Berth {
    static final long NEVER = Long.MAX_VALUE;

    private static final long FIRST_RETRY_MS = 50;
    private static final long LONGEST_RETRY_MS = 10_000;
    private static final long VIGIL_REVIEW_MS = 1_000;

    final Name name;
    final Tenure tenure;
    private final PatternAttempt whole;
    private final ClusterView view;
    private final SinkHost.Context context;
    private final long wokenAt;

    /** Whether it has changes or an order to pass on, and not only a refresh. */
    boolean isUrgent;
    /** It was in a subscription that one of its names ended for all. It shares none until it rests, since an attempt opens several. */
    boolean goesAlone;

    private @Nullable Attempt attempt;
    /** As it was when its last run began, and so is the cohort. */
    private @Nullable Sink begun;

    private Cohort cohort = Cohort.NONE;
    private long startedAt;
    private long retryAt;
    private int failures;
    /** The post of an attempt that has ended may still be on its way. */
    private boolean isPosting;

    Branch(PatternAttempt whole, Name name, Tenure tenure) {
        this.whole = whole;
        this.name = name;
        this.tenure = tenure;
        view = whole.context.view();
        context = whole.context.in(this);
        wokenAt = view.time();
    }

    void start() {
        Sink sink = placed();
        begun = sink;
        if (sink == null) {
            return;
        } else if (!needsAttempt(sink)) {
            Vigil.beginIfDue(context, sink, tenure);
            return;
        }
        cohort = sink.life(view.catalog()).map(life -> Cohort.of(life, view)).orElse(Cohort.NONE);
        startedAt = view.time();
        tenure.receiverStartedAt = Math.max(tenure.receiverStartedAt, whole.rounds.receiverStartedAt());
        Attempt next = new Attempt(context, sink, tenure);
        attempt = next;
        next.start();
    }

    /** False once its attempt has ended, or has done all that there was to do. */
    boolean proceed() {
        Attempt running = attempt;
        if (running == null || begun == null || !running.isStillFor(current(begun))) {
            stop();
            return false;
        }
        running.proceed();
        SinkPosition idle = running.idlePosition();
        if (idle != null && !whole.lookout.owes(name)) {
            running.rest();
            attempt = null;
            failures = 0;
            goesAlone = false;
            return false;
        } else if (idle != null && whole.lookout.wouldBePaidBy(name, idle)) {
            running.save();
        }
        return true;
    }

    void stop() {
        if (attempt != null) {
            attempt.close();
            attempt = null;
            retryAt = Math.max(retryAt, view.time() + FIRST_RETRY_MS);
        }
    }

    long startedAt() {
        return startedAt;
    }

    /** No earlier than it was woken, and {@link #NEVER} if its alarm needs no refresh. */
    long refreshedAt() {
        Sink.Progress saved = whole.places.entryOf(name).progress();
        return whole.lookout.cohortOf(name) == null
                ? NEVER
                : Math.max(wokenAt, saved == null ? 0 : saved.position().refreshedAt());
    }

    boolean isPosting() {
        return isPosting;
    }

    /** It may not run before this time. */
    long readyAt() {
        return isPosting ? Math.max(retryAt, view.time() + FIRST_RETRY_MS) : retryAt;
    }

    /** When it must next run, if its alarm gives nothing meanwhile. */
    long choreAt() {
        Sink sink = placed();
        long now = view.time();
        if (sink == null || !needsAttempt(sink)) {
            return sink == null || !Vigil.isKeptFor(sink, view.catalog())
                    ? NEVER
                    : Math.max(now + VIGIL_REVIEW_MS, tenure.nextVigilAt == NEVER ? now : tenure.nextVigilAt);
        }
        SinkNotes notes = notesOf(sink);
        long refreshedAt = sink.position().refreshedAt();
        if (!sink.givesAlerts() || sink.position().isOver()) {
            return sink.position().isOver() ? now : NEVER;
        } else if (sink.failure() != null
                || sink.shelvedAt() > refreshedAt
                || notes.refresh() != null
                || tenure.strays != null
                || tenure.hasRefreshedOtherwise(sink.target(), context.termsOf(sink))) {
            return now;
        } else if (tenure.isQuiet && notes.oldestDoubt(now).isEmpty()) {
            return NEVER;
        }
        return Math.min(
                refreshedAt + Refresh.EVERY_MS, tenure.nextShelfEndsAt > refreshedAt ? tenure.nextShelfEndsAt : NEVER);
    }

    private boolean needsAttempt(Sink sink) {
        return !whole.places.isFinished(sink)
                || (sink.nextLife(view.catalog()).isEmpty()
                        && LateLosses.nextFor(sink, notesOf(sink).told(), view).isPresent());
    }

    /** It has the sink's last outage as its failure, until it has given the raises that it held then their time again. */
    private @Nullable Sink placed() {
        Sink sink = whole.lookout.branchOf(name);
        Sink.Failure outage = whole.outage;
        if (sink == null || outage == null || sink.progress().movedAt() > outage.lastAt()) {
            return sink;
        }
        return context.termsOf(sink).oldestHold(notesOf(sink), outage.since()).isEmpty()
                ? sink
                : whole.places.sinkOf(whole.places.entryOf(name), sink.progress(), outage);
    }

    @Override
    public @Nullable Sink current(Sink sink) {
        if (!whole.isOn() || begun == null) {
            return null;
        }
        SinkBranch entry = whole.places.entryOf(name);
        return entry.progress() == null || entry.movedAt() == begun.progress().movedAt()
                ? whole.places.sinkOf(entry, begun.progress(), begun.failure())
                : whole.places.sinkOf(entry, entry.progress(), null);
    }

    @Override
    public SinkNotes notesOf(Sink sink) {
        return whole.places.notesOf(name);
    }

    @Override
    public void move(Submission.MoveSink move, SinkNotes notes, Consumer<Boolean> then) {
        whole.move(
                new Submission.BranchMove(name, move.movedAt(), move.position(), move.parcel(), notes),
                () -> then.accept(whole.places.entryOf(name).movedAt() != move.movedAt()));
    }

    /** Only this name waits. Its mark stands still meanwhile, by which the sink's state tells of it. */
    @Override
    public void fail(Submission.FailSink failure, Runnable then) {
        retryAt = view.time() + Math.min(LONGEST_RETRY_MS, FIRST_RETRY_MS << Math.min(failures++, Integer.SIZE));
        then.run();
    }

    @Override
    public void subscribe(Cursor cursor, long reachedAt, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        reply.complete(whole.feeds.subscribe(this, cohort, cursor, reachedAt, subscriber));
    }

    /** Otherwise the lookout tells of them. */
    boolean hearsNotices() {
        return !whole.sink.givesAlerts() || whole.lookout.cohortOf(name) == null;
    }

    @Override
    public void read(Name alarm, @Nullable Lookup lookup, CompletableFuture<List<ResultLine>> reply) {
        whole.reads.read(
                Objects.requireNonNullElse(whole.lookout.cohortOf(name), cohort),
                alarm,
                lookup,
                line -> reply.complete(List.of(line)),
                reply::completeExceptionally);
    }

    @Override
    public Sender newSender(SinkHost.Context own, Sink sink, Tenure ownTenure, Poster.Owner owner) {
        return new Sender() {
            /** The courier hears of it once for all that moved together. */
            @Override
            public void onConfirmed(long askedAtMs) {}

            @Override
            public void post(long movedAt, Bytes body, Runnable onReceived) {
                isPosting = true;
                String key = Poster.keyOf(sink.name().key() + " " + name.key(), movedAt, body);
                Runnable then = () -> {
                    isPosting = false;
                    failures = 0;
                    owner.ifStillOn(onReceived);
                };
                whole.courier.add(new Courier.Load(key, body, owner, then, () -> isPosting = false), isUrgent);
            }
        };
    }

    @Override
    public boolean asksReceiver() {
        return false;
    }
}
