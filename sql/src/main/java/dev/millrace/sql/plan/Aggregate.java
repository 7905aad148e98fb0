package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a window's rows. COUNT(*) counts a literal that is never NULL, and a FILTER has become a CASE around
 * the argument.
 *
 * @param fraction from 0 to 1 for a percentile, and otherwise null
 */
public record Aggregate(Kind kind, Expr argument, ColumnType type, Expr.@Nullable DoubleLiteral fraction) {
    public Aggregate(Kind kind, Expr argument, ColumnType type) {
        this(kind, argument, type, null);
    }

    /** Its value in a window with no rows. */
    Expr ofNoRows() {
        return kind.isCount() ? new Expr.LongLiteral(0, ColumnType.BIGINT) : new Expr.NullLiteral(type);
    }

    /** The argument of MAX_BY or MIN_BY, which are a FIRST_VALUE in another order. The offset breaks ties, if that is not the row's own. */
    public record Ordered(
            Expr value,
            Expr by,
            boolean isFalling,
            @Nullable Expr offset) {
        public Ordered(Expr value, Expr by, boolean isFalling) {
            this(value, by, isFalling, null);
        }

        /** Null for any other argument. */
        public static @Nullable Ordered of(Expr argument) {
            return argument instanceof Expr.Call call
                            && (call.operator() == Operator.BY_RISING || call.operator() == Operator.BY_FALLING)
                    ? new Ordered(
                            call.operands().get(0),
                            call.operands().get(1),
                            call.operator() == Operator.BY_FALLING,
                            call.operands().size() > 2 ? call.operands().get(2) : null)
                    : null;
        }

        public Expr toExpr() {
            return new Expr.Call(
                    isFalling ? Operator.BY_FALLING : Operator.BY_RISING,
                    offset == null ? List.of(value, by) : List.of(value, by, offset),
                    value.type());
        }
    }

    /** Stored by position, so new ones go last. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        VAR_SAMP,
        VAR_POP,
        STDDEV_SAMP,
        STDDEV_POP,
        FIRST_VALUE,
        LAST_VALUE,
        COUNT_DISTINCT,
        PERCENTILE_CONT,
        PERCENTILE_DISC,
        SUM_DISTINCT,
        AVG_DISTINCT,
        /** The sum of all doubles but the one that FIRST_VALUE gives. Only TIME_WEIGHTED_AVG is made of it. */
        LATER_SUM,
        /** The window's rows themselves, with its keys for their columns. Only a pattern's source has it. The argument counts the pattern's keys. */
        ROWS;

        public boolean isCount() {
            return this == COUNT || this == COUNT_DISTINCT;
        }

        public boolean isPercentile() {
            return this == PERCENTILE_CONT || this == PERCENTILE_DISC;
        }

        /** Whether no state of a fixed size gives it, so that each distinct value must be kept. */
        public boolean keepsValues() {
            return this == COUNT_DISTINCT || this == SUM_DISTINCT || this == AVG_DISTINCT || isPercentile();
        }
    }
}
