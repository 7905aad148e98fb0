package dev.millrace.cli.run;

import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;

/** How finely a replay must keep its rows' arrivals apart. Ticks of many rows are much cheaper than one for each instant. */
final class Precision {
    /** A multiple of every window's grain that is not worth keeping apart from longer ones. */
    private static final long COARSEST_MS = 86_400_000;

    private Precision() {}

    /** The rows within one multiple of this can be accepted together, at the last one's time, with no result changed. */
    static long grainMs(List<ResultShape> shapes) {
        return shapes.stream().mapToLong(shape -> grainOf(shape.query())).reduce(COARSEST_MS, Cadence::commonGrain);
    }

    /** Whether its results mean nothing unless the rows have times. */
    static boolean needsTimes(QueryPlan plan) {
        if (!(plan instanceof QueryPlan.Alarm alarm) || plan.source() instanceof QueryPlan.Windowed) {
            return plan.source() instanceof QueryPlan.Windowed;
        }
        return !(alarm.rule() instanceof AlarmRule.OnCondition rule)
                || rule.raise().holdMs() + rule.clear().holdMs() > 0;
    }

    /** Whether each of its lines has for its window the instant at which a record arrived. */
    static boolean isTimedByArrival(Statement.CreateQuery query) {
        return query.derived() == null && !(query.plan().source() instanceof QueryPlan.Windowed);
    }

    private static long grainOf(Statement.CreateQuery query) {
        QueryPlan plan = query.plan();
        if (query.derived() != null) {
            // The rows of an alert are read window by window, and each of those is an instant.
            return query.derived().derivation().inputs().stream()
                    .mapToLong(input -> input.cadence().asRead().grainMs())
                    .reduce(COARSEST_MS, Cadence::commonGrain);
        } else if (readsArrival(query) || ordersByArrival(query)) {
            return 1;
        } else if (plan.source() instanceof QueryPlan.Windowed) {
            return Cadence.of(plan).asRead().grainMs();
        } else if (plan instanceof QueryPlan.Alarm alarm) {
            AlarmRule.Measured measured = alarm.rule().measured();
            return measured != null && measured.watermark().followsData() ? COARSEST_MS : 1;
        }
        return COARSEST_MS;
    }

    private static boolean readsArrival(Statement.CreateQuery query) {
        List<Expr> overRecords = new ArrayList<>(List.of(query.plan().filter()));
        if (query.plan().source() instanceof QueryPlan.Windowed windowed) {
            overRecords.addAll(windowed.keys());
            windowed.aggregates().forEach(aggregate -> overRecords.add(aggregate.argument()));
        } else {
            overRecords.addAll(query.plan().outputs());
        }
        return overRecords.stream()
                .anyMatch(expr -> reads(expr, query.schema().columns().size()));
    }

    /** First and last values go by a record's stamp, or by its arrival if it has none. A window on measured time has no such record. */
    private static boolean ordersByArrival(Statement.CreateQuery query) {
        return query.schema().watermark() != null
                && query.plan().source() instanceof QueryPlan.Windowed windowed
                && windowed.timing().watermark() == null
                && windowed.aggregates().stream().anyMatch(Precision::goesByStamps);
    }

    private static boolean goesByStamps(Aggregate aggregate) {
        return switch (aggregate.kind()) {
            case FIRST_VALUE, LAST_VALUE, LATER_SUM -> Aggregate.Ordered.of(aggregate.argument()) == null;
            default -> false;
        };
    }

    private static boolean reads(Expr expr, int column) {
        return expr instanceof Expr.Call call
                ? call.operands().stream().anyMatch(argument -> reads(argument, column))
                : expr instanceof Expr.Input input && input.index() == column;
    }
}
