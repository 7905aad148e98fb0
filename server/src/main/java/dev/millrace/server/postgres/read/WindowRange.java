package dev.millrace.server.postgres.read;

import dev.millrace.engine.expression.Constants;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import java.util.List;

/** The windows that end after one time, and at or before another. */
record WindowRange(long after, long through) {
    static final WindowRange ALL = new WindowRange(Long.MIN_VALUE, Long.MAX_VALUE);

    /** A range outside which no row passes the filter, from its comparisons of the window's bounds with constants. */
    static WindowRange of(Expr filter) {
        if (!(filter instanceof Expr.Call call)) {
            return ALL;
        }
        List<Expr> operands = call.operands();
        return switch (call.operator()) {
            case AND -> operands.stream().map(WindowRange::of).reduce(ALL, WindowRange::within);
            case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                of(operands.get(0), call.operator(), operands.get(1))
                        .within(of(operands.get(1), call.operator().mirrored(), operands.get(0)));
            default -> ALL;
        };
    }

    boolean isEmpty() {
        return after >= through;
    }

    WindowRange within(WindowRange other) {
        return new WindowRange(Math.max(after, other.after), Math.min(through, other.through));
    }

    private static WindowRange of(Expr bound, Operator comparison, Expr other) {
        boolean isEnd = bound.equals(Relation.WINDOW_END);
        if (!(isEnd || bound.equals(Relation.WINDOW_START)) || !isConstant(other)) {
            return ALL;
        }
        ColumnVector value = new Constants().valueOf(other);
        if (value == null) {
            return ALL;
        }
        long time = value.isNull(0) ? 0 : Math.max(0, value.longs[0]);
        WindowRange range = switch (comparison) {
            case EQUAL -> new WindowRange(time - 1, time);
            case GREATER -> new WindowRange(time, ALL.through);
            case GREATER_OR_EQUAL -> new WindowRange(time - 1, ALL.through);
            case LESS -> new WindowRange(ALL.after, time - 1);
            default -> new WindowRange(ALL.after, time);
        };
        // A window's start says only that it ends later.
        return isEnd ? range : new WindowRange(range.after, ALL.through);
    }

    static boolean isConstant(Expr expr) {
        return expr instanceof Expr.Call call
                ? call.operands().stream().allMatch(WindowRange::isConstant)
                : Literals.isLiteral(expr);
    }
}
