package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A thread that runs one of a future's dependents goes on to run any that are left. So a client's future must have none of the loop's. */
class RepliesAcrossThreadsTest {
    @Test
    void aClientsThreadRunsNoneOfTheLoopsHandlers() {
        World world = new World(1);
        Loop loop = world.machine("other:1").start().loop();
        List<Thread> handledOn = new ArrayList<>();
        CompletableFuture<Boolean> answer = loop.call(reply -> {
            loop.whenDone(reply, (value, failure) -> handledOn.add(Thread.currentThread()));
            loop.schedule(100, () -> reply.complete(true));
        });
        world.runFor(50);

        CompletableFuture<Boolean> written =
                answer.thenApplyAsync(value -> value, RepliesAcrossThreadsTest::runOnAnotherThread);
        world.runFor(100);

        assertThat(written).isCompletedWithValue(true);
        assertThat(handledOn).containsExactly(Thread.currentThread());
    }

    @Test
    void theReplyToRecordsHasNoneEither() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        CompletableFuture<?> reply = scene.ingest(0, 1, 1);

        scene.world.runUntil(() -> reply.isDone() || reply.getNumberOfDependents() > 0, 5000);

        assertThat(reply.getNumberOfDependents()).isZero();
        assertThat(reply).isCompleted();
    }

    private static void runOnAnotherThread(Runnable task) {
        CompletableFuture.runAsync(task, work -> new Thread(work).start()).join();
    }
}
