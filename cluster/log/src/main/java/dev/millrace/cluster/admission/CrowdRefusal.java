package dev.millrace.cluster.admission;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/**
 * One of so many refusals that their waits have been spread out. Clients need not heed a wait, so a protocol may see to the spreading itself:
 * it holds the reply for that long, and then asks only for the rest.
 */
public final class CrowdRefusal extends MillraceException {
    private static final long serialVersionUID = 1;

    private final long spreadMs;

    public CrowdRefusal(String message, long usualMs, long spreadMs) {
        super(ErrorCode.OVERLOADED, message, usualMs + spreadMs);
        this.spreadMs = spreadMs;
    }

    public long spreadMs() {
        return spreadMs;
    }

    public MillraceException afterSpreading() {
        return new MillraceException(code(), getMessage(), retryAfterMs() - spreadMs);
    }
}
