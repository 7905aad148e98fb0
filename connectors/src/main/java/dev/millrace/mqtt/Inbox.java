package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.Target;
import dev.millrace.records.MillraceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The messages that one connection has received, and that the connector has yet to take. */
final class Inbox {
    private static final long MOST_BYTES = 8L * Target.REQUEST_BYTES;
    private static final int BYTES_EACH = 200;

    /** Until it is acknowledged, the broker sends it again on each new connection, unless its QoS is 0. */
    record Message(String topic, byte[] payload, int packetId) {
        boolean isKeptByBroker() {
            return packetId > 0;
        }

        int bytes() {
            return BYTES_EACH + topic.length() + payload.length;
        }
    }

    private final ArrayDeque<Message> waiting = new ArrayDeque<>();
    private final Consumer<Boolean> onRoom;
    private long bytes;
    private @Nullable MillraceException end;

    /** It says whether there is room for more, whenever that may have changed. */
    Inbox(Consumer<Boolean> onRoom) {
        this.onRoom = onRoom;
    }

    synchronized void add(Message message) {
        if (end != null) {
            return;
        }
        waiting.add(message);
        bytes += message.bytes();
        if (bytes > MOST_BYTES) {
            onRoom.accept(false);
        }
        notifyAll();
    }

    /** What the broker will send again is let go, so that it does not count twice. */
    synchronized void end(MillraceException cause) {
        end = Objects.requireNonNullElse(end, cause);
        onRoom.accept(true);
        notifyAll();
    }

    /** Enough for one request, or none after the wait. Throws why the connection ended, once all that nobody else has is taken. */
    synchronized List<Message> take(long waitMs) {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
        try {
            while (waiting.isEmpty() && end == null && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException e) {
            throw Attempts.interrupted();
        }
        List<Message> taken = new ArrayList<>();
        for (long least = bytes - Target.REQUEST_BYTES; bytes > least && !waiting.isEmpty(); ) {
            Message next = waiting.remove();
            bytes -= next.bytes();
            if (end == null || !next.isKeptByBroker()) {
                taken.add(next);
            } else {
                least -= next.bytes();
            }
        }
        if (end != null && taken.isEmpty()) {
            throw end;
        }
        if (end == null) {
            onRoom.accept(bytes <= MOST_BYTES);
        }
        return taken;
    }
}
