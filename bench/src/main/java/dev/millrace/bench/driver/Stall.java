package dev.millrace.bench.driver;

import dev.millrace.bench.Cluster;
import dev.millrace.bench.LoadClock;
import dev.millrace.bench.workload.Load;
import dev.millrace.client.MillraceClient;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Has some subscribers stop reading while the storm lasts. They get a client of their own, whose threads they block. */
public final class Stall implements AutoCloseable {
    private static final long LOOK_EVERY_NANOS = 50_000_000;

    private final int subscribers;
    private final Cluster cluster;
    private @Nullable MillraceClient client;
    private volatile BooleanSupplier isOn = () -> false;

    public Stall(int subscribers, Cluster cluster) {
        this.subscribers = subscribers;
        this.cluster = cluster;
    }

    public void during(Load load, LoadClock clock) {
        isOn = () -> clock.nowMs() >= load.warmupMs() && clock.nowMs() < load.stormEndMs();
    }

    int subscribers() {
        return subscribers;
    }

    MillraceClient client() {
        if (client == null) {
            client = MillraceClient.connect(cluster.urls(), cluster.clientOptions());
        }
        return client;
    }

    void waitOut() {
        while (isOn.getAsBoolean()) {
            LockSupport.parkNanos(LOOK_EVERY_NANOS);
        }
    }

    @Override
    public void close() {
        isOn = () -> false;
        if (client != null) {
            client.close();
        }
    }
}
