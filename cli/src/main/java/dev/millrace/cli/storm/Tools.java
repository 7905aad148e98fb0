package dev.millrace.cli.storm;

import dev.millrace.cli.CommandFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs the system's programs for what Java cannot do itself. */
final class Tools {
    private Tools() {}

    static void run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new CommandFailure(
                        String.join(" ", command) + " failed: " + output.strip().replace('\n', ' '));
            }
        } catch (IOException e) {
            throw new CommandFailure("cannot run " + command[0] + ": " + e.getMessage());
        }
    }
}
