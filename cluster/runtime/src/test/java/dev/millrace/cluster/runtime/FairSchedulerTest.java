package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
    private final Queue<Runnable> pool = new ArrayDeque<>();
    private long nowNanos;

    private long restNanos;
    private final Clock clock = new Clock() {
        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public long steadyNanos() {
            return nowNanos;
        }
    };
    private final FairScheduler scheduler = new FairScheduler(pool::add, 1, clock, (task, partiesWaiting) -> {
        restNanos = 0;
        task.run();
        return restNanos;
    });

    /** Always has another task of the same cost. */
    private final class Glutton implements Runnable {
        final Executor party = scheduler.newParty();
        final long taskNanos;
        long hadNanos;

        Glutton(long taskNanos) {
            this.taskNanos = taskNanos;
            party.execute(this);
        }

        @Override
        public void run() {
            nowNanos += taskNanos;
            hadNanos += taskNanos;
            party.execute(this);
        }
    }

    @Test
    void shortTasksGetAsMuchTimeAsLongOnes() {
        Glutton slow = new Glutton(1000);
        Glutton quick = new Glutton(10);

        runUntil(100_000);

        assertThat(slow.hadNanos).isBetween(49_000L, 51_000L);
        assertThat(quick.hadNanos).isBetween(49_000L, 51_000L);
    }

    @Test
    void aLatecomerHasSavedNothingUp() {
        new Glutton(100);
        runUntil(100_000);
        Glutton late = new Glutton(100);

        runUntil(110_000);

        assertThat(late.hadNanos).isBetween(4800L, 5200L);
    }

    @Test
    void aPartyPaysForItsRests() {
        Glutton plain = new Glutton(100);
        Executor party = scheduler.newParty();
        long[] hadNanos = {0};
        party.execute(new Runnable() {
            @Override
            public void run() {
                nowNanos += 100;
                hadNanos[0] += 100;
                restNanos = 300;
                party.execute(this);
            }
        });
        runUntil(100_000);
        assertThat(plain.hadNanos).isBetween(79_000L, 81_000L);
        assertThat(hadNanos[0]).isBetween(19_000L, 21_000L);
    }

    private void runUntil(long nanos) {
        while (nowNanos < nanos) {
            pool.remove().run();
        }
    }

    @Test
    void tasksThatNeverEndKeepNobodyFromTheOnlyThread() throws InterruptedException {
        AtomicLong nanos = new AtomicLong();
        Clock shared = new Clock() {
            @Override
            public long wallMs() {
                return 0;
            }

            @Override
            public long steadyNanos() {
                return nanos.get();
            }
        };
        ExecutorService threads = Executors.newCachedThreadPool();
        FairScheduler.Pace unpaced = (task, partiesWaiting) -> {
            task.run();
            return 0;
        };
        FairScheduler real = new FairScheduler(threads, 1, shared, unpaced, 100);
        CountDownLatch begun = new CountDownLatch(3);
        CountDownLatch shortOneDone = new CountDownLatch(1);
        CountDownLatch ended = new CountDownLatch(3);
        AtomicInteger running = new AtomicInteger();
        AtomicInteger mostRunning = new AtomicInteger();
        try {
            for (int hog = 0; hog < 3; hog++) {
                real.newParty().execute(() -> {
                    begun.countDown();
                    while (shortOneDone.getCount() > 0 && !threads.isShutdown()) {
                        mostRunning.accumulateAndGet(running.incrementAndGet(), Math::max);
                        nanos.addAndGet(1_000_000);
                        running.decrementAndGet();
                        real.giveWay(10);
                    }
                    ended.countDown();
                });
            }
            assertThat(begun.await(30, TimeUnit.SECONDS)).isTrue();
            real.newParty().execute(shortOneDone::countDown);
            assertThat(ended.await(30, TimeUnit.SECONDS)).isTrue();
            assertThat(mostRunning).hasValue(1);
        } finally {
            threads.shutdown();
        }
    }
}
