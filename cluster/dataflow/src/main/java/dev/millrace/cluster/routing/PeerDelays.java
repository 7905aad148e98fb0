package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.FadingSum;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.runtime.StageDelay;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** The delay that a request would meet by way of each peer, judged from this node's own dealings with it. */
public final class PeerDelays {
    /** What each unanswered request adds at a peer that has answered none lately. So a spill starts small, and grows. */
    private static final double UNPROVEN_MS = 4;

    private static final double PROOF_MEMORY_MS = 50;
    /** A peer that had to spill is left alone for this many times its delay. */
    private static final int RESTS_PER_DELAY = 10;

    private static final long LONGEST_REST_MS = 2000;

    private static final long FULL_MEMORY_MS = 5000;

    /** What a peer with a full disk is taken to cost, so that any other is chosen first. */
    private static final double FULL_DELAY_MS = 1000;

    private static final double USUAL_FALL = 0.1;
    private static final double USUAL_RISE = 0.01;

    private static final class Peer {
        final StageDelay answers;
        final FadingSum proven = new FadingSum(PROOF_MEMORY_MS);
        int unanswered;
        double spilledAtDelayMs;
        long restsUntilMs = Long.MIN_VALUE;
        long fullUntilMs = Long.MIN_VALUE;
        double reportedMs;
        long reportedAtMs;

        Peer(Clock clock) {
            answers = new StageDelay(clock);
            reportedAtMs = clock.steadyMs();
        }
    }

    private final Clock clock;
    private final PeerHealth health;
    private final DoubleSupplier copyMs;
    private final Map<String, Peer> peers = new HashMap<>();

    /** How long the quicker peers take to answer, which is mostly the wait for a batch and a tick. */
    private double usualMs = 25;

    /** {@code copyMs} is how long this node's own batches take to reach their quickest holder. */
    public PeerDelays(Clock clock, PeerHealth health, DoubleSupplier copyMs) {
        this.copyMs = copyMs;
        this.clock = clock;
        this.health = health;
    }

    /** An old backlog has probably been worked off, but it is tried with one request at a time. */
    public double expectedMs(String address) {
        Peer peer = peers.get(address);
        if (peer == null) {
            return lateMs(address);
        }
        double fadedMs = peer.unanswered > 0 ? 0 : clock.steadyMs() - peer.reportedAtMs;
        double saidMs =
                Math.max(peer.reportedMs - fadedMs, clock.steadyMs() < peer.restsUntilMs ? peer.spilledAtDelayMs : 0);
        return Math.max(saidMs, lateMs(address))
                + UNPROVEN_MS * peer.unanswered / (1 + peer.proven.at(clock.steadyMs()));
    }

    /** Whether it has stopped answering, is far slower than the others, or has just had no room on its disk. */
    boolean isLate(String address) {
        return lateMs(address) > PeerHealth.SLACK_MS;
    }

    void onDiskFull(String address) {
        peers.computeIfAbsent(address, unused -> new Peer(clock)).fullUntilMs = clock.steadyMs() + FULL_MEMORY_MS;
    }

    void onSpillFrom(String address, double delayMs) {
        Peer peer = peers.computeIfAbsent(address, unused -> new Peer(clock));
        peer.spilledAtDelayMs = delayMs;
        peer.restsUntilMs = Math.max(
                peer.restsUntilMs, clock.steadyMs() + Math.min(LONGEST_REST_MS, (long) (RESTS_PER_DELAY * delayMs)));
    }

    /** A request is being passed to the peer. Call the result once. */
    Outcome onSent(String address) {
        Peer peer = peers.computeIfAbsent(address, unused -> new Peer(clock));
        StageDelay.Visit visit = peer.answers.begin();
        peer.unanswered++;
        return (accepted, delayMs) -> {
            if (accepted) {
                double tookMs = visit.ageMs();
                peer.proven.add(1, clock.steadyMs());
                usualMs += (tookMs < usualMs ? USUAL_FALL : USUAL_RISE) * (tookMs - usualMs);
            }
            peer.reportedMs = delayMs;
            peer.reportedAtMs = clock.steadyMs();
            peer.unanswered--;
            visit.end();
        };
    }

    interface Outcome {
        /** Silence and refusals are not {@code accepted}, and their time is not that of a usual answer. */
        void settle(boolean accepted, double delayMs);
    }

    /** A node that has stalled, or whose link is slow, does not say so itself. What all peers seem to add is this node's own link. */
    private double lateMs(String address) {
        Peer peer = peers.get(address);
        if (peer != null && clock.steadyMs() < peer.fullUntilMs) {
            return FULL_DELAY_MS;
        }
        double overdueMs = peer == null ? 0 : peer.answers.expectedMs() - 2 * usualMs;
        double slowMs = health.isPrompt(address) ? 0 : (double) health.expectedDelayMs(address);
        return Math.max(0, Math.max(overdueMs, slowMs) - copyMs.getAsDouble());
    }
}
