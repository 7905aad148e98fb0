package dev.millrace.engine.expression;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** Comparisons and IN, as loops that keep the rows where they hold. */
final class Predicates {
    private static final double TWO_TO_THE_63 = 0x1p63;
    private static final int FEW_ROWS = 32;

    private Predicates() {}

    static boolean decides(Operator operator) {
        return operator.isComparison() || operator == Operator.IN || operator == Operator.LIKE;
    }

    /** Whether {@link #selectByLiterals} applies, so that only the first operand needs a vector. */
    static boolean readsLiterals(Expr.Call call) {
        ColumnType type = call.operands().get(0).type();
        Expr second = call.operands().get(1);
        return call.operator() == Operator.IN
                || (second instanceof Expr.LongLiteral && type.heldAsLong())
                || (second instanceof Expr.DoubleLiteral && type == ColumnType.DOUBLE);
    }

    static int selectByLiterals(Expr.Call call, ColumnVector values, int[] rows, int count, int[] passed) {
        Operator operator = call.operator();
        if (operator == Operator.IN) {
            // Hashing the candidates pays once there are more rows than candidates.
            return values.type.heldAsLong() && count > Math.max(call.operands().size(), FEW_ROWS)
                    ? selectHashed(call.operands(), values.longs, rows, count, passed)
                    : selectListed(call.operands(), values, rows, count, passed);
        }
        // Every comparison is "inside" or "outside" a closed range, so one loop for each type serves all six.
        boolean openBelow = operator == Operator.LESS_OR_EQUAL || operator == Operator.GREATER;
        boolean openAbove = operator == Operator.GREATER_OR_EQUAL || operator == Operator.LESS;
        int outside = operator.holdsFor(0) ? 0 : 1;
        if (call.operands().get(1) instanceof Expr.LongLiteral bound) {
            long low = openBelow ? Long.MIN_VALUE : bound.value();
            long high = openAbove ? Long.MAX_VALUE : bound.value();
            return selectRange(values.longs, low, high, outside, rows, count, passed);
        }
        double bound = ((Expr.DoubleLiteral) call.operands().get(1)).value();
        double low = openBelow ? Double.NEGATIVE_INFINITY : bound;
        double high = openAbove ? Double.POSITIVE_INFINITY : bound;
        return selectRange(values.doubles, low, high, outside, rows, count, passed);
    }

    /** Narrows {@code rows} in place. */
    static int compare(Operator comparison, ColumnVector left, ColumnVector right, int[] rows, int count) {
        int ifLess = comparison.holdsFor(-1) ? 1 : 0;
        int ifEqual = comparison.holdsFor(0) ? 1 : 0;
        int ifGreater = comparison.holdsFor(1) ? 1 : 0;
        int passedCount = 0;
        if (left.type == ColumnType.DOUBLE && right.type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                int row = rows[i];
                double one = left.doubles[row];
                double other = right.doubles[row];
                rows[passedCount] = row;
                // The difference of finite doubles has the true one's sign, and a sign needs no branch.
                int less = (int) (Double.doubleToRawLongBits(one - other) >>> 63);
                int greater = (int) (Double.doubleToRawLongBits(other - one) >>> 63);
                passedCount += (less & ifLess) | (greater & ifGreater) | (~(less | greater) & ifEqual);
            }
            return passedCount;
        }
        if (left.type == ColumnType.VARCHAR && ifLess == ifGreater) {
            for (int i = 0; i < count; i++) {
                int row = rows[i];
                rows[passedCount] = row;
                passedCount += left.texts[row].equals(right.texts[row]) ? ifEqual : ifLess;
            }
            return passedCount;
        }
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int order = order(left, right, row);
            rows[passedCount] = row;
            passedCount += order < 0 ? ifLess : order > 0 ? ifGreater : ifEqual;
        }
        return passedCount;
    }

    /** They are not both doubles. */
    private static int order(ColumnVector left, ColumnVector right, int row) {
        if (left.type == ColumnType.VARCHAR) {
            return TextOrder.compare(left.texts[row], right.texts[row]);
        } else if (left.type == ColumnType.DOUBLE) {
            return -compareExactly(right.longs[row], left.doubles[row]);
        }
        return right.type == ColumnType.DOUBLE
                ? compareExactly(left.longs[row], right.doubles[row])
                : Long.compare(left.longs[row], right.longs[row]);
    }

    private static int compareExactly(long integer, double real) {
        // Rounding keeps order, so it can only hide a difference. Where it does, the double is a whole number.
        int rounded = Double.compare((double) integer, real);
        if (rounded != 0) {
            return rounded;
        }
        return real == TWO_TO_THE_63 ? -1 : Long.compare(integer, (long) real);
    }

    private static int selectRange(
            long[] values, long low, long high, int outside, int[] rows, int count, int[] passed) {
        // One unsigned comparison tests both ends.
        long span = high - low + Long.MIN_VALUE;
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            passed[passedCount] = row;
            passedCount += (values[row] - low + Long.MIN_VALUE <= span ? 1 : 0) ^ outside;
        }
        return passedCount;
    }

    private static int selectRange(
            double[] values, double low, double high, int outside, int[] rows, int count, int[] passed) {
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            passed[passedCount] = row;
            passedCount += ((values[row] >= low ? 1 : 0) & (values[row] <= high ? 1 : 0)) ^ outside;
        }
        return passedCount;
    }

    private static int selectHashed(List<Expr> operands, long[] values, int[] rows, int count, int[] passed) {
        // Sparse, so that most misses end at an empty slot.
        LongSet candidates = new LongOpenHashSet(operands.size(), 1 / 16f);
        for (int i = 1; i < operands.size(); i++) {
            candidates.add(((Expr.LongLiteral) operands.get(i)).value());
        }
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            passed[passedCount] = row;
            passedCount += candidates.contains(values[row]) ? 1 : 0;
        }
        return passedCount;
    }

    private static int selectListed(List<Expr> operands, ColumnVector values, int[] rows, int count, int[] passed) {
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            passed[passedCount] = row;
            passedCount += isListed(operands, values, row) ? 1 : 0;
        }
        return passedCount;
    }

    /** A binary search of the plan's own sorted candidates, which needs no table for each query. */
    private static boolean isListed(List<Expr> operands, ColumnVector values, int row) {
        int low = 1;
        int high = operands.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = order(values, row, operands.get(middle));
            if (order == 0) {
                return true;
            } else if (order < 0) {
                high = middle - 1;
            } else {
                low = middle + 1;
            }
        }
        return false;
    }

    private static int order(ColumnVector values, int row, Expr literal) {
        if (literal instanceof Expr.LongLiteral constant) {
            return Long.compare(values.longs[row], constant.value());
        } else if (literal instanceof Expr.DoubleLiteral constant) {
            return Double.compare(values.doubles[row], constant.value());
        }
        return values.texts[row].compareTo(((Expr.TextLiteral) literal).value());
    }
}
