package dev.millrace.engine.alarm;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.GroupConstants;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.QueryPlan.Sequence.Register;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** What missing rows would do to each aggregate of a window, from the tenth edition on. */
final class AggregateLeans {
    private static final Lean FIXED = new Lean(Lean.Way.FIXED, true);

    private final List<Aggregate> aggregates;
    private final Leans rows;
    private final GroupConstants constants;

    /** Its rows are themselves sums that may grow, so their number need not grow as those do. */
    private final boolean countsGroups;

    private final boolean weighsTime;

    /** The leans are those of the rows that the window has. */
    AggregateLeans(QueryPlan.Windowed windows, Leans rows, Function<String, List<Integer>> tableKeys) {
        this.rows = rows;
        aggregates = windows.aggregates();
        constants = new GroupConstants(windows, tableKeys);
        countsGroups = aggregates.stream()
                .anyMatch(each ->
                        !each.kind().isCount() && rows.of(each.argument()).way().grows());
        weighsTime = aggregates.stream().anyMatch(each -> each.kind() == Aggregate.Kind.LATER_SUM);
    }

    Lean of(Aggregate aggregate) {
        Lean argument = rows.of(aggregate.argument());
        return switch (aggregate.kind()) {
            case COUNT ->
                argument.way() == Lean.Way.ANY
                        ? Lean.ANY
                        : new Lean(countsGroups ? Lean.Way.GROUPS : Lean.Way.COUNT, argument.isSampled());
            case COUNT_DISTINCT -> argument.isExact() ? new Lean(Lean.Way.GROUPS, false) : Lean.ANY;
            case SUM -> argument.way().grows() ? argument : argument.under(Aggregate.Kind.SUM);
            case SUM_DISTINCT -> argument.isExact() ? argument.under(Aggregate.Kind.SUM) : Lean.ANY;
            default -> ofValues(aggregate, argument);
        };
    }

    private Lean ofValues(Aggregate aggregate, Lean argument) {
        Aggregate.Kind kind = aggregate.kind();
        if (argument.isExact() && isRowOfKey(aggregate.argument())) {
            return FIXED;
        } else if ((kind == Aggregate.Kind.MIN || kind == Aggregate.Kind.MAX) && isStep(aggregate.argument())) {
            // INCREASE is NULL if its extreme steps are in doubt. The missing steps are presumed to be as sound as the
            // others.
            return argument.sampled();
        } else if (weighsTime) {
            // The parts of TIME_WEIGHTED_AVG move together, as a mean. Those that it carries into the window may be
            // NULL though it has readings.
            boolean isTime = aggregate.type() == ColumnType.TIMESTAMP;
            if (isTime && hasBothExtremes(aggregate.argument())) {
                return argument.sampled();
            } else if (kind == Aggregate.Kind.FIRST_VALUE || (isTime && kind == Aggregate.Kind.MIN)) {
                return argument.or(FIXED);
            }
        }
        if (argument.isExact() && TableLimits.isOfTables(aggregate)) {
            return new Lean(kind == Aggregate.Kind.MAX ? Lean.Way.TABLE_MAX : Lean.Way.TABLE_MIN, false);
        }
        return kind == Aggregate.Kind.MAX && argument.way().grows() ? argument : argument.under(kind);
    }

    private boolean hasBothExtremes(Expr value) {
        return Stream.of(Aggregate.Kind.MIN, Aggregate.Kind.MAX)
                .allMatch(kind -> aggregates.contains(new Aggregate(kind, value, value.type())));
    }

    /** Whether an INCREASE adds these values up, less those that stand for an unknown step. */
    private boolean isStep(Expr value) {
        Expr unknown = value.type() == ColumnType.DOUBLE
                ? new Expr.DoubleLiteral(Register.UNKNOWN_DOUBLE)
                : new Expr.LongLiteral(Register.UNKNOWN_INTEGER, value.type());
        Expr known = new Expr.Call(Operator.NULLIF, List.of(value, unknown), value.type());
        return aggregates.stream()
                .anyMatch(each ->
                        each.kind() == Aggregate.Kind.SUM && Exprs.firstCall(each.argument(), known::equals) != null);
    }

    /** MAX(f.rating) is how a rule reads a table's value. More rows would only repeat it, if they are all joined to one row. */
    private boolean isRowOfKey(Expr argument) {
        return Exprs.firstCall(argument, call -> call.operator() == Operator.LOOKUP) != null
                && constants.include(argument);
    }
}
