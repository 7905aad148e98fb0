package dev.millrace.records;

/** The headers by which a writer tells what only it can know of the past, and is answered. */
public final class Hindsight {
    /** The highest {@code accepted_at} that it has been given. A log that never had that tick has been rolled back. */
    public static final String WITNESS = "Witness";

    /** In the reply to a witness, and beside the next one. A cluster passes over a witness that another gave. */
    public static final String CLUSTER = "Cluster-Id";

    /** In the reply to a proof: the time after which acknowledged records are gone. */
    public static final String LOST_SINCE = "Lost-Since";

    /** For how many milliseconds these rows have waited to be sent or taken. Only their writer can tell a stall's backlog from a burst. */
    public static final String AGE = "Request-Age";

    private Hindsight() {}
}
