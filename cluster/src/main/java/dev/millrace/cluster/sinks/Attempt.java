package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.ResultsLost;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.Parcel;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one sink from where the view has it, with one step under way at a time: a cut, a move in the log, or a post. At any trouble it closes,
 * and a new attempt begins from the view, here or on another node.
 */
final class Attempt implements SinkRun, Poster.Owner {
    /** With nothing to send, the position is saved so often, which keeps it within the retention. */
    private static final long SAVE_EVERY_MS = 10_000;

    private final SinkHost.Context context;
    private final ClusterView view;
    /** As it was when this began. */
    private final Sink sink;

    /** The parcel that an earlier attempt left, and that this one is only to send again. */
    private final @Nullable Parcel earlier;

    private final AlertTerms terms;
    private final Tenure tenure;
    private final Berth berth;
    private final Berth.Sender poster;
    private final SinkFeed feed = new SinkFeed(this::proceed);
    private final ParcelCutter cutter;
    private final @Nullable Paging paging;

    /** How far the receiver has acknowledged, which the log may not know yet. */
    private SinkPosition position;

    private SinkNotes notes;
    /** It has been cut, and waits until the shelves are known as of {@link #waitingSince}. */
    private ParcelCutter.@Nullable Post unchecked;

    private long waitingSince = Long.MAX_VALUE;
    /** Whether another node waits to take the sink over at its next move. */
    private boolean isLeaving;

    private boolean hasUnsavedPieces;
    private long movedAt;
    private long heldBytes;
    private boolean owesMove;
    private boolean cutterHasLines;
    private boolean refreshHasTurn;
    private boolean isMoving;
    private boolean busy;
    private boolean closed;

    Attempt(SinkHost.Context context, Sink sink, Tenure tenure) {
        this.tenure = tenure;
        this.context = context;
        view = context.view();
        berth = context.berth();
        this.sink = sink;
        movedAt = sink.progress().movedAt();
        position = sink.position().isOver()
                ? sink.nextLife(view.catalog()).map(SinkPosition::atStartOf).orElse(sink.position())
                : sink.position();
        earlier = sink.progress().parcel();
        terms = context.termsOf(sink);
        notes = terms.holdingAnew(berth.notesOf(sink), sink.failure(), view.time());
        notes = sink.position().isOver() ? notes.withRefresh(null) : notes;
        poster = berth.newSender(context, sink, tenure, this);
        cutter = new ParcelCutter(sink, terms, position, notes.told(), earlier, context.memory());
        paging =
                sink.givesAlerts() && (earlier == null || (earlier.windows() > 0 && sink.shelvedAt() >= earlier.time()))
                        ? new Paging(context, sink, notes, tenure, this::proceed)
                        : null;
    }

    @Override
    public void start() {
        contain(this::begin);
    }

    private void begin() {
        if (tenure.hasNewDoubt) {
            onUnanswered();
        }
        SinkPosition last = sink.position();
        Gap forgotten =
                last.isOver() ? Lives.forgottenAfter(sink.query(), last.life(), last.after(), view.catalog()) : null;
        if (earlier != null && earlier.windows() == 0) {
            cut();
        } else if (earlier != null
                && terms.holdsRaises()
                && view.time() - earlier.time() > AlertTerms.OLDEST_DATES_MS) {
            // Its alerts would lapse too soon, so it is cut again with new dates.
            move(null, this::close);
        } else if (position.isOver()) {
            LateLosses.nextFor(sink, notes.told(), view).ifPresentOrElse(this::tellAfterEnd, this::close);
        } else if (forgotten != null) {
            tellOfLoss(forgotten.from(), forgotten.to(), position);
        } else if (life().isEmpty()) {
            passDeleted();
        } else {
            feed.open(context, sink, position);
            proceed();
        }
    }

    @Override
    public boolean isStillFor(@Nullable Sink now) {
        return !closed
                && now != null
                && now.goesOnFrom(sink)
                && context.clusterId().get().isPresent()
                && context.termsOf(now).equals(terms)
                && (isMoving || now.progress().movedAt() == movedAt);
    }

    @Override
    public void followRunners(String address, Runners runners) {
        isLeaving = runners.awaitsHandOver(sink);
        if (!runners.of(sink).equals(address)) {
            tenure.hasNewDoubt = true;
            close();
        }
    }

    @Override
    public void close() {
        closed = true;
        if (paging != null) {
            paging.close();
        }
        feed.close();
        hold(0);
    }

