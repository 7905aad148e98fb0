package dev.millrace.cli.output;

import java.nio.file.Path;

/** Where the commands keep what outlasts them. */
public final class UserState {
    private UserState() {}

    public static Path file(String name) {
        String state = System.getenv("XDG_STATE_HOME");
        Path folder = state == null || state.isEmpty()
                ? Path.of(System.getProperty("user.home"), ".local", "state")
                : Path.of(state);
        return folder.resolve("millrace").resolve(name);
    }
}
