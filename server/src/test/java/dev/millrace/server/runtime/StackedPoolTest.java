package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StackedPoolTest {
    private final AtomicInteger started = new AtomicInteger();

    @Test
    void tasksThatNeverOverlapShareOneThread() {
        StackedPool pool = poolOf(4, Duration.ofMinutes(10));
        for (int round = 0; round < 100; round++) {
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            pool.execute(() -> pool.executeNext(() -> done.complete(true)));
            done.join();
            while (!pool.isIdle()) {
                Thread.onSpinWait();
            }
        }
        assertThat(started).hasValue(1);
    }

    @Test
    void aTaskThatBlocksHoldsUpNoOtherWhileThereIsAThreadToSpare() {
        StackedPool pool = poolOf(2, Duration.ofMinutes(10));
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        CompletableFuture<Boolean> first = CompletableFuture.supplyAsync(released::join, pool);
        pool.execute(() -> released.complete(true));
        assertThat(first.join()).isTrue();
    }

    @Test
    void aSequelGoesBehindTheTasksThatWait() {
        StackedPool pool = poolOf(1, Duration.ofMinutes(10));
        List<String> order = new CopyOnWriteArrayList<>();
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        pool.execute(() -> {
            pool.execute(() -> order.add("waiting"));
            pool.executeNext(() -> done.complete(order.add("sequel")));
        });
        done.join();
        assertThat(order).containsExactly("waiting", "sequel");
    }

    /** With a short linger, threads keep ending just as tasks come. */
    @ParameterizedTest
    @ValueSource(longs = {1, 20_000, 1_000_000_000})
    void runsEveryTaskOnceOnNoMoreThanItsThreads(long lingerNanos) throws InterruptedException {
        StackedPool pool = poolOf(3, Duration.ofNanos(lingerNanos));
        AtomicInteger runs = new AtomicInteger();
        AtomicInteger running = new AtomicInteger();
        AtomicInteger mostRunning = new AtomicInteger();
        for (int round = 0; round < 500; round++) {
            CountDownLatch done = new CountDownLatch(5);
            for (int task = 0; task < 5; task++) {
                pool.execute(() -> {
                    mostRunning.accumulateAndGet(running.incrementAndGet(), Math::max);
                    runs.incrementAndGet();
                    running.decrementAndGet();
                    pool.executeNext(done::countDown);
                });
            }
            done.await();
        }
        assertThat(runs).hasValue(2500);
        assertThat(mostRunning).hasValueLessThanOrEqualTo(3);
    }

    private StackedPool poolOf(int threads, Duration linger) {
        return new StackedPool(threads, linger, work -> {
            Thread thread = new Thread(work, "test-" + started.incrementAndGet());
            thread.setDaemon(true);
            return thread;
        });
    }
}
