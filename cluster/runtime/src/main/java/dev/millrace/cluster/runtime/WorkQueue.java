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
    /** Handing a task to another thread and back costs about a fifth of this. */
    private static final long BRIEF_NANOS = 250_000;

    private final Executor executor;
    private final Executor sequels;
    private final Loop loop;
    private final Timings timings;
    private final Timings.Queue kind;

    /** Guarded by itself. The first task is the one that is running. */
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    /** Always the same object, by which a simulated executor knows that its runs must not overlap. */
    private final Runnable runner = this::runFirst;

    private int unfinished;
    private volatile long runnableAtNanos;
    private volatile boolean wasBrief;

    WorkQueue(Executor executor, Loop loop, Timings timings, Timings.Queue kind) {
        this.timings = timings;
        this.kind = kind;
        this.executor = executor;
        this.sequels = executor instanceof Pool pool ? pool::executeNext : executor;
        this.loop = loop;
    }

    public <T extends @Nullable Object> void submit(Supplier<T> task, Consumer<T> then) {
        submit(task.getClass(), task, then);
    }

    private <T extends @Nullable Object> void submit(Class<?> code, Supplier<T> task, Consumer<T> then) {
        unfinished++;
        post(code, () -> giveBack(code, task.get(), then));
    }

    /**
     * The same, for a task that is expected to be brief. If the last such was, and no other task is under way, it runs at once on the loop. Its
     * result still comes on a later turn.
     */
    public <T extends @Nullable Object> void submitBrief(Supplier<T> task, Consumer<T> then) {
        Supplier<T> timed = () -> {
            long beganNanos = timings.nowNanos();
            T result = task.get();
            wasBrief = timings.nowNanos() - beganNanos <= BRIEF_NANOS;
            return result;
        };
        if (wasBrief && isEmpty()) {
            unfinished++;
            timings.charge(task.getClass(), () -> giveBack(task.getClass(), timed.get(), then));
        } else {
            submit(task.getClass(), timed, then);
        }
    }

    /** Whether no task is under way, not even one that was {@linkplain #post posted}. */
    public boolean isEmpty() {
        synchronized (tasks) {
            return tasks.isEmpty();
        }
    }

    private <T extends @Nullable Object> void giveBack(Class<?> code, T result, Consumer<T> then) {
        long doneAtNanos = timings.nowNanos();
        loop.execute(() -> {
            timings.leave(Timings.Queue.LOOP, doneAtNanos);
            unfinished--;
            timings.charge(code, () -> then.accept(result));
        });
    }

    public void run(Runnable task, Runnable then) {
        submit(
                task.getClass(),
                () -> {
                    task.run();
                    return true;
                },
                done -> then.run());
    }

    /** For a task whose end nobody waits for. It does not count in {@link #size}. */
    public void post(Runnable task) {
        post(task.getClass(), task);
    }

    private void post(Class<?> code, Runnable task) {
        synchronized (tasks) {
            tasks.add(() -> timings.charge(code, task));
            if (tasks.size() > 1) {
                return;
            }
        }
        awaitThread(executor);
    }

    /** How many tasks have yet to give their result. */
    public int size() {
        return unfinished;
    }

    /** Goes to the back of the executor's line after each task, so that busy queues take turns. */
    private void runFirst() {
        timings.leave(kind, runnableAtNanos);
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
        awaitThread(sequels);
    }

    private void awaitThread(Executor line) {
        runnableAtNanos = timings.nowNanos();
        line.execute(runner);
    }
}
