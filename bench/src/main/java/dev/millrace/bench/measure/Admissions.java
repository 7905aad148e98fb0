package dev.millrace.bench.measure;

import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Request;
import java.util.Arrays;

/** How many records were accepted and refused, by the second in which they were due. Safe for any number of threads. */
public final class Admissions {
    /**
     * The totals.
     *
     * @param stormRate records accepted a second, of those due in the storm
     * @param lastRefusalAfterStormMs 0 if nothing that was due after the storm was refused
     */
    public record Summary(long refused, long stormRate, long lastRefusalAfterStormMs) {}

    private final Load load;
    private final long[] accepted;
    private final long[] refused;
    private long lastRefusalMs;

    public Admissions(Load load) {
        this.load = load;
        accepted = new long[(int) ((load.durationMs() + 999) / 1000)];
        refused = new long[accepted.length];
    }

    public synchronized void addAccepted(Request request) {
        accepted[(int) (request.dueMs() / 1000)] += request.rows();
    }

    public synchronized void addRefused(Request request) {
        refused[(int) (request.dueMs() / 1000)] += request.rows();
        lastRefusalMs = Math.max(lastRefusalMs, request.dueMs());
    }

    public synchronized long[] acceptedBySecond() {
        return accepted.clone();
    }

    public synchronized long[] refusedBySecond() {
        return refused.clone();
    }

    public synchronized Summary summary() {
        long inStorm = Arrays.stream(accepted, (int) (load.warmupMs() / 1000), (int) (load.stormEndMs() / 1000))
                .sum();
        return new Summary(
                Arrays.stream(refused).sum(),
                inStorm * 1000 / load.stormMs(),
                Math.max(0, lastRefusalMs - load.stormEndMs()));
    }
}
