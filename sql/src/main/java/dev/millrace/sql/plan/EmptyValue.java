package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a column of some results would hold for a key that has no row in a window, since it had no records there.
 *
 * @param value it reads no column. Null if it depends on more than that the window is empty, as a key does
 * @param sureFor a bit for each of {@link Lineage#causes}, set if the column has that value where that is why the row is missing
 */
record EmptyValue(@Nullable Expr value, boolean isOfAggregates, long sureFor) {
    static final EmptyValue UNKNOWN = new EmptyValue(null, false, -1);

    /** Of a column that comes from other windows than the empty one, as a LAG or the right side of a LEFT JOIN does. */
    static final EmptyValue FOREIGN = new EmptyValue(new Expr.NullLiteral(ColumnType.VARCHAR), false, 0);

    /** Layers could double a value's size, each of them. */
    private static final int MOST_PARTS = 64;

    static EmptyValue of(Aggregate aggregate) {
        return new EmptyValue(aggregate.ofNoRows(), true, -1);
    }

    /** Of an expression over a row with these columns. A joined value is NULL, as an aggregate of it would be. */
    static EmptyValue of(Expr expr, IntFunction<EmptyValue> columns) {
        List<EmptyValue> read = new ArrayList<>();
        Expr value = Constants.folded(Objects.requireNonNull(Screen.rewritten(expr, part -> {
            if (part instanceof Expr.Input input) {
                EmptyValue column = columns.apply(input.index());
                read.add(column);
                return column.orElse(part);
            }
            return TableLookup.of(part) == null ? null : new Expr.NullLiteral(part.type());
        })));
        return new EmptyValue(
                partsOf(value) <= MOST_PARTS ? value : null,
                read.stream().anyMatch(EmptyValue::isOfAggregates),
                read.stream().mapToLong(EmptyValue::sureFor).reduce(-1, (one, other) -> one & other));
    }

    /** Too many, if it reads a column. */
    private static int partsOf(Expr value) {
        if (value instanceof Expr.Call call) {
            return 1 + call.operands().stream().mapToInt(EmptyValue::partsOf).sum();
        }
        return value instanceof Expr.Input ? MOST_PARTS + 1 : 1;
    }

    /** Its value in the column's type, which a union may have widened, or else the column. */
    Expr orElse(Expr column) {
        if (value == null || value.type() == column.type()) {
            return value == null ? column : value;
        } else if (Constants.isNull(value)) {
            return new Expr.NullLiteral(column.type());
        }
        return value instanceof Expr.LongLiteral whole && column.type().heldAsLong()
                ? new Expr.LongLiteral(whole.value(), column.type())
                : Constants.folded(new Expr.Call(Operator.CAST, List.of(value), column.type()));
    }

    /** Of a column of a union, in which a key has no row only if it has none in any branch. */
    EmptyValue or(EmptyValue other) {
        boolean areSame = value != null
                && other.value != null
                && (value.equals(other.value) || (Constants.isNull(value) && Constants.isNull(other.value)));
        return new EmptyValue(areSame ? value : null, isOfAggregates || other.isOfAggregates, sureFor & other.sureFor);
    }

    /** In a join, where the causes of its own side are so many, from this one on. */
    EmptyValue among(int firstCause, int causes) {
        return new EmptyValue(value, isOfAggregates, (sureFor & ((1L << causes) - 1)) << firstCause);
    }
}
