package dev.millrace.server.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time of tasks, by their kind of thread and their cause. Reading a thread's CPU time is a system call, so an event loop times
 * only a random sample of its tasks, and each of those stands for the ones left out. Safe from any thread.
 */
@SuppressWarnings("EnumOrdinal") // They index the totals.
public final class TaskCpu {
    private static final int TASKS_PER_SAMPLE = 32;
    private static final int CAUSES = Cause.values().length;

    /** As threads and their CPU time belong to the process, so does this. */
    public static final TaskCpu OF_PROCESS = new TaskCpu(new SystemClock()::threadCpuNanos);

    public record Total(ThreadKind threads, Cause cause, long nanos) {}

    private final LongSupplier threadCpuNanos;
    private final AtomicLongArray totals = new AtomicLongArray(ThreadKind.values().length * CAUSES);

    @SuppressWarnings("ThreadLocalUsage") // A process has one.
    private final ThreadLocal<Stopwatch> stopwatches = ThreadLocal.withInitial(Stopwatch::new);

    TaskCpu(LongSupplier threadCpuNanos) {
        this.threadCpuNanos = threadCpuNanos;
    }

    /** Runs the work, and charges it to the cause of this code. Work that is charged inside it is not charged twice. */
    public void charge(Class<?> code, Runnable work) {
        Stopwatch watch = stopwatches.get();
        Cause outer = watch.enter(code);
        try {
            work.run();
        } finally {
            watch.leave(outer);
        }
    }

    /** Those that have had any time. */
    public List<Total> totals() {
        List<Total> all = new ArrayList<>();
        for (ThreadKind threads : ThreadKind.values()) {
            for (Cause cause : Cause.values()) {
                all.add(new Total(threads, cause, totals.get(indexOf(threads, cause))));
            }
        }
        all.removeIf(total -> total.nanos() == 0);
        return all;
    }

    private static int indexOf(ThreadKind threads, Cause cause) {
        return threads.ordinal() * CAUSES + cause.ordinal();
    }

    /** One thread's own. */
    private final class Stopwatch {
        private final ThreadKind kind = ThreadKind.of(Thread.currentThread().getName());
        private final int weight = kind.isEventLoop() ? TASKS_PER_SAMPLE : 1;
        private int depth;
        private long sinceNanos;

        /** Null unless a task is being timed. */
        private @Nullable Cause running;

        /** Returns the cause to go back to. */
        @Nullable
        Cause enter(Class<?> code) {
            Cause outer = running;
            if (depth++ == 0 ? ThreadLocalRandom.current().nextInt(weight) == 0 : outer != null) {
                switchTo(Cause.of(code));
            }
            return outer;
        }

        void leave(@Nullable Cause outer) {
            depth--;
            switchTo(outer);
        }

        private void switchTo(@Nullable Cause next) {
            if (next == running) {
                return;
            }
            long nowNanos = threadCpuNanos.getAsLong();
            if (running != null) {
                totals.addAndGet(indexOf(kind, running), (nowNanos - sinceNanos) * weight);
            }
            sinceNanos = nowNanos;
            running = next;
        }
    }
}
