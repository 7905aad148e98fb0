package dev.millrace.client.transport;

/** How much one thread's producers may send a second time only to save time. It shrinks to nothing while the nodes are busy. */
public final class RaceBudget {
    /** A node whose {@code Backlog-Ms} is over this has no time for copies. */
    public static final long MOST_BACKLOG_MS = 32;

    /** A producer that has gone to such a node does not leave it for the burst of work at a whole second. */
    public static final long MOST_BACKLOG_OF_A_REFUGE_MS = 3 * MOST_BACKLOG_MS;

    /** Copies may be this part of the bytes that are served by nodes with time. */
    private static final int SERVED_FOR_EACH_RACED = 10;

    /** What has been saved fades over so many replies. */
    private static final int SAVED_OVER = 8192;

    private static final int SAVED_OVER_WHEN_BUSY = 1024;

    private static final long REQUEST_OVERHEAD_BYTES = 2 << 10;

    /** A new client has chosen its nodes blindly, so it needs races most. */
    private static final long FIRST_BYTES = 512 << 10;

    private double savedBytes = FIRST_BYTES;

    public void onServed(long bytes, long backlogMs) {
        savedBytes += backlogMs <= MOST_BACKLOG_MS
                ? (double) (bytes + REQUEST_OVERHEAD_BYTES) / SERVED_FOR_EACH_RACED - savedBytes / SAVED_OVER
                : -savedBytes / SAVED_OVER_WHEN_BUSY;
    }

    /** The bytes are those of all the requests together. */
    public boolean tryToSpend(int requests, long bytes) {
        double cost = (double) (bytes + requests * REQUEST_OVERHEAD_BYTES);
        boolean isSaved = cost <= savedBytes;
        savedBytes -= isSaved ? cost : 0;
        return isSaved;
    }
}
