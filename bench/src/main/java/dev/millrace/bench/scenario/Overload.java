package dev.millrace.bench.scenario;

import dev.millrace.bench.measure.Admissions;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.ProducerOptions;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** The rate must be twice the highest that the cluster passes. Producers abandon a request that is refused. */
final class Overload extends OneCoreNodes {
    /** Nine tenths of the capacity, which is half of what is offered. */
    private static final double LEAST_ACCEPTED_SHARE = 0.45;

    private static final long STOPS_REFUSING_WITHIN_MS = 2000;

    Overload() {
        super("overload", 12_000_000, 60);
    }

    @Override
    public boolean overloads() {
        return true;
    }

    @Override
    public long calmAfterMs() {
        return 5000;
    }

    @Override
    public ProducerOptions producerOptions(int region, Schedule schedule, List<URI> nodes) {
        return super.producerOptions(region, schedule, nodes).withRetryOnRefusal(false);
    }

    @Override
    public List<String> shortfalls(Measured run) {
        List<String> shortfalls = new ArrayList<>(run.usualShortfalls());
        Admissions.Summary admitted = run.admissions().summary();
        if (admitted.stormRate() < LEAST_ACCEPTED_SHARE * run.load().peakRate()) {
            shortfalls.add("it accepted %d records a second, under 90%% of half the rate offered"
                    .formatted(admitted.stormRate()));
        }
        if (admitted.lastRefusalAfterStormMs() > STOPS_REFUSING_WITHIN_MS) {
            shortfalls.add("it still refused " + admitted.lastRefusalAfterStormMs() + " ms after the storm");
        }
        return shortfalls;
    }
}
