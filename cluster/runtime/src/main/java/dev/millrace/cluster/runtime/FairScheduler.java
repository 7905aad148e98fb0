package dev.millrace.cluster.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Shares a few threads equally among parties, by the CPU time and the rests that their tasks take. The party that has had least goes
 * next, so one with short tasks does not wait for the turns of many with long ones. Safe from any thread.
 */
public final class FairScheduler {
    /** A task that has had a thread for so long lets another party go first. */
    private static final long TURN_NANOS = 50_000_000;

    /** Each keeps a thread of the pool. */
    private static final int MOST_PAUSED = 256;

    /** @param resumes whether the task only wakes one that has given way */
    private record Waiting(Party party, Runnable task, boolean resumes, long dueNanos, long serial) {}

    /** A task's time on its thread since it began, or last gave way. */
    private static final class Turn {
        final Party party;
        long beganNanos;

        Turn(Party party, long beganNanos) {
            this.party = party;
            this.beganNanos = beganNanos;
        }
    }

    public interface Pace {
        /** Runs one task on the calling thread, and returns for how many nanoseconds it then kept the thread from the next. */
        long run(Runnable task, int partiesWaiting);
    }

    private static final ThreadLocal<Turn> TURNS = new ThreadLocal<>();

    private final Executor pool;
    private final int threads;
    private final Pace pace;
    private final Clock clock;
    private final long mostPausedBytes;

    // Guarded by this.
    private final PriorityQueue<Waiting> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Waiting::dueNanos).thenComparingLong(Waiting::serial));
    private int idleThreads;
    private long serial;
    private int pausedTasks;
    private long pausedBytes;

    /** How much a party that has always had work has had. One that was idle starts from here, and saves nothing up. */
    private long levelNanos;

    public FairScheduler(Executor pool, int threads, Clock clock) {
        this(pool, threads, clock, (task, partiesWaiting) -> {
            task.run();
            return 0;
        });
    }

    public FairScheduler(Executor pool, int threads, Clock clock, Pace pace) {
        this(pool, threads, clock, pace, 0);
    }

    /** @param mostPausedBytes what the tasks that have {@linkplain #giveWay given way} may hold. Unless it is 0, the pool grows as needed */
    public FairScheduler(Executor pool, int threads, Clock clock, Pace pace, long mostPausedBytes) {
        this.mostPausedBytes = mostPausedBytes;
        this.pool = pool;
        this.pace = pace;
        this.clock = clock;
        this.threads = threads;
        idleThreads = threads;
    }

    /** Those that have a task, whether or not the system lets them run. */
    public synchronized int busyThreads() {
        return threads - idleThreads;
    }

    /** A party gives one task at a time, as a {@link WorkQueue} does. */
    public Executor newParty() {
        return new Party();
    }

    /**
     * For a task that cannot be cut into short ones to call often, with what it holds. Once its turn is over, this waits for its next. So
     * long tasks cannot keep every thread from the other parties. On any other thread it does nothing.
     */
    public void giveWay(long heldBytes) {
        Turn turn = mostPausedBytes == 0 ? null : TURNS.get();
        long spentNanos = turn == null ? 0 : clock.threadCpuNanos() - turn.beganNanos;
        if (turn == null || spentNanos < TURN_NANOS) {
            return;
        }
        Semaphore nextTurn = new Semaphore(0);
        if (pause(turn.party, spentNanos, heldBytes, nextTurn)) {
            nextTurn.acquireUninterruptibly();
            turn.beganNanos = clock.threadCpuNanos();
        }
    }

    private synchronized boolean pause(Party party, long spentNanos, long heldBytes, Semaphore nextTurn) {
        if (waiting.isEmpty() || pausedTasks == MOST_PAUSED || pausedBytes + heldBytes > mostPausedBytes) {
            return false;
        }
        pausedTasks++;
        pausedBytes += heldBytes;
        party.hadNanos += spentNanos;
        Runnable wake = () -> {
            pausedTasks--;
            pausedBytes -= heldBytes;
            nextTurn.release();
        };
        waiting.add(new Waiting(party, wake, true, party.hadNanos, serial++));
        idleThreads++;
        startWhatFits();
        return true;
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
        waiting.add(new Waiting(party, task, false, party.hadNanos, serial++));
    }

    private void startWhatFits() {
        while (idleThreads > 0 && !waiting.isEmpty()) {
            Waiting next = waiting.remove();
            idleThreads--;
            levelNanos = Math.max(levelNanos, next.dueNanos());
            next.party().running = true;
            int partiesWaiting = waiting.size();
            if (next.resumes()) {
                next.task().run();
            } else {
                pool.execute(() -> run(next, partiesWaiting));
            }
        }
    }

    private void run(Waiting next, int partiesWaiting) {
        Turn turn = new Turn(next.party(), clock.threadCpuNanos());
        TURNS.set(turn);
        long restedNanos = pace.run(next.task(), partiesWaiting);
        TURNS.remove();
        long spentNanos = clock.threadCpuNanos() - turn.beganNanos + restedNanos;
        // Through the pool again, since a simulated task is not over until its time has been paid.
        pool.execute(() -> end(turn.party, spentNanos));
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
