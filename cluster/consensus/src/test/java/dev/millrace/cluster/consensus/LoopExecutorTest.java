package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.Loop;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoopExecutorTest {
    private static final Seat SEAT = new Seat("n0", 1);

    private final List<Runnable> onLoop = new ArrayList<>();
    private final Loop loop = new Loop() {
        @Override
        public void execute(Runnable task) {
            onLoop.add(task);
        }

        @Override
        public Timer schedule(long delayMs, Runnable task) {
            throw new UnsupportedOperationException();
        }
    };
    private final LoopExecutor executor = new LoopExecutor(loop, () -> RaftNodeStatus.ACTIVE);

    @Test
    void anExceptionInOneOfTheLibrarysTasksEndsTheVoterAndReachesTheLoop() {
        RaftNodeImpl node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId("group")
                .setLocalEndpoint(SEAT)
                .setInitialGroupMembers(List.of(SEAT))
                .setExecutor(executor)
                .setTransport(idle(Transport.class))
                .setStateMachine(idle(StateMachine.class))
                .build();
        RuntimeException failure = new IllegalArgumentException();

        executor.execute(new RaftNodeStatusAwareTask(node) {
            @Override
            protected void doRun() {
                throw failure;
            }
        });

        List<String> ran = new ArrayList<>();
        executor.execute(() -> ran.add("more work"));
        assertThat(ran).isEmpty();
        assertThat(onLoop).hasSize(1);
        assertThatThrownBy(onLoop.get(0)::run).cause().isSameAs(failure);
    }

    @Test
    void soDoesOneThatTheLibraryPutsInAFuture() {
        RuntimeException failure = new IllegalArgumentException();
        executor.stopIfFails(CompletableFuture.completedFuture(null));
        assertThat(onLoop).isEmpty();

        executor.stopIfFails(CompletableFuture.failedFuture(failure));
        List<String> ran = new ArrayList<>();
        executor.execute(() -> ran.add("more work"));

        assertThat(ran).isEmpty();
        assertThatThrownBy(onLoop.get(0)::run).cause().isSameAs(failure);
    }

    @Test
    void anExceptionInTheHandlerOfAFutureReachesTheLoop() {
        RuntimeException failure = new IllegalArgumentException();
        CompletableFuture<String> reply = new CompletableFuture<>();
        loop.whenDone(reply, (value, error) -> {
            throw failure;
        });

        reply.complete("done");

        assertThatThrownBy(onLoop.get(0)::run).isSameAs(failure);
    }

    private static <T> T idle(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> null));
    }
}
