package dev.millrace.server.http;

import dev.millrace.server.runtime.Sockets;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Shares one thread among its connections, by start-time fair queuing. One that has lately had little of the thread goes first,
 * so a live subscriber does not wait for thousands that read history. The thread polls its sockets between turns.
 *
 * <p>A turn of writing lasts as long as it has had to wait. So on a thread that is always busy, results get half of it, however many requests come.
 */
final class ThreadTurns {
    private static final long SHORTEST_TURN_NANOS = 500_000;
    private static final long LONGEST_TURN_NANOS = 50_000_000;
    private static final FastThreadLocal<ThreadTurns> WRITING = new FastThreadLocal<>();
    private static final FastThreadLocal<ThreadTurns> READING = new FastThreadLocal<>();

    /** One reply, whose step writes a chunk, or one connection, whose step decodes a little. */
    static final class Taker {
        private final Runnable step;

        /** In the thread's time, of which it has had all that is due to it until then. */
        private long dueAtNanos;

        private long ticket;

        Taker(Runnable step) {
            this.step = step;
        }
    }

    private final EventLoop thread;
    private final long longestTurnNanos;
    private final PriorityQueue<Taker> waiting = new PriorityQueue<>((one, other) -> one.dueAtNanos != other.dueAtNanos
            ? Long.compare(one.dueAtNanos, other.dueAtNanos)
            : Long.compare(one.ticket, other.ticket));

    /** They join the queue between steps, since a taker may ask again before it has been charged. */
    private final List<Taker> arrived = new ArrayList<>();

    private long nowNanos;
    private long latestDueNanos;
    private long tickets;
    private boolean running;
    private long askedAtNanos;

    private ThreadTurns(EventLoop thread, long longestTurnNanos) {
        this.longestTurnNanos = longestTurnNanos;
        this.thread = thread;
    }

    /** For streamed replies. Call it on that thread. */
    static ThreadTurns forWriting(EventLoop thread) {
        return of(WRITING, thread, LONGEST_TURN_NANOS);
    }

    /** For bytes that were put aside: a stranger's, or requests that had to wait for earlier ones. Call it on that thread. */
    static ThreadTurns forReading(EventLoop thread) {
        return of(READING, thread, SHORTEST_TURN_NANOS);
    }

    private static ThreadTurns of(FastThreadLocal<ThreadTurns> ofThread, EventLoop thread, long longestTurnNanos) {
        if (!ofThread.isSet()) {
            ofThread.set(new ThreadTurns(thread, longestTurnNanos));
        }
        return ofThread.get();
    }

    /** Runs the taker's step once, later. It must not be waiting already. */
    void await(Taker taker) {
        arrived.add(taker);
        if (!running) {
            running = true;
            askForTurn();
        }
    }

    private void askForTurn() {
        askedAtNanos = System.nanoTime();
        Sockets.afterPolling(thread, this::takeTurn);
    }

    /** A step that fails must not take the others' turns with it. */
    private void takeTurn() {
        try {
            runSteps();
        } finally {
            running = !waiting.isEmpty() || !arrived.isEmpty();
            if (running) {
                askForTurn();
            } else {
                nowNanos = latestDueNanos;
            }
        }
    }

    private void runSteps() {
        long beganNanos = System.nanoTime();
        long lastNanos = beganNanos;
        long turnNanos = Math.max(SHORTEST_TURN_NANOS, Math.min(longestTurnNanos, beganNanos - askedAtNanos));
        for (Taker next = next(); next != null; next = lastNanos - beganNanos < turnNanos ? next() : null) {
            nowNanos = next.dueAtNanos;
            next.step.run();
            long tookNanos = System.nanoTime() - lastNanos;
            lastNanos += tookNanos;
            // A pause of the whole process is not the taker's doing.
            next.dueAtNanos += Math.min(tookNanos, SHORTEST_TURN_NANOS);
            latestDueNanos = Math.max(latestDueNanos, next.dueAtNanos);
        }
    }

    private @Nullable Taker next() {
        for (Taker taker : arrived) {
            taker.dueAtNanos = Math.max(taker.dueAtNanos, nowNanos);
            taker.ticket = tickets++;
            waiting.add(taker);
        }
        arrived.clear();
        return waiting.poll();
    }
}
