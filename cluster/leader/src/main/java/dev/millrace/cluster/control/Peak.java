package dev.millrace.cluster.control;

import java.util.ArrayDeque;
import java.util.Deque;

/** The highest of the figures that are still remembered. */
final class Peak {
    private record Figure(long value, long until) {}

    private final long memoryMs;

    /** Each is lower than the one before it, and is remembered for longer. */
    private final Deque<Figure> figures = new ArrayDeque<>();

    Peak(long memoryMs) {
        this.memoryMs = memoryMs;
    }

    void add(long value, long time) {
        while (!figures.isEmpty() && figures.getLast().value <= value) {
            figures.removeLast();
        }
        figures.add(new Figure(value, time + memoryMs));
    }

    /** 0 if there are none. */
    long at(long time) {
        while (!figures.isEmpty() && figures.element().until < time) {
            figures.remove();
        }
        return figures.isEmpty() ? 0 : figures.element().value;
    }
}
