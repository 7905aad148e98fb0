package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.StageDelay;
import dev.millrace.cluster.runtime.WorkQueue;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A work queue for each core. They take turns with the folds and the shards, so a flood of bodies cannot starve those. */
final class Parsers {
    private final List<WorkQueue> queues;
    private final long[] waitingBytes;
    private final StageDelay delay;

    Parsers(Environment environment) {
        queues = Stream.generate(environment::newCpuQueue)
                .limit(environment.cpuCount())
                .toList();
        waitingBytes = new long[queues.size()];
        delay = new StageDelay(environment.clock());
    }

    /** Runs the task off the loop, and then what it gives on the loop. */
    void submit(int bytes, Supplier<Runnable> task) {
        int queue = emptiest();
        waitingBytes[queue] += bytes;
        StageDelay.Visit visit = delay.begin();
        queues.get(queue).submit(task, nextStep -> {
            waitingBytes[queue] -= bytes;
            visit.end();
            nextStep.run();
        });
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
