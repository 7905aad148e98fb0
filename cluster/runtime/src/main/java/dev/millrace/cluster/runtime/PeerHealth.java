package dev.millrace.cluster.runtime;

import dev.millrace.records.FadingSum;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * This node's one opinion of how quickly each peer answers. It only orders choices, and proves nothing.
 *
 * <p>A peer is as slow as its recent answers to {@link Timed} requests, or as the oldest that it still owes. So a slow
 * link, a slow disk, a pause and a death all look alike. Slow answers fade, so a peer that was passed over is tried
 * again. One that has fallen silent is probed instead, for as long as anybody asks about it. One that keeps stalling is as
 * slow as its stalls, however quick it is between them, and one that has told of a backlog is as slow as what is left of that.
 */
public final class PeerHealth {
    /** How much longer than usual a prompt peer may take. */
    public static final long SLACK_MS = 30;

    /** A delay this long is no hiccup, and its node is worth going round whatever the cause. */
    public static final long STUCK_MS = 64;

    static final long PROBE_GAP_MS = 200;

    private static final double MEMORY_MS = 2000;
    private static final double NEWEST_WEIGHT = 0.25;
    private static final double USUAL_FALL = 0.1;
    private static final double USUAL_RISE = 0.005;
    private static final long NEVER = Long.MAX_VALUE;

    /** A peer has stalled if it answers this long after another that was asked no earlier. This node's own pause delays both. */
    private static final long STALL_MS = 20;

    /** One pause is forgiven, but not two within this time. */
    private static final long STALLS_APART_MS = 1000;

    /** What each unanswered piece of work adds at a peer that has finished none lately. So a flow to it starts small, and grows. */
    private static final double UNPROVEN_MS = 4;

    private static final double PROOF_MEMORY_MS = 50;

    /** A peer that had to pass its own work on is given none for this many times its backlog. */
    private static final int RESTS_PER_BACKLOG = 10;

    private static final long LONGEST_REST_MS = 2000;
    private static final double USUAL_WORK_RISE = 0.01;

    /** Work that a peer has been given. Call its method once. */
    public interface Errand {
        /** Silence and refusals are not {@code isDone}, and their time is not that of usual work. */
        void settle(boolean isDone, double backlogMs);
    }

    private record Answer(long askedAtMs, long atMs) {}

    private static final class Peer {
        final FadingSum answerMs = new FadingSum(MEMORY_MS);
        final FadingSum stallMs = new FadingSum(MEMORY_MS);
        final FadingSum workDone = new FadingSum(PROOF_MEMORY_MS);
        final StageDelay work;

        /** When each unanswered call was made, the oldest first. */
        final Map<Long, Long> owed = new LinkedHashMap<>();

        long silentSinceMs = NEVER;
        long nextProbeAtMs = Long.MIN_VALUE;
        long stalledUntilMs = Long.MIN_VALUE / 2;
        int workOwed;
        double backlogMs;
        long toldAtMs;
        double restingBacklogMs;
        long restsUntilMs = Long.MIN_VALUE;

        Peer(Clock clock) {
            work = new StageDelay(clock);
            toldAtMs = clock.steadyMs();
        }

        /** An old backlog has probably been worked off, but that is tried with one piece of work at a time. */
        double backlogMsAt(long nowMs) {
            return backlogMs - (workOwed > 0 ? 0 : (double) (nowMs - toldAtMs));
        }
    }

    private final Clock clock;
    private final Consumer<String> probe;
    private final Map<String, Peer> peers = new HashMap<>();

    /** It falls faster than it rises, so it follows the quick peers even where half of them are slow. */
    private double usualMs;

    /** The same for work, which also waits for a batch and a tick. */
    private double usualWorkMs = 25;

    /** Those of the last {@link #STALL_MS}, the oldest first. */
    private final Deque<Answer> freshAnswers = new ArrayDeque<>();

    /** When the last of the earlier answers was asked for. */
    private long answeredThroughMs = Long.MIN_VALUE;

    PeerHealth(Clock clock, Consumer<String> probe) {
        this.clock = clock;
        this.probe = probe;
    }

    /** A peer that this node has never asked anything is prompt. */
    public boolean isPrompt(String address) {
        return expectedDelayMs(address) < patienceMs();
    }

    /** How long a timed request would take now. It grows without bound while the peer is silent. */
    public long expectedDelayMs(String address) {
        Peer peer = peers.get(address);
        if (peer == null) {
            return Math.round(usualMs);
        }
        return Math.max(answerDelayMs(address, peer), Math.round(peer.backlogMsAt(clock.steadyMs())));
    }

    /**
     * How much longer than usual one more piece of work would take there. What this node has already sent counts against the peer, so an old
     * word of a short backlog cannot draw a crowd.
     *
     * @param ownLinkMs what this node's own link adds to every answer
     */
    public double workDelayMs(String address, double ownLinkMs) {
        Peer peer = peers.get(address);
        if (peer == null) {
            return 0;
        }
        long nowMs = clock.steadyMs();
        double toldMs = Math.max(peer.backlogMsAt(nowMs), nowMs < peer.restsUntilMs ? peer.restingBacklogMs : 0);
        return Math.max(toldMs, untoldDelayMs(address, ownLinkMs))
                + UNPROVEN_MS * peer.workOwed / (1 + peer.workDone.at(nowMs));
    }

