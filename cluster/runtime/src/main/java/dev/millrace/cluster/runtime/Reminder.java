package dev.millrace.cluster.runtime;

/** A timer that many may set. The task runs once, on a later turn of the loop, at the earliest of the times that were asked for. */
public final class Reminder {
    private static final long NEVER = Long.MAX_VALUE;

    private final Loop loop;
    private final Clock clock;
    private final Runnable task;
    private Loop.Timer timer = () -> {};
    private long dueAtMs = NEVER;

    public Reminder(Loop loop, Clock clock, Runnable task) {
        this.loop = loop;
        this.clock = clock;
        this.task = task;
    }

    public void ringWithin(long waitMs) {
        long atMs = waitMs <= 0 ? Long.MIN_VALUE : clock.steadyMs() + waitMs;
        if (atMs < dueAtMs) {
            timer.cancel();
            dueAtMs = atMs;
            timer = loop.schedule(Math.max(0, waitMs), this::ring);
        }
    }

    public void cancel() {
        if (dueAtMs != NEVER) {
            dueAtMs = NEVER;
            timer.cancel();
        }
    }

    private void ring() {
        dueAtMs = NEVER;
        timer = () -> {};
        clock.charge(task.getClass(), task);
    }
}
