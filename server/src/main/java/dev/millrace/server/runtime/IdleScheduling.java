package dev.millrace.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Linux's SCHED_IDLE, under which a thread loses its core the moment any other wants it. Java's own priorities do
 * nothing there, and Java 17 cannot make the system call, so util-linux's {@code chrt} makes it.
 */
final class IdleScheduling {
    private IdleScheduling() {}

    /** Where it is not to be had, the thread keeps its ordinary share, which costs isolation but no result. */
    static void enterOnThisThread() {
        String refusal = tryToEnter();
        if (!refusal.isEmpty()) {
            LoggerFactory.getLogger(IdleScheduling.class)
                    .warn("Heavy queries will compete with the others for CPU: {}", refusal);
        }
    }

    private static String tryToEnter() {
        try {
            Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
            Process chrt = new ProcessBuilder("chrt", "--idle", "--pid", "0", thread.toString())
                    .redirectErrorStream(true)
                    .start();
            return new String(chrt.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException unavailable) {
            return unavailable.toString();
        }
    }
}
