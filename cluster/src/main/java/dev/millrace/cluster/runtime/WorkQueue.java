package dev.millrace.cluster.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks off the loop, one at a time and in order, so that they can share state without locks. Each result comes
 * back on the loop. Whoever submits keeps {@link #size} within a limit of its own.
 */
public final class WorkQueue {
    private final Executor executor;
    private final Loop loop;

    /** Guarded by itself. The first task is the one that is running. */
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    /** Always the same object, by which a simulated executor knows that its runs must not overlap. */
    private final Runnable runner = this::runFirst;

    private int unfinished;

    WorkQueue(Executor executor, Loop loop) {
        this.executor = executor;
        this.loop = loop;
    }

    public <T extends @Nullable Object> void submit(Supplier<T> task, Consumer<T> then) {
        unfinished++;
        post(() -> {
            T result = task.get();
            loop.execute(() -> {
                unfinished--;
                then.accept(result);
            });
        });
    }

    public void run(Runnable task, Runnable then) {
        submit(
                () -> {
                    task.run();
                    return true;
                },
                done -> then.run());
    }

    /** For a task whose end nobody waits for. It does not count in {@link #size}. */
    public void post(Runnable task) {
        synchronized (tasks) {
            tasks.add(task);
            if (tasks.size() > 1) {
                return;
            }
        }
        executor.execute(runner);
    }

    /** How many tasks have yet to give their result. */
    public int size() {
        return unfinished;
    }

    /** Goes to the back of the executor's line after each task, so that busy queues take turns. */
    private void runFirst() {
        Runnable task;
        synchronized (tasks) {
            task = tasks.element();
        }
        task.run();
        synchronized (tasks) {
            tasks.remove();
            if (tasks.isEmpty()) {
                return;
            }
        }
        executor.execute(runner);
    }
}
