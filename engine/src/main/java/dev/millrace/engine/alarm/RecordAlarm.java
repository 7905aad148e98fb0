package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** Conditions on records. A reading stands until the key's next one, so a hold can end by its timer alone. */
final class RecordAlarm extends ConditionAlarm {
    private final HoldClock clock;
    private final RuleChange rules;
    private final NewestReadings newest;
    private final @Nullable KeyReviews reviews;

    RecordAlarm(
            AlarmRule.OnCondition rule,
            Changes changes,
            Judge judge,
            HoldClock clock,
            @Nullable KeyReviews reviews,
            RuleChange rules) {
        super(rule, changes, judge);
        this.clock = clock;
        this.reviews = reviews;
        this.rules = rules;
        newest = new NewestReadings(clock);
    }

    @Override
    long timeOf(Readings readings, int row) {
        return clock.timeOf(readings, row);
    }

    @Override
    long dueAt(KeyState state) {
        return clock.dueAt(state.since, holdMs(state));
    }

    @Override
    boolean begin(Readings readings) {
        return goesByNewest(readings) && newest.note(readings);
    }

    @Override
    void take(Readings readings, int row, boolean raises) {
        Key key = readings.key(row);
        KeyState state = stateOf(key);
        long time = timeOf(readings, row);
        if (goesByNewest(readings)
                && (newest.isOutdated(readings, row) || (state != null && isBehind(state, time, readings.end())))) {
            return;
        }
        if (state != null && state.onHold && time < state.since && goesByNewest(readings)) {
            // A stamp from a wrong clock began the hold.
            breakHold(state);
            state = stateOf(key);
        }
        if (state != null && state.onHold && dueAt(state) < time) {
            change(state, dueAt(state));
            state = stateOf(key);
        }
        if (state != null) {
            step(state, state.isRaised() ? !raises && judge.meets(rule.clear(), readings, row) : raises, readings, row);
        } else if (raises) {
            step(keep(key), true, readings, row);
        }
    }

    @Override
    void finish(long end) {
        if (reviews != null) {
            reviews.leaving(end, key -> stateOf(key) != null, this::keptKeys)
                    .forEach(key -> leave(key, end - 1, Changes.SHUT_OUT));
        }
        newest.sweep(end);
        if (raising.isEmpty() && clearing.isEmpty()) {
            return;
        }
        long reached = clock.reached(end);
        List<KeyState> over = new ArrayList<>();
        for (NavigableSet<KeyState> onHold : List.of(raising, clearing)) {
            for (KeyState state : onHold) {
                if (dueAt(state) >= reached) {
                    break;
                }
                over.add(state);
            }
        }
        over.sort(Comparator.comparingLong(this::dueAt).thenComparing(state -> state.key));
        over.forEach(state -> change(state, dueAt(state)));
    }

    @Override
    public void clearByHand(Bytes key, long end) {
        leave(new Key(key.toArray()), clock.lastPassed(end), Changes.BY_HAND);
    }

    @Override
    public long nextEnd() {
        return Math.min(
                Math.min(nextEndOf(raising), nextEndOf(clearing)),
                Math.min(newest.nextEnd(), reviews == null ? NEVER : reviews.nextEnd()));
    }

    @Override
    public int keyCount() {
        return Math.max(super.keyCount(), newest.size());
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + newest.retainedBytes();
    }

    @Override
    public void resumeAt(long time) {
        if (reviews != null) {
            reviews.passTime(time);
        }
    }

    @Override
    void writeOwn(ByteWriter out) {
        newest.write(out);
    }

    @Override
    void readOwn(ByteReader in) {
        newest.read(in);
    }

    /** A state from before {@link Edition#SECOND} has no stamp among the newest. */
    private boolean isBehind(KeyState state, long time, long end) {
        return time < timeOf(state) && !clock.yieldsTo(timeOf(state), time, end);
    }

    private boolean goesByNewest(Readings readings) {
        return rule.measured() != null && rules.appliesToClose(Edition.SECOND, readings.end());
    }

    private long nextEndOf(NavigableSet<KeyState> onHold) {
        return onHold.isEmpty() ? NEVER : clock.endThatPasses(dueAt(onHold.first()));
    }
}
