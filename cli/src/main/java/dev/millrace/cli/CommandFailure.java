package dev.millrace.cli;

/** Ends a command with one line on standard error and exit code 1. */
public final class CommandFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandFailure(String message) {
        super(message, null, false, false);
    }
}
