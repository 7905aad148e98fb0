package dev.millrace.client.transport;

/** When an unanswered request is also sent to a second node. The budget keeps copies from deepening an overload. */
public final class Hedging {
    private static final long LEAST_DELAY_MS = 30;
    private static final long GREATEST_DELAY_MS = 2000;
    private static final double USUAL_REPLIES_TO_WAIT = 2;
    private static final double SMOOTHING = 0.01;
    private static final double COPIES_PER_REPLY = 0.05;
    private static final double MOST_SAVED_COPIES = 100;

    /** It starts high, since the first requests also wait for connections and cold code. */
    private double usualReplyMs = 50;

    private double savedCopies = MOST_SAVED_COPIES;

    public long delayMs() {
        return Math.max(LEAST_DELAY_MS, Math.min(GREATEST_DELAY_MS, (long) (USUAL_REPLIES_TO_WAIT * usualReplyMs)));
    }

    public void onReply(long tookMs) {
        // The cap lets lasting slowness raise the delay, but not one stall.
        usualReplyMs += SMOOTHING * (Math.min(tookMs, delayMs()) - usualReplyMs);
        savedCopies = Math.min(MOST_SAVED_COPIES, savedCopies + COPIES_PER_REPLY);
    }

    public boolean trySpend() {
        if (savedCopies < 1) {
            return false;
        }
        savedCopies--;
        return true;
    }
}
