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
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Conditions on records. A reading stands until the key's next one, so a hold can end by its timer alone. */
final class RecordAlarm extends ConditionAlarm {
    private final HoldClock clock;
    private final RuleChange rules;
    private final LongPredicate holdsRowsUpAt;
    private final NewestReadings newest;
    private final @Nullable KeyReviews reviews;

    RecordAlarm(
            AlarmRule.OnCondition rule,
            Changes changes,
            Judge judge,
            HoldClock clock,
            @Nullable KeyReviews reviews,
            RuleChange rules,
            LongPredicate holdsRowsUpAt) {
        super(rule, changes, judge);
        this.clock = clock;
        this.reviews = reviews;
        this.rules = rules;
        this.holdsRowsUpAt = holdsRowsUpAt;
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
        if (state == null && !raises) {
            return;
        }
        KeyState kept = state == null ? keep(key) : state;
        boolean wasOnHold = kept.onHold;
        long end = readings.end();
        boolean awaited = kept.isRaised() ? !raises && judge.meets(rule.clear(), readings, row) : raises;
        boolean tellsOfMisses = rule.measured() == null && rules.appliesToClose(Edition.FIFTH, end);
        // A hold outlasts its length only if its timer stood still.
        if (tellsOfMisses && wasOnHold && !awaited && (kept.beganLate || time - kept.since > holdMs(kept))) {
            noteMiss();
        }
        step(kept, awaited, readings, row);
        if (tellsOfMisses && !wasOnHold && kept.onHold) {
            kept.beganLate = holdsRowsUpAt.test(end);
        }
        if (!wasOnHold && kept.onHold && time > clock.horizon(end) && rules.appliesToClose(Edition.FOURTH, end)) {
            clock.dataReached(end).ifPresent(streamTime -> doubt(kept, streamTime));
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
        settleDoubts(end);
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
        for (KeyState state : over) {
            change(state, dueAt(state));
            state.holdHasGap = false;
        }
    }

    /** A stream that has gone on for a whole hold, and is still nearer to where it was, has not jumped to the stamp. */
    private void settleDoubts(long end) {
        while (!doubted.isEmpty() && doubtEndsAt(doubted.first()) < clock.reached(end)) {
            KeyState state = doubted.first();
            long streamTime = clock.dataReached(end).orElseThrow();
            if (state.since > clock.horizon(end) && state.since - streamTime > streamTime - state.doubtedAt) {
                backdate(state);
            } else {
                endDoubt(state);
            }
        }
    }

    @Override
    public void clearByHand(Bytes key, long end) {
        leave(new Key(key.toArray()), clock.lastPassed(end), Changes.BY_HAND);
    }

    @Override
    public long nextEnd() {
        long doubtEnd = doubted.isEmpty() ? NEVER : clock.endThatPasses(doubtEndsAt(doubted.first()));
        return Math.min(
                Math.min(doubtEnd, Math.min(nextEndOf(raising), nextEndOf(clearing))),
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
