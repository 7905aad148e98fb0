package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.Target;
import dev.millrace.records.MillraceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The messages that one connection has received, and that the connector has yet to take. */
final class Inbox {
    static final int BATCH_BYTES = Target.REQUEST_BYTES;
    static final long MOST_BYTES = 8L * BATCH_BYTES;

    private final ArrayDeque<Message> waiting = new ArrayDeque<>();
    private final Drains drains = new Drains();
    private final Consumer<Boolean> onRoom;
    private long bytes;
    private long pings;
    private long answers;
    private long takenAnswers;

    /** When a take last had a message that the broker keeps, or was quiet. */
    private long pauseBeganAtNanos = System.nanoTime();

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
        drains.onMessage(message.isKeptByBroker());
        bytes += message.bytes();
        if (bytes > MOST_BYTES) {
            onRoom.accept(false);
        }
        notifyAll();
    }

    /** For a ping that follows so many acknowledgments. Returns its number, from 1. */
    synchronized long onPing(int acknowledges) {
        drains.onPing(System.nanoTime(), acknowledges, false);
        return ++pings;
    }

    /** Returns whether to send a ping that only shows how far the broker's messages have come. It has no number, and ends no wait. */
    synchronized boolean takesProbe() {
        boolean isNeeded = end == null && !drains.awaitsAnswer();
        if (isNeeded) {
            drains.onPing(System.nanoTime(), 0, true);
        }
        return isNeeded;
    }

    synchronized void onAnswer() {
        if (!drains.onAnswer()) {
            answers++;
            notifyAll();
        }
    }

    /** See {@link Drains#takenThroughNanos}. */
    synchronized OptionalLong takenThroughNanos() {
        return drains.takenThroughNanos();
    }

    /** See {@link Feed#awaitAnswer}. It is false too if the connection has ended. */
    synchronized boolean awaitAnswer(long ping) {
        try {
            while (answers < ping && bytes <= MOST_BYTES && end == null) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Attempts.interrupted();
        }
        return answers >= ping;
    }

    /** What the broker will send again is let go, since it could not be acknowledged. */
    synchronized void end(MillraceException cause) {
        end = Objects.requireNonNullElse(end, cause);
        onRoom.accept(true);
        notifyAll();
    }

    /** See {@link Feed#take}. It throws only once all that nobody else has is taken. */
    synchronized Feed.Taken take(long waitMs) {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
        try {
            while (waiting.isEmpty() && answers == takenAnswers && end == null && deadline - System.nanoTime() > 0) {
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
            drains.onTaken(waiting.size());
        }
        takenAnswers = answers;
        return new Feed.Taken(taken, pings, answers, waiting.isEmpty(), isQuiet(taken, waitMs));
    }

    private boolean isQuiet(List<Message> taken, long waitMs) {
        long nowNanos = System.nanoTime();
        boolean hasKept = taken.stream().anyMatch(Message::isKeptByBroker);
        boolean isQuiet = !hasKept
                && waiting.isEmpty()
                && end == null
                && answers >= pings
                && (taken.isEmpty() || nowNanos - pauseBeganAtNanos >= TimeUnit.MILLISECONDS.toNanos(waitMs));
        if (hasKept || isQuiet) {
            pauseBeganAtNanos = nowNanos;
        }
        return isQuiet;
    }
}
