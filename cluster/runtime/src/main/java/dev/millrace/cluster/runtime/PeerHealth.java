package dev.millrace.cluster.runtime;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * This node's one opinion of how quickly each peer answers. It only orders choices, and proves nothing.
 *
 * <p>A peer is as slow as its recent answers to {@link Timed} requests, or as the oldest that it still owes. So a slow
 * link, a slow disk, a pause and a death all look alike. Slow answers fade, so a peer that was passed over is tried
 * again. One that has fallen silent is probed instead, for as long as anybody asks about it.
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

    private static final class Peer {
        final FadingSum answerMs = new FadingSum(MEMORY_MS);

        /** When each unanswered call was made, the oldest first. */
        final Map<Long, Long> owed = new LinkedHashMap<>();

        long silentSinceMs = NEVER;
        long nextProbeAtMs = Long.MIN_VALUE;
    }

    private final Clock clock;
    private final Consumer<String> probe;
    private final Map<String, Peer> peers = new HashMap<>();

    /** It falls faster than it rises, so it follows the quick peers even where half of them are slow. */
    private double usualMs;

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
        long nowMs = clock.steadyMs();
        long owedSinceMs =
                peer.owed.isEmpty() ? nowMs : peer.owed.values().iterator().next();
        long owedMs = nowMs - Math.min(owedSinceMs, peer.silentSinceMs);
        if (peer.silentSinceMs != NEVER && nowMs >= peer.nextProbeAtMs) {
            peer.nextProbeAtMs = nowMs + PROBE_GAP_MS;
            probe.accept(address);
        }
        return Math.max(owedMs, Math.round(peer.answerMs.at(nowMs)));
    }

    /** How long to wait for a timed request before trying elsewhere too. It allows for this node's network and disks. */
    public long patienceMs() {
        return SLACK_MS + Math.round(2 * usualMs);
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
        return peers.computeIfAbsent(address, unused -> new Peer());
    }
}
