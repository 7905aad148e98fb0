package dev.millrace.cluster.view;

/**
 * Lets one start of a node give the founding shards' windows at once, and tell their {@link Reach} afterwards.
 *
 * @param toldAt the log has all that it gave before its view had this time
 * @param mostBytes it gives no step so that holds more than this
 */
public record Lease(int incarnation, long toldAt, long mostBytes) {
    public static final long LASTS_MS = 1000;

    /** It covers the windows that are placed through this time. */
    public long through() {
        return toldAt + LASTS_MS;
    }
}
