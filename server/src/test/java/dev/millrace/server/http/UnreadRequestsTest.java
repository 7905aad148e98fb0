package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.server.runtime.NettyLoop;
import dev.millrace.server.runtime.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UnreadRequestsTest {
    @Test
    void theNodeWatchesAStandInUntilEveryThreadHasHadItsTurns() throws Exception {
        EventLoopGroup threads = Sockets.newLoops("http", 2);
        EventLoopGroup own = Sockets.newLoops("loop", 1);
        Semaphore busy = new Semaphore(0);
        BlockingQueue<CompletableFuture<?>> watched = new LinkedBlockingQueue<>();
        try {
            threads.execute(busy::acquireUninterruptibly);
            new UnreadRequests(threads, false, new NettyLoop(own.next(), failure -> {}), watched::add).keepWatch();
            CompletableFuture<?> standIn = watched.take();
            threads.submit(() -> {}).sync();
            assertThat(standIn).isNotDone();

            busy.release();
            standIn.get();
            assertThat(watched.take()).isNotSameAs(standIn);
        } finally {
            busy.release();
            var unused = threads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            var unusedToo = own.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    @Test
    void itTakesTheTurnsOfAHandshakeToo() throws Exception {
        assertThat(turnsOfAStandIn(true)).isEqualTo(turnsOfAStandIn(false) + 2);
    }

    private static int turnsOfAStandIn(boolean hasTls) throws Exception {
        EventLoopGroup threads = Sockets.newLoops("http", 1);
        EventLoop thread = threads.next();
        CompletableFuture<Integer> turns = new CompletableFuture<>();
        try {
            thread.execute(() -> new UnreadRequests(
                            threads,
                            hasTls,
                            new NettyLoop(thread, failure -> {}),
                            standIn -> countTurns(thread, standIn, 0, turns))
                    .keepWatch());
            return turns.get();
        } finally {
            var unused = threads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    private static void countTurns(
            EventLoop thread, CompletableFuture<?> standIn, int soFar, CompletableFuture<Integer> turns) {
        if (standIn.isDone()) {
            turns.complete(soFar);
        } else {
            var unused = thread.schedule(() -> countTurns(thread, standIn, soFar + 1, turns), 0, TimeUnit.MILLISECONDS);
        }
    }
}
