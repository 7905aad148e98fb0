package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.rules.Level9;
import java.util.OptionalLong;

/**
 * Tells the voters while this node's forks get little of the CPU time that they want. They have a low priority, so on a busy machine a light
 * one may get no further than one whose work never ends.
 */
public final class Starvation implements Ticks.Listener {
    static final long SPAN_MS = 1000;

    /** A thread that is never kept waiting still loses some time to the collector. */
    private static final long LEAST_FED_PERCENT = 75;

    /** In the last span, the node's background work got only so much of what it wanted. From the ninth edition. */
    record ForksStarved(long fedPercent) {}

    private final Environment environment;
    private final Clock clock;
    private final Messenger messenger;
    private final ClusterView view;
    private final WorkQueue io;
    private long sampledAtMs;
    private long spanMs;
    private long wantedMs;

    /** As of the end of the last span, if that was a busy one. */
    private OptionalLong usedMs = OptionalLong.empty();

    public Starvation(Environment environment, Messenger messenger, ClusterView view) {
        this.environment = environment;
        this.messenger = messenger;
        this.view = view;
        clock = environment.clock();
        io = environment.newIoQueue();
    }

    /** Call it before the tick gives the forks their work. */
    @Override
    public void onTick(Tick tick) {
        if (view.shardMap().forks().isEmpty() || !view.follows(Level9.STARVED_FORKS_ARE_HELPED)) {
            return;
        }
        long nowMs = clock.steadyMs();
        long gapMs = Math.max(0, Math.min(SPAN_MS, nowMs - sampledAtMs));
        sampledAtMs = nowMs;
        spanMs += gapMs;
        wantedMs += gapMs * environment.background().busyThreads();
        if (spanMs >= SPAN_MS && io.size() == 0) {
            endSpan(wantedMs);
        }
    }

    @Override
    public void onViewReplaced() {}

    private void endSpan(long wanted) {
        if (wanted < spanMs / 2) {
            usedMs = OptionalLong.empty();
        } else {
            io.submit(clock::backgroundCpuMs, used -> tell(wanted, used));
        }
        spanMs = wantedMs = 0;
    }

    private void tell(long wanted, OptionalLong used) {
        if (used.isPresent() && usedMs.isPresent()) {
            long fedPercent = 100 * (used.getAsLong() - usedMs.getAsLong()) / wanted;
            if (fedPercent < LEAST_FED_PERCENT) {
                messenger.sendAll(view.voters(), new ForksStarved(fedPercent));
            }
        }
        usedMs = used;
    }
}
