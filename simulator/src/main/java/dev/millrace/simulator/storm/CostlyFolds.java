package dev.millrace.simulator.storm;

import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.runtime.Environment;
import java.util.IdentityHashMap;
import java.util.concurrent.Executor;

/** A machine's CPU pool, on which the fold step's tasks cost many times what others do, as they would with real rows. */
final class CostlyFolds implements Executor {
    private static final String FOLDER = FoldStage.class.getPackageName() + ".Folder";

    private final Environment plain;
    private final int times;

    /** A work queue always hands over the same object, and a folder's does so first as the folder is built. */
    private final IdentityHashMap<Runnable, Runnable> billedByQueue = new IdentityHashMap<>();

    private CostlyFolds(Environment plain, int times) {
        this.plain = plain;
        this.times = times;
    }

    static Environment in(Environment plain, int times) {
        return times == 1
                ? plain
                : new Environment(
                        plain.address(),
                        plain.clock(),
                        plain.loop(),
                        plain.random(),
                        plain.network(),
                        plain.disk(),
                        plain.memory(),
                        new CostlyFolds(plain, times),
                        plain.cpuCount(),
                        plain.background(),
                        plain.io());
    }

    @Override
    public void execute(Runnable task) {
        plain.cpu().execute(billedByQueue.computeIfAbsent(task, this::billed));
    }

    private Runnable billed(Runnable task) {
        if (StackWalker.getInstance()
                .walk(frames -> frames.noneMatch(frame -> frame.getClassName().equals(FOLDER)))) {
            return task;
        }
        return () -> {
            // A task pays its cost again each time that it reads the clock.
            for (int paid = 1; paid < times; paid++) {
                plain.clock().steadyNanos();
            }
            task.run();
        };
    }
}
