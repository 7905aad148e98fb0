package dev.millrace.connector;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Objects;

/** A failure of the other side that waiting may mend. */
public final class Outage extends MillraceException {
    private static final long serialVersionUID = 1;

    /** The message follows "Trying again, after". */
    public Outage(String message) {
        super(ErrorCode.UNAVAILABLE, message);
    }

    /** What lies at the bottom of a library's failure. */
    public static String causeOf(Throwable failure) {
        String message = failure.getClass().getSimpleName();
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            message = Objects.requireNonNullElse(cause.getMessage(), message);
        }
        return message;
    }
}
