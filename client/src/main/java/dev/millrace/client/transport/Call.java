package dev.millrace.client.transport;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Pursues one request until some node answers it for good. {@link Copying} says when to try several at once. Runs on its route's thread.
 *
 * <p>In a {@link Chain}, it names its predecessor, and goes only to a node at which that one has an attempt open, on the same connection if it can. So they
 * arrive in order, a producer that is behind opens no more connections, and when one is sent again, those behind it follow at once.
 */
final class Call {
    private static final long ATTEMPT_TIMEOUT_MS = 10_000;

    /** Statements that are allowed so long would keep a second node compiling well after the first had answered. */
    private static final long LONG_STATEMENTS_MS = 100;

    private static final long WATCH_GAP_MS = 200;

    private final Route route;
    private final Dispatcher dispatcher;
    private final Request request;
    private final CallPolicy policy;
    private final CompletableFuture<Bytes> reply;
    private final long startedAtMs = Dispatcher.nowMs();
    private final long givenAtMs;
    private final long allowanceMs;

    private final boolean races;
    private final OpenAttempts open = new OpenAttempts();
    private final Copying copying;
    private final Set<Node> tried = new HashSet<>(4);
    private @Nullable Future<?> timer;
    private Chain.@Nullable Link link;

    /** The predecessor's attempt that this call followed in vain. That one may be sound itself, and only have come too late. */
    private @Nullable Attempt falseLead;

    /** While true, it need not go where its predecessor is. See {@link Stripes}. */
    private boolean isStriped;

    /** The further home that it was dealt to. */
    private @Nullable Node stripe;

    /** While true, it gets no copy, and its node is only probed. */
    private boolean isWatched;

    private boolean awaitsPredecessor;
    private int failures;
    private boolean hasTurn;
    private boolean mayBeApplied;

    /** It waits for the attempts that are still out, since one of them may have been taken. */
    private @Nullable MillraceException finalRefusal;

    private String lastProblem = "no node replied";

    /** @param givenAtMs when the program handed the request over */
    Call(Route route, Request request, CallPolicy policy, CompletableFuture<Bytes> reply, long givenAtMs) {
        this.givenAtMs = givenAtMs;
        this.route = route;
        this.request = request;
        this.policy = policy;
        this.reply = reply;
        dispatcher = route.dispatcher();
        allowanceMs = request.body().length() / policy.bytesPerMs();
        isWatched = allowanceMs >= LONG_STATEMENTS_MS && request.path().equals("/v1/sql");
        races = route.hasChoice() && request.number() != null && request.path().startsWith(Request.streamPath(""));
        copying = new Copying(this, open, route, allowanceMs, races);
    }

    /** Only a numbered request may join a chain. */
    void start(@Nullable Chain chain) {
        link = chain == null
                ? null
                : chain.add(Objects.requireNonNull(request.number()).sequence(), this);
        boolean mayMove = races && policy.spreads() && route.canFollow();
        if (mayMove) {
            route.beforeRequest(bodyBytes());
        }
        isStriped = mayMove && route.stripes().weigh(bodyBytes(), startedAtMs);
        stripe = isStriped ? route.nextStripe() : null;
        onTimer();
    }

    boolean isOver() {
        return reply.isDone();
    }

    /** It is under way, and none of its attempts has failed or been refused. */
    boolean isUntroubled() {
        return failures == 0 && finalRefusal == null && !isOver();
    }

    boolean isStriped() {
        return isStriped;
    }

    int bodyBytes() {
        return request.body().length();
    }

    OpenAttempts open() {
        return open;
    }

    /** While it does, each change of its predecessor wakes it. */
    void setAwaitsPredecessor(boolean awaits) {
        awaitsPredecessor = awaits;
    }

    /** It has a new attempt, or has ended. */
    void onPredecessorChanged() {
        if (awaitsPredecessor) {
            onTimer();
        } else if (!open.isEmpty() && finalRefusal == null && !reply.isDone()) {
            followAgain(open.newest());
        }
    }

    /**
     * An attempt behind one that came out of order will be refused too, so it does not wait to hear that. Otherwise the next request would follow
     * it meanwhile, and a producer that sends faster than replies come would have every request refused once, for good.
     */
    private void followAgain(Attempt latest) {
        Call before = predecessor();
        Attempt newLead = before == null ? null : before.open.at(latest.node);
        if (latest.followsOneOutOfOrder() && newLead != null && !newLead.isOutOfOrder()) {
            latest.noteOutOfOrder();
            sendTo(latest.node);
        }
    }

