package dev.millrace.records;

import java.util.Objects;

/** An error meant for a user. Its message names the place and the cause, so it carries no stack trace. */
public class MillraceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final long retryAfterMs;

    public MillraceException(ErrorCode code, String message) {
        this(code, message, 0);
    }

    public MillraceException(ErrorCode code, String message, long retryAfterMs) {
        super(message, null, false, false);
        this.code = code;
        this.retryAfterMs = retryAfterMs;
    }

    private MillraceException(MillraceException original) {
        super(original.getMessage());
        code = original.code;
        retryAfterMs = original.retryAfterMs;
    }

    /** The same error with this thread's stack trace, which shows a client's programmer the call that failed. */
    public MillraceException withStackTrace() {
        return new MillraceException(this);
    }

    public ErrorCode code() {
        return code;
    }

    public long retryAfterMs() {
        return retryAfterMs;
    }

    /** Whether the refused attempt may have been applied, though it is retryable. A 503 that is sure that it was not says so. */
    public boolean leavesDoubt() {
        return code == ErrorCode.UNAVAILABLE && !getMessage().contains("; nothing was applied");
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
