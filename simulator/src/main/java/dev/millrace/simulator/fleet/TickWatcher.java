package dev.millrace.simulator.fleet;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.LikeSpells;
import dev.millrace.cluster.view.Tick;
import java.util.List;
import java.util.function.Consumer;

/** Gives a check every tick once, in order. It reads only the nodes' own disks, so watching sends no messages. */
public final class TickWatcher {
    private static final long READ_EVERY_MS = 250;

    private final Consumer<Tick> listener;
    private long nextIndex = 1;

    private TickWatcher(Consumer<Tick> listener) {
        this.listener = listener;
    }

    public static void start(Fleet fleet, Consumer<Tick> listener) {
        TickWatcher watcher = new TickWatcher(listener);
        fleet.world().every(READ_EVERY_MS, () -> fleet.hosts().forEach(watcher::read));
    }

    private void read(Host host) {
        if (host.node() instanceof Node node && !host.machine().isPaused()) {
            host.machine().execute(() -> {
                if (node.tickHistory().syncedThrough() >= nextIndex) {
                    node.tickHistory().read(nextIndex, ticks -> ticks.forEach(this::take));
                }
            });
        }
    }

    private void take(Tick tick) {
        if (tick.index() == nextIndex) {
            nextIndex++;
            List<Change> changes =
                    tick.changes().stream().flatMap(LikeSpells::unpack).toList();
            listener.accept(new Tick(tick.index(), tick.time(), tick.batches(), changes, tick.receipts()));
        }
    }
}
