package dev.millrace.client.transport;

/** When an unanswered request is also sent to a second node. A cluster that is merely late gets next to no copies. */
public final class Hedging {
    private static final long LEAST_DELAY_MS = 30;
    private static final long GREATEST_DELAY_MS = 2000;
    private static final double USUAL_REPLIES_TO_WAIT = 2;
    private static final int REPLIES_REMEMBERED = 100;

    /** It starts high, since the first requests also wait for connections and cold code. */
    private double usualReplyMs = 100;

    /** That guess counts as a few replies. */
    private int replies = 4;

    private long scoutedAtMs = Long.MIN_VALUE / 2;

    public long delayMs() {
        return Math.max(LEAST_DELAY_MS, Math.min(GREATEST_DELAY_MS, (long) (USUAL_REPLIES_TO_WAIT * usualReplyMs)));
    }

    public void onReply(long tookMs) {
        replies = Math.min(REPLIES_REMEMBERED, replies + 1);
        // The cap lets lasting slowness raise the delay, but not one stall.
        usualReplyMs += (Math.min(tookMs, delayMs()) - usualReplyMs) / replies;
    }

    /**
     * Whether to copy an overdue request from a node that still answers. It is copied if its node serves nothing, while the other has served
     * a request that was sent well after it. It is not while its node works through earlier ones. In any other case, such as one dead
     * connection, a copy now and then finds out.
     */
    public boolean mayCopy(long sentAtMs, Service own, Service other, long nowMs) {
        boolean ownServes = nowMs - own.servedAtMs() < delayMs();
        if (!ownServes && other.newestSentAtMs() - sentAtMs > delayMs() / 2) {
            return true;
        }
        if (ownServes && own.newestSentAtMs() - sentAtMs <= delayMs()) {
            return false;
        }
        boolean isScout = nowMs - scoutedAtMs >= delayMs();
        scoutedAtMs = isScout ? nowMs : scoutedAtMs;
        return isScout;
    }
}
