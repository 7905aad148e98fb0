package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Pool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A pool that gives each task to the thread that was last busy, whose stack and buffers are most likely still in a cache. The JDK's goes
 * round all of its threads, and so never lets one end. A thread starts only when all the others are busy.
 */
public final class StackedPool implements Pool {
    private final int mostThreads;
    private final long lingerNanos;
    private final ThreadFactory factory;

    // Guarded by this. Tasks wait only while every thread has one.
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final Deque<Worker> idle = new ArrayDeque<>();
    private int threads;

    /** What escapes a task goes to its thread's handler, and the thread goes on. */
    StackedPool(int mostThreads, Duration linger, ThreadFactory factory) {
        this.mostThreads = mostThreads;
        this.lingerNanos = linger.toNanos();
        this.factory = factory;
    }

    @Override
    public void execute(Runnable task) {
        Worker worker;
        boolean isNew;
        synchronized (this) {
            waiting.add(task);
            isNew = idle.isEmpty();
            if (isNew && threads == mostThreads) {
                return;
            }
            worker = isNew ? new Worker() : idle.pop();
            threads += isNew ? 1 : 0;
            worker.handed = waiting.remove();
        }
        if (isNew) {
            worker.thread.start();
        } else {
            LockSupport.unpark(worker.thread);
        }
    }

    @Override
    public synchronized void executeNext(Runnable task) {
        waiting.add(task);
    }

    public synchronized boolean isIdle() {
        return idle.size() == threads;
    }

    private final class Worker implements Runnable {
        final Thread thread = factory.newThread(this);
        volatile @Nullable Runnable handed;

        @Override
        public void run() {
            do {
                runHanded();
            } while (awaitNext());
        }

        /** A method of its own, so that an idle thread keeps nothing of its last task from the collector. */
        private void runHanded() {
            Runnable task = Objects.requireNonNull(handed);
            handed = null;
            try {
                task.run();
            } catch (Throwable failure) {
                thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
            }
        }

        /** False if no task has come for a long time. */
        private boolean awaitNext() {
            synchronized (StackedPool.this) {
                if (!waiting.isEmpty()) {
                    handed = waiting.remove();
                    return true;
                }
                idle.push(this);
            }
            long untilNanos = System.nanoTime() + lingerNanos;
            for (long left = lingerNanos; handed == null && left > 0; left = untilNanos - System.nanoTime()) {
                LockSupport.parkNanos(left);
            }
            if (handed == null) {
                synchronized (StackedPool.this) {
                    threads -= idle.remove(this) ? 1 : 0;
                }
            }
            return handed != null;
        }
    }
}
