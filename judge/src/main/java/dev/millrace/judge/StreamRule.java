package dev.millrace.judge;

/** A stream, and when its rows are late. */
public record StreamRule(String name, Watermark watermark, long delayMs) {
    /** What it follows. */
    public enum Watermark {
        NONE,
        CLOCK,
        DATA
    }
}
