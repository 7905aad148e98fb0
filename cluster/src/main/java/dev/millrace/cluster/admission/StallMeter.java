package dev.millrace.cluster.admission;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import java.util.Arrays;

/**
 * How late this node's timers run. A node that is short of CPU may have no backlog to show for it, and only makes
 * everything that passes through it late.
 */
public final class StallMeter implements Ticks.Listener {
    private static final long TIMER_MS = 5;

    /** Their median is not moved by one pause, or by the burst at a whole second. */
    private static final int SAMPLES = 9;

    private final Loop loop;
    private final Clock clock;
    private final ClusterView view;
    private final long[] lateMs = new long[SAMPLES];
    private int next;
    private boolean timing;

    public StallMeter(Loop loop, Clock clock, ClusterView view) {
        this.loop = loop;
        this.clock = clock;
        this.view = view;
    }

    @Override
    public void onTick(Tick tick) {
        if (timing || tick.batches().isEmpty() || !view.roles().duties().areSharedOut()) {
            return;
        }
        timing = true;
        long dueMs = clock.steadyMs() + TIMER_MS;
        loop.schedule(TIMER_MS, () -> {
            timing = false;
            lateMs[next] = clock.steadyMs() - dueMs;
            next = (next + 1) % SAMPLES;
        });
    }

    @Override
    public void onViewReplaced() {}

    public long typicalMs() {
        return Arrays.stream(lateMs).sorted().toArray()[SAMPLES / 2];
    }
}
