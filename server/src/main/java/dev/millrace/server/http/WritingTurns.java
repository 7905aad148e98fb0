package dev.millrace.server.http;

import dev.millrace.server.runtime.Sockets;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Shares one thread among its streamed replies, by start-time fair queuing. A reply that has lately had little of the thread goes first,
 * so a live subscriber does not wait for thousands that read history. The thread polls its sockets between turns.
 */
final class WritingTurns {
    private static final long TURN_NANOS = 500_000;
    private static final FastThreadLocal<WritingTurns> OF_THREAD = new FastThreadLocal<>();

    /** One reply. Its step writes a chunk. */
    static final class Writer {
        private final Runnable step;

        /** In the thread's time, of which it has had all that is due to it until then. */
        private long dueAtNanos;

        private long ticket;

        Writer(Runnable step) {
            this.step = step;
        }
    }

    private final EventLoop thread;
    private final PriorityQueue<Writer> waiting = new PriorityQueue<>((one, other) -> one.dueAtNanos != other.dueAtNanos
            ? Long.compare(one.dueAtNanos, other.dueAtNanos)
            : Long.compare(one.ticket, other.ticket));

    /** They join the queue between steps, since a writer may ask again before it has been charged. */
    private final List<Writer> arrived = new ArrayList<>();

    private long nowNanos;
    private long latestDueNanos;
    private long tickets;
    private boolean running;

    private WritingTurns(EventLoop thread) {
        this.thread = thread;
    }

    /** Call it on that thread. */
    static WritingTurns of(EventLoop thread) {
        if (!OF_THREAD.isSet()) {
            OF_THREAD.set(new WritingTurns(thread));
        }
        return OF_THREAD.get();
    }

    /** Runs the writer's step once, later. It must not be waiting already. */
    void await(Writer writer) {
        arrived.add(writer);
        if (!running) {
            running = true;
            Sockets.afterPolling(thread, this::takeTurn);
        }
    }

    private void takeTurn() {
        long beganNanos = System.nanoTime();
        long lastNanos = beganNanos;
        for (Writer next = next(); next != null; next = lastNanos - beganNanos < TURN_NANOS ? next() : null) {
            nowNanos = next.dueAtNanos;
            next.step.run();
            long tookNanos = System.nanoTime() - lastNanos;
            lastNanos += tookNanos;
            // A pause of the whole process is not the writer's doing.
            next.dueAtNanos += Math.min(tookNanos, TURN_NANOS);
            latestDueNanos = Math.max(latestDueNanos, next.dueAtNanos);
        }
        running = !waiting.isEmpty() || !arrived.isEmpty();
        if (running) {
            Sockets.afterPolling(thread, this::takeTurn);
        } else {
            nowNanos = latestDueNanos;
        }
    }

    private @Nullable Writer next() {
        for (Writer writer : arrived) {
            writer.dueAtNanos = Math.max(writer.dueAtNanos, nowNanos);
            writer.ticket = tickets++;
            waiting.add(writer);
        }
        arrived.clear();
        return waiting.poll();
    }
}
