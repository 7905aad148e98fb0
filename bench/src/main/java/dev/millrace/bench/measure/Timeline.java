package dev.millrace.bench.measure;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Delays by the tenth of a second in which a result or ack was due. Times count from the start of the load. */
public final class Timeline {
    private static final int STEP_MS = 100;

    private final int stepsOfLoad;
    private long[] samples;
    private long[] late;
    private long[] longestWaitMs;
    private long[] longestDelayMs;

    Timeline(long durationMs) {
        stepsOfLoad = (int) (durationMs / STEP_MS) + 1;
        samples = new long[stepsOfLoad];
        late = new long[stepsOfLoad];
        longestWaitMs = new long[stepsOfLoad];
        longestDelayMs = new long[stepsOfLoad];
    }

    /**
     * Takes what is owed for a time of the load, and is due so long after it. The wait runs from the due time to the arrival. The
     * delay may be longer, if records were stamped late.
     */
    void add(long ofMs, long dueAfterMs, long waitMs, long delayMs) {
        if (ofMs >= 0 && ofMs / STEP_MS < stepsOfLoad) {
            int step = (int) ((ofMs + dueAfterMs) / STEP_MS);
            growTo(step + 1);
            samples[step]++;
            late[step] += delayMs >= Delays.BOUND_MS ? 1 : 0;
            longestWaitMs[step] = Math.max(longestWaitMs[step], waitMs);
            longestDelayMs[step] = Math.max(longestDelayMs[step], delayMs);
        }
    }

    void addAll(Timeline other) {
        growTo(other.samples.length);
        for (int step = 0; step < other.samples.length; step++) {
            samples[step] += other.samples[step];
            late[step] += other.late[step];
            longestWaitMs[step] = Math.max(longestWaitMs[step], other.longestWaitMs[step]);
            longestDelayMs[step] = Math.max(longestDelayMs[step], other.longestDelayMs[step]);
        }
    }

    /** The longest that anything due in a span was overdue. A stall of even one query shows here. */
    public long longestStallMs(long fromMs, long toMs) {
        return steps(fromMs, toMs).mapToLong(step -> longestWaitMs[step]).max().orElse(0);
    }

    /** When the last sample arrived of those steps in a span whose p99 broke the bound, or 0 if none did. */
    public long recoveredAtMs(long fromMs, long toMs) {
        return steps(fromMs, toMs)
                .filter(step -> late[step] * 100 > samples[step])
                .mapToLong(step -> (step + 1L) * STEP_MS + longestWaitMs[step])
                .max()
                .orElse(0);
    }

    public Plot.Line longestDelays(String name) {
        Plot.Line line = new Plot.Line(name);
        IntStream.range(0, samples.length)
                .filter(step -> samples[step] > 0)
                .forEach(step -> line.add((long) step * STEP_MS, (double) longestDelayMs[step]));
        return line;
    }

    private void growTo(int steps) {
        if (steps > samples.length) {
            samples = Arrays.copyOf(samples, steps);
            late = Arrays.copyOf(late, steps);
            longestWaitMs = Arrays.copyOf(longestWaitMs, steps);
            longestDelayMs = Arrays.copyOf(longestDelayMs, steps);
        }
    }

    private IntStream steps(long fromMs, long toMs) {
        return IntStream.range((int) Math.max(0, fromMs / STEP_MS), (int) Math.min(samples.length, toMs / STEP_MS));
    }
}
