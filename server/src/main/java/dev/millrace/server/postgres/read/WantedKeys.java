package dev.millrace.server.postgres.read;

import dev.millrace.engine.Lookup;
import dev.millrace.engine.expression.Constants;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The keys that a filter on a query's latest rows names, by {@code =} or {@code IN} on each of the key's columns. */
final class WantedKeys {
    /** Lists multiply, and past this it is as quick to read every row. */
    private static final int MOST = 100_000;

    /** The keys go to another node in one message. */
    private static final int MOST_BYTES = 4 << 20;

    private WantedKeys() {}

    /** Null if a row of any key might pass. */
    static Lookup.@Nullable Keys of(Expr filter, QueryPlan.Latest plan) {
        List<Bytes> keys = List.of(Bytes.EMPTY);
        for (int key = 0; key < plan.keyCount(); key++) {
            int column = plan.columns().indexOf(key);
            List<Expr> constants =
                    constantsFor(new Expr.Input(column, plan.resultTypes().get(column)), filter);
            if (constants == null || (long) keys.size() * constants.size() > MOST) {
                return null;
            }
            List<Bytes> values = new ArrayList<>();
            long startsBytes = keys.stream().mapToLong(Bytes::length).sum();
            long bytes = 0;
            for (Expr constant : constants) {
                Bytes value = encode(constant);
                if (value == null) {
                    return null;
                }
                bytes += startsBytes + (long) keys.size() * value.length();
                if (bytes > MOST_BYTES) {
                    return null;
                }
                values.add(value);
            }
            keys = keys.stream()
                    .flatMap(start -> values.stream()
                            .map(value -> new ByteWriter(0)
                                    .putRaw(start)
                                    .putRaw(value)
                                    .view()))
                    .toList();
        }
        ByteWriter all = new ByteWriter();
        keys.forEach(all::putRaw);
        return new Lookup.Keys(all.view());
    }

    private static @Nullable List<Expr> constantsFor(Expr.Input column, Expr filter) {
        if (!(filter instanceof Expr.Call call)) {
            return null;
        }
        List<Expr> operands = call.operands();
        if (call.operator() == Operator.AND || call.operator() == Operator.OR) {
            List<List<Expr>> named = operands.stream()
                    .map(operand -> constantsFor(column, operand))
                    .filter(Objects::nonNull)
                    .toList();
            if (call.operator() == Operator.AND) {
                return named.isEmpty() ? null : named.get(0);
            }
            return named.size() < operands.size()
                    ? null
                    : named.stream().flatMap(List::stream).toList();
        }
        List<Expr> others =
                operands.stream().filter(operand -> !operand.equals(column)).toList();
        boolean names = (call.operator() == Operator.EQUAL || call.operator() == Operator.IN)
                && others.size() == operands.size() - 1
                && others.stream().allMatch(other -> WindowRange.isConstant(other) && isHeldAs(column, other));
        return names ? others : null;
    }

    private static boolean isHeldAs(Expr column, Expr constant) {
        return column.type() == constant.type()
                || (column.type().heldAsLong() && constant.type().heldAsLong());
    }

    private static @Nullable Bytes encode(Expr constant) {
        ColumnVector known = new Constants().valueOf(constant);
        if (known == null) {
            return null;
        }
        ByteWriter value = new ByteWriter(0);
        ResultValues.write(known, 0, value);
        return value.view();
    }
}
