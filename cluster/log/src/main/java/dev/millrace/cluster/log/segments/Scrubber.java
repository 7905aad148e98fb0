package dev.millrace.cluster.log.segments;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.WorkQueue;
import java.util.function.IntPredicate;

/** Paces the rereading of stored records, which finds damage while the other copies are still good. */
public final class Scrubber {
    private static final int STEP_BYTES = 1 << 20;
    private static final long REST_AFTER_PASS_MS = 3_600_000;

    private final Clock clock;
    private final WorkQueue io;
    private final IntPredicate checkNextBytes;
    private long restUntilMs = Long.MIN_VALUE;

    /** {@code checkNextBytes} runs on the queue, and says whether it finished a pass. */
    public Scrubber(Clock clock, WorkQueue io, IntPredicate checkNextBytes) {
        this.clock = clock;
        this.io = io;
        this.checkNextBytes = checkNextBytes;
    }

    /** Gives way to any other work on the queue. */
    public void step() {
        if (io.size() == 0 && clock.steadyMs() >= restUntilMs) {
            io.submit(() -> checkNextBytes.test(STEP_BYTES), finished -> {
                restUntilMs = clock.steadyMs() + (finished ? REST_AFTER_PASS_MS : 0);
            });
        }
    }
}
