package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A checked expression over one row. The planner has inserted every cast, so the operands of a call have the types
 * that its operator needs. Equal expressions are equal records, which is how queries come to share work.
 */
public sealed interface Expr
        permits Expr.DoubleLiteral, Expr.Input, Expr.LongLiteral, Expr.TextLiteral, Expr.NullLiteral, Expr.Call {
    ColumnType type();

    /** A column of the input row. {@link QueryPlan} says what the input is. */
    record Input(int index, ColumnType type) implements Expr {}

    /** A constant of a type that is held as a long. */
    record LongLiteral(long value, ColumnType type) implements Expr {}

    record DoubleLiteral(double value) implements Expr {
        @Override
        public ColumnType type() {
            return ColumnType.DOUBLE;
        }
    }

    record TextLiteral(String value) implements Expr {
        @Override
        public ColumnType type() {
            return ColumnType.VARCHAR;
        }
    }

    record NullLiteral(ColumnType type) implements Expr {}

    /** A record's generated methods take so much stack at each level that a deep expression would overflow it. */
    record Call(Operator operator, List<Expr> operands, ColumnType type) implements Expr {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Call that
                    && operator == that.operator
                    && type == that.type
                    && operands.equals(that.operands);
        }

        @Override
        public int hashCode() {
            return 31 * operands.hashCode() + operator.name().hashCode();
        }
    }
}
