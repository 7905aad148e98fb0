package dev.millrace.cluster.runtime;

import dev.millrace.records.MillraceException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The node's one thread of control. {@link #execute} may be called from any thread, and keeps each one's order. */
public interface Loop extends Executor {
    Timer schedule(long delayMs, Runnable task);

    /** As {@link #execute}, for a task that can wait a few milliseconds for others to share the cost of waking the loop. */
    default void executeSoon(Runnable task) {
        execute(task);
    }

    /** The same loop, for tasks that must not wait behind a backlog of others. They keep their order only among themselves. */
    default Loop ahead() {
        return this;
    }

    /** For long work of which many may fall due together. As timers they would all run in one go, ahead of the sockets and of every later timer. */
    default void executeAfter(long delayMs, Runnable task) {
        schedule(delayMs, () -> execute(task));
    }

    /** Runs the task after each gap of this length, for the life of the node. */
    default void every(long gapMs, Runnable task) {
        schedule(gapMs, () -> {
            task.run();
            every(gapMs, task);
        });
    }

    /**
     * As {@link CompletableFuture#whenComplete}, which would keep the handler's exception in a future that nobody reads. Here it is thrown on
     * the loop, and so stops the node. Nor is a failure passed on, which would give each refusal a stack trace.
     */
    default <T> void whenDone(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> handler) {
        var unused = future.handle((value, failure) -> {
            try {
                handler.accept(value, failure);
            } catch (RuntimeException | Error thrown) {
                execute(() -> {
                    throw thrown;
                });
            }
            return true;
        });
    }

    /**
     * Runs a step that serves one client, and changes nothing that others rely on. So what it throws is passed on as that client's error, and
     * the node goes on. It may be called from any thread.
     */
    default void contain(Runnable step, Consumer<MillraceException> otherwise) {
        try {
            step.run();
        } catch (RuntimeException | StackOverflowError thrown) {
            otherwise.accept(contained(thrown));
        }
    }

    /** The client's error for what such a step threw. A failed disk is thrown again, since it concerns the whole node. */
    default MillraceException contained(Throwable thrown) {
        if (thrown instanceof UncheckedIOException diskFailure) {
            throw diskFailure;
        }
        return Bugs.failureOf(thrown);
    }

    interface Timer {
        /** The task will not run after this. */
        void cancel();
    }

    /** Runs the action on the loop, from any thread. The action sees to it that its future completes, and the caller's then does. */
    default <T> CompletableFuture<T> call(Consumer<CompletableFuture<T>> action) {
        return callBy(this, action);
    }

    /** The same, by way of {@link #executeSoon}. */
    default <T> CompletableFuture<T> callSoon(Consumer<CompletableFuture<T>> action) {
        return callBy(this::executeSoon, action);
    }

    /** Any thread that touches a complete future may run its dependents, so the caller must not have the one that the loop's hang on. */
    private <T> CompletableFuture<T> callBy(Executor way, Consumer<CompletableFuture<T>> action) {
        CompletableFuture<T> own = new CompletableFuture<>();
        CompletableFuture<T> callers = new CompletableFuture<>();
        whenDone(own, (value, failure) -> {
            if (failure == null) {
                callers.complete(value);
            } else {
                callers.completeExceptionally(failure);
            }
        });
        way.execute(() -> action.accept(own));
        return callers;
    }
}
