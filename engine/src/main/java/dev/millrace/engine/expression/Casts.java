package dev.millrace.engine.expression;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import java.time.Instant;

/** CAST. A value that has no counterpart in the new type is a fault. */
final class Casts {
    private static final double TWO_TO_THE_63 = 0x1p63;

    private final Faults faults;

    Casts(Faults faults) {
        this.faults = faults;
    }

    void apply(ColumnVector source, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (result.type == ColumnType.VARCHAR) {
                result.texts[row] = format(source, row);
            } else if (source.type == ColumnType.VARCHAR) {
                putParsed(source.texts[row], result, row);
            } else if (source.type == ColumnType.DOUBLE) {
                putDouble(source.doubles[row], result, row);
            } else {
                putLong(source.longs[row], result, row);
            }
        }
    }

    private static String format(ColumnVector source, int row) {
        return switch (source.type) {
            case BIGINT, INT -> Long.toString(source.longs[row]);
            // The shortest text that reads back the same. Double.toString gives that only from Java 19 on.
            case DOUBLE -> NumberOutput.toString(source.doubles[row], true);
            case BOOLEAN -> Boolean.toString(source.longs[row] != 0);
            case VARCHAR -> source.texts[row];
            case TIMESTAMP -> Instant.ofEpochMilli(source.longs[row]).toString();
        };
    }

    private void putParsed(String text, ColumnVector result, int row) {
        Expr literal = Literals.parse(text, result.type);
        if (literal instanceof Expr.LongLiteral constant) {
            result.longs[row] = constant.value();
        } else if (literal instanceof Expr.DoubleLiteral constant) {
            result.doubles[row] = constant.value();
        } else {
            faults.raise(result, row);
        }
    }

    private void putDouble(double value, ColumnVector result, int row) {
        if (result.type == ColumnType.BOOLEAN) {
            result.longs[row] = value != 0 ? 1 : 0;
        } else if (value >= -TWO_TO_THE_63 && value < TWO_TO_THE_63) {
            putLong((long) value, result, row);
        } else {
            faults.raise(result, row);
        }
    }

    private void putLong(long value, ColumnVector result, int row) {
        if (result.type == ColumnType.DOUBLE) {
            result.doubles[row] = (double) value;
        } else if (result.type == ColumnType.BOOLEAN) {
            result.longs[row] = value != 0 ? 1 : 0;
        } else if (result.type == ColumnType.INT && value != (int) value) {
            faults.raise(result, row);
        } else {
            result.longs[row] = value;
        }
    }
}
