package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Headway;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * Finds the requests that this node has passed on and that the ticks have left behind, so that it can take them itself as well. Their clients
 * cannot go round the taker, since they do not know of it. Where all requests wait for a leader, no ticks come, and none is raced.
 */
final class Overtaking implements Ticks.Listener {
    /** Copies may be this part of the bytes that are passed on, and so much can be saved up. */
    private static final int PASSED_FOR_EACH_RACED = 10;

    private static final long MOST_SAVED_BYTES = 4 << 20;

    /** A large request is given this much longer. */
    private static final int BYTES_PER_EXTRA_MS = 20_000;

    private record Watched(Future<?> answer, long dueAtMs, long bytes, Runnable race) {}

    private final Clock clock;
    private final Headway headway;
    private final BooleanSupplier isPromptHere;

    /** Oldest first. One that is answered out of turn leaves once it is first. */
    private final Deque<Watched> watched = new ArrayDeque<>();

    private double savedBytes = MOST_SAVED_BYTES;

    private long lastTickAtMs = Long.MIN_VALUE;

    Overtaking(Clock clock, Headway headway, BooleanSupplier isPromptHere) {
        this.clock = clock;
        this.isPromptHere = isPromptHere;
        this.headway = headway;
    }

    /** It is raced at the second tick after {@code dueAtMs}, since the first may bring its answer. */
    void watch(Future<?> answer, long dueAtMs, long bytes, Runnable race) {
        savedBytes =
                Math.min(MOST_SAVED_BYTES, savedBytes + headway.spareShare() * (double) bytes / PASSED_FOR_EACH_RACED);
        watched.add(new Watched(answer, dueAtMs + bytes / BYTES_PER_EXTRA_MS, bytes, race));
    }

    @Override
    public void onViewReplaced() {}

    @Override
    public void onTick(Tick tick) {
        while (!watched.isEmpty()
                && (watched.element().answer().isDone() || watched.element().dueAtMs() < lastTickAtMs)) {
            Watched oldest = watched.remove();
            if (!oldest.answer().isDone()
                    && savedBytes >= (double) oldest.bytes()
                    && headway.hasSpareCpu()
                    && isPromptHere.getAsBoolean()) {
                savedBytes -= (double) oldest.bytes();
                oldest.race().run();
            }
        }
        lastTickAtMs = clock.steadyMs();
    }
}
