package dev.millrace.records;

/**
 * How a client learns that a connection's requests of records run at the same time. A proxy would pass them on one by one, and it
 * passes no {@code Connection} header. So the client puts a token in that header, and a node that sees it says it back.
 */
public final class Pipelining {
    public static final String TOKEN = "pipelining";

    private Pipelining() {}
}