    private void onTimer() {
        boolean isLed = awaitsPredecessor;
        awaitsPredecessor = false;
        if (reply.isDone()) {
            endTurn();
            return;
        }
        if (finalRefusal != null && open.isEmpty()) {
            failWith(finalRefusal);
        } else if (remainingMs() <= 0) {
            giveUp("gave up after " + policy.timeoutMs() + " ms: " + lastProblem);
        } else if (mayBeApplied && !request.isRepeatable()) {
            giveUp("it may have been applied, and has no number to be sent again under: " + lastProblem);
        } else if (open.isEmpty()) {
            sendOrWait();
        } else if (isWatched && failures == 0) {
            watch(open.oldest().node);
        } else if (request.isRepeatable() && finalRefusal == null) {
            copying.consider(isLed || failures > 0);
        } else {
            wakeIn(remainingMs());
        }
    }

    /** A follower that went round the nodes by itself would only part from its predecessor. So it takes that one along, or waits for it. */
    private void sendOrWait() {
        Node best = isStriped && stripe != null ? stripe : predecessor() == null ? null : route.best(node -> false);
        if (best != null
                && !mayGoTo(best)
                && !Objects.requireNonNull(predecessor()).copying.raceAt(best)) {
            awaitsPredecessor = true;
            wakeIn(remainingMs());
            // The predecessor may need it.
            endTurn();
        } else if (!hasTurn) {
            awaitTurn();
        } else {
            sendTo(best != null ? best : route.next(tried));
        }
    }

    @Nullable
    Call predecessor() {
        return link == null ? null : link.before();
    }

    boolean mayGoTo(Node node) {
        Call before = predecessor();
        Attempt lead = before == null ? null : leadTo(node, before);
        return before == null || (lead != null && lead != falseLead);
    }

    private @Nullable Attempt leadTo(Node node, Call before) {
        Attempt there = before.open.at(node);
        return there == null && isStriped && !before.open.isEmpty() ? before.open.newest() : there;
    }

    /** Each of the followers of a request that is not getting in would be stored in vain. */
    private void stopStriping() {
        isStriped = false;
        route.stripes().onRefused(Dispatcher.nowMs());
    }

    private void awaitTurn() {
        route.turns().await(() -> {
            hasTurn = true;
            if (reply.isDone()) {
                endTurn();
            } else {
                onTimer();
            }
        });
        if (!hasTurn && !reply.isDone()) {
            wakeIn(remainingMs());
        }
    }

    private void endTurn() {
        if (hasTurn) {
            hasTurn = false;
            route.turns().giveBack();
        }
    }

    void sendTo(Node node) {
        Call before = predecessor();
        Attempt attempt = before == null
                ? new Attempt(this, node, request.by(habits()), null)
                : new Attempt(this, node, request.after(before.request).by(habits()), leadTo(node, before));
        open.add(attempt);
        attempt.start(dispatcher, ATTEMPT_TIMEOUT_MS + 10 * allowanceMs);
        wakeIn(copying.onSent(attempt));
        if (link != null) {
            link.wakeNext();
        }
    }

    private void watch(Node compiling) {
        wakeIn(remainingMs());
        dispatcher.probe(compiling, found -> {
            isWatched = found == Node.Health.WELL;
            if (!reply.isDone() && failures == 0) {
                wakeIn(isWatched ? WATCH_GAP_MS : 0);
            }
        });
    }

    /** Also for an attempt that has lost. */
    void onServed(Attempt attempt, Bytes replyBody) {
        Node node = attempt.node;
        node.onServed();
        if (request.number() != null) {
            attempt.tell(dispatcher.witness(), replyBody);
            route.onServedBy(node, attempt.secondNode());
            node.service().onServed(attempt.sentAtMs, Dispatcher.nowMs());
        }
        if (reply.isDone()) {
            return;
        }
        String next = attempt.nextNode();
        if (next != null && policy.spreads()) {
            route.follow(next, stripe);
        }
        copying.onWon(attempt);
        cancelTimer();
        reply.complete(replyBody);
        route.turns().onServed();
        leave();
    }

