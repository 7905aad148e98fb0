package dev.millrace.cli.storm;

import dev.millrace.cli.CommandFailure;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Sends signals through one long-lived shell, since starting a process for each would take milliseconds. */
final class Signals implements AutoCloseable {
    private @Nullable Writer shell;
    private boolean ended;

    /** Any that another thread sends after this one are dropped. */
    synchronized void sendLast(String signal, long pid) {
        send(signal, pid);
        ended = true;
    }

    synchronized void send(String signal, long pid) {
        if (ended) {
            return;
        }
        try {
            if (shell == null) {
                shell = new ProcessBuilder("sh")
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start()
                        .outputWriter(StandardCharsets.US_ASCII);
            }
            shell.write("kill -" + signal + " " + pid + "\n");
            shell.flush();
        } catch (IOException e) {
            throw new CommandFailure("cannot signal process " + pid + ": " + e.getMessage());
        }
    }

    /** The shell ends when its input does. */
    @Override
    public synchronized void close() {
        try {
            if (shell != null) {
                shell.close();
            }
        } catch (IOException e) {
            throw new CommandFailure("cannot end a shell: " + e.getMessage());
        }
    }
}
