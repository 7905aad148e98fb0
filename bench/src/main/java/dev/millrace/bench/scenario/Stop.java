package dev.millrace.bench.scenario;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Pausable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A time for which a node does not run, counted from the start of the load. */
record Stop(String node, long fromMs, long untilMs) {
    /** Returns when the last has ended. One node's stops must not overlap. */
    static void carryOut(List<Stop> stops, Pausable nodes, LoadClock clock) throws InterruptedException {
        record Switch(long atMs, Runnable flip) {}
        List<Switch> switches = new ArrayList<>();
        for (Stop stop : stops) {
            switches.add(new Switch(stop.fromMs, () -> nodes.pause(stop.node)));
            switches.add(new Switch(stop.untilMs, () -> nodes.resume(stop.node)));
        }
        switches.sort(Comparator.comparingLong(Switch::atMs));
        for (Switch next : switches) {
            clock.sleepUntil(next.atMs());
            next.flip().run();
        }
    }
}
