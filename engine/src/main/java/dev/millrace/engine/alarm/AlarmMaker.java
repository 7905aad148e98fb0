package dev.millrace.engine.alarm;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.QueryPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the alarms of one shard, which share their working memory. */
public final class AlarmMaker {
    private record Shape(List<ColumnType> types, int keyCount) {}

    private final Map<Shape, Readings> readingsByShape = new HashMap<>();
    private final Judge judge = new Judge();
    private final Outages outages;

    public AlarmMaker(Outages outages) {
        this.outages = outages;
    }

    /** The block in which the alarm takes its readings. */
    public Readings readingsFor(QueryPlan.Alarm plan) {
        List<ColumnType> types = plan.source().resultTypes();
        return readingsByShape.computeIfAbsent(
                new Shape(types, plan.rule().keyCount()), shape -> new Readings(types, shape.keyCount()));
    }

    public Alarm make(QueryPlan.Alarm plan, long startsAt, WatermarkMoves moves) {
        KeyFormat keys = readingsFor(plan).keys;
        HoldClock clock = HoldClock.of(plan.rule().measured(), outages, moves);
        if (plan.rule() instanceof AlarmRule.OnSilence silence) {
            return new SilenceAlarm(silence, keys, judge, clock, startsAt);
        }
        AlarmRule.OnCondition rule = (AlarmRule.OnCondition) plan.rule();
        return plan.source() instanceof QueryPlan.Windowed windows
                ? new WindowAlarm(rule, keys, judge, windows.slideMs())
                : new RecordAlarm(rule, keys, judge, clock);
    }

    /** How often the arithmetic of conditions and reports gave NULL since the last call. */
    public long takeFaults() {
        return judge.takeFaults();
    }
}
