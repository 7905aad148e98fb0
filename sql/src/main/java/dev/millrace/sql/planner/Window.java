package dev.millrace.sql.planner;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.plan.ZoneHistory;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.IntervalContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.WindowContext;
import dev.millrace.sql.syntax.Tokens;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks a window function. */
final class Window {
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    private static final long SHORTEST_MONTH_MS = 28 * DAY_MS;

    private Window() {}

    static Cadence of(WindowContext window, StreamColumns columns) {
        List<IntervalContext> intervals = window.interval();
        String function = Tokens.keyword(window.function);
        if (function.equals("SESSION")) {
            return ofSessions(window, columns);
        }
        boolean cumulative = function.equals("CUMULATE");
        int lengths = cumulative || function.equals("HOP") ? 2 : 1;
        if (lengths == 1 && !function.equals("TUMBLE")) {
            throw SqlErrors.bad(
                    window.function,
                    "unknown window " + SqlErrors.quote(function) + "; use TUMBLE, HOP, CUMULATE or SESSION");
        }
        if (intervals.size() != lengths && intervals.size() != lengths + 1) {
            throw SqlErrors.bad(
                    window.function,
                    function
                            + (lengths == 2
                                    ? " takes two intervals: the slide, then the size"
                                    : " takes one interval: the size")
                            + "; an offset may follow");
        }
        Watermark watermark = watermarkOf(window, columns);
        boolean monthly = !function.equals("HOP") && Durations.isOneMonth(intervals.get(lengths - 1));
        long slideMs = monthly && !cumulative ? Limits.MAX_SIZE_MS : spanMs(intervals.get(0));
        long sizeMs = monthly ? Limits.MAX_SIZE_MS : spanMs(intervals.get(lengths - 1));
        if (slideMs < Limits.MIN_SLIDE_MS) {
            throw SqlErrors.at(
                    intervals.get(0).start,
                    ErrorCode.LIMIT_EXCEEDED,
                    "the slide is under the limit of " + Limits.MIN_SLIDE_MS + " ms");
        }
        if (sizeMs > slideMs * Limits.SLIDES_IN_SIZE) {
            throw SqlErrors.pastLimit(window.function, Limits.SLIDES_IN_SIZE, "slides in a window's size");
        }
        if (cumulative && (monthly ? DAY_MS : sizeMs) % slideMs != 0) {
            throw SqlErrors.bad(
                    intervals.get(0).start, "a CUMULATE's slide must divide " + (monthly ? "a day" : "its size"));
        }
        long offsetMs = intervals.size() == lengths
                ? 0
                : monthly
                        ? monthOffsetMs(intervals.get(lengths))
                        : offsetMs(intervals.get(lengths), cumulative ? sizeMs : slideMs);
        ZoneHistory zone = window.zone == null ? null : zoneOf(window.zone, slideMs, sizeMs, cumulative);
        return new Cadence(slideMs, sizeMs, new Timing(watermark, offsetMs, zone).shaped(cumulative, monthly));
    }

    /** Null unless it is a SESSION. */
    static @Nullable Long sessionGapMs(@Nullable WindowContext window) {
        return window != null && Tokens.keyword(window.function).equals("SESSION") ? spanMs(window.interval(0)) : null;
    }

    /** The windows in which sessions are given as they end. */
    private static Cadence ofSessions(WindowContext window, StreamColumns columns) {
        if (window.interval().size() > 1 || window.zone != null) {
            throw SqlErrors.bad(window.function, "SESSION takes one interval: the gap that ends a session");
        }
        return Sequences.steps(watermarkOf(window, columns), "SESSION", window.time.start);
    }

    private static long monthOffsetMs(IntervalContext interval) {
        long millis = Durations.millis(interval);
        if (millis < 0 || millis >= SHORTEST_MONTH_MS) {
            throw SqlErrors.bad(interval.start, "a month's offset must be from zero to under 28 days");
        }
        return millis;
    }

