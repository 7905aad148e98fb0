package dev.millrace.client.transport;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Pursues one request until some node answers it for good. Runs on its route's thread.
 *
 * <p>In a {@link Chain}, it names its predecessor, and goes only to a node at which that one has an attempt open, on the same connection if it can. So they
 * arrive in order, a producer that is behind opens no more connections, and when one is sent again, those behind it follow at once.
 */
final class Call {
    /** Not counting those at silent nodes, or a lost rack could hold all of them until they timed out. */
    private static final int MOST_AT_ONCE = 3;

    private static final long ATTEMPT_TIMEOUT_MS = 10_000;

    /** Those at a lost rack would otherwise hold much of the budget of connections. */
    private static final long LOSER_TIMEOUT_MS = 1000;

    private static final long LEAST_RECHECK_MS = 20;
    private static final long LOOK_GAP_MS = 4;

    /** A producer with more than this under way is behind, and copying them all would not help it. */
    private static final int MOST_RACED_TOGETHER = 32;

    /** The cluster moves a producer about once a second at most, and at first there is no budget for the copies that go along. */
    private static final long MOST_BYTES_OF_A_FREE_MOVE = 64 << 10;

    /** Checking and copying a body takes about this part of its allowance. */
    private static final int ALLOWANCES_IN_A_RACE = 4;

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

    /** Only records take so even a time that a late reply means a stall. */
    private final boolean races;

    private final List<Attempt> open = new ArrayList<>(2);
    private final Set<Node> tried = new HashSet<>(4);
    private @Nullable Future<?> timer;
    private Chain.@Nullable Link link;

