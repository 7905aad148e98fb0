package dev.millrace.cluster.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Shares a few threads equally among parties, by the CPU time and the rests that their tasks take. The party that has had least goes
 * next, so one with short tasks does not wait for the turns of many with long ones. Safe from any thread.
 */
public final class FairScheduler {
    private record Waiting(Party party, Runnable task, long dueNanos, long serial) {}

    public interface Pace {
        /** Runs one task on the calling thread, and returns for how many nanoseconds it then kept the thread from the next. */
        long run(Runnable task, int partiesWaiting);
    }

    private final Executor pool;
    private final Pace pace;
    private final Clock clock;

    // Guarded by this.
    private final PriorityQueue<Waiting> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Waiting::dueNanos).thenComparingLong(Waiting::serial));
    private int idleThreads;
    private long serial;

    /** How much a party that has always had work has had. One that was idle starts from here, and saves nothing up. */
    private long levelNanos;

    public FairScheduler(Executor pool, int threads, Clock clock) {
        this(pool, threads, clock, (task, partiesWaiting) -> {
            task.run();
            return 0;
        });
    }

    public FairScheduler(Executor pool, int threads, Clock clock, Pace pace) {
        this.pool = pool;
        this.pace = pace;
        this.clock = clock;
        idleThreads = threads;
    }

    /** A party gives one task at a time, as a {@link WorkQueue} does. */
    public Executor newParty() {
        return new Party();
    }

    private final class Party implements Executor {
        private long hadNanos;
        private boolean running;
        private @Nullable Runnable following;

        @Override
        public void execute(Runnable task) {
            synchronized (FairScheduler.this) {
                if (running) {
                    // Its place in line depends on what the running task turns out to cost.
                    following = task;
                } else {
                    enqueue(this, task);
                    startWhatFits();
                }
            }
        }
    }

    private void enqueue(Party party, Runnable task) {
        party.hadNanos = Math.max(party.hadNanos, levelNanos);
        waiting.add(new Waiting(party, task, party.hadNanos, serial++));
    }

    private void startWhatFits() {
        while (idleThreads > 0 && !waiting.isEmpty()) {
            Waiting next = waiting.remove();
            idleThreads--;
            levelNanos = Math.max(levelNanos, next.dueNanos());
            next.party().running = true;
            int partiesWaiting = waiting.size();
            pool.execute(() -> run(next, partiesWaiting));
        }
    }

    private void run(Waiting turn, int partiesWaiting) {
        long beganNanos = clock.threadCpuNanos();
        long restedNanos = pace.run(turn.task(), partiesWaiting);
        long spentNanos = clock.threadCpuNanos() - beganNanos + restedNanos;
        // Through the pool again, since a simulated task is not over until its time has been paid.
        pool.execute(() -> end(turn.party(), spentNanos));
    }

    private synchronized void end(Party party, long spentNanos) {
        idleThreads++;
        party.running = false;
        party.hadNanos += spentNanos;
        if (party.following != null) {
            enqueue(party, party.following);
            party.following = null;
        }
        startWhatFits();
    }
}
