package dev.millrace.cluster.reduce;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Where hands are dealt or merged, so that small ones never queue behind a large one. */
final class Benches {
    /** To work through so much takes about as long as a trip to another thread and back. */
    private static final long MOST_BYTES_ON_THE_LOOP = 8 << 10;

    private final List<WorkQueue> queues;

    Benches(Environment environment) {
        queues = Stream.generate(environment::newCpuQueue)
                .limit(environment.cpuCount())
                .toList();
    }

    /** For a task that parses so many bytes. If those are few, both steps have run when this returns. */
    <T> void run(long bytes, Supplier<T> task, Consumer<T> then) {
        if (bytes <= MOST_BYTES_ON_THE_LOOP) {
            then.accept(task.get());
        } else {
            Collections.min(queues, Comparator.comparingInt(WorkQueue::size)).submit(task, then);
        }
    }
}
