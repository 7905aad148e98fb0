package dev.millrace.engine.window;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Handling;
import dev.millrace.engine.alarm.JoinedLimits;
import dev.millrace.engine.alarm.KeyFilter;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.QueryPlan;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** An alarm, or a sequence, as its shard follows it. */
final class StandingAlarm {
    /** A key's own size allows for a note of this part of it, so that an order to every key takes no room from other queries. */
    private static final int KEY_BYTES_FOR_A_NOTE_BYTE = 8;

    final StandingQuery query;
    final RegisteredQuery registered;
    final Readings readings;
    final @Nullable KeyFilter filter;

    /** The column of its readings that has their measured time. */
    final OptionalInt stampColumn;

    final int streamId;

    /** It has timers, which records stop. */
    boolean timesRecords;

    Alarm keys;

    /** Null unless it reads records in a stream's measured time. */
    @Nullable
    Blindness blindness;

    /** Null unless it reads windows on {@code accepted_at}. */
    @Nullable
    DoubtedWindows doubted;

    /** Null unless it keeps readings that have values from tables. */
    @Nullable
    JoinedLimits limits;

    /** Null until an operator handles a key. */
    @Nullable
    Handling handling;

    /** The keys that wait to be cleared by hand go in the first result after this. */
    long handledAt;

    /** Null unless it does nothing with a record that does not raise, and whose key it does not keep. */
    AlarmRule.@Nullable OnCondition onlyWakesOn;

    /** The next result time at which it must be closed. {@link Alarms} sets both. */
    long timerEnd = Alarm.NEVER;

    boolean awaitsClose;

    /** What its fold has been charged for it. */
    long bytes;

    /** What its room has been charged besides. */
    long chargedExemptBytes;

    StandingAlarm(
            StandingQuery query,
            Alarm keys,
            Readings readings,
            @Nullable KeyFilter filter,
            QueryPlan plan,
            RegisteredQuery registered) {
        this.registered = registered;
        streamId = registered.streamId();
        this.query = query;
        this.readings = readings;
        this.filter = filter;
        follow(plan, keys);

        AlarmRule.Measured measured =
                plan instanceof QueryPlan.Alarm alarm ? alarm.rule().measured() : null;
        stampColumn = measured == null ? OptionalInt.empty() : OptionalInt.of(measured.column());
    }

    void follow(QueryPlan plan, Alarm newKeys) {
        keys = newKeys;
        onlyWakesOn = plan instanceof QueryPlan.Alarm whole
                        && plan.source() instanceof QueryPlan.Alert
                        && whole.rule() instanceof AlarmRule.OnCondition onRecords
                        && onRecords.measured() == null
                        && filter == null
                ? onRecords
                : null;
        timesRecords = plan instanceof QueryPlan.Alarm alarm && RegisteredQuery.timesRecords(alarm);
    }

    /** Operators' notes, as far as they take no more than the keys. Anyone who may define can add them, so they must not take the alarm past a limit. */
    long exemptBytes() {
        return handling == null ? 0 : Math.min(noteBytes(), keys.retainedBytes());
    }

    long retainedBytes() {
        return keys.retainedBytes() + noteBytes() + (filter == null ? 0 : filter.retainedBytes());
    }

    private long noteBytes() {
        return handling == null
                ? 0
                : Math.max(0, handling.retainedBytes() - keys.retainedBytes() / KEY_BYTES_FOR_A_NOTE_BYTE);
    }
}
