package dev.millrace.bench.scenario;

import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.ProducerOptions;
import java.net.URI;
import java.util.List;

/** The setting in which routing is judged: 24 nodes with a core each, and a client that does not spread the load. */
abstract class OneCoreNodes implements Scenario {
    private final String name;
    private final long rate;
    private final int seconds;

    OneCoreNodes(String name, long rate, int seconds) {
        this.name = name;
        this.rate = rate;
        this.seconds = seconds;
    }

    /** Rounded, and at least one. */
    static int tenthOf(int nodes) {
        return Math.max(1, (nodes + 5) / 10);
    }

    @Override
    public final String name() {
        return name;
    }

    @Override
    public Defaults defaults() {
        return new Defaults(24, rate, seconds, 60, QueryKind.FULL_MIX, 1000, 600);
    }

    @Override
    public final boolean needsCoreEach() {
        return true;
    }

    @Override
    public ProducerOptions producerOptions(int region, Schedule schedule, List<URI> nodes) {
        return ProducerOptions.DEFAULTS.withSpreading(false);
    }
}
