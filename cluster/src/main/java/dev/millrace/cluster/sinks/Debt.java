package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.SinkPosition;

/** The position that a branch must reach in one alarm's life, to have sent all that is known to wait. */
record Debt(long life, long after, long noticesAfter, long logTime) {
    static Debt ofWindow(long life, long end) {
        return new Debt(life, end, 0, 0);
    }

    static Debt ofEnd(long life) {
        return ofWindow(life, Long.MAX_VALUE);
    }

    static Debt ofLateNotice(long life, long at) {
        return new Debt(life, 0, at, 0);
    }

    /** For what has no cursor. A subscription has told all that the view had by its progress. */
    static Debt ofAllBy(long life, long time) {
        return new Debt(life, 0, 0, time);
    }

    /** The other is in the same life. */
    Debt and(Debt other) {
        return new Debt(
                life,
                Math.max(after, other.after),
                Math.max(noticesAfter, other.noticesAfter),
                Math.max(logTime, other.logTime));
    }

    /** Short of the life's end. */
    boolean isMetBy(SinkPosition position) {
        return position.life() != life
                || (position.after() >= after
                        && position.noticesAfter() >= noticesAfter
                        && position.logTime() >= logTime);
    }
}
