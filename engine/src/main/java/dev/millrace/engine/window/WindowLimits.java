package dev.millrace.engine.window;

import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.records.Limits;

/**
 * What one window of one query may hold under the rules of release 0.1.0. Today only memory limits it. Each is judged from that query's records alone, so every replica stops the
 * query at the same window.
 *
 * @param rows result rows
 * @param groups groups, before HAVING
 * @param groupSlides pairs of a group and a slide in which it has records
 * @param alarmBytes of an alarm's changes in one result
 */
public record WindowLimits(int rows, int groups, int groupSlides, int alarmBytes) {
    public static final WindowLimits DEFAULT = new WindowLimits(Limits.WINDOW_ROWS, 4_000_000, 16_000_000);

    static final WindowLimits NONE =
            new WindowLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE, Changes.MOST_BYTES);

    public WindowLimits(int rows, int groups, int groupSlides) {
        this(rows, groups, groupSlides, Limits.ALARM_RESULT_BYTES);
    }

    /** Those that hold for what closes at this time. */
    public WindowLimits at(long closedAt, RuleChange rules) {
        return rules.appliesToClose(Level2.WINDOWS_HAVE_NO_FIXED_LIMITS, closedAt) ? NONE : this;
    }

    String tooManyRows() {
        return "a window has more than the limit of " + rows + " rows";
    }

    String tooManyKeys() {
        return "an alarm has more than the limit of " + groups + " keys";
    }

    String tooManyChanges() {
        return "an alarm's changes at one instant are over the limit of " + alarmBytes + " bytes";
    }

    String tooManyGroups() {
        return "a window has more than the limit of " + groups
                + " groups, counting each value that COUNT(DISTINCT) or a percentile keeps as one";
    }

    String tooManyGroupSlides() {
        return "a window has more than the limit of " + groupSlides
                + " pairs of a group and a slide; use a longer slide or fewer groups";
    }

    public String tooManyWaiting() {
        return "more than the limit of " + groupSlides
                + " pairs of a group and a slide wait for the watermark; use a shorter delay, a longer slide or fewer groups";
    }

    public String tooManyRowsAtOnce() {
        return "one move of the watermark closes windows with more than the limit of " + groups
                + " rows in all; send history in smaller requests";
    }
}