    private static @Nullable Watermark watermarkOf(WindowContext window, StreamColumns columns) {
        return watermarkOf(
                "a window", window.time, () -> Tokens.name(window.relation().name()), columns);
    }

    /** Null for {@code accepted_at}. */
    static @Nullable Watermark watermarkOf(
            String what, NameContext written, Supplier<Name> stream, StreamColumns columns) {
        Name time = Tokens.name(written);
        Watermark watermark = columns.watermark();
        if (columns.results() != null) {
            checkTimeOf(what, columns.results(), time, written.start);
            return watermark;
        }
        Expr column = columns.resolve(time);
        if (column != null && column.equals(columns.find(Name.unquoted(StreamColumns.ACCEPTED_AT)))) {
            return null;
        }
        if (watermark == null) {
            throw SqlErrors.bad(
                    written.start,
                    what + "'s time column must be accepted_at, or have a WATERMARK in CREATE STREAM; "
                            + SqlErrors.quote(stream.get().written()) + " has none");
        }
        Name measured = columns.declared().get(watermark.column()).name();
        // A subquery's rows end where they were measured, even if it does not select their stamps.
        boolean isEnd = columns.subquery() != null && time.key().equals("window_end");
        if (!isEnd && (column == null || !column.equals(columns.find(measured)))) {
            throw SqlErrors.bad(
                    written.start,
                    what + "'s time column must be accepted_at or " + SqlErrors.quote(measured.written())
                            + ", which has the stream's WATERMARK"
                            + (columns.subquery() == null ? "" : ", and the subquery must select it as it is"));
        }
        return watermark;
    }

    private static void checkTimeOf(String what, StreamColumns.OfResults results, Name time, Token place) {
        Expr column = results.columns().find(time, place);
        if (results.columns().isArrival(column, place)) {
            return;
        } else if (results.ownTime().goesByArrival()) {
            throw goesByArrival(what, results.ownTime(), place);
        } else if (!ResultColumns.WINDOW_END.equals(column)) {
            throw SqlErrors.bad(place, what + " over results goes by their window_end");
        }
    }

    static MillraceException goesByArrival(String what, OwnTime ownTime, Token place) {
        String remedy = ownTime == OwnTime.OF_CHANGES
                ? "put the alarm that gives them on windows of that time, as in ON TUMBLE(stream, ts, INTERVAL '1' SECOND)"
                : "read the stream itself, or one subquery that only filters it, and name the column that has its WATERMARK";
        return SqlErrors.bad(
                place,
                what + " over these results can go only by arrival time, and not by when their rows were measured; "
                        + remedy + "; or write accepted_at here to go by arrival");
    }

    /** A whole slide would move nothing, so it is more likely a HOP's size in a TUMBLE. */
    private static long offsetMs(IntervalContext interval, long slideMs) {
        long millis = Durations.millis(interval);
        if (millis <= -slideMs || millis >= slideMs) {
            throw SqlErrors.bad(interval.start, "an offset must be shorter than a TUMBLE's size, or a HOP's slide");
        }
        return Math.floorMod(millis, slideMs);
    }

    private static ZoneHistory zoneOf(Token name, long slideMs, long sizeMs, boolean cumulative) {
        boolean wholeDays = slideMs % DAY_MS == 0 && sizeMs % DAY_MS == 0;
        boolean fitsDays = DAY_MS % slideMs == 0
                && (sizeMs == slideMs || (cumulative && (DAY_MS % sizeMs == 0 || sizeMs % DAY_MS == 0)));
        if (!wholeDays && !fitsDays) {
            throw SqlErrors.bad(
                    name,
                    "a window in a time zone must be whole days, or a TUMBLE or CUMULATE whose lengths divide a day; for any other, give the zone's offset");
        }
        try {
            return ZoneHistory.of(ZoneId.of(Tokens.unquote(name)));
        } catch (DateTimeException unknown) {
            throw SqlErrors.bad(
                    name,
                    "unknown time zone " + SqlErrors.quote(Tokens.unquote(name)) + "; write it like 'Europe/Paris'");
        }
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
