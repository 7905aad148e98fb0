package dev.millrace.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Java's thread priorities do nothing on Linux, and Java 17 cannot make the system call, so {@code renice} makes it. */
final class LowPriority {
    /**
     * A third of what a computing thread gets. It is no lower because the collector stops all threads and then waits for the last: on a
     * machine that others keep busy, a starved thread would freeze the whole node.
     */
    private static final String NICENESS = "10";

    private LowPriority() {}

    /** Where it is not to be had, the thread keeps its ordinary share, which costs isolation but no result. */
    static void applyToThisThread() {
        String refusal = renice();
        if (!refusal.isEmpty()) {
            LoggerFactory.getLogger(LowPriority.class).warn("Heavy queries get as much CPU as any others: {}", refusal);
        }
    }

    private static String renice() {
        try {
            Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
            Process renice = new ProcessBuilder("renice", NICENESS, "-p", thread.toString())
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            return new String(renice.getErrorStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException unavailable) {
            return unavailable.toString();
        }
    }
}
