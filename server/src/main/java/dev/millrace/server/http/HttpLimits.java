package dev.millrace.server.http;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.status.StandingChanges;

/**
 * What clients may cost a node.
 *
 * @param memory has the shares for request bodies and PostgreSQL sessions
 * @param bodyMs the time for a body to come, before what its bytes earn
 * @param idleMs how long a connection may go with no request under way
 * @param consentMs how old a request that consents to a loss may be
 * @param connections the most that may be open, if the limit on open files allows
 */
public record HttpLimits(MemoryAccount memory, long bodyMs, long idleMs, long consentMs, int connections) {
    /** A body earns one more millisecond for this many bytes, so only one slower than 32 kB/s runs out of time. */
    static final int BYTES_PER_EXTRA_MS = 32;

    /** Connections that have yet to show a valid token. Past this, the oldest is closed. */
    static final int STRANGERS = 1024;

    /** What is read from such a connection at a time. */
    static final int STRANGERS_READ_BYTES = 8 << 10;

    /** The part of all connections that one user may hold. */
    static final double USERS_SHARE = 0.75;

    static final int PIPELINED_REQUESTS = 256;
    static final int HEADERS = 200;
    static final int REQUEST_LINE_BYTES = 8 << 10;
    static final int HEADER_BYTES = 16 << 10;

    public static HttpLimits within(MemoryAccount memory) {
        return new HttpLimits(memory, 20_000, 300_000, StandingChanges.CONSENT_LASTS_MS, 65_536);
    }
}
