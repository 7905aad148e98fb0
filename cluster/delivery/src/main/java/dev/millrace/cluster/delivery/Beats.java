package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Pulse;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * When each subscription is told its progress. A few hundred share one beat. A crowd is spread over the whole period, since its lines
 * together would hold up the windows and acknowledgments behind them.
 */
final class Beats<T> {
    static final long PERIOD_MS = 100;
    static final int MOST_IN_ONE_BEAT = 256;

    /** Most windows end on a tenth of a second. So long after one they are out, and progress is not in their way. */
    private static final long PHASE_MS = 70;

    private static final int SLOTS = 10;

    private final Loop loop;
    private final Clock clock;
    private final Consumer<List<T>> beat;
    private final Pulse pulse;
    private final List<Set<T>> slots =
            Stream.<Set<T>>generate(LinkedHashSet::new).limit(SLOTS).toList();
    private int lastSlot;

    Beats(Loop loop, Clock clock, Consumer<List<T>> beat) {
        this.loop = loop;
        this.clock = clock;
        this.beat = beat;
        pulse = new Pulse(loop, this::untilNextMs, this::beginPeriod);
    }

    void add(T subscription) {
        lastSlot = slots.get(0).size() < MOST_IN_ONE_BEAT ? 0 : (lastSlot + 1) % SLOTS;
        slots.get(lastSlot).add(subscription);
        pulse.start();
    }

    void remove(T subscription) {
        slots.forEach(slot -> slot.remove(subscription));
    }

    private long untilNextMs() {
        long leastMs = PERIOD_MS / 2;
        return leastMs + Math.floorMod(PHASE_MS - leastMs - clock.wallMs(), PERIOD_MS);
    }

    private boolean beginPeriod() {
        for (int index = 1; index < SLOTS; index++) {
            Set<T> slot = slots.get(index);
            if (!slot.isEmpty()) {
                loop.schedule(index * PERIOD_MS / SLOTS, () -> beat.accept(List.copyOf(slot)));
            }
        }
        beat.accept(List.copyOf(slots.get(0)));
        return slots.stream().anyMatch(slot -> !slot.isEmpty());
    }
}