    @Override
    public void proceed() {
        contain(this::step);
    }

    /** Where it is, if it has sent all that it has heard of, and no refresh is due. */
    @Nullable
    SinkPosition idlePosition() {
        boolean isIdle = !busy
                && !owesMove
                && !cutterHasLines
                && earlier == null
                && unchecked == null
                && cutter.hasHeardProgress()
                && cutter.restingPosition() != null
                && (paging == null || paging.isIdle(position));
        return isIdle ? position : null;
    }

    /** Has the log record the {@link #idlePosition}. */
    void save() {
        move(null, this::proceed);
    }

    /** Closes it while it is idle, and leaves the next attempt what it knows. */
    void rest() {
        if (paging != null) {
            paging.rest(position, movedAt);
        }
        close();
    }

    private void step() {
        Sink now = busy ? null : berth.current(sink);
        if (now == null || !isStillFor(now)) {
            return;
        } else if (position.isOver() && unchecked == null) {
            move(null, this::close);
            return;
        }
        if (feed.hasLines() || cutterHasLines) {
            waitingSince = Math.min(waitingSince, view.time());
        }
        if (paging != null && stepInPaging(paging, isSaveDue(now) || (owesMove && hasUnsavedPieces))) {
            return;
        }
        if (unchecked != null) {
            checkAndPost(unchecked);
        } else if (mayCut()) {
            cut();
        } else if (owesMove || isSaveDue(now)) {
            move(null, this::proceed);
        }
    }

    /** False if it leaves the step to the changes. */
    private boolean stepInPaging(Paging alerts, boolean mustSave) {
        alerts.reviewShelves(position);
        if (earlier == null && unchecked == null && cutter.restingPosition() != null) {
            if (renewHolds()) {
                move(null, this::close);
                return true;
            }
            alerts.reviewRefresh(position, notes);
        }
        MillraceException error = alerts.error();
        Refresh refresh = alerts.refresh();
        if (refresh != null && notes.refresh() == null) {
            notes = notes.withRefresh(refresh.from());
        }
        if (error != null) {
            failToRead(error);
            return true;
        } else if (refresh != null
                && unchecked == null
                && cutter.restingPosition() != null
                && refresh.mayFollow(position, view.time())
                && (refreshHasTurn || !(mayCut() || mustSave))) {
            sendPieceOf(refresh, alerts);
            return true;
        }
        return false;
    }

    /** Whether Alertmanager has restarted under raises that were held. The next attempt then finds their keys. */
    private boolean renewHolds() {
        if (tenure.receiverStartedAt <= tenure.renewedForStartAt) {
            return false;
        }
        SinkNotes before = notes;
        notes = terms.holdingAnewAfterStart(notes, tenure.receiverStartedAt, view.time());
        if (notes.equals(before)) {
            tenure.renewedForStartAt = tenure.receiverStartedAt;
        }
        return !notes.equals(before);
    }

    private boolean mayCut() {
        return (feed.hasLines() || cutterHasLines) && (paging == null || paging.knowsShelvesAt(waitingSince));
    }

    /** A move also says that the sink has stopped failing, so it waits until there is nothing to send. */
    private boolean isSaveDue(Sink now) {
        return earlier == null
                && cutter.hasHeardProgress()
                && (now.failure() == null
                        ? isLeaving || position.logTime() - now.position().logTime() >= SAVE_EVERY_MS
                        : position.logTime() > now.failure().lastAt()
                                && (paging == null || !paging.owesRefresh(position.refreshedAt())));
    }

    private void cut() {
        ParcelCutter.Sieve sieve = paging == null
                ? (alarm, row) -> false
                : earlier == null ? paging.sieve(position) : paging.sieveOfRetry();
        waitingSince = Long.MAX_VALUE;
        List<ResultLine> lines =
                new ArrayList<>(paging == null || earlier != null ? List.of() : paging.takeNotice(position));
        lines.addAll(feed.take());
        long now = view.time();
        offLoop(() -> Optional.ofNullable(cutter.cut(lines, now, sieve)), post -> {
            cutterHasLines = post.isPresent();
            refreshHasTurn = true;
            charge(post.map(each -> each.body().length()).orElse(0));
            post.ifPresentOrElse(this::send, this::onLinesSpent);
        });
    }

