package dev.millrace.engine.expression;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.millrace.sql.plan.Scalar;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Mathematics and bits. StrictMath gives the same bits on every processor and JDK, which Math does not. */
final class NumberFunctions {
    /** More digits than any double has on either side of the point. */
    private static final int MOST_DIGITS = 400;

    private static final int STEPS_PER_DECIMAL = 300;

    private NumberFunctions() {}

    /** It need not be finite. */
    static double real(Scalar function, Arguments arguments) {
        double x = arguments.real(0);
        return switch (function) {
            case LN -> StrictMath.log(x);
            case LOG10 -> StrictMath.log10(x);
            case LOG -> logarithm(x, arguments.real(1));
            case EXP -> StrictMath.exp(x);
            case CBRT -> StrictMath.cbrt(x);
            case SIGN -> Math.signum(x);
            case TRUNC -> truncate(x, arguments);
            case SIN -> StrictMath.sin(x);
            case COS -> StrictMath.cos(x);
            case TAN -> StrictMath.tan(x);
            case COT -> 1 / StrictMath.tan(x);
            case ASIN -> StrictMath.asin(x);
            case ACOS -> StrictMath.acos(x);
            case ATAN -> StrictMath.atan(x);
            case ATAN2 -> StrictMath.atan2(x, arguments.real(1));
            case SINH -> StrictMath.sinh(x);
            case COSH -> StrictMath.cosh(x);
            case TANH -> StrictMath.tanh(x);
            default -> throw new IllegalArgumentException(function + " gives no double");
        };
    }

    static long bits(Scalar function, Arguments arguments) {
        long left = arguments.integer(0);
        long right = arguments.integer(1);
        return switch (function) {
            case BIT_AND -> left & right;
            case BIT_OR -> left | right;
            case BIT_XOR -> left ^ right;
            default -> {
                Arguments.require(right >= 0 && right < Long.SIZE);
                yield function == Scalar.SHIFT_LEFT ? left << right : left >> right;
            }
        };
    }

    /** A whole power gives its exponent exactly, which the quotient may miss by a bit. */
    private static double logarithm(double base, double x) {
        double quotient = base > 0 ? StrictMath.log(x) / StrictMath.log(base) : Double.NaN;
        return StrictMath.pow(base, Math.rint(quotient)) == x ? Math.rint(quotient) : quotient;
    }

    /** Cuts the digits that the number is shown with, so that 0.29 stays 0.29 though its double is a little less. */
    private static double truncate(double x, Arguments arguments) {
        long digits = arguments.integer(1);
        if (digits == 0) {
            return x < 0 ? Math.ceil(x) : Math.floor(x);
        }
        arguments.spend(STEPS_PER_DECIMAL);
        BigDecimal shown = new BigDecimal(NumberOutput.toString(x, true));
        return digits >= shown.scale()
                ? x
                : Double.parseDouble(shown.setScale((int) Math.max(-MOST_DIGITS, digits), RoundingMode.DOWN)
                        .toString());
    }
}
