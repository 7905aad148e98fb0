package dev.millrace.engine.alarm;

import dev.millrace.engine.alarm.ConditionAlarm.KeyState;
import dev.millrace.engine.alarm.WindowReading.Part;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How an incomplete window was judged before the tenth edition: by trying the condition on a few bent values. Replays need it as it was, with its faults. */
final class EarlierTrials {
    private final AlarmRule.OnCondition rule;
    private final boolean judgesRows;
    private final WindowReading shape;
    private final Turns raiseTurns;
    private final Turns clearTurns;
    private final Judge judge;
    private final RuleChange rules;

    /** Of the partial windows' readings. Null unless they hold rows of an input's partial windows. */
    private @Nullable Leans leans;

    private WindowReading partialShape;

    EarlierTrials(QueryPlan.Alarm plan, WindowReading shape, Judge judge, RuleChange rules) {
        rule = (AlarmRule.OnCondition) plan.rule().plain();
        judgesRows = plan.judgesRows();
        this.shape = shape;
        this.judge = judge;
        this.rules = rules;
        partialShape = shape;
        raiseTurns = new Turns(rule.raise().condition(), shape::isBent);
        clearTurns = new Turns(rule.clear().condition(), shape::isBent);
    }

    void readPartialRows(Leans readings) {
        leans = readings;
        partialShape = new WindowReading(readings, rule.keyCount());
    }

    /** The verdict is whether the reading meets the key's awaited condition, as it stands when that is asked. */
    Trust trustIn(
            KeyState state,
            boolean awaited,
            BooleanSupplier verdict,
            Readings readings,
            int row,
            boolean isPartial,
            boolean surplus) {
        if (isPartial && leans != null && !canJudge(state, leans)) {
            return Trust.NONE;
        }
        WindowReading bent = isPartial ? partialShape : shape;
        boolean traces = rules.appliesToClose(Level6.GAPS_ARE_TRACED_THROUGH_CONDITIONS, readings.end());
        boolean isExplained =
                (awaited && rules.appliesToClose(Level5.MARKED_WINDOWS_BREAK_NO_COUNTDOWN, readings.end()))
                        ? !isSure(state, bent, readings, row, surplus)
                        : bent.gapCouldExplain(readings, row, surplus, traces, verdict);
        return isExplained ? Trust.NONE : readsSample(state) ? Trust.PRESUMED : Trust.CERTAIN;
    }

    /** Whether the key's next change rests on a mean or the like, which earlier rows could have moved either way. */
    private boolean readsSample(KeyState state) {
        Leans leaning = leans;
        if (leaning == null) {
            return conditionsOf(state).anyMatch(condition -> shape.reads(condition, Part.OTHER));
        }
        return (judgesRows && state.isRaised()) || conditionsOf(state).anyMatch(leaning::readsSample);
    }

    private boolean canJudge(KeyState state, Leans leaning) {
        return leaning.areExactBefore(rule.keyCount()) && conditionsOf(state).allMatch(leaning::canJudge);
    }

    /** Those on which the key's next change rests. */
    private Stream<Expr> conditionsOf(KeyState state) {
        Expr raises = rule.raise().condition();
        return state.isRaised() ? Stream.of(raises, rule.clear().condition()) : Stream.of(raises);
    }

    /** Whether the key's awaited verdict stands, whatever a gap did to the window. */
    private boolean isSure(KeyState state, WindowReading bent, Readings readings, int row, boolean surplus) {
        if (rules.appliesToClose(Level6.GAPS_ARE_TRACED_THROUGH_CONDITIONS, readings.end())) {
            boolean judgesTrends = rules.appliesToClose(Level7.GAPS_ARE_JUDGED_BY_TRENDS, readings.end());
            return bent.staysTrue(
                    IncompleteWindows.awaitedBy(state, rule), readings, row, surplus, judgesTrends, judge);
        }
        Predicate<Expr> meets = condition -> judge.meets(condition, readings, row);
        return state.isRaised()
                ? shape.stays(raiseTurns, Turns.Holds.NEVER, readings, row, surplus, meets)
                        && shape.stays(clearTurns, Turns.Holds.ALWAYS, readings, row, surplus, meets)
                : shape.stays(raiseTurns, Turns.Holds.ALWAYS, readings, row, surplus, meets);
    }
}
