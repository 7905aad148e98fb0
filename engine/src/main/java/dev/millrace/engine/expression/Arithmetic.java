package dev.millrace.engine.expression;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Operator;
import java.math.BigDecimal;
import java.math.BigInteger;

/** The numeric operators. Each has its own loop, and detects overflow without an exception. */
final class Arithmetic {
    private final Faults faults;

    Arithmetic(Faults faults) {
        this.faults = faults;
    }

    /** An operator of one operand ignores {@code right}. */
    void apply(Operator operator, ColumnVector left, ColumnVector right, int[] rows, int count, ColumnVector result) {
        if (result.type == ColumnType.DOUBLE) {
            switch (operator) {
                case ADD -> addDoubles(left.doubles, 1, right.doubles, rows, count, result);
                case SUBTRACT -> addDoubles(left.doubles, -1, right.doubles, rows, count, result);
                case MULTIPLY -> multiplyDoubles(left.doubles, right.doubles, rows, count, result);
                case DIVIDE -> divideDoubles(left.doubles, right.doubles, rows, count, result);
                default -> applyToDoubles(operator, left.doubles, right, rows, count, result);
            }
        } else {
            switch (operator) {
                case ADD -> addLongs(left.longs, right.longs, rows, count, result);
                case SUBTRACT -> subtractLongs(left.longs, right.longs, rows, count, result);
                case MULTIPLY -> multiplyLongs(left.longs, right.longs, rows, count, result);
                case DIVIDE, REMAINDER ->
                    divideLongs(left.longs, right.longs, operator == Operator.REMAINDER, rows, count, result);
                case NEGATE, ABS -> negateLongs(left.longs, operator == Operator.ABS, rows, count, result);
                case ROUND -> roundLongs(left.longs, right.longs, rows, count, result);
                default -> throw new IllegalArgumentException(operator + " of integers");
            }
        }
    }

    private void addDoubles(double[] left, double sign, double[] right, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            faults.putDouble(left[row] + sign * right[row], result, row);
        }
    }

    private void multiplyDoubles(double[] left, double[] right, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            faults.putDouble(left[row] * right[row], result, row);
        }
    }

    private void divideDoubles(double[] left, double[] right, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            faults.putDouble(left[row] / right[row], result, row);
        }
    }

    private void applyToDoubles(
            Operator function, double[] values, ColumnVector right, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            double value = values[row];
            double mapped = switch (function) {
                case REMAINDER -> value % right.doubles[row];
                case NEGATE -> -value;
                case ABS -> Math.abs(value);
                case ROUND -> Rounding.round(value, right.longs[row]);
                case FLOOR -> Math.floor(value);
                case CEIL -> Math.ceil(value);
                case SQRT -> Math.sqrt(value);
                // Math.pow may differ in the last bit from one processor to another.
                case POWER -> right.doubles[row] == 2 ? value * value : StrictMath.pow(value, right.doubles[row]);
                default -> throw new IllegalArgumentException(function + " of doubles");
            };
            faults.putDouble(mapped, result, row);
        }
    }

    private void addLongs(long[] left, long[] right, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            long sum = left[row] + right[row];
            putLong(sum, ((left[row] ^ sum) & (right[row] ^ sum)) < 0, result, row);
        }
    }

    private void subtractLongs(long[] left, long[] right, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            long difference = left[row] - right[row];
            putLong(difference, ((left[row] ^ right[row]) & (left[row] ^ difference)) < 0, result, row);
        }
    }

    private void multiplyLongs(long[] left, long[] right, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            long product = left[row] * right[row];
            putLong(product, Math.multiplyHigh(left[row], right[row]) != product >> 63, result, row);
        }
    }

    private void divideLongs(long[] left, long[] right, boolean remainder, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (right[row] == 0) {
                faults.raise(result, row);
            } else if (remainder) {
                result.longs[row] = left[row] % right[row];
            } else {
                putLong(left[row] / right[row], left[row] == Long.MIN_VALUE && right[row] == -1, result, row);
            }
        }
    }

    private void negateLongs(long[] values, boolean onlyNegatives, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            putLong(onlyNegatives ? Math.abs(values[row]) : -values[row], values[row] == Long.MIN_VALUE, result, row);
        }
    }

    private void roundLongs(long[] values, long[] digits, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (digits[row] >= 0) {
                result.longs[row] = values[row];
            } else {
                BigInteger rounded = Rounding.round(BigDecimal.valueOf(values[row]), digits[row])
                        .toBigInteger();
                putLong(rounded.longValue(), rounded.bitLength() >= Long.SIZE, result, row);
            }
        }
    }

    private void putLong(long value, boolean overflowed, ColumnVector result, int row) {
        result.longs[row] = value;
        if (overflowed) {
            faults.raise(result, row);
        }
    }
}