    /** The part of that which a peer does not say itself: it has stalled, or its link is slow. */
    public double untoldDelayMs(String address, double ownLinkMs) {
        Peer peer = peers.get(address);
        if (peer == null) {
            return 0;
        }
        long answerMs = answerDelayMs(address, peer);
        double slowMs = answerMs < patienceMs() ? 0 : (double) answerMs;
        return Math.max(0, Math.max(peer.work.expectedMs() - 2 * usualWorkMs, slowMs) - ownLinkMs);
    }

    private long answerDelayMs(String address, Peer peer) {
        long nowMs = clock.steadyMs();
        long owedSinceMs =
                peer.owed.isEmpty() ? nowMs : peer.owed.values().iterator().next();
        long owedMs = nowMs - Math.min(owedSinceMs, peer.silentSinceMs);
        if (peer.silentSinceMs != NEVER && nowMs >= peer.nextProbeAtMs) {
            peer.nextProbeAtMs = nowMs + PROBE_GAP_MS;
            probe.accept(address);
        }
        return Math.max(owedMs, Math.round(Math.max(peer.answerMs.at(nowMs), peer.stallMs.at(nowMs))));
    }

    /** How long to wait for a timed request before trying elsewhere too. It allows for this node's network and disks. */
    public long patienceMs() {
        return SLACK_MS + Math.round(2 * usualMs);
    }

    /** The same where trying elsewhere costs only CPU, and that is spare. */
    public long shortPatienceMs() {
        return SLACK_MS / 3 + Math.round(2 * usualMs);
    }

    /** Something that the peer should have sent unasked is overdue. It is not prompt until it has answered a probe. */
    public void suspect(String address) {
        Peer peer = peer(address);
        peer.silentSinceMs = Math.min(peer.silentSinceMs, clock.steadyMs() - patienceMs());
        expectedDelayMs(address);
    }

    /** For an exchange that is as telling as a timed request, and that the caller has timed itself. */
    public void onAnswered(String address, long tookMs) {
        Peer peer = peer(address);
        long nowMs = clock.steadyMs();
        peer.silentSinceMs = NEVER;
        peer.answerMs.add(NEWEST_WEIGHT * (tookMs - peer.answerMs.at(nowMs)), nowMs);
        usualMs += (tookMs < usualMs ? USUAL_FALL : USUAL_RISE) * (tookMs - usualMs);
        noteAnyStall(peer, new Answer(nowMs - tookMs, nowMs));
    }

    private void noteAnyStall(Peer peer, Answer answer) {
        while (!freshAnswers.isEmpty() && answer.atMs() - freshAnswers.element().atMs() >= STALL_MS) {
            answeredThroughMs =
                    Math.max(answeredThroughMs, freshAnswers.remove().askedAtMs());
        }
        freshAnswers.add(answer);
        if (answer.askedAtMs() <= answeredThroughMs && answer.askedAtMs() > peer.stalledUntilMs) {
            if (answer.askedAtMs() - peer.stalledUntilMs < STALLS_APART_MS) {
                peer.stallMs.raiseTo(
                        (double) Math.min(answer.atMs() - answer.askedAtMs(), 2 * patienceMs()), answer.atMs());
            }
            peer.stalledUntilMs = answer.atMs();
        }
    }

    public Errand onWorkSent(String address) {
        Peer peer = peer(address);
        StageDelay.Visit visit = peer.work.begin();
        peer.workOwed++;
        return (isDone, backlogMs) -> {
            if (isDone) {
                double tookMs = visit.ageMs();
                peer.workDone.add(1, clock.steadyMs());
                usualWorkMs += (tookMs < usualWorkMs ? USUAL_FALL : USUAL_WORK_RISE) * (tookMs - usualWorkMs);
            }
            peer.backlogMs = backlogMs;
            peer.toldAtMs = clock.steadyMs();
            peer.workOwed--;
            visit.end();
        };
    }

    /** The peer has passed work on to this node, since it had this backlog. */
    public void onRelieved(String address, double backlogMs) {
        Peer peer = peer(address);
        peer.restingBacklogMs = backlogMs;
        peer.restsUntilMs = Math.max(
                peer.restsUntilMs,
                clock.steadyMs() + Math.min(LONGEST_REST_MS, (long) (RESTS_PER_BACKLOG * backlogMs)));
    }

    void onAsked(String address, long callId) {
        peer(address).owed.put(callId, clock.steadyMs());
    }

    void onReply(String address, long callId) {
        Long askedAtMs = peer(address).owed.remove(callId);
        if (askedAtMs != null) {
            onAnswered(address, clock.steadyMs() - askedAtMs);
        }
    }

    void onNoReply(String address, long callId) {
        Peer peer = peer(address);
        Long askedAtMs = peer.owed.remove(callId);
        if (askedAtMs != null) {
            peer.silentSinceMs = Math.min(peer.silentSinceMs, askedAtMs);
        }
    }

    /** A quick probe says nothing of the peer's disk, so it does not make up for slow answers. */
    void onProbeAnswered(String address, long tookMs) {
        Peer peer = peer(address);
        peer.silentSinceMs = NEVER;
        peer.answerMs.raiseTo((double) tookMs, clock.steadyMs());
    }

    private Peer peer(String address) {
        return peers.computeIfAbsent(address, unused -> new Peer(clock));
    }
}
