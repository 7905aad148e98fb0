package dev.millrace.records;

import java.util.Locale;

/** The stable codes of errors that clients see. Stored by position, so new ones go last. */
public enum ErrorCode {
    BAD_REQUEST(400, false),
    BAD_SQL(400, false),
    BAD_RECORD(400, false),
    FORBIDDEN(403, false),
    UNKNOWN_PATH(404, false),
    UNKNOWN_STREAM(404, false),
    UNKNOWN_QUERY(404, false),
    UNKNOWN_NODE(404, false),
    NAME_IN_USE(409, false),
    SEQUENCE_REUSED(409, false),
    SEQUENCE_TOO_OLD(409, false),
    PAST_RETENTION(410, false),
    LIMIT_EXCEEDED(413, false),
    OVERLOADED(429, true),
    DISK_FULL(429, true),
    /** Nothing was applied, or the request carries a producer number that makes a repeat safe. */
    UNAVAILABLE(503, true),
    /** The request may have been applied, and has no producer number. */
    OUTCOME_UNKNOWN(503, false),
    /** Every copy of something is gone. */
    DATA_LOST(503, false),
    /** The token is missing, unknown or revoked. */
    UNAUTHENTICATED(401, false),
    UNKNOWN_TOKEN(404, false),
    /** See {@link Condition.Move}. */
    POSITION_MOVED(409, false),
    /** A binary body was encoded for other columns than the stream now has. */
    COLUMNS_CHANGED(409, false),
    /** A bug. Nothing was applied. */
    INTERNAL(500, false),
    /** A node was told to found a cluster, and already belongs to one. */
    CLUSTER_EXISTS(409, false),
    /** See {@link Condition.After}. Nothing was applied. */
    OUT_OF_ORDER(409, true),
    UNKNOWN_SINK(404, false);

    private final int httpStatus;
    private final boolean retryable;

    ErrorCode(int httpStatus, boolean retryable) {
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    public int httpStatus() {
        return httpStatus;
    }

    public boolean retryable() {
        return retryable;
    }

    /** The code as it appears in JSON. */
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
