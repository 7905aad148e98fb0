package dev.millrace.sql.planner;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.IntervalContext;
import dev.millrace.sql.syntax.SqlParser.WindowContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A checked TUMBLE or HOP. */
record Window(long slideMs, long sizeMs) {
    static Window of(WindowContext window) {
        List<IntervalContext> intervals = window.interval();
        String function = Tokens.keyword(window.function);
        boolean hop = function.equals("HOP");
        if (!hop && !function.equals("TUMBLE")) {
            throw SqlErrors.bad(window.function, "unknown window " + SqlErrors.quote(function) + "; use TUMBLE or HOP");
        }
        if (intervals.size() != (hop ? 2 : 1)) {
            throw SqlErrors.bad(
                    window.function,
                    hop ? "HOP takes two intervals: the slide, then the size" : "TUMBLE takes one interval: the size");
        }
        if (!Tokens.name(window.time).key().equals(StreamColumns.ACCEPTED_AT)) {
            throw SqlErrors.bad(window.time.start, "a window's time column must be accepted_at");
        }
        long slideMs = spanMs(intervals.get(0));
        long sizeMs = hop ? spanMs(intervals.get(1)) : slideMs;
        if (slideMs < Limits.MIN_SLIDE_MS) {
            throw SqlErrors.at(
                    intervals.get(0).start,
                    ErrorCode.LIMIT_EXCEEDED,
                    "the slide is under the limit of " + Limits.MIN_SLIDE_MS + " ms");
        }
        if (sizeMs > slideMs * Limits.SLIDES_IN_SIZE) {
            throw SqlErrors.pastLimit(window.function, Limits.SLIDES_IN_SIZE, "slides in a window's size");
        }
        return new Window(slideMs, sizeMs);
    }

    private static long spanMs(IntervalContext interval) {
        long millis = Durations.millis(interval);
        if (millis <= 0) {
            throw SqlErrors.bad(interval.start, "a window's slide and size must be above zero");
        }
        if (millis > Limits.MAX_SIZE_MS) {
            throw SqlErrors.pastLimit(
                    interval.start,
                    TimeUnit.MILLISECONDS.toDays(Limits.MAX_SIZE_MS),
                    "days in a window's slide or size");
        }
        return millis;
    }
}
