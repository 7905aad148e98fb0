package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Loop;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The node's loop on a Netty event loop. Tasks run in short turns, so that sockets and timers are never starved. */
public final class NettyLoop implements Loop {
    private static final long TURN_NANOS = 1_000_000;

    /** Records wait for their round anyway, and a round first takes in all that has come. */
    private static final long POLL_GAP_MS = 3;

    private static final long AHEAD_POLL_GAP_MS = 1;

    private final EventLoop thread;
    private final Consumer<Throwable> onFailure;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> tasksAhead = new ConcurrentLinkedQueue<>();
    private final Loop ahead = new Ahead();
    private final AtomicBoolean turnComing = new AtomicBoolean();
    private final Polling polling = new Polling(POLL_GAP_MS);
    private final Polling pollingAhead = new Polling(AHEAD_POLL_GAP_MS);

    /** Whatever escapes a task goes to {@code onFailure}, where Netty would log it and carry on. */
    public NettyLoop(EventLoop thread, Consumer<Throwable> onFailure) {
        this.thread = thread;
        this.onFailure = onFailure;
    }

    public EventLoop thread() {
        return thread;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        askForTurn();
    }

    /** While such tasks keep coming, the loop looks for them by its own timer, and nobody has to wake it. */
    @Override
    public void executeSoon(Runnable task) {
        tasks.add(task);
        polling.onTask();
    }

    @Override
    public Loop ahead() {
        return ahead;
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        ScheduledFuture<?> timer = thread.schedule(() -> runNow(task), delayMs, TimeUnit.MILLISECONDS);
        return () -> timer.cancel(false);
    }

    /** For callers that are already on the loop's thread. */
    public void runNow(Runnable task) {
        try {
            TaskCpu.OF_PROCESS.charge(task.getClass(), task);
        } catch (Throwable failure) {
            fail(failure);
        }
    }

    public void fail(Throwable failure) {
        // A node's loops end together, so the last tasks of one may find another gone.
        if (!(failure instanceof RejectedExecutionException && thread.isShuttingDown())) {
            onFailure.accept(failure);
        }
    }

    private void askForTurn() {
        if (!turnComing.get() && turnComing.compareAndSet(false, true)) {
            thread.execute(this::takeTurn);
        }
    }

    private boolean hasTasks() {
        return !tasks.isEmpty() || !tasksAhead.isEmpty();
    }

    private void takeTurn() {
        runForATurn(tasksAhead);
        runForATurn(tasks);
        turnComing.set(false);
        if (hasTasks() && turnComing.compareAndSet(false, true)) {
            Sockets.afterPolling(thread, this::takeTurn);
        }
    }

    private void runForATurn(Queue<Runnable> queue) {
        long began = System.nanoTime();
        for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
            runNow(task);
            if (System.nanoTime() - began > TURN_NANOS) {
                break;
            }
        }
    }

    /** It goes on until a whole gap has passed with no task, even if other turns have taken those that came. */
    private final class Polling {
        private final long gapMs;
        private final AtomicBoolean isOn = new AtomicBoolean();
        private volatile boolean hasHadTask;

        Polling(long gapMs) {
            this.gapMs = gapMs;
        }

        void onTask() {
            if (!hasHadTask) {
                hasHadTask = true;
            }
            if (!isOn.get() && isOn.compareAndSet(false, true)) {
                thread.execute(this::poll);
            }
        }

        private void poll() {
            if (hasHadTask) {
                hasHadTask = false;
                schedule(gapMs, this::poll);
            } else {
                isOn.set(false);
            }
            if (hasTasks()) {
                askForTurn();
            }
        }
    }

    private final class Ahead implements Loop {
        @Override
        public void execute(Runnable task) {
            tasksAhead.add(task);
            askForTurn();
        }

        @Override
        public void executeSoon(Runnable task) {
            tasksAhead.add(task);
            pollingAhead.onTask();
        }

        @Override
        public Timer schedule(long delayMs, Runnable task) {
            return NettyLoop.this.schedule(delayMs, task);
        }
    }
}
