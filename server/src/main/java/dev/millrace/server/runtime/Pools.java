package dev.millrace.server.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Thread pools that cost nothing while idle: a thread starts when there is work, and ends after a minute without. */
public final class Pools {
    private Pools() {}

    /** The queue has no limit of its own, because each work queue has at most one task in it. */
    public static StackedPool newPool(String name, int threads, Consumer<Throwable> onFailure) {
        return newPool(name, threads, () -> {}, onFailure);
    }

    /** A pool whose threads give way to those that serve sockets and disks, where the JVM's flags allow that. */
    @SuppressWarnings("ThreadPriorityCheck") // Only delay depends on it.
    public static StackedPool newComputePool(String name, int threads, Consumer<Throwable> onFailure) {
        return newPool(name, threads, () -> Thread.currentThread().setPriority(Thread.MIN_PRIORITY + 1), onFailure);
    }

    /** A pool whose threads get little of a core that others want. It has as many as its scheduler gives it tasks. */
    public static Executor newLowPriorityPool(String name, Consumer<Throwable> onFailure) {
        return Executors.newCachedThreadPool(threadsOf(name, LowPriority::applyToThisThread, onFailure));
    }

    private static StackedPool newPool(String name, int threads, Runnable setUp, Consumer<Throwable> onFailure) {
        return new StackedPool(threads, Duration.ofMinutes(1), threadsOf(name, setUp, onFailure));
    }

    private static ThreadFactory threadsOf(String name, Runnable setUp, Consumer<Throwable> onFailure) {
        AtomicInteger started = new AtomicInteger();
        return work -> {
            Thread thread = new Thread(
                    () -> {
                        setUp.run();
                        work.run();
                    },
                    name + "-" + started.incrementAndGet());
            thread.setDaemon(true);
            thread.setUncaughtExceptionHandler((failed, failure) -> onFailure.accept(failure));
            return thread;
        };
    }
}
