package dev.millrace.cli;

import dev.millrace.server.runtime.IoErrors;
import java.io.IOException;
import java.nio.file.Path;

/** Ends a command with one line on standard error and exit code 1. */
public final class CommandFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandFailure(String message) {
        super(message, null, false, false);
    }

    public static CommandFailure ofFolder(Path dir, IOException cause) {
        return new CommandFailure("cannot use the folder " + dir + ": " + IoErrors.reason(cause));
    }
}
