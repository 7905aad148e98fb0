package dev.millrace.engine.alarm;

import dev.millrace.engine.alarm.ConditionAlarm.KeyState;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says how far to trust one alarm's verdicts on windows that are partial, or have a gap. */
final class IncompleteWindows {
    private final QueryPlan.Alarm plan;
    private final AlarmRule.OnCondition rule;
    private final @Nullable FollowedTables tables;
    private final Judge judge;

    /** What its partial windows hold. */
    private PartialRows input = PartialRows.EXACT;

    /** The readings of the window with this end. They are worked out for each, since a table may be shown to the alarm late. */
    private PartialRows readingsOfWindow = PartialRows.UNKNOWN;

    private long windowEnd = Long.MIN_VALUE;

    IncompleteWindows(QueryPlan.Alarm plan, @Nullable FollowedTables tables, Judge judge) {
        this.plan = plan;
        this.tables = tables;
        this.judge = judge;
        rule = (AlarmRule.OnCondition) plan.rule().plain();
    }

    void readPartialRows(PartialRows rows) {
        input = rows;
    }

    /**
     * It leaves faults with the judge, which belong to no record.
     *
     * @param awaited the verdict: whether the reading meets the condition that the key awaits
     * @param surplus the window may also have rows that were sent before it began
     */
    Trust trustIn(KeyState state, boolean awaited, Readings readings, int row, boolean isPartial, boolean surplus) {
        if (windowEnd != readings.end()) {
            readingsOfWindow = (isPartial ? input : PartialRows.EXACT)
                    .through(plan.source(), name -> tables == null ? List.of() : tables.keyColumnsOf(name));
            windowEnd = readings.end();
        }
        Leans leans = readingsOfWindow.leans();
        if (!leans.areReal() || !leans.areExactBefore(rule.keyCount())) {
            return Trust.NONE;
        }
        Expr change = awaitedBy(state, rule);
        MissingRows missing = new MissingRows(
                readingsOfWindow, awaited ? change : unless(change, Literals.TRUE), readings, row, judge);
        // A key clears only if all its rows would, and some may be missing.
        boolean needsAllRows = plan.judgesRows() && state.isRaised();
        if (!surplus && !needsAllRows && missing.cannotUndoIt()) {
            return Trust.CERTAIN;
        }
        return missing.wouldNotUndoIt(surplus) ? Trust.PRESUMED : Trust.NONE;
    }

    /** What takes the key towards its next change. */
    static Expr awaitedBy(KeyState state, AlarmRule.OnCondition rule) {
        Expr raises = rule.raise().condition();
        return state.isRaised() ? unless(raises, rule.clear().condition()) : raises;
    }

    private static Expr unless(Expr obstacle, Expr condition) {
        return new Expr.Call(Operator.CASE, List.of(obstacle, Literals.FALSE, condition), ColumnType.BOOLEAN);
    }
}
