package dev.millrace.cluster.sequencer.clock;

import dev.millrace.cluster.runtime.Clock;
import java.util.function.LongSupplier;

/** A clock that its test moves by hand. */
record HandClock(LongSupplier wall, LongSupplier elapsedMs) implements Clock {
    @Override
    public long wallMs() {
        return wall.getAsLong();
    }

    @Override
    public long steadyNanos() {
        return elapsedMs.getAsLong() * 1_000_000;
    }
}