    void onNoReply(String reason, boolean mayHaveArrived) {
        lastProblem = reason;
        isStriped = false;
        mayBeApplied |= mayHaveArrived;
        if (open.isEmpty() && route.leadsNowhere(tried)) {
            giveUp("no node could be reached: " + reason);
        } else {
            wakeIn(Dispatcher.backoffMs(failures++));
        }
    }

    /** @param lead the predecessor's attempt that the refused one followed */
    void onRefused(Attempt attempt, Refusal refusal, @Nullable Attempt lead) {
        Node node = attempt.node;
        lastProblem = node.url() + ": " + refusal.error().getMessage();
        stopStriping();
        if (!refusal.retryable() && request.number() == null) {
            fail(refusal.error());
        } else if (!refusal.retryable() || finalRefusal != null) {
            finalRefusal = refusal.retryable() ? finalRefusal : refusal.error();
            mayBeApplied |= refusal.error().leavesDoubt();
            onTimer();
        } else if (lead != null && refusal.error().code() == ErrorCode.OUT_OF_ORDER) {
            falseLead = attempt.isOutOfOrder() ? falseLead : lead;
            attempt.noteOutOfOrder();
            onTimer();
        } else if (refusal.isBackpressure()) {
            onBackpressure(attempt, refusal.error());
        } else {
            // A node calls a request with no number retryable only if it applied nothing.
            mayBeApplied |= request.number() != null && refusal.error().leavesDoubt();
            node.onFailedToServe();
            wakeIn(Dispatcher.backoffMs(failures++));
        }
    }

    /** Only the leader's verdict on the request's number speaks for the earlier attempts too. */
    private void failWith(MillraceException refusal) {
        if (mayBeApplied && refusal.code() != ErrorCode.SEQUENCE_REUSED && refusal.code() != ErrorCode.POSITION_MOVED) {
            giveUp("an earlier attempt may have been applied, and a later one was refused: " + refusal.getMessage());
        } else {
            fail(refusal);
        }
    }

    /** A 429 says that nothing was applied, which the caller may be told only if it holds for every attempt. */
    private void onBackpressure(Attempt attempt, MillraceException refusal) {
        long waitMs = refusal.retryAfterMs() + Dispatcher.backoffMs(failures++);
        if (open.isEmpty() && !mayBeApplied && (!policy.retriesRefusals() || waitMs >= remainingMs())) {
            if (!policy.retriesRefusals()) {
                abandonFollowersOf(attempt, refusal);
            }
            fail(refusal);
            return;
        }
        if (!policy.spreads()) {
            tried.clear();
        }
        if (open.isEmpty() && route.turns().onRefused()) {
            endTurn();
        }
        wakeIn(waitMs);
    }

    /**
     * Those that were sent behind an abandoned request cannot get in. Sending them again would add to the overload, so they share its
     * refusal. They leave the chain at once, or every new request would follow one of them.
     */
    private void abandonFollowersOf(Attempt refused, MillraceException refusal) {
        Call next = link == null ? null : link.next();
        if (next != null
                && !next.mayBeApplied
                && next.open.count() == 1
                && next.open.oldest().follows(refused)) {
            next.finalRefusal = refusal;
            next.abandonFollowersOf(next.open.oldest(), refusal);
            Objects.requireNonNull(next.link).leave();
            next.link = null;
        }
    }

    private Request.Habits habits() {
        long nowMs = Dispatcher.nowMs();
        boolean writes = request.number() != null;
        return new Request.Habits(
                policy.spreads() && route.hasChoice() && route.canFollow(),
                policy.retriesRefusals(),
                isStriped,
                writes ? dispatcher.witness().toSend(nowMs) : Witness.NONE,
                dispatcher.witness().cluster(),
                writes ? route.ageToTell(givenAtMs, nowMs) : 0);
    }

    private long remainingMs() {
        return policy.timeoutMs() - (Dispatcher.nowMs() - startedAtMs);
    }

    void wakeIn(long delayMs) {
        cancelTimer();
        timer = dispatcher.schedule(Math.min(delayMs, remainingMs()), this::onTimer);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void giveUp(String message) {
        boolean unknown = request.contentType() != null && (mayBeApplied || !open.isEmpty());
        fail(new MillraceException(unknown ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, message));
    }

    private void fail(MillraceException error) {
        cancelTimer();
        reply.completeExceptionally(error);
        leave();
    }

    private void leave() {
        falseLead = null;
        endTurn();
        if (link != null) {
            link.leave();
        }
    }
}
