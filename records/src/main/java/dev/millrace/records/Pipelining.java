package dev.millrace.records;

/**
 * How a client learns that a connection's requests of records run at the same time. A proxy would pass them on one by one, and it
 * passes no {@code Connection} header. So the client puts a token in that header, and a node that sees it says it back.
 */
public final class Pipelining {
    public static final String TOKEN = "pipelining";

    /** Says that the request which this one follows may have gone to another node, so that this one is not to wait for it here. */
    public static final String STRIPED = "Producer-Striped";

    /** It is heeded only from this size, since each such request makes a batch of its own. */
    public static final int LEAST_STRIPED_BYTES = 64 << 10;

    private Pipelining() {}
}
