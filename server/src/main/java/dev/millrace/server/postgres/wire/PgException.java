package dev.millrace.server.postgres.wire;

import dev.millrace.records.MillraceException;
import java.util.Objects;

/** An error for the client, with its SQLSTATE. */
public final class PgException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SqlState state;

    PgException(SqlState state, String message) {
        super(message, null, false, false);
        this.state = state;
    }

    public static PgException of(MillraceException error) {
        return SqlState.of(error).because(error.getMessage());
    }

    public SqlState state() {
        return state;
    }

    /** Whether the connection cannot go on. */
    public boolean isFatal() {
        return state == SqlState.PROTOCOL_VIOLATION || state == SqlState.INVALID_PASSWORD;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
