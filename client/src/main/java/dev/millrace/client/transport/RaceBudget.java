package dev.millrace.client.transport;

/** How much one thread's producers may send a second time only to save time. */
public final class RaceBudget {
    /** Copies may be this part of the bytes that are served. */
    private static final int SERVED_FOR_EACH_RACED = 10;

    /** What has been saved fades over so many replies. */
    private static final int SAVED_OVER = 8192;

    private static final long REQUEST_OVERHEAD_BYTES = 2 << 10;

    private double savedBytes;

    public void onServed(long bytes) {
        savedBytes += (double) (bytes + REQUEST_OVERHEAD_BYTES) / SERVED_FOR_EACH_RACED - savedBytes / SAVED_OVER;
    }

    /** @param bytes of all the requests together */
    public boolean tryToSpend(int requests, long bytes) {
        double cost = (double) (bytes + requests * REQUEST_OVERHEAD_BYTES);
        boolean isSaved = cost <= savedBytes;
        savedBytes -= isSaved ? cost : 0;
        return isSaved;
    }
}
