package dev.millrace.server.http;

import dev.millrace.cluster.runtime.Loop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;

/**
 * Rows that wait in a socket, or behind the loop's other tasks, are held up too, but nothing has seen them to say so. This
 * sends a stand-in through each connection thread and then the loop's queue, and has the node watch that.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A stand-in fails only as the node stops.
public final class UnreadRequests {
    private static final long GAP_MS = 100;

    /** A new client's request takes a turn of the thread each for its connection, its head and its body. */
    private static final int TURNS = 3;

    /** And one for each of its two flights in the handshake. */
    private static final int TURNS_WITH_TLS = TURNS + 2;

    private final EventLoopGroup threads;
    private final int turns;
    private final Loop loop;
    private final Consumer<CompletableFuture<?>> watch;

    public UnreadRequests(EventLoopGroup threads, boolean hasTls, Loop loop, Consumer<CompletableFuture<?>> watch) {
        this.threads = threads;
        turns = hasTls ? TURNS_WITH_TLS : TURNS;
        this.loop = loop;
        this.watch = watch;
    }

    /** Call it on the loop. */
    public void keepWatch() {
        if (threads.isShuttingDown()) {
            return;
        }
        CompletableFuture<Void> all = CompletableFuture.allOf(StreamSupport.stream(threads.spliterator(), false)
                .map(thread -> afterTurns(turns, thread))
                .toArray(CompletableFuture<?>[]::new));
        watch.accept(all.thenRunAsync(() -> loop.schedule(GAP_MS, this::keepWatch), loop));
    }

    private static CompletableFuture<Void> afterTurns(int turns, EventExecutor thread) {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (int turn = 0; turn < turns; turn++) {
            // A plain task that is added by another would run in the same turn.
            done = done.thenRunAsync(() -> {}, task -> thread.schedule(task, 0, TimeUnit.MILLISECONDS));
        }
        return done;
    }
}
