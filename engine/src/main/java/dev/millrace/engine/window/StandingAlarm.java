package dev.millrace.engine.window;

import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.KeyFilter;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.sql.plan.AlarmRule;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** An alarm as its shard follows it. */
final class StandingAlarm {
    final StandingQuery query;
    final Alarm keys;
    final Readings readings;
    final @Nullable KeyFilter filter;

    /** The column of its readings that has their measured time. */
    final OptionalInt stampColumn;

    /** The next result time at which it must be closed. {@link Alarms} sets both. */
    long timerEnd = Alarm.NEVER;

    boolean awaitsClose;

    /** What its fold has been charged for it. */
    long bytes;

    StandingAlarm(StandingQuery query, Alarm keys, Readings readings, @Nullable KeyFilter filter, AlarmRule rule) {
        this.query = query;
        this.keys = keys;
        this.readings = readings;
        this.filter = filter;
        AlarmRule.Measured measured = rule.measured();
        stampColumn = measured == null ? OptionalInt.empty() : OptionalInt.of(measured.column());
    }
}
