package dev.millrace.client.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a {@link Call} that is waiting for a reply tries another node too. A <em>race</em> goes round a node that stands still, early and
 * within a budget. A <em>hedge</em> goes round one that has failed, or lost the request.
 */
final class Copying {
    /** Not counting those at silent nodes, or a lost rack could hold all of them until they timed out. */
    private static final int MOST_AT_ONCE = 3;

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

    private final Call call;
    private final OpenAttempts open;
    private final Route route;
    private final Dispatcher dispatcher;
    private final long allowanceMs;

    /** Only records take so even a time that a late reply means a stall. */
    private final boolean races;

    Copying(Call call, OpenAttempts open, Route route, long allowanceMs, boolean races) {
        this.call = call;
        this.open = open;
        this.route = route;
        this.allowanceMs = allowanceMs;
        this.races = races;
        dispatcher = route.dispatcher();
    }

    /** For the newest attempt. Gives how long to wait before {@link #consider}. */
    long onSent(Attempt attempt) {
        long delayMs = dispatcher.hedging().delayMs();
        // A copy may have gone to a node that failed with the first.
        boolean isDoubtful = open.count() > 1 && attempt.node.silentForMs() > delayMs / 2;
        long waitMs = (isDoubtful ? delayMs / 2 : delayMs) + allowanceMs;
        attempt.hedgeAtMs = attempt.sentAtMs + waitMs;
        return races ? Math.min(waitMs, dispatcher.hedging().doubtMs() + allowanceMs / ALLOWANCES_IN_A_RACE) : waitMs;
    }

    /**
     * Sends a copy, or has the call woken to ask again.
     *
     * @param isUrgent an attempt has failed, or the call's predecessor has gone ahead
     */
    void consider(boolean isUrgent) {
        Attempt latest = open.newest();
        if (races
                && open.all().stream().allMatch(attempt -> attempt.node.stalls().isStandingStill())) {
            Node rival = route.rival(open::hasOneAt);
            if (rival != null && raceAt(rival)) {
                return;
            }
        } else if (races) {
            open.all().forEach(attempt -> dispatcher.lookForStall(attempt.node));
        }
        long leftMs = latest.hedgeAtMs - Dispatcher.nowMs();
        if (leftMs <= 0 || isUrgent) {
            considerHedge();
        } else {
            call.wakeIn(races ? Math.min(LOOK_GAP_MS, leftMs) : leftMs);
        }
    }

    /** Sends copies of this request and of those that it follows, in order, unless the node has them. It sends all or none. */
    boolean raceAt(Node rival) {
        Deque<Call> lacking = new ArrayDeque<>();
        long bytes = 0;
        for (Call each = call;
                each != null && !each.open().hasOneAt(rival);
                each = each.isStriped() ? null : each.predecessor()) {
            if (!mayBeCopied(each) || lacking.size() == MOST_RACED_TOGETHER) {
                return false;
            }
            lacking.addFirst(each);
            bytes += each.bodyBytes();
        }
        if (lacking.isEmpty()
                || !lacking.getFirst().mayGoTo(rival)
                || rival.health() != Node.Health.WELL
                || rival.backlogMs() > RaceBudget.MOST_BACKLOG_OF_A_REFUGE_MS
                || !((route.isMovingTo(rival) && bytes <= MOST_BYTES_OF_A_FREE_MOVE)
                        || dispatcher.raceBudget().tryToSpend(lacking.size(), bytes))) {
            return false;
        }
        lacking.forEach(each -> each.setAwaitsPredecessor(false));
        lacking.forEach(each -> each.sendTo(rival));
        return true;
    }

    /** One that has been refused is for its node to take when it can. */
    private static boolean mayBeCopied(Call other) {
        return !other.open().isEmpty() && other.open().count() < MOST_AT_ONCE && other.isUntroubled();
    }

    /**
     * A copy is free when it stands in for silent nodes, since it then adds nothing to the cluster's load. Copies among nodes that all
     * wait for a leader would only slow its successor's start.
     */
    private void considerHedge() {
        int atLiveNodes = 0;
        for (Attempt attempt : open.all()) {
            if (attempt.node.silentForMs() > dispatcher.hedging().delayMs() / 2 && !attempt.node.waitsOnOthers()) {
                attempt.node.onOverdue();
                dispatcher.probeIfDue(attempt.node);
            }
            atLiveNodes += attempt.node.health() == Node.Health.SILENT ? 0 : 1;
        }
        boolean allSilent = atLiveNodes == 0;
        // A request that still waits for a connection is held up by this client, and a copy would only add to that.
        boolean mayHelp = allSilent || open.newest().isSent();
        Node other = mayHelp && atLiveNodes < MOST_AT_ONCE ? nodeForHedge() : null;
        call.setAwaitsPredecessor(other != null && !call.mayGoTo(other));
        if (other != null
                && call.mayGoTo(other)
                && other.health() != Node.Health.SILENT
                && !route.isSpared(other)
                && (allSilent || (!other.waitsOnOthers() && mayHedgeAt(other)))) {
            call.sendTo(other);
        } else {
            // Checks thin out with age, or their cost alone could keep a backlog from clearing.
            long nowMs = Dispatcher.nowMs();
            long gapMs = Math.max(LEAST_RECHECK_MS, (nowMs - open.oldest().sentAtMs) / 4);
            open.newest().hedgeAtMs = nowMs + gapMs;
            call.wakeIn(races && gapMs == LEAST_RECHECK_MS ? LOOK_GAP_MS : gapMs);
        }
    }

    /** A follower goes where its predecessor's copy went. */
    private @Nullable Node nodeForHedge() {
        Call before = call.predecessor();
        Node ahead =
                before == null || before.open().isEmpty() ? null : before.open().newest().node;
        return ahead != null && ahead.health() == Node.Health.WELL && !open.hasOneAt(ahead)
                ? ahead
                : route.bestSince(open.oldest().sentAtMs, open::hasOneAt);
    }

    private boolean mayHedgeAt(Node other) {
        Attempt latest = open.newest();
        return dispatcher
                .hedging()
                .mayCopy(
                        latest.sentAtMs + allowanceMs,
                        call.bodyBytes(),
                        latest.node.service(),
                        other.service(),
                        Dispatcher.nowMs());
    }

    /** For the call's first reply, which shows how long one takes and which nodes it overtook. */
    void onWon(Attempt winner) {
        long tookMs = Math.max(0, Dispatcher.nowMs() - winner.sentAtMs - allowanceMs);
        dispatcher.hedging().onReply(tookMs, call.bodyBytes());
        dispatcher.raceBudget().onServed(call.bodyBytes(), winner.node.backlogMs());
        for (Attempt loser : open.all()) {
            loser.giveUpIn(dispatcher, LOSER_TIMEOUT_MS + 10 * allowanceMs);
            if (loser.sentAtMs < winner.sentAtMs) {
                onOvertaken(loser);
            }
        }
    }

    private void onOvertaken(Attempt loser) {
        Hedging hedging = dispatcher.hedging();
        loser.node.onOvertaken();
        if (loser.node.health() == Node.Health.SILENT && loser.node.silentForMs() > hedging.delayMs()) {
            hedging.onNodeLost(Dispatcher.nowMs());
        }
        // After a stall of the whole cluster all copies are answered together, and which is first means nothing.
        dispatcher.later(hedging.delayMs(), () -> {
            if (open.all().contains(loser)) {
                loser.node.onFailedToServe();
            }
        });
    }
}
