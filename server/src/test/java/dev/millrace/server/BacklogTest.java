package dev.millrace.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real node whose loop has a long queue of tasks, as after a restart on starved cores. */
@Timeout(120)
class BacklogTest {
    private static final int TASKS = 300;
    private static final Duration TASK_LENGTH = Duration.ofMillis(5);

    @TempDir
    Path scratch;

    @Test
    void aSubscriberIsToldOfProgressBeforeTheQueueIsDone() throws Exception {
        Address address = FreePorts.address();
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (RunningNode running = new RunningNode(
                new NodeConfig(scratch, address, List.of(address), null, "default", null, false),
                null,
                new RunningNode.Means(new MemoryAccount(256 << 20), 2, 16 << 20, failure::complete),
                CompletableFuture.completedFuture(null))) {
            Node node = running.node().join();
            while (!node.isReady().join()) {
                Thread.sleep(20);
            }
            node.sql("CREATE STREAM s (k INT); CREATE QUERY q AS SELECT k FROM s", null)
                    .join();
            AtomicInteger deliveries = new AtomicInteger();
            Subscription subscription = node.subscribe(List.of(new Cursor("q", null)), (lines, sent) -> {
                        deliveries.incrementAndGet();
                        sent.run();
                    })
                    .join();

            for (int task = 0; task < TASKS; task++) {
                running.stall(TASK_LENGTH);
            }
            CompletableFuture<Integer> whileQueued = node.isReady().thenApply(ready -> deliveries.get());
            subscription.start();

            // The opening line, and then a beat's: progress, or on a very slow machine the error that no tick has come.
            assertThat(whileQueued.join()).isGreaterThan(1);
            assertThat(failure).isNotDone();
        }
    }
}
