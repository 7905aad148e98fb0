package dev.millrace.simulator.fleet;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.simulator.world.Machine;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One machine and the node on it, which is started again whenever it is down and no fault is holding it so. */
public final class Host {
    private final Machine machine;
    private final Supplier<NodeOptions> options;
    private final Receivers receivers;
    private @Nullable NodeApi node;
    private int holds;
    private boolean startSetsClock;

    Host(Machine machine, Supplier<NodeOptions> options, Receivers receivers) {
        this.receivers = receivers;
        this.machine = machine;
        this.options = options;
    }

    public String address() {
        return machine.address();
    }

    public Machine machine() {
        return machine;
    }

    /** Null while it is down. Each start gives another object. */
    public @Nullable NodeApi node() {
        return machine.isUp() ? node : null;
    }

    /** Once it goes down, it stays down until as many calls of {@link #release}. */
    public void hold() {
        holds++;
    }

    public void release() {
        holds--;
        startIfDue();
    }

    /** As {@link Machine#setClockErrorMs}, but a start may set the clock right again. */
    public void stepClock(long errorMs, boolean untilNextStart) {
        machine.setClockErrorMs(errorMs);
        startSetsClock = untilNextStart;
    }

    void startIfDue() {
        if (holds == 0 && !machine.isUp()) {
            node = null;
            if (startSetsClock) {
                stepClock(0, false);
            }
            Environment environment = machine.start();
            machine.execute(() -> node = new Node(environment, options.get(), receivers));
        }
    }

    @Override
    public String toString() {
        return address();
    }
}
