package dev.millrace.engine.table;

/**
 * When a row of results is joined to tables: as of the time at which its window closed, however late the row reaches the log. A derived
 * stream's columns are fixed, so that time travels in the row's number, below the part that orders the rows.
 *
 * <pre>number = the row's position in its window, plus 1 (31 bits) | the time's low bits (32)</pre>
 *
 * A number below 2^32 is a bare position. Its row is joined as of its {@code accepted_at}.
 */
public final class JoinTimes {
    /** No row is joined as of a time longer before its {@code accepted_at}, so tables keep no more history than this for it. */
    public static final long MOST_LAG_MS = 45_000;

    private static final long LOW_BITS = 0xffff_ffffL;

    private JoinTimes() {}

    public static long numberOf(int position, long closedAt) {
        return (position + 1L) << Integer.SIZE | (closedAt & LOW_BITS);
    }

    public static long timeOf(long number, long acceptedAt) {
        return number <= LOW_BITS ? acceptedAt : acceptedAt - Math.min(MOST_LAG_MS, (acceptedAt - number) & LOW_BITS);
    }
}
