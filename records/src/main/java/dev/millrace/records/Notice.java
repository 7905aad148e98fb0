package dev.millrace.records;

import java.util.Arrays;
import java.util.Locale;

/**
 * Tells that a query's results may lack rows. It comes outside the order of windows, and neither of its times is a cursor.
 *
 * @param from inclusive, in the time that the query's windows use
 * @param to exclusive
 * @param count how many rows came late, or 0 for the other causes, where nobody can know
 * @param at the position of a late notice among its query's notices, or 0 for the other causes
 * @param onward whether results after {@code to} may differ as well. They may if they rest on a pattern, a session or a key's
 *     previous reading, since those can be given long after their rows
 */
public record Notice(Cause cause, long from, long to, long count, long at, boolean onward) {
    public enum Cause {
        /** Rows that the query matches came after their windows had closed. */
        LATE,

        /** The cluster or a producer was held up, so rows may have come too late, or have counted in later windows. */
        DELAYED,

        /** Acknowledged records or results may be gone. */
        LOST,
        /** Rows could not be taken, and went to their stream's stream of rejected rows. Only from level 9. */
        REJECTED;

        /** One that a later release adds is taken for a loss, so that it is not passed over. */
        public static Cause ofWord(String word) {
            return Arrays.stream(values())
                    .filter(cause -> cause.word().equals(word))
                    .findAny()
                    .orElse(LOST);
        }

        /** As JSON spells it. */
        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** With no position. */
    public Notice(Cause cause, long from, long to, long count) {
        this(cause, from, to, count, 0);
    }

    /** That ends at {@code to}. */
    public Notice(Cause cause, long from, long to, long count, long at) {
        this(cause, from, to, count, at, false);
    }

    /** What a sentence for people says after the span, if anything. */
    public String beyondSpan() {
        return onward ? ", and later results may differ" : "";
    }

    /** One with no position that stands for both. They have the same cause. */
    public Notice joinedWith(Notice other) {
        return new Notice(
                cause,
                Math.min(from, other.from),
                Math.max(to, other.to),
                count + other.count,
                0,
                onward || other.onward);
    }

    public boolean covers(long time) {
        return from <= time && time < to;
    }

    /** The cause, as the start of a sentence for people. */
    public String reason() {
        return switch (cause) {
            case LATE -> count + (count == 1 ? " row" : " rows") + " came late";
            case DELAYED -> "rows were held up";
            case LOST -> "records or results were lost";
            case REJECTED -> "rows were rejected, or points were split between requests";
        };
    }
}
