package dev.millrace.cluster.view;

/**
 * How far a node's copies must be saved for it to be ready. The cut follows the quickest nodes, so one that had caught up is given a moment
 * to save as far as they have.
 */
public final class OwedCut {
    private static final long SAVE_WITHIN_MS = 3000;

    private long owedTime;
    private long dueAt = Long.MAX_VALUE;

    public long review(ClusterView view, boolean hadCaughtUp) {
        if (!hadCaughtUp || view.time() >= dueAt) {
            owedTime = view.cut().time();
        }
        dueAt = owedTime == view.cut().time() ? Long.MAX_VALUE : Math.min(dueAt, view.time() + SAVE_WITHIN_MS);
        return owedTime;
    }
}
