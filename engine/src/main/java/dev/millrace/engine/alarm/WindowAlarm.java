package dev.millrace.engine.alarm;

import dev.millrace.sql.plan.AlarmRule;

/**
 * Conditions on a window's aggregates, which are a reading at the window's end. A hold needs every window in a row to meet its
 * condition, so one that has no rows for the key, or that the alarm was not shown, breaks it.
 */
final class WindowAlarm extends ConditionAlarm {
    private final long slideMs;

    WindowAlarm(AlarmRule.OnCondition rule, KeyFormat keys, Judge judge, long slideMs) {
        super(rule, keys, judge);
        this.slideMs = slideMs;
    }

    @Override
    long timeOf(Readings readings, int row) {
        return readings.end();
    }

    @Override
    long dueAt(KeyState state) {
        return state.since + holdMs(state);
    }

    @Override
    void catchUp(KeyState state, long time) {
        // Half a slide to spare, since a day in a time zone may have 25 hours.
        if (state.latest + slideMs + slideMs / 2 < time) {
            breakHold(state);
        }
    }

    /** Only frees what {@link #catchUp} would, for the keys that never come back. */
    @Override
    void catchUpAll(long end) {
        if (!raising.isEmpty()) {
            raising.stream().filter(state -> state.latest < end).toList().forEach(this::breakHold);
        }
    }

    @Override
    public long nextEnd() {
        return NEVER;
    }
}
