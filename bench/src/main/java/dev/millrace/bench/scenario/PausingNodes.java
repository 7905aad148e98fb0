package dev.millrace.bench.scenario;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Pausable;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Every node stops for 20 to 100 ms, every 1 to 5 s, as it might for a collector or a noisy neighbour. */
final class PausingNodes extends OneCoreNodes {
    PausingNodes() {
        super("pausing-nodes", 3_000_000, 40);
    }

    @Override
    public boolean hinders() {
        return true;
    }

    @Override
    public void hinder(Pausable nodes, long fromMs, long untilMs, LoadClock clock) throws InterruptedException {
        Random random = new Random(clock.startedAt());
        List<Stop> stops = new ArrayList<>();
        for (URI url : nodes.urls()) {
            long atMs = fromMs + random.nextInt(3000);
            for (; atMs < untilMs; atMs += random.nextInt(1000, 5001)) {
                stops.add(new Stop(url.getAuthority(), atMs, atMs + random.nextInt(20, 101)));
            }
        }
        Stop.carryOut(stops, nodes, clock);
    }
}
