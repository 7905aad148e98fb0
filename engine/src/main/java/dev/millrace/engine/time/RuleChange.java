package dev.millrace.engine.time;

/**
 * Where a log passes from the rules of release 0.1.0 to today's. What 0.1.0 delivered must come out the same when its log is
 * replayed, so a rule that has changed since asks here which form applies. Today's rules hold from the start unless it is told
 * otherwise. All times are the log's, never measured ones.
 */
public final class RuleChange {
    /** The time of a change that the log has yet to record. */
    public static final long NOT_YET = Long.MAX_VALUE;

    private long time = Long.MIN_VALUE;

    public void setTime(long tickTime) {
        time = tickTime;
    }

    public long time() {
        return time;
    }

    /** Whether today's rules hold for a record that was accepted at this instant. */
    public boolean appliesToRecord(long acceptedAt) {
        return acceptedAt >= time;
    }

    /** Whether they hold for a window, or a timer, that the log closes on reaching this time. */
    public boolean appliesToClose(long closedAt) {
        return closedAt > time;
    }
}
