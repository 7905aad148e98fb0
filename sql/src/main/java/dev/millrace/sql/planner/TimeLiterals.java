package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.EpochMillis;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.Timestamps;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlErrors;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Reads the times that a statement or its parameters spell. They are ingest's, but where PostgreSQL reads a date. */
public final class TimeLiterals {
    private static final Pattern COMPACT_DATE = Pattern.compile("(\\d{4})(\\d\\d)(\\d\\d)");
    private static final Pattern SHORTER_DATE = Pattern.compile("\\d{6,7}");
    private static final Pattern DATE_AND_OFFSET =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d) *+(Z|[-+]\\d\\d(?::\\d\\d)?)");
    private static final Pattern DATE_FIRST = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[ T+-].*");

    private static final Pattern PAST_MILLISECOND =
            Pattern.compile("(?:[:.]\\d\\d|\\d{6})[.,]\\d{3}(?=0*[1-9])(\\d{1,3})");

    private TimeLiterals() {}

    /** Null if the text is no time. */
    public static @Nullable Expr parse(String text) {
        String bare = text.strip();
        String spelt = asForIngest(bare);
        boolean isRefused =
                SHORTER_DATE.matcher(bare).matches() || wrongUnitOf(Literals.parse(spelt, ColumnType.BIGINT)) != null;
        return isRefused ? null : Literals.parse(spelt, ColumnType.TIMESTAMP);
    }

    /** For a parameter, whose place decides what its text means. Null if the text is no time. */
    public static @Nullable Expr unread(String text) {
        return parse(text) == null
                ? null
                : new Expr.Call(Operator.CAST, List.of(new Expr.TextLiteral(text)), ColumnType.TIMESTAMP);
    }

    static @Nullable String textOfUnread(Expr parameter) {
        return parameter instanceof Expr.Call cast
                ? ((Expr.TextLiteral) cast.operands().get(0)).value()
                : null;
    }

    /** Whether the text is a time with an offset other than 0. */
    static boolean hasOffset(String text) {
        return parse(text) != null && offsetMsOf(text) != 0;
    }

    /** Whether a time is an instant by itself, in any session. */
    static boolean namesOffset(String time) {
        return Timestamps.offsetOf(asForIngest(time.strip())) != null;
    }

    /** It is at least 1 if there is any such part, however small. */
    static int microsPastMillisecond(String time) {
        Matcher digits = PAST_MILLISECOND.matcher(time);
        return digits.find() ? Math.max(1, Integer.parseInt(digits.group(1) + "00", 0, 3, 10)) : 0;
    }

    /** What its clock shows, whatever offset follows. */
    static Expr local(String text, Token place) {
        long instant = ((Expr.LongLiteral) time(text, place)).value();
        return new Expr.LongLiteral(instant + offsetMsOf(text), ColumnType.TIMESTAMP);
    }

    private static long offsetMsOf(String time) {
        ZoneOffset offset = Timestamps.offsetOf(asForIngest(time.strip()));
        return offset == null ? 0 : 1000L * offset.getTotalSeconds();
    }

    private static String asForIngest(String bare) {
        Matcher compact = COMPACT_DATE.matcher(bare);
        Matcher withOffset = DATE_AND_OFFSET.matcher(bare);
        return compact.matches()
                ? compact.replaceFirst("$1-$2-$3")
                : withOffset.matches() ? withOffset.replaceFirst("$1T00:00:00$2") : bare;
    }

    /** The midnight of the day that is written, whatever time and offset follow it. Null if the text is no time. */
    public static @Nullable Expr parseDate(String text) {
        Expr time = parse(text);
        Matcher dated = DATE_FIRST.matcher(text.strip());
        return time == null ? null : dated.matches() ? parse(dated.group(1)) : Calendar.startOfDay(time);
    }

    static Expr time(String text, Token place) {
        checkUnit(Literals.parse(text, ColumnType.BIGINT), place);
        return Types.held(parse(text), text, ColumnType.TIMESTAMP, place);
    }

    static Expr date(String text, Token place) {
        return Types.held(parseDate(text), text, ColumnType.TIMESTAMP, place);
    }

    /** Refuses a number that is plainly a time in another unit, as ingest does. */
    static void checkUnit(@Nullable Expr number, Token place) {
        String mistake = wrongUnitOf(number);
        if (mistake != null) {
            throw SqlErrors.bad(place, mistake);
        }
    }

    private static @Nullable String wrongUnitOf(@Nullable Expr number) {
        try {
            if (number instanceof Expr.LongLiteral count) {
                EpochMillis.checkedInText(count.value());
            }
            return null;
        } catch (MillraceException wrongUnit) {
            return wrongUnit.getMessage();
        }
    }
}
