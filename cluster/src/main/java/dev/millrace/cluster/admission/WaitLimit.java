package dev.millrace.cluster.admission;

import dev.millrace.cluster.runtime.FadingSum;

/**
 * How long work may wait on a node before requests are refused. A burst is better queued than refused, so the limit is
 * loose until the queue has stood for a while. After a gap in the ticks, as in a failover, it is looser still.
 */
final class WaitLimit {
    record Terms(long looseMs, long tightMs, long standingAfterMs, long staysTightMs) {
        static final Terms USUAL = new Terms(200, 30, 800, 300);

        /** For low priority. It has shortened a queue before the usual terms would call that standing. */
        static final Terms STRICT = new Terms(100, 15, 200, 1000);
    }

    private static final long USUAL_TICK_GAP_MS = 150;
    private static final long MOST_LEEWAY_MS = 1000;

    /** The work that a gap held up takes several times as long to clear, since new work keeps coming. */
    private final FadingSum leewayMs = new FadingSum(1500);

    private final Terms terms;
    private long shortAtMs;
    private long tightUntilMs = Long.MIN_VALUE;
    private long tickAtMs;
    private boolean ticking;

    WaitLimit(Terms terms, long nowMs) {
        this.terms = terms;
        shortAtMs = nowMs;
    }

    void onTick(double waitMs, long nowMs) {
        if (ticking && nowMs - tickAtMs > USUAL_TICK_GAP_MS) {
            leewayMs.raiseTo((double) Math.min(MOST_LEEWAY_MS, nowMs - tickAtMs - USUAL_TICK_GAP_MS), nowMs);
            shortAtMs = nowMs;
        }
        ticking = true;
        tickAtMs = nowMs;
        excessMs(waitMs, nowMs);
    }

    /** By how much this wait is over the limit. It is negative if under. */
    double excessMs(double waitMs, long nowMs) {
        double countedMs = waitMs - leewayMs.at(nowMs);
        if (countedMs <= terms.tightMs) {
            shortAtMs = nowMs;
        } else if (nowMs < tightUntilMs || nowMs - shortAtMs > terms.standingAfterMs) {
            tightUntilMs = nowMs + terms.staysTightMs;
        }
        return countedMs - (nowMs < tightUntilMs ? terms.tightMs : terms.looseMs);
    }
}
