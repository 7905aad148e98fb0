package dev.millrace.simulator.fault;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The faults that are in force for a while, and how to end each. */
final class Spells {
    private final Fleet fleet;

    /** By what they affect. */
    private final Map<String, Runnable> undoings = new LinkedHashMap<>();

    Spells(Fleet fleet) {
        this.fleet = fleet;
    }

    /** Does nothing while an earlier spell has the same subject. */
    void cast(String subject, String detail, Runnable begin, Runnable undo) {
        if (undoings.putIfAbsent(subject, undo) != null) {
            return;
        }
        Dice dice = fleet.dice();
        // Some outlast the 20 s after which a node's replicas and vote are given to others.
        long durationMs =
                dice.chance(0.04) ? 26_000 : dice.chance(0.5) ? dice.anyScale(10, 2000) : dice.anyScale(1000, 8000);
        fleet.note(subject + " " + detail + " for " + durationMs + " ms");
        begin.run();
        fleet.world().after(durationMs, () -> {
            if (undoings.remove(subject, undo)) {
                undo.run();
            }
        });
    }

    /** Keeps the host down for a while after the blow. */
    void knockOut(Host host, String detail, Runnable blow) {
        cast(
                "down " + host,
                detail,
                () -> {
                    host.hold();
                    blow.run();
                },
                host::release);
    }

    void endAll() {
        List<Runnable> all = List.copyOf(undoings.values());
        undoings.clear();
        all.forEach(Runnable::run);
    }
}
