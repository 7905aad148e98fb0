package dev.millrace.mqtt;

import java.util.ArrayDeque;
import java.util.OptionalLong;

/**
 * Finds the moments at which the broker had no message waiting for one connection.
 *
 * <p>A broker sends what it has before it answers a ping, unless too many messages are unacknowledged. It does not say how many that is. But if
 * fewer were unacknowledged at an answer than at an earlier one, it had room, and so had nothing more.
 */
final class Drains {
    private record Ping(long sentAtNanos, long acknowledged, boolean isProbe) {}

    /** @param received how many messages had come by the answer */
    private record Drain(long atNanos, long received) {}

    private final ArrayDeque<Ping> unanswered = new ArrayDeque<>();
    private final ArrayDeque<Drain> untaken = new ArrayDeque<>();
    private long received;
    private long kept;
    private long acknowledged;
    private long mostUnacknowledged;
    private OptionalLong takenThroughNanos = OptionalLong.empty();

    void onMessage(boolean isKeptByBroker) {
        received++;
        kept += isKeptByBroker ? 1 : 0;
    }

    /** @param acknowledges how many acknowledgments go just before it */
    void onPing(long nowNanos, int acknowledges, boolean isProbe) {
        acknowledged += acknowledges;
        unanswered.add(new Ping(nowNanos, acknowledged, isProbe));
    }

    boolean awaitsAnswer() {
        return !unanswered.isEmpty();
    }

    /** Returns whether the ping was sent only for this class. */
    boolean onAnswer() {
        Ping ping = unanswered.poll();
        if (ping == null) {
            return false;
        }
        long unacknowledged = kept - ping.acknowledged;
        if (unacknowledged < Math.min(Math.max(1, mostUnacknowledged), Link.RECEIVE_MAXIMUM / 2)) {
            if (!untaken.isEmpty() && untaken.getLast().received == received) {
                untaken.removeLast();
            }
            untaken.add(new Drain(ping.sentAtNanos, received));
        }
        mostUnacknowledged = Math.max(mostUnacknowledged, unacknowledged);
        return ping.isProbe;
    }

    /** For each take, with how many messages it left waiting. */
    void onTaken(int left) {
        while (!untaken.isEmpty() && untaken.element().received <= received - left) {
            takenThroughNanos = OptionalLong.of(untaken.remove().atNanos);
        }
    }

    /** Every message that the broker had by then has been taken. */
    OptionalLong takenThroughNanos() {
        return takenThroughNanos;
    }
}
