package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.StageDelay;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.records.FadingSum;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A work queue for each core. They take turns with the folds and the shards, so a flood of bodies cannot starve those. */
final class Parsers {
    private static final double COST_MEMORY_MS = 300;

    private record Parsed(Runnable nextStep, long cpuNanos) {}

    private final List<WorkQueue> queues;
    private final long[] waitingBytes;
    private final StageDelay delay;
    private final Clock clock;
    private final FadingSum parsedBytes = new FadingSum(COST_MEMORY_MS);
    private final FadingSum cpuMs = new FadingSum(COST_MEMORY_MS);

    Parsers(Environment environment) {
        queues = Stream.generate(environment::newCpuQueue)
                .limit(environment.cpuCount())
                .toList();
        waitingBytes = new long[queues.size()];
        clock = environment.clock();
        delay = new StageDelay(clock);
    }

    /** Runs the task off the loop, and then what it gives on the loop. */
    void submit(int bytes, Supplier<Runnable> task) {
        submitTo(emptiest(), bytes, task);
    }

    /** The same for a task that needs so much memory that no other such may run beside it. */
    void submitAlone(int bytes, Supplier<Runnable> task) {
        submitTo(queues.size() - 1, bytes, task);
    }

    private void submitTo(int queue, int bytes, Supplier<Runnable> task) {
        waitingBytes[queue] += bytes;
        StageDelay.Visit visit = delay.begin();
        queues.get(queue)
                .submit(
                        () -> {
                            long beganNanos = clock.threadCpuNanos();
                            Runnable nextStep = task.get();
                            clock.count(Work.BODY_BYTE, bytes);
                            return new Parsed(nextStep, clock.threadCpuNanos() - beganNanos);
                        },
                        parsed -> {
                            parsedBytes.add(bytes, clock.steadyMs());
                            cpuMs.add(parsed.cpuNanos() / 1e6, clock.steadyMs());
                            waitingBytes[queue] -= bytes;
                            visit.end();
                            parsed.nextStep().run();
                        });
    }

    /** It fades to nothing while no bodies come. */
    double cpuMsPerByte() {
        long nowMs = clock.steadyMs();
        return cpuMs.at(nowMs) / Math.max(1, parsedBytes.at(nowMs));
    }

    double delayMs() {
        return delay.expectedMs();
    }

    private int emptiest() {
        int best = 0;
        for (int queue = 1; queue < waitingBytes.length; queue++) {
            best = waitingBytes[queue] < waitingBytes[best] ? queue : best;
        }
        return best;
    }
}