    /** The predecessor's attempt that this call followed in vain. */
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
    }

    /** Only a numbered request may join a chain. */
    void start(@Nullable Chain chain) {
        link = chain == null
                ? null
                : chain.add(Objects.requireNonNull(request.number()).sequence(), this);
        boolean mayMove = races && policy.spreads() && route.canFollow();
        if (mayMove) {
            route.leaveIfSurging(request.body().length());
        }
        isStriped = mayMove && route.stripes().weigh(request.body().length(), startedAtMs);
        stripe = isStriped ? route.nextStripe() : null;
        onTimer();
    }

    /** It has a new attempt, or has ended. */
    void onPredecessorChanged() {
        if (awaitsPredecessor) {
            onTimer();
        } else if (!open.isEmpty() && finalRefusal == null && !reply.isDone()) {
            followAgain(open.get(open.size() - 1));
        }
    }

    /**
     * An attempt behind one that came out of order will be refused too, so it does not wait to hear that. Otherwise the next request would follow
     * it meanwhile, and a producer that sends faster than replies come would have every request refused once, for good.
     */
    private void followAgain(Attempt latest) {
        Call before = predecessor();
        Attempt lead = latest.lead;
        Attempt newLead = before == null ? null : before.attemptAt(latest.node);
        if (lead != null && lead.isOutOfOrder && newLead != null && !newLead.isOutOfOrder) {
            latest.isOutOfOrder = true;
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
            watch(open.get(0).node);
        } else if (request.isRepeatable() && finalRefusal == null) {
            considerCopy(isLed);
        } else {
            wakeIn(remainingMs());
        }
    }

    /** A follower that went round the nodes by itself would only part from its predecessor. So it takes that one along, or waits for it. */
    private void sendOrWait() {
        Node best = isStriped && stripe != null ? stripe : predecessor() == null ? null : route.best(node -> false);
        if (best != null
                && !mayGoTo(best)
                && !Objects.requireNonNull(predecessor()).raceAt(best)) {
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

    private @Nullable Call predecessor() {
        return link == null ? null : link.before();
    }

    private boolean mayGoTo(Node node) {
        Call before = predecessor();
        Attempt lead = before == null ? null : leadTo(node, before);
        return before == null || (lead != null && lead != falseLead);
    }

    private @Nullable Attempt leadTo(Node node, Call before) {
        Attempt there = before.attemptAt(node);
        return there == null && isStriped && !before.open.isEmpty() ? before.open.get(before.open.size() - 1) : there;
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

    private void sendTo(Node node) {
        Call before = predecessor();
        Attempt attempt = before == null
                ? new Attempt(node, request, null)
                : new Attempt(node, request.after(before.request), leadTo(node, before));
        open.add(attempt);
        attempt.start(dispatcher, ATTEMPT_TIMEOUT_MS + 10 * allowanceMs);
        // A copy may have gone to a node that failed with the first.
        attempt.hedgeAtMs = attempt.sentAtMs
                + dispatcher.hedging().delayMs()
                        / (open.size() > 1
                                        && node.silentForMs()
                                                > dispatcher.hedging().delayMs() / 2
                                ? 2
                                : 1)
                + allowanceMs;
        long waitMs = attempt.hedgeAtMs - attempt.sentAtMs;
        wakeIn(races ? Math.min(waitMs, doubtMs()) : waitMs);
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

    private long doubtMs() {
        return dispatcher.hedging().doubtMs() + allowanceMs / ALLOWANCES_IN_A_RACE;
    }

    /** A race goes round a node that stands still, early and within a budget. A hedge goes round one that has failed, or lost the request.
     *
     * @param isLed its predecessor has gone ahead */
    private void considerCopy(boolean isLed) {
        Attempt latest = open.get(open.size() - 1);
        if (races && open.stream().allMatch(attempt -> attempt.node.stalls().isStandingStill())) {
            Node rival = route.rival(node -> attemptAt(node) != null);
            if (rival != null && raceAt(rival)) {
                return;
            }
        } else if (races) {
            open.forEach(attempt -> dispatcher.lookForStall(attempt.node));
        }
        long leftMs = latest.hedgeAtMs - Dispatcher.nowMs();
        if (leftMs <= 0 || isLed || failures > 0) {
            considerHedge();
        } else {
            wakeIn(races ? Math.min(LOOK_GAP_MS, leftMs) : leftMs);
        }
    }

    /** Sends copies of this request and of those that it follows, in order, unless the node has them. It sends all or none. */
    private boolean raceAt(Node rival) {
        Deque<Call> lacking = new ArrayDeque<>();
        long bytes = 0;
        for (Call call = this;
                call != null && call.attemptAt(rival) == null;
                call = call.isStriped ? null : call.predecessor()) {
            if (!call.mayBeCopied() || lacking.size() == MOST_RACED_TOGETHER) {
                return false;
            }
            lacking.addFirst(call);
            bytes += call.request.body().length();
        }
        if (lacking.isEmpty()
                || !lacking.getFirst().mayGoTo(rival)
                || rival.health() != Node.Health.WELL
                || rival.backlogMs() > RaceBudget.MOST_BACKLOG_OF_A_REFUGE_MS
                || !((route.isMovingTo(rival) && bytes <= MOST_BYTES_OF_A_FREE_MOVE)
                        || dispatcher.raceBudget().tryToSpend(lacking.size(), bytes))) {
            return false;
        }
        lacking.forEach(call -> call.awaitsPredecessor = false);
        lacking.forEach(call -> call.sendTo(rival));
        return true;
    }

    /** One that has been refused is for its node to take when it can. */
    private boolean mayBeCopied() {
        return !open.isEmpty()
                && open.size() < MOST_AT_ONCE
                && failures == 0
                && finalRefusal == null
                && !reply.isDone();
    }

    /**
     * A copy is free when it stands in for silent nodes, since it then adds nothing to the cluster's load. Copies among nodes that all
     * wait for a leader would only slow its successor's start.
     */
    private void considerHedge() {
        int atLiveNodes = 0;
        for (Attempt attempt : open) {
            if (attempt.node.silentForMs() > dispatcher.hedging().delayMs() / 2 && !attempt.node.waitsOnOthers()) {
                attempt.node.onOverdue();
                dispatcher.probeIfDue(attempt.node);
            }
            atLiveNodes += attempt.node.health() == Node.Health.SILENT ? 0 : 1;
        }
        boolean allSilent = atLiveNodes == 0;
        // A request that still waits for a connection is held up by this client, and a copy would only add to that.
        boolean mayHelp = allSilent || open.get(open.size() - 1).isSent();
        Node other = mayHelp && atLiveNodes < MOST_AT_ONCE ? nodeForCopy() : null;
        awaitsPredecessor = other != null && !mayGoTo(other);
        if (other != null
                && mayGoTo(other)
                && other.health() != Node.Health.SILENT
                && !route.isSpared(other)
                && (allSilent || (!other.waitsOnOthers() && mayCopyTo(other)))) {
            sendTo(other);
        } else {
            // Checks thin out with age, or their cost alone could keep a backlog from clearing.
            long nowMs = Dispatcher.nowMs();
            long gapMs = Math.max(LEAST_RECHECK_MS, (nowMs - open.get(0).sentAtMs) / 4);
            open.get(open.size() - 1).hedgeAtMs = nowMs + gapMs;
            wakeIn(races && gapMs == LEAST_RECHECK_MS ? LOOK_GAP_MS : gapMs);
        }
    }

    /** A follower goes where its predecessor's copy went. */
    private @Nullable Node nodeForCopy() {
        Call before = predecessor();
        Node ahead = before == null || before.open.isEmpty() ? null : before.open.get(before.open.size() - 1).node;
        return ahead != null && ahead.health() == Node.Health.WELL && attemptAt(ahead) == null
                ? ahead
                : route.bestSince(open.get(0).sentAtMs, node -> attemptAt(node) != null);
    }

    private boolean mayCopyTo(Node other) {
        Attempt latest = open.get(open.size() - 1);
        return dispatcher
                .hedging()
                .mayCopy(
                        latest.sentAtMs + allowanceMs,
                        request.body().length(),
                        latest.node.service(),
                        other.service(),
                        Dispatcher.nowMs());
    }

    /** The newest, if there are several. */
    private @Nullable Attempt attemptAt(Node node) {
        for (int at = open.size() - 1; at >= 0; at--) {
            if (open.get(at).node == node) {
                return open.get(at);
            }
        }
        return null;
    }

    /** @param lead the predecessor's attempt that the refused one followed */
    private void onRefused(Attempt attempt, Refusal refusal, @Nullable Attempt lead) {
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
            falseLead = attempt.isOutOfOrder ? falseLead : lead;
            attempt.isOutOfOrder = true;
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
        if (next != null && !next.mayBeApplied && next.open.size() == 1 && next.open.get(0).lead == refused) {
            next.finalRefusal = refusal;
            next.abandonFollowersOf(next.open.get(0), refusal);
            Objects.requireNonNull(next.link).leave();
            next.link = null;
        }
    }

    private Request.Habits habits() {
        long nowMs = Dispatcher.nowMs();
        boolean writes = request.number() != null;
        return new Request.Habits(
                policy.spreads() && route.canFollow(),
                policy.retriesRefusals(),
                isStriped,
                writes ? dispatcher.witness().toSend(nowMs) : Witness.NONE,
                dispatcher.witness().cluster(),
                writes ? route.ageToTell(givenAtMs, nowMs) : 0);
    }

    private long remainingMs() {
        return policy.timeoutMs() - (Dispatcher.nowMs() - startedAtMs);
    }

    private void wakeIn(long delayMs) {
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

    /** One that loses the race is left a moment to finish, which saves its connection and shows when its node is back. */
    private final class Attempt extends Exchange {
        private final long sentAtMs = Dispatcher.nowMs();

        /** The predecessor's attempt that it follows. It is let go at the end, or each attempt would keep all the earlier bodies. */
        private @Nullable Attempt lead;

        private long hedgeAtMs;

        /** It is then sent even if another node has answered, or this one would hold its follower back to wait for it. */
        private boolean isFollowed;

        /** It was refused for that, or follows one that was. */
        private boolean isOutOfOrder;

        Attempt(Node node, Request sent, @Nullable Attempt lead) {
            super(node, sent.by(habits()));
            this.lead = lead;
            if (lead != null && lead.node == node) {
                lead.isFollowed = true;
            }
        }

        @Override
        public boolean stillWaiting() {
            return super.stillWaiting() && (isFollowed || !reply.isDone());
        }

        @Override
        public @Nullable Connection shared() {
            return lead == null || lead.node != node ? null : lead.roomBehind();
        }

        @Override
        void onReply(int httpStatus, Bytes replyBody) {
            Attempt followed = lead;
            close();
            if (httpStatus == 200) {
                onServed(replyBody);
            } else if (!reply.isDone()) {
                onRefused(this, Refusal.of(node, httpStatus, replyBody), followed);
            }
        }

        private void close() {
            open.remove(this);
            lead = null;
        }

        /** After a stall of the whole cluster all copies are answered together, and which is first means nothing. */
        private void blameIfStillOpen() {
            if (open.contains(this)) {
                node.onFailedToServe();
            }
        }

        private void onServed(Bytes replyBody) {
            node.onServed();
            if (request.number() != null) {
                tell(dispatcher.witness(), replyBody);
                route.onServedBy(node, secondNode());
                node.service().onServed(sentAtMs, Dispatcher.nowMs());
            }
            if (reply.isDone()) {
                return;
            }
            long tookMs = Math.max(0, Dispatcher.nowMs() - sentAtMs - allowanceMs);
            dispatcher.hedging().onReply(tookMs, request.body().length());
            dispatcher.raceBudget().onServed(request.body().length(), node.backlogMs());
            String next = nextNode();
            if (next != null && policy.spreads()) {
                route.follow(next, stripe);
            }
            for (Attempt overtaken : open) {
                overtaken.giveUpIn(dispatcher, LOSER_TIMEOUT_MS + 10 * allowanceMs);
                if (overtaken.sentAtMs < sentAtMs) {
                    overtaken.node.onOvertaken();
                    if (overtaken.node.health() == Node.Health.SILENT
                            && overtaken.node.silentForMs()
                                    > dispatcher.hedging().delayMs()) {
                        dispatcher.hedging().onNodeLost(Dispatcher.nowMs());
                    }
                    dispatcher.later(dispatcher.hedging().delayMs(), overtaken::blameIfStillOpen);
                }
            }
            cancelTimer();
            reply.complete(replyBody);
            route.turns().onServed();
            leave();
        }

        @Override
        void onNoReply(String reason, boolean mayHaveArrived) {
            close();
            if (reply.isDone()) {
                return;
            }
            node.onSilent();
            lastProblem = reason;
            isStriped = false;
            mayBeApplied |= mayHaveArrived;
            if (open.isEmpty() && route.leadsNowhere(tried)) {
                giveUp("no node could be reached: " + reason);
            } else {
                wakeIn(Dispatcher.backoffMs(failures++));
            }
        }
    }
}
