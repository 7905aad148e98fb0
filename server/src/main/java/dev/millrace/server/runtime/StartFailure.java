package dev.millrace.server.runtime;

/** Why a node cannot start, as one plain line for its operator. */
public final class StartFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StartFailure(String message) {
        super(message, null, false, false);
    }
}
