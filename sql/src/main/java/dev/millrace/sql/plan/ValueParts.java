package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells what a value is made of from what only decides whether, or from which record, it is taken. */
public final class ValueParts {
    private ValueParts() {}

    /** The row's columns and the joined ones that it is computed from. */
    public static Stream<Expr> readingsIn(Expr value) {
        if (value instanceof Expr.Call call && call.operator() != Operator.LOOKUP) {
            return IntStream.range(0, call.operands().size())
                    .filter(place -> !isCondition(call, place))
                    .mapToObj(call.operands()::get)
                    .flatMap(ValueParts::readingsIn);
        }
        return Literals.isLiteral(value) ? Stream.empty() : Stream.of(value);
    }

    /** Every column of the row that it reads, for whatever purpose. */
    static Stream<Expr.Input> columnsIn(Expr value) {
        List<Expr.Input> found = new ArrayList<>();
        addColumnsIn(value, found);
        return found.stream();
    }

    private static void addColumnsIn(Expr value, List<Expr.Input> found) {
        if (value instanceof Expr.Input column) {
            found.add(column);
        }
        for (Expr operand : value instanceof Expr.Call call ? call.operands() : List.<Expr>of()) {
            addColumnsIn(operand, found);
        }
    }

    /** Those of each CASE in it, which is also what a FILTER becomes, each NULLIF, and what a MAX_BY goes by unless that is a time. */
    static Stream<Expr> conditionsIn(Expr value) {
        if (!(value instanceof Expr.Call call)) {
            return Stream.empty();
        } else if (call.operator() == Operator.NULLIF) {
            return Stream.of(value);
        }
        return IntStream.range(0, call.operands().size()).boxed().flatMap(place -> {
            Expr operand = call.operands().get(place);
            boolean isTime = operand instanceof Expr.Input && operand.type() == ColumnType.TIMESTAMP;
            return isCondition(call, place) && !isTime ? Stream.of(operand) : conditionsIn(operand);
        });
    }

    public static boolean isCondition(Expr.Call call, int place) {
        if (Aggregate.Ordered.of(call) != null) {
            return place > 0;
        }
        return call.operator() == Operator.CASE
                && place % 2 == 0
                && place < call.operands().size() - 1;
    }
}