    private void onLinesSpent() {
        feed.askForMore();
        SinkPosition resting = cutter.restingPosition();
        MillraceException error = cutter.error();
        if (resting != null && earlier == null) {
            reach(resting);
        }
        if (error != null && error.code() == ErrorCode.PAST_RETENTION) {
            passDeleted();
        } else if (error instanceof ResultsLost lost && lost.isAccepted(view)) {
            passLost(lost);
        } else if (error != null) {
            failToRead(error);
        } else if (cutter.hasMissedEarlier()) {
            move(null, this::close);
        } else {
            proceed();
        }
    }

    private void send(ParcelCutter.Post post) {
        Runnable check = () -> {
            unchecked = post;
            waitingSince = view.time();
            proceed();
        };
        if (earlier == null) {
            notes = notes.withTelling(post.stretches());
            move(post.parcel(), check);
        } else if (earlier.checksum() == post.parcel().checksum()) {
            check.run();
        } else {
            // A loss has been accepted since. What is left is sent under a new key, with the lines that tell of it.
            move(null, this::close);
        }
    }

    /** This node's view may have lacked an order that came before the post's results. It has them all since the move. A post that would page for a shelved key is given up. */
    private void checkAndPost(ParcelCutter.Post post) {
        if (paging != null && !paging.knowsShelvesAt(waitingSince)) {
            return;
        }
        unchecked = null;
        waitingSince = Long.MAX_VALUE;
        if (paging != null && paging.firesShelvedKey(position)) {
            move(null, this::close);
        } else {
            post(post.body(), () -> {
                onReceived(earlier == null ? post.parcel() : earlier);
                if (earlier == null) {
                    proceed();
                } else {
                    move(null, this::close);
                }
            });
        }
    }

    private void onReceived(Parcel parcel) {
        notes = notes.received();
        if (terms.holdsRaises() && parcel.windows() > 0) {
            noteDoubt();
        }
        reach(parcel.to());
        owesMove = true;
    }

    private void reach(SinkPosition further) {
        position = further.refreshedAt(position.refreshedAt(), position.hadShelves());
    }

    private void sendPieceOf(Refresh refresh, Paging of) {
        refreshHasTurn = false;
        Shelves shelves = of.shelves();
        long time = steadyDate();
        long now = view.time();
        offLoop(() -> refresh.nextPiece(shelves, time, now, context.memory()), piece -> {
            if (piece.isPresent()) {
                charge(piece.get().body().length());
                post(piece.get().body(), () -> {
                    notes = notes.withRefresh(piece.get().to());
                    // The first move ends the sink's failure.
                    owesMove |=
                            sink.failure() != null && movedAt == sink.progress().movedAt();
                    hasUnsavedPieces = true;
                    proceed();
                });
            } else {
                of.onRefreshed(refresh);
                if (terms.holdsRaises() && notes.oldestDoubt(view.time()).isPresent()) {
                    of.askWhenReceiverStarted();
                }
                charge(0);
                long begunAt = refresh.from().begunAt();
                notes = notes.withRefresh(null);
                position = position.refreshedAt(begunAt, shelves.anyEndsIn(begunAt, Long.MAX_VALUE));
                owesMove = true;
                proceed();
            }
        });
    }

    /** A refresh's dates stay the same for a while, so that a piece which another node makes again has the same key. */
    private long steadyDate() {
        return view.time() - (view.time() - movedAt) % AlertTerms.OLDEST_DATES_MS;
    }

    /** As {@link #passDeleted}, for results that every replica has lost. */
    private void passLost(ResultsLost lost) {
        long end = life().map(life -> life.clock().endAt(lost.until(), view)).orElse(Long.MIN_VALUE);
        if (earlier != null) {
            move(null, this::close);
        } else if (end > position.after()) {
            tellOfLoss(position.after(), end, position.past(end));
        } else {
            failToRead(lost);
        }
    }

    /** Goes on after the results that were deleted before they were sent, and tells the receiver. A parcel among them is given up first. */
    private void passDeleted() {
        QueryInfo life = life().orElse(null);
        if (earlier != null) {
            move(null, this::close);
        } else if (life == null) {
            // A name's windows never overlap, so the loss ends where the next query's begin.
            long end = Lives.after(sink.query(), position.life(), view.catalog()).stream()
                    .mapToLong(QueryInfo::givesEndsAfter)
                    .filter(next -> next > position.after())
                    .findFirst()
                    .orElse(view.time());
            tellOfLoss(position.after(), end, position.over());
        } else {
            busy = true;
            context.delivery().passNextDeleted(sink.query(), position.after(), kept -> {
                long end = kept > position.after()
                        ? kept
                        : life.clock().endAt(view.resultRetentions().expiredThrough(life), view);
                if (end > position.after()) {
                    tellOfLoss(position.after(), end, position.past(end));
                } else {
                    fail("results that it has yet to send were deleted");
                }
            });
        }
    }

