package dev.millrace.engine.expression;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import org.jspecify.annotations.Nullable;

/** Loops that move values and narrow selections. A selection that is written may be the one that is read. */
final class Vectors {
    private Vectors() {}

    static void fill(Expr literal, int[] rows, int count, ColumnVector result) {
        if (literal instanceof Expr.LongLiteral constant) {
            fillLongs(constant.value(), rows, count, result);
        } else if (literal instanceof Expr.DoubleLiteral constant) {
            for (int i = 0; i < count; i++) {
                result.doubles[rows[i]] = constant.value();
            }
        } else if (literal instanceof Expr.TextLiteral constant) {
            for (int i = 0; i < count; i++) {
                result.texts[rows[i]] = constant.value();
            }
        } else {
            result.setNulls(rows, count);
        }
    }

    static void fillLongs(long value, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            result.longs[rows[i]] = value;
        }
    }

    /** Copies to rows that are not NULL in the result yet. */
    static void copy(ColumnVector source, int[] rows, int count, ColumnVector result) {
        if (source.mayHaveNulls) {
            addNulls(source.nulls, rows, count, result.allowNulls());
        }
        if (result.type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                result.doubles[rows[i]] = source.doubles[rows[i]];
            }
        } else if (result.type == ColumnType.VARCHAR) {
            for (int i = 0; i < count; i++) {
                result.texts[rows[i]] = source.texts[rows[i]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                result.longs[rows[i]] = source.longs[rows[i]];
            }
        }
    }

    private static void addNulls(boolean[] nulls, int[] rows, int count, boolean[] into) {
        for (int i = 0; i < count; i++) {
            into[rows[i]] |= nulls[rows[i]];
        }
    }

    static void invert(ColumnVector source, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            result.longs[rows[i]] = source.longs[rows[i]] ^ 1;
        }
    }

    static void flagNulls(ColumnVector source, int[] rows, int count, ColumnVector result) {
        for (int i = 0; i < count; i++) {
            result.longs[rows[i]] = source.isNull(rows[i]) ? 1 : 0;
        }
    }

    /** Selects the rows that have a value, and makes the others NULL in {@code unknown}. */
    static int selectKnown(ColumnVector source, int[] rows, int count, int[] known, @Nullable ColumnVector unknown) {
        if (!source.mayHaveNulls) {
            System.arraycopy(rows, 0, known, 0, count);
            return count;
        }
        if (unknown != null) {
            addNulls(source.nulls, rows, count, unknown.allowNulls());
        }
        int knownCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            known[knownCount] = row;
            knownCount += 1 - source.oneIfNull(row);
        }
        return knownCount;
    }

    static int selectTrue(ColumnVector condition, int[] rows, int count, int[] passed) {
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            passed[passedCount] = row;
            passedCount += condition.isNull(row) ? 0 : (int) condition.longs[row];
        }
        return passedCount;
    }

    /** Takes a subsequence out of a selection, and returns how many rows are left. */
    static int remove(int[] unwanted, int unwantedCount, int[] rows, int count) {
        int removed = 0;
        int at = 0;
        for (; removed < unwantedCount; at++) {
            int row = rows[at];
            int isUnwanted = ((row ^ unwanted[removed]) - 1) >>> 31;
            rows[at - removed] = row;
            removed += isUnwanted;
        }
        System.arraycopy(rows, at, rows, at - removed, count - at);
        return count - removed;
    }
}
