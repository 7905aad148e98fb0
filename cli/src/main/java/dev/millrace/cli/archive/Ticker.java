package dev.millrace.cli.archive;

import dev.millrace.cli.input.Progress;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Shows progress from a thread of its own, since the command's may be waiting for a node or for the archive. */
public final class Ticker implements AutoCloseable {
    private static final long GAP_MS = 250;

    private final Progress progress;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("progress", true));

    public Ticker(PrintWriter err, String step) {
        progress = new Progress(err);
        progress.begin(step);
    }

    public static long megabytes(long bytes) {
        return Math.round(bytes / 1e6);
    }

    public void start(Consumer<Progress> showing) {
        var unused = thread.scheduleWithFixedDelay(() -> show(showing), GAP_MS, GAP_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public synchronized void close() {
        thread.shutdown();
        progress.close();
    }

    private synchronized void show(Consumer<Progress> showing) {
        showing.accept(progress);
    }
}
