package dev.millrace.client.transport;

/** When an unanswered request is also sent to a second node. A cluster that is merely late gets next to no copies. */
public final class Hedging {
    private static final long LEAST_DELAY_MS = 30;
    private static final long GREATEST_DELAY_MS = 2000;
    private static final double USUAL_REPLIES_TO_WAIT = 2;
    private static final double USUAL_REPLIES_TO_DOUBT = 1.2;
    private static final int REPLIES_REMEMBERED = 100;
    private static final int STEADY_OVER_REPLIES = 4000;
    /** Requests that were passed over may be copied up to this part of what is served, and so much can be saved up. */
    private static final int SERVED_FOR_EACH_COPIED = 50;

    private static final long MOST_SAVED_BYTES = 1 << 20;
    private static final long REQUEST_OVERHEAD_BYTES = 2 << 10;
    /** For so long a node waits for a silent one to which it has passed a request on. */
    private static final long PASSED_ON_FOR_MS = 600;

    /** It starts high, since the first requests also wait for connections and cold code. */
    private double usualReplyMs = 100;

    /** Over far more replies, so that those of one stall do not put off the search for the next. */
    private double steadyReplyMs = usualReplyMs;

    /** That guess counts as a few replies. */
    private int replies = 4;

    private long scoutedAtMs = Long.MIN_VALUE / 2;
    private long nodeLostAtMs = Long.MIN_VALUE / 2;
    private long savedBytes;

    public long delayMs() {
        return Math.max(LEAST_DELAY_MS, Math.min(GREATEST_DELAY_MS, (long) (USUAL_REPLIES_TO_WAIT * usualReplyMs)));
    }

    /** After this long its node is asked whether it runs. That is cheap, so a fifth of the replies or so may take longer. */
    public long doubtMs() {
        return Math.max(LEAST_DELAY_MS / 2, Math.min(GREATEST_DELAY_MS, (long)
                (USUAL_REPLIES_TO_DOUBT * Math.min(usualReplyMs, steadyReplyMs))));
    }

    public void onReply(long tookMs, long requestBytes) {
        savedBytes = Math.min(
                MOST_SAVED_BYTES, savedBytes + (requestBytes + REQUEST_OVERHEAD_BYTES) / SERVED_FOR_EACH_COPIED);
        replies = Math.min(STEADY_OVER_REPLIES, replies + 1);
        steadyReplyMs += (Math.min((double) tookMs, 2 * steadyReplyMs + 1) - steadyReplyMs) / replies;
        // The cap lets lasting slowness raise the delay, but not one stall.
        usualReplyMs += (Math.min(tookMs, delayMs()) - usualReplyMs) / Math.min(REPLIES_REMEMBERED, replies);
    }

    /** A copy has stood in for a silent node. Other nodes may have passed requests on to that one. */
    public void onNodeLost(long nowMs) {
        nodeLostAtMs = nowMs;
    }

    /**
     * Whether to copy an overdue request from a node that still answers. It is copied if its node serves nothing, while the other has served
     * a request that was sent well after it. It is not while its node works through earlier ones.
     *
     * <p>If its node serves later ones, its connection has stalled, or it was passed on to a silent node. But it may also be waiting for
     * credit, so such copies are rationed. In any other case a copy now and then finds out.
     */
    public boolean mayCopy(long sentAtMs, long bytes, Service own, Service other, long nowMs) {
        boolean ownServes = nowMs - own.servedAtMs() < delayMs();
        if (!ownServes && other.newestSentAtMs() - sentAtMs > delayMs() / 2) {
            return true;
        }
        long passedByMs = own.newestSentAtMs() - sentAtMs;
        if (passedByMs > delayMs() / 4 && nowMs - nodeLostAtMs < PASSED_ON_FOR_MS) {
            return true;
        }
        if (passedByMs > delayMs() / 4 && savedBytes > 0) {
            savedBytes -= bytes + REQUEST_OVERHEAD_BYTES;
            return true;
        }
        if (ownServes && passedByMs <= delayMs()) {
            return false;
        }
        boolean isScout = nowMs - scoutedAtMs >= delayMs();
        scoutedAtMs = isScout ? nowMs : scoutedAtMs;
        return isScout;
    }
}
