package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.RowPattern;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Tells whether a plan from before level 8 goes by a rounded time, where {@link FineTimes} would now go by its microseconds. */
public final class RoundedTimes {
    private static final Microseconds MICROSECONDS = new Microseconds(RoundedTimes::microsOfShift, value -> false);

    private RoundedTimes() {}

    /** A plan does not show who asked for a rounding, so one that its statement spelled out counts too. */
    public static boolean matterTo(QueryPlan plan) {
        Deque<Expr> left = new ArrayDeque<>();
        collect(plan, left);
        while (!left.isEmpty()) {
            if (left.pop() instanceof Expr.Call call) {
                if (call.operands().stream().anyMatch(RoundedTimes::isRounded) && !isRounded(call)) {
                    return true;
                }
                left.addAll(call.operands());
            }
        }
        return false;
    }

    private static boolean isRounded(Expr value) {
        return MICROSECONDS.of(value) != null;
    }

    /** Null unless it is a time that is moved by a scaled interval, which may have parts of a millisecond. */
    private static @Nullable Expr microsOfShift(Expr value) {
        if (value instanceof Expr.Call sum && sum.type() == ColumnType.TIMESTAMP) {
            for (Expr term : sum.operands()) {
                if (term instanceof Expr.Call cast
                        && cast.operator() == Operator.CAST
                        && cast.operands().get(0) instanceof Expr.Call rounding
                        && rounding.operator() == Operator.ROUND) {
                    return Microseconds.ofReal(rounding.operands().get(0), 1);
                }
            }
        }
        return null;
    }

    private static void collect(QueryPlan plan, Collection<Expr> into) {
        into.addAll(plan.outputs());
        if (plan instanceof QueryPlan.Alert) {
            into.add(plan.filter());
        } else if (plan instanceof QueryPlan.Windowed windows) {
            into.add(plan.filter());
            into.add(windows.having());
            into.addAll(windows.keys());
            windows.aggregates().forEach(aggregate -> into.add(aggregate.argument()));
            Ranking ranking = windows.ranking();
            if (ranking != null) {
                ranking.keys().forEach(key -> into.add(key.value()));
            }
        } else {
            collect(plan.source(), into);
        }
        if (plan instanceof QueryPlan.Alarm alarm) {
            collect(alarm.rule(), into);
        } else if (plan instanceof QueryPlan.Matches matches) {
            into.add(matches.condition());
            collect(matches.pattern(), into);
        }
    }

    private static void collect(AlarmRule rule, Collection<Expr> into) {
        if (rule instanceof AlarmRule.OnRaised counts) {
            collect(counts.conditions(), into);
        } else if (rule instanceof AlarmRule.OnCondition conditions) {
            into.add(conditions.raise().condition());
            into.add(conditions.clear().condition());
            into.addAll(conditions.report());
        } else if (rule instanceof AlarmRule.OnSilence silence && silence.roster() != null) {
            into.add(silence.roster().condition());
        }
    }

    private static void collect(RowPattern pattern, Collection<Expr> into) {
        pattern.variables().forEach(variable -> into.add(variable.condition()));
        for (RowPattern.Tally tally : pattern.tallies()) {
            into.add(
                    tally instanceof RowPattern.Edge edge
                            ? edge.argument()
                            : ((RowPattern.Total) tally).aggregate().argument());
        }
    }
}
