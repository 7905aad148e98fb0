package dev.millrace.engine.time;

/** Stretches of time that put the results which overlap them in doubt. */
public interface Stretches {
    /** Whether one shares an instant with {@code [start, end)}. */
    boolean overlap(long start, long end);
}
