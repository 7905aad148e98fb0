package dev.millrace.records;

/** The lines in {@code [from, to)} of a {@link Condition.SeriesPoints}, which the log did not take and which are no known repeats. */
public record RefusedLines(int from, int to, Cause cause) {
    /** Stored by position, so a new one goes last. */
    public enum Cause {
        TAKEN("its series already has a row with this timestamp, and a row cannot be changed."
                + " Send each of a point's fields once, and tell different points apart by a tag"),
        FORGOTTEN("it may be a repeat: its timestamp lies among older points of its series that are no longer"
                + " remembered one by one. If it is new, send it as NDJSON or CSV"),
        SUPERSEDED("the table's row for this key has been changed since the point's timestamp, or may have been."
                + " To overwrite it anyway, use SQL, NDJSON or CSV"),
        /** Only for a node of a release before 0.6.0, as is the next. */
        MAY_BE_RETRY("it has no timestamp, and the same line came before, so it may be a retry"),
        TOO_MANY_UNSTAMPED("it has no timestamp, and too many such lines are being remembered"),
        /** Only from level 10. The node that has the body sends such lines again by themselves. */
        ADDS_FIELDS("it adds to its point, but was made one row with lines that do not");

        private final String reason;

        Cause(String reason) {
            this.reason = reason;
        }

        public String reason() {
            return reason;
        }
    }
}
