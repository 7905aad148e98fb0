package dev.millrace.server.postgres.wire;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An error for the client, with its SQLSTATE. */
public final class PgException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SqlState state;

    PgException(SqlState state, String message) {
        this(state, message, null);
    }

    private PgException(SqlState state, String message, @Nullable MillraceException cause) {
        super(message, cause, false, false);
        this.state = state;
    }

    public static PgException of(MillraceException error) {
        return new PgException(SqlState.of(error), error.getMessage(), error);
    }

    /** For a client of another protocol. */
    public MillraceException toError() {
        return getCause() instanceof MillraceException error
                ? error
                : new MillraceException(
                        switch (state) {
                            case OUT_OF_MEMORY, PROGRAM_LIMIT_EXCEEDED, QUERY_CANCELED -> ErrorCode.LIMIT_EXCEEDED;
                            case CANNOT_CONNECT_NOW, OBJECT_NOT_IN_PREREQUISITE_STATE, TOO_MANY_CONNECTIONS ->
                                ErrorCode.UNAVAILABLE;
                            default -> ErrorCode.BAD_SQL;
                        },
                        getMessage());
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
