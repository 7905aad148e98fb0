package dev.millrace.bench.scenario;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Pausable;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.ProducerOptions;
import java.net.URI;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * From the storm's onset the last tenth of the nodes run for only 2 ms in every 20, as under a CPU quota. The storm
 * enters as in {@link Shifting}, so that work must be routed, and a router that ignores backlog sends some to them.
 */
final class SlowNodes extends OneCoreNodes {
    private static final long RUN_NANOS = 2_000_000;
    private static final long STOP_NANOS = 18_000_000;

    SlowNodes() {
        super("slow-nodes", 3_000_000, 40);
    }

    /** No producer sends to a slow node: its own delay in reading a socket is beyond any router. */
    @Override
    public ProducerOptions producerOptions(int region, Schedule schedule, List<URI> nodes) {
        List<URI> healthy = nodes.subList(0, Math.max(1, nodes.size() - tenthOf(nodes.size())));
        return Shifting.throughATenth(region, schedule, healthy);
    }

    @Override
    public boolean hinders() {
        return true;
    }

    @Override
    public void hinder(Pausable nodes, long fromMs, long untilMs, LoadClock clock) throws InterruptedException {
        List<URI> all = nodes.urls();
        List<String> slow = all.subList(all.size() - tenthOf(all.size()), all.size()).stream()
                .map(URI::getAuthority)
                .toList();
        clock.sleepUntil(fromMs);
        while (clock.nowMs() < untilMs && !Thread.currentThread().isInterrupted()) {
            slow.forEach(nodes::pause);
            LockSupport.parkNanos(STOP_NANOS);
            slow.forEach(nodes::resume);
            LockSupport.parkNanos(RUN_NANOS);
        }
    }
}
