package dev.millrace.cluster.view;

/**
 * How late a stream's rows had lately been, with a bit for each band of lateness. Nothing goes by it any more. It decides which ticks of a
 * log of release 0.3.0 have a {@link Change.LatenessChanged}.
 *
 * @param bands those seen from {@code since} on
 * @param earlier those of the period before
 */
public record Lateness(long since, long bands, long earlier) {
    public static final Lateness NONE = new Lateness(0, 0, 0);

    private static final long PERIOD_MS = 30_000;

    private boolean isNone() {
        return (bands | earlier) == 0;
    }

    /** With a request whose late rows, if any, are in these bands. It is equal to this one if that is no news. */
    public Lateness and(long time, long seen) {
        return time - since >= PERIOD_MS && (seen != 0 || !isNone())
                ? new Lateness(time, seen, bands)
                : new Lateness(since, bands | seen, earlier);
    }
}
