package dev.millrace.judge;

/** From an instant, and up to but without another. */
public record Span(long from, long to) {
    boolean covers(long time) {
        return from <= time && time < to;
    }

    boolean overlaps(Span other) {
        return from < other.to && other.from < to;
    }

    long length() {
        return to - from;
    }
}
