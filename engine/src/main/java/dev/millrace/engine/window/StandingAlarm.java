package dev.millrace.engine.window;

import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Readings;

/** An alarm as its shard follows it. */
final class StandingAlarm {
    final StandingQuery query;
    final Alarm keys;
    final Readings readings;

    /** The next result time at which it must be closed. {@link Alarms} sets both. */
    long timerEnd = Alarm.NEVER;

    boolean awaitsClose;

    StandingAlarm(StandingQuery query, Alarm keys, Readings readings) {
        this.query = query;
        this.keys = keys;
        this.readings = readings;
    }
}
