package dev.millrace.sql.planner;

import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser.IntervalContext;
import dev.millrace.sql.syntax.Tokens;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** Lengths of time, as exact milliseconds. */
final class Durations {
    private static final Pattern AMOUNT_AND_UNIT =
            Pattern.compile(" *+([-+]?(?:\\d{1,30}(?:\\.\\d{0,30})?|\\.\\d{1,30})) *+(\\p{Alpha}++) *+");

    private static final Pattern ONE_MONTH = Pattern.compile(" *+1 *+months?+ *+", Pattern.CASE_INSENSITIVE);

    private Durations() {}

    /** {@code INTERVAL '5' MINUTE}, {@code INTERVAL 5 MINUTE} or {@code INTERVAL '5 minutes'}. */
    static long millis(IntervalContext interval) {
        return millis(textOf(interval), interval.amount);
    }

    static boolean isOneMonth(IntervalContext interval) {
        return ONE_MONTH.matcher(textOf(interval)).matches();
    }

    private static String textOf(IntervalContext interval) {
        Token token = interval.amount;
        String amount = token.getType() == SqlLexer.STRING ? Tokens.unquote(token) : token.getText();
        return interval.UNIT() == null ? amount : amount + " " + interval.UNIT().getText();
    }

    static long millis(String text, Token place) {
        Matcher parts = AMOUNT_AND_UNIT.matcher(text);
        if (!parts.matches()) {
            throw SqlErrors.bad(
                    place,
                    SqlErrors.quote(text) + " is not a length of time, which is a number and a unit such as SECOND");
        }
        BigDecimal millis = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unitMs(parts.group(2), place)));
        try {
            return millis.longValueExact();
        } catch (ArithmeticException inexact) {
            throw SqlErrors.bad(place, SqlErrors.quote(text) + " is not a whole number of milliseconds within 64 bits");
        }
    }

    private static long unitMs(String unit, Token place) {
        return switch (unit.toLowerCase(Locale.ROOT)) {
            case "millisecond", "milliseconds", "ms" -> 1;
            case "second", "seconds", "sec", "secs", "s" -> 1_000;
            case "minute", "minutes", "min", "mins", "m" -> 60_000;
            case "hour", "hours", "h" -> 3_600_000;
            case "day", "days", "d" -> 86_400_000;
            case "week", "weeks" -> 604_800_000;
            case "month", "months" ->
                throw SqlErrors.bad(
                        place, "months differ in length, so only the size of a TUMBLE or a CUMULATE can be 1 MONTH");
            default ->
                throw SqlErrors.bad(
                        place,
                        "unknown unit " + SqlErrors.quote(unit)
                                + "; use MILLISECOND, SECOND, MINUTE, HOUR, DAY or WEEK");
        };
    }
}
