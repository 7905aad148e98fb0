package dev.millrace.simulator.storm;

import dev.millrace.cluster.runtime.Environment;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/** A machine's CPU pool, on which folding and parsing cost many times what other tasks do, as they would with real rows. */
final class CostlySteps implements Executor {
    private final Environment plain;
    private final Map<String, IntSupplier> timesByClass;

    /** A work queue always hands over the same object, and the class that first does so owns the queue. */
    private final IdentityHashMap<Runnable, Runnable> billedByQueue = new IdentityHashMap<>();

    private int tasksPerParse = 1;

    CostlySteps(Environment plain, int tasksPerFold) {
        this.plain = plain;
        timesByClass = Map.of(
                "dev.millrace.cluster.fold.Folder", () -> tasksPerFold,
                "dev.millrace.cluster.log.Parsers", () -> tasksPerParse);
    }

    void setTasksPerParse(int tasks) {
        tasksPerParse = tasks;
    }

    Environment environment() {
        return new Environment(
                plain.address(),
                plain.clock(),
                plain.loop(),
                plain.random(),
                plain.network(),
                plain.disk(),
                plain.memory(),
                this,
                plain.cpuCount(),
                plain.background(),
                plain.io());
    }

    @Override
    public void execute(Runnable task) {
        plain.cpu().execute(billedByQueue.computeIfAbsent(task, this::billed));
    }

    private Runnable billed(Runnable task) {
        IntSupplier times = StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .filter(timesByClass::containsKey)
                        .findFirst())
                .map(timesByClass::get)
                .orElse(() -> 1);
        return () -> {
            // A task pays its cost again each time that it reads the clock.
            for (int paid = 1; paid < times.getAsInt(); paid++) {
                plain.clock().steadyNanos();
            }
            task.run();
        };
    }
}
