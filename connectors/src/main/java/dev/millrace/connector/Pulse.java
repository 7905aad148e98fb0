package dev.millrace.connector;

import dev.millrace.records.MillraceException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A position that a timer moves while a {@link SoleWriter} is too busy to move its own, as with a large request on a slow link. */
final class Pulse {
    private static final ScheduledExecutorService TIMER =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("connector-pulse", true));

    /** Ends the position while the writer may pause for long. */
    private static final String MAY_PAUSE = " may-pause";

    private final Source source;
    private volatile boolean mayPause;

    Pulse(Source.Destination stream, String writer) {
        source = new Source(stream, "pulse:" + writer);
    }

    CompletableFuture<String> look() {
        return source.load().thenApply(loaded -> source.position());
    }

    /** Whether the position that it last knew says so. */
    boolean warnsOfPauses() {
        return source.position().endsWith(MAY_PAUSE);
    }

    void warnOfPauses(boolean mayPause) {
        this.mayPause = mayPause;
        if (warnsOfPauses() != mayPause) {
            CompletableFuture.runAsync(this::beat, TIMER).join();
        }
    }

    <T> T during(Supplier<T> work) {
        Future<?> beats = TIMER.scheduleWithFixedDelay(
                this::beat, SoleWriter.SIGN_OF_LIFE_MS, SoleWriter.SIGN_OF_LIFE_MS, TimeUnit.MILLISECONDS);
        try {
            return work.get();
        } finally {
            beats.cancel(false);
        }
    }

    private void beat() {
        try {
            Attempts.await(source.move(Source.NO_ROWS, UUID.randomUUID() + (mayPause ? MAY_PAUSE : "")));
        } catch (MillraceException failure) {
            // Another copy may have moved it. Any other failure is the work's to meet.
            mayPause = false; // A copy that has lost its turn must not leave that behind. The writer says it again.
            source.load().exceptionally(again -> null).join();
        }
    }
}