    private void tellOfLoss(long from, long end, SinkPosition to) {
        notes = notes.withTelling(List.of());
        move(
                ParcelCutter.ofLoss(sink, terms, new Notice(Notice.Cause.LOST, from, end, 0), to, view.time()),
                this::close);
    }

    private void tellAfterEnd(ResultLine.StreamNotice loss) {
        notes = notes.withTelling(List.of(loss.notice()));
        move(ParcelCutter.ofNotice(sink, terms, loss, position.atLogTime(view.time()), view.time()), this::close);
    }

    private Optional<QueryInfo> life() {
        return view.catalog().lives(sink.query()).stream()
                .filter(life -> life.startsAt() == position.life())
                .findFirst();
    }

    private <T> void offLoop(Supplier<T> step, Consumer<T> then) {
        busy = true;
        context.queue()
                .<Runnable>submit(
                        () -> {
                            try {
                                T result = step.get();
                                return () -> then.accept(result);
                            } catch (RuntimeException | StackOverflowError thrown) {
                                MillraceException error = context.loop().contained(thrown);
                                return () -> failWith(error);
                            }
                        },
                        this::resume);
    }

    /** All that a bug can spoil ends with the attempt, so it counts as a failure of the sink. */
    private void contain(Runnable step) {
        context.loop().contain(step, this::failWith);
    }

    private void failWith(MillraceException error) {
        fail(String.valueOf(error.getMessage()));
    }

    /** Has the log record the position, and what is sent next. */
    private void move(@Nullable Parcel next, Runnable then) {
        busy = isMoving = true;
        owesMove = hasUnsavedPieces = false;
        notes = next == null ? notes.withTelling(List.of()) : notes;
        Submission.MoveSink move =
                new Submission.MoveSink(sink.name(), movedAt, context.lastOrderFor(sink), position, next);
        boolean keepsNotes = view.follows(Level8.SINKS_KEEP_NOTES);
        long askedAtMs = context.clock().steadyMs();
        berth.move(move, notes, isMade -> {
            Sink now = berth.current(sink);
            isMoving = false;
            if (isMade
                    && now != null
                    && now.position().equals(position)
                    && Objects.equals(now.progress().parcel(), next)) {
                movedAt = now.progress().movedAt();
                tenure.hasNewDoubt &= closed || !keepsNotes;
                poster.onConfirmed(askedAtMs);
                resume(then);
            } else {
                close();
            }
        });
    }

    private void post(Bytes body, Runnable then) {
        busy = true;
        poster.post(movedAt, body, () -> {
            busy = false;
            if (paging != null) {
                paging.onReceived();
            }
            then.run();
        });
    }

    @Override
    public void onUnanswered() {
        if (sink.givesAlerts()) {
            tenure.hasNewDoubt = true;
            noteDoubt();
        }
    }

    private void noteDoubt() {
        notes = notes.doubting(position, view.time(), terms.leaseMs());
    }

    @Override
    public void onGivenUp(String cause) {
        saveAndFail(cause);
    }

    private void resume(Runnable then) {
        busy = false;
        ifStillOn(then);
    }

    @Override
    public void ifStillOn(Runnable step) {
        if (isStillFor(berth.current(sink))) {
            contain(step);
        } else {
            close();
        }
    }

    private void charge(int bodyBytes) {
        hold(bodyBytes + cutter.heldBytes() + (paging == null ? 0 : paging.heldBytes()));
    }

    private void hold(long bytes) {
        context.memory().take(bytes - heldBytes);
        heldBytes = bytes;
    }

    private void failToRead(MillraceException error) {
        saveAndFail("it cannot read " + sink.query().written() + ": " + error.getMessage());
    }

    /** The next attempt then goes on after all that the receiver has acknowledged. */
    private void saveAndFail(String cause) {
        if (owesMove || hasUnsavedPieces) {
            move(null, () -> fail(cause));
        } else {
            fail(cause);
        }
    }

    private void fail(String cause) {
        busy = true;
        feed.close();
        berth.fail(new Submission.FailSink(sink.name(), movedAt, sink.turn(), cause), this::close);
    }
}
