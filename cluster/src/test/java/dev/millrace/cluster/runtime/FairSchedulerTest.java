package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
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
}
