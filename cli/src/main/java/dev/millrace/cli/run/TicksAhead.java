package dev.millrace.cli.run;

import dev.millrace.records.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A timeline's ticks. The next few are merged and encoded on another thread while the engine works on these. */
final class TicksAhead implements AutoCloseable {
    private static final int TICK_BYTES = 1 << 20;

    /** Enough to be worth handing over. */
    private static final int MOST_TICKS = 1024;

    private final Timeline timeline;
    private final long grainMs;
    private Queue<Timeline.Tick> ready = new ArrayDeque<>();
    private CompletableFuture<Queue<Timeline.Tick>> coming;

    TicksAhead(Timeline timeline, long grainMs) {
        this.timeline = timeline;
        this.grainMs = grainMs;
        coming = CompletableFuture.supplyAsync(this::read);
    }

    /** Null at the end. */
    Timeline.@Nullable Tick next() {
        if (ready.isEmpty()) {
            ready = Futures.join(coming);
            coming = CompletableFuture.supplyAsync(this::read);
        }
        return ready.poll();
    }

    /** Waits until the timeline is no longer being read. */
    @Override
    public void close() {
        coming.handle((ticks, failure) -> true).join();
    }

    private Queue<Timeline.Tick> read() {
        Queue<Timeline.Tick> ticks = new ArrayDeque<>();
        try {
            for (long bytes = 0; bytes < TICK_BYTES && ticks.size() < MOST_TICKS; ) {
                Timeline.Tick tick = timeline.next(grainMs, TICK_BYTES);
                if (tick == null) {
                    break;
                }
                ticks.add(tick);
                bytes += tick.rows().bytes().length();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ticks;
    }
}
