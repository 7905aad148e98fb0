package dev.millrace.engine.expression;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.millrace.records.ColumnVector;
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
            case LOG -> logarithm(x, arguments.real(1));
            case TRUNC -> truncate(x, arguments);
            case ATAN2 -> StrictMath.atan2(x, arguments.real(1));
            default -> function.valueAt(x);
        };
    }

    static void bits(
            Scalar function, long[] left, long[] right, int[] rows, int count, ColumnVector result, Faults faults) {
        boolean shifts = function == Scalar.SHIFT_LEFT || function == Scalar.SHIFT_RIGHT;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            result.longs[row] = switch (function) {
                case BIT_AND -> left[row] & right[row];
                case BIT_OR -> left[row] | right[row];
                case BIT_XOR -> left[row] ^ right[row];
                case SHIFT_LEFT -> left[row] << right[row];
                default -> left[row] >> right[row];
            };
            if (shifts && (right[row] < 0 || right[row] >= Long.SIZE)) {
                faults.raise(result, row);
            }
        }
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
