package dev.millrace.engine.alarm;

import dev.millrace.engine.alarm.WindowReading.Part;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import java.util.function.Predicate;

/** {@link EmptyWindows} before the ninth edition, when one could meet only a condition that reads a count. */
final class EarlierEmptyWindows {
    private EarlierEmptyWindows() {}

    static EmptyWindows of(AlarmRule.OnCondition rule, WindowReading shape, Predicate<Expr> mayMeet) {
        Expr raises = rule.raise().condition();
        boolean raiseCounts = shape.reads(raises, Part.COUNT);
        boolean readsBounds = EmptyWindows.readsBounds(rule, shape);
        return new EmptyWindows(
                raiseCounts,
                shape.reads(rule.clear().condition(), Part.COUNT),
                raiseCounts && (readsBounds || shape.reads(raises, Part.KEY) || mayMeet.test(raises)),
                readsBounds);
    }
}
