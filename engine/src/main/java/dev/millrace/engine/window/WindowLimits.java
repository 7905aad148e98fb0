package dev.millrace.engine.window;

import dev.millrace.records.Limits;

/**
 * What one window of one query may hold. Each is judged from that query's records alone, so every replica stops the
 * query at the same window.
 *
 * @param rows result rows
 * @param groups groups, before HAVING
 * @param groupSlides pairs of a group and a slide in which it has records
 */
public record WindowLimits(int rows, int groups, int groupSlides) {
    public static final WindowLimits DEFAULT =
            new WindowLimits(Limits.WINDOW_ROWS, Limits.WINDOW_GROUPS, Limits.WINDOW_GROUP_SLIDES);

    String tooManyRows() {
        return "a window has more than the limit of " + rows + " rows";
    }

    String tooManyKeys() {
        return "an alarm has more than the limit of " + groups + " keys";
    }

    static String tooManyChanges() {
        return "an alarm's changes at one instant are over the limit of " + Limits.ALARM_RESULT_BYTES + " bytes";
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
