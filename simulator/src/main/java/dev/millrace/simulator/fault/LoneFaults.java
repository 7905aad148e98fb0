package dev.millrace.simulator.fault;

import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.history.History;
import java.util.function.Supplier;

/** Kills or freezes one node at a time, in a cluster that has had time to settle, so that the stall can be judged. */
final class LoneFaults {
    /** Longer than the timeouts take to recover from their backing off. */
    private static final long SETTLE_MS = 5000;

    private final Fleet fleet;
    private final Operator operator;
    private final History history;
    private final Supplier<Host> victims;
    private boolean stopped;

    LoneFaults(Fleet fleet, Operator operator, History history, Supplier<Host> victims) {
        this.fleet = fleet;
        this.operator = operator;
        this.history = history;
        this.victims = victims;
    }

    void strikeWhenSettled() {
        operator.whenReady(() -> fleet.world().after(SETTLE_MS + fleet.dice().between(0, 1000), this::strike));
    }

    void stop() {
        stopped = true;
    }

    private void strike() {
        if (stopped) {
            return;
        }
        Host victim = victims.get();
        long durationMs = fleet.dice().anyScale(100, 8000);
        boolean kills = fleet.dice().chance(0.5);
        fleet.note((kills ? "kill " : "pause ") + victim + " for " + durationMs + " ms");
        long now = fleet.world().wallMs();
        history.loneFaults.add(new History.LoneFault(victim.address(), now, now + durationMs + SETTLE_MS / 2));
        victim.hold();
        if (kills) {
            victim.machine().kill();
        } else {
            victim.machine().pause();
        }
        fleet.world().after(durationMs, () -> {
            victim.machine().resume();
            victim.release();
            strikeWhenSettled();
        });
    }
}
