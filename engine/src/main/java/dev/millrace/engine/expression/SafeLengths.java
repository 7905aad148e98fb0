package dev.millrace.engine.expression;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.RegexOutline;
import dev.millrace.sql.plan.Scalar;
import java.util.List;
import java.util.function.IntPredicate;

/** Most operations on text can fault only by making too long a text, or taking too many steps. On short texts they never do. */
public final class SafeLengths {
    /** It may fault however short its texts are. */
    public static final int NONE = 0;

    /** It never faults. */
    public static final int ANY = Integer.MAX_VALUE;

    /** There are few, since each that is used costs a pass over the rows. */
    private static final int[] LENGTHS = {32_768, 8192, 2048, 512, 128};

    private SafeLengths() {}

    /** The call's own operation cannot fault while each text that it is given, other than a literal, has at most so many characters. */
    public static int of(Expr.Call call) {
        Scalar function = Scalar.calledBy(call);
        if (function == null) {
            return call.operator() == Operator.CONCAT
                    ? longestThatIs(most -> totalLength(call.operands(), most) <= Limits.CONCATENATED_CHARS)
                    : NONE;
        }
        List<Expr> given = Scalar.argumentsOf(call);
        return switch (function) {
            case SUBSTR -> isWithin(given.get(2), 0, Long.MAX_VALUE) ? ANY : NONE;
            case LPAD, RPAD -> isWithin(given.get(1), 0, Limits.CONCATENATED_CHARS / 4) ? ANY : NONE;
            case SHIFT_LEFT, SHIFT_RIGHT -> isWithin(given.get(1), 0, Long.SIZE - 1) ? ANY : NONE;
            case STRPOS, BTRIM, LTRIM, RTRIM -> ofSearch(given, 0);
            case SPLIT_PART ->
                given.get(2) instanceof Expr.LongLiteral number && number.value() != 0 ? ofSearch(given, 0) : NONE;
            case TRANSLATE -> ofSearch(given, 2);
            case REPLACE ->
                given.get(2) instanceof Expr.TextLiteral text
                        ? ofSearch(given, text.value().length())
                        : NONE;
            case REGEXP_LIKE, REGEXP_COUNT, REGEXP_SUBSTR, REGEXP_REPLACE -> ofRegex(function, given);
            default -> NONE;
        };
    }

    /** Whether it is a text that is no literal, and that may be longer than any of the lengths which {@link #of} gives. */
    public static boolean mayBeLong(Expr value) {
        return value.type() == ColumnType.VARCHAR
                && !Literals.isLiteral(value)
                && !(value instanceof Expr.Call call
                        && call.operator() == Operator.CAST
                        && call.operands().get(0).type() != ColumnType.VARCHAR);
    }

    /** It seeks its second argument in its first, and each character of that may become so many. */
    private static int ofSearch(List<Expr> given, int growth) {
        return longestThatIs(most -> lengthOf(given.get(0), most) * lengthOf(given.get(1), most) <= Arguments.MOST_STEPS
                && lengthOf(given.get(0), most) * growth <= Limits.CONCATENATED_CHARS);
    }

    private static int ofRegex(Scalar function, List<Expr> given) {
        boolean hasSoundNumbers = given.stream()
                .filter(argument -> argument.type() != ColumnType.VARCHAR)
                .allMatch(number -> isWithin(number, 0, Short.MAX_VALUE));
        if (!hasSoundNumbers
                || !(given.get(1) instanceof Expr.TextLiteral pattern && given.get(2) instanceof Expr.TextLiteral flags)
                || given.stream().limit(5).anyMatch(argument -> isWithin(argument, 0, 0))) {
            return NONE;
        }
        RegexOutline outline = RegexOutline.of(pattern.value(), flags.value());
        return longestThatIs(most -> {
            long chars = lengthOf(given.get(0), most);
            long searches = switch (function) {
                case REGEXP_LIKE -> 1;
                // Groups take a search of their own.
                case REGEXP_SUBSTR -> 1 + ((Expr.LongLiteral) given.get(4)).value();
                case REGEXP_COUNT -> chars + 2;
                default -> flags.value().contains("g") ? 2 * (chars + 2) : 2;
            };
            long added = function == Scalar.REGEXP_REPLACE ? lengthOf(given.get(3), most) * (searches + chars) : 0;
            return outline.mostSteps(chars, searches) + added <= Arguments.MOST_STEPS
                    && chars + added <= Limits.CONCATENATED_CHARS;
        });
    }

    private static int longestThatIs(IntPredicate safe) {
        for (int length : LENGTHS) {
            if (safe.test(length)) {
                return length;
            }
        }
        return NONE;
    }

    private static long totalLength(List<Expr> texts, int most) {
        return texts.stream().mapToLong(text -> lengthOf(text, most)).sum();
    }

    private static long lengthOf(Expr text, int most) {
        return text instanceof Expr.TextLiteral literal ? literal.value().length() : most;
    }

    private static boolean isWithin(Expr number, long least, long most) {
        return number instanceof Expr.LongLiteral literal && literal.value() >= least && literal.value() <= most;
    }
}
