package dev.millrace.engine.time;

import dev.millrace.engine.time.rules.NewRule;
import java.util.Arrays;

/**
 * Where a log passes from each {@link Edition} of the rules to the next. What a release delivered must come out the same when its
 * log is replayed, so a rule that has changed since asks here which form applies. Today's rules hold from the start unless it is
 * told otherwise. All times are the log's, never measured ones.
 */
public final class RuleChange {
    /** The time of a change that the log has yet to record. */
    public static final long NOT_YET = Long.MAX_VALUE;

    private final long[] times = new long[Edition.values().length];

    public RuleChange() {
        Arrays.fill(times, Long.MIN_VALUE);
    }

    /** No later edition begins before it. */
    @SuppressWarnings("EnumOrdinal")
    public void setTime(Edition edition, long tickTime) {
        times[edition.ordinal()] = tickTime;
    }

    @SuppressWarnings("EnumOrdinal")
    public long time(NewRule rule) {
        long time = Long.MIN_VALUE;
        for (int each = 0; each <= rule.edition().ordinal(); each++) {
            time = Math.max(time, times[each]);
        }
        return time;
    }

    /** Whether the rule holds for a record that was accepted at this instant. */
    public boolean appliesToRecord(NewRule rule, long acceptedAt) {
        return acceptedAt >= time(rule);
    }

    /** Whether it holds for a window, or a timer, that the log closes on reaching this time. */
    public boolean appliesToClose(NewRule rule, long closedAt) {
        return closedAt > time(rule);
    }
}
