package dev.millrace.engine.expression;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Scalar;

/** Applies a {@link Scalar} function to each selected row, and counts what that costs. */
final class ScalarCalls {
    private static final int STEPS_PER_CALL = 20;
    private static final int STEPS_FOR_BITS = 2;

    private final Faults faults;
    private final Effort effort;

    ScalarCalls(Faults faults, Effort effort) {
        this.faults = faults;
        this.effort = effort;
    }

    /** No argument is NULL in these rows. */
    void apply(Scalar function, ColumnVector[] values, int[] rows, int count, ColumnVector result) {
        if (function.family == Scalar.Family.NUMBER && result.type == ColumnType.BIGINT) {
            effort.add((long) STEPS_FOR_BITS * count);
            NumberFunctions.bits(function, values[0].longs, values[1].longs, rows, count, result, faults);
            return;
        }
        Arguments arguments = new Arguments(values);
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (effort.isSpentOfLate()) {
                result.setNull(row);
                continue;
            }
            arguments.moveTo(row);
            try {
                put(function, arguments, result, row);
            } catch (Arguments.NoValue none) {
                faults.raise(result, row);
            }
            effort.add(STEPS_PER_CALL + arguments.steps());
        }
    }

    /** Keeps in {@code best} the greater or lesser of it and the candidate. NULL gives way to any value. */
    static void keepExtreme(
            Scalar function, ColumnVector candidate, int[] rows, int count, ColumnVector best, int[] better) {
        int sign = function == Scalar.GREATEST ? 1 : -1;
        int betterCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (!candidate.isNull(row) && (best.nulls[row] || sign * order(candidate, best, row) > 0)) {
                best.nulls[row] = false;
                better[betterCount++] = row;
            }
        }
        Vectors.copy(candidate, better, betterCount, best);
    }

    private static int order(ColumnVector left, ColumnVector right, int row) {
        return switch (left.type) {
            case DOUBLE -> Double.compare(left.doubles[row], right.doubles[row]);
            case VARCHAR -> TextOrder.compare(left.texts[row], right.texts[row]);
            default -> Long.compare(left.longs[row], right.longs[row]);
        };
    }

    private void put(Scalar function, Arguments arguments, ColumnVector result, int row) {
        if (result.type == ColumnType.VARCHAR) {
            String text = switch (function.family) {
                case REGEX -> RegexFunctions.text(function, arguments);
                case CALENDAR -> CalendarFunctions.format(arguments);
                default -> TextFunctions.text(function, arguments);
            };
            if (text == null) {
                result.setNull(row);
            } else {
                result.texts[row] = text;
                effort.makeText(text.length());
            }
        } else if (result.type == ColumnType.DOUBLE) {
            double value = function == Scalar.DATE_PART
                    ? CalendarFunctions.part(arguments)
                    : NumberFunctions.real(function, arguments);
            faults.putDouble(value, result, row);
        } else {
            result.longs[row] = switch (function.family) {
                case REGEX -> RegexFunctions.count(function, arguments);
                case CALENDAR -> CalendarFunctions.time(function, arguments);
                default -> TextFunctions.integer(function, arguments);
            };
        }
    }
}
