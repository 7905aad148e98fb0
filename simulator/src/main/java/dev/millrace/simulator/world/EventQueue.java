package dev.millrace.simulator.world;

import java.util.PriorityQueue;

/** Virtual time. Events run in the order of their times, and then in the order in which they were added. */
final class EventQueue {
    private record Event(long atNanos, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNanos != other.atNanos ? Long.compare(atNanos, other.atNanos) : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long added;
    private long fingerprint;

    long nowNanos() {
        return nowNanos;
    }

    long fingerprint() {
        return fingerprint;
    }

    void add(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), added++, action));
    }

    /** If no event is due by the limit, moves time there and returns false. */
    boolean runNext(long limitNanos) {
        Event next = events.peek();
        if (next == null || next.atNanos() > limitNanos) {
            nowNanos = limitNanos;
            return false;
        }
        events.remove();
        nowNanos = next.atNanos();
        fingerprint = 31 * fingerprint + nowNanos;
        next.action().run();
        return true;
    }
}
