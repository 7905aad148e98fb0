package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A subscription's lines on their way out. It hands them over once a turn, and knows how many have yet to leave. */
final class LineOutbox {
    /** A subscriber that has not taken a delivery in this time is slow. */
    private static final long LATE_MS = 500;

    private static final int BYTES_PER_LINE = 64;

    private record Handover(long atMs, long bytes) {}

    private final Subscriber subscriber;
    private final Loop loop;
    private final Clock clock;
    private final Runnable onSent;
    private final ArrayDeque<Handover> unsent = new ArrayDeque<>();
    private List<ResultLine> lines = new ArrayList<>();
    private long linesBytes;
    private long unsentBytes;

    LineOutbox(Subscriber subscriber, Environment environment, Runnable onSent) {
        this.subscriber = subscriber;
        loop = environment.loop();
        clock = environment.clock();
        this.onSent = onSent;
    }

    void add(ResultLine line) {
        if (lines.isEmpty()) {
            loop.execute(this::handOver);
        }
        lines.add(line);
        linesBytes += BYTES_PER_LINE
                + (line instanceof ResultLine.Window window ? window.rows().length() : 0);
    }

    /** Drops the lines that the subscriber has not been given. */
    void clear() {
        lines.clear();
        linesBytes = 0;
    }

    long bytes() {
        return linesBytes + unsentBytes;
    }

    boolean isLate() {
        return !unsent.isEmpty() && clock.steadyMs() - unsent.element().atMs() >= LATE_MS;
    }

    private void handOver() {
        if (lines.isEmpty()) {
            return;
        }
        List<ResultLine> batch = lines;
        lines = new ArrayList<>();
        unsent.add(new Handover(clock.steadyMs(), linesBytes));
        unsentBytes += linesBytes;
        linesBytes = 0;
        subscriber.deliver(batch, () -> loop.execute(this::sent));
    }

    /** Deliveries leave in order, so this is the oldest. */
    private void sent() {
        unsentBytes -= unsent.remove().bytes();
        onSent.run();
    }
}
