package dev.millrace.server.http;

/**
 * What clients may cost a node.
 *
 * @param bodyBytes the memory for all request bodies together
 * @param bodyMs the time for a body to come, before what its bytes earn
 * @param idleMs how long a connection may go with no request under way
 */
public record HttpLimits(long bodyBytes, long bodyMs, long idleMs) {
    /** A body earns one more millisecond for this many bytes, so only one slower than 32 kB/s runs out of time. */
    static final int BYTES_PER_EXTRA_MS = 32;

    static final int PIPELINED_REQUESTS = 256;
    static final int REQUEST_LINE_BYTES = 8 << 10;
    static final int HEADER_BYTES = 16 << 10;

    public static HttpLimits forMemory(long memoryBytes) {
        return new HttpLimits(memoryBytes / 8, 20_000, 300_000);
    }
}
