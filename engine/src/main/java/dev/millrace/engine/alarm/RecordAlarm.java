package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level4;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level7;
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
public final class RecordAlarm extends ConditionAlarm {
    private final HoldClock clock;
    private final RuleChange rules;
    private final LongPredicate holdsRowsUpAt;
    private final RecentStamps newest;
    private final KeyChanges keyChanges;
    private final @Nullable KeyReviews reviews;
    private final @Nullable JoinedLimits limits;

    /** Its holds rest on the tables as they were in the result that ends here. */
    private long joinedThrough = Long.MIN_VALUE;

    /** A rule whose hold has just been shortened finds holds that are overdue. */
    private long resumedAt = Long.MIN_VALUE;

    public RecordAlarm(
            AlarmRule.OnCondition rule,
            Changes changes,
            Judge judge,
            HoldClock clock,
            @Nullable KeyReviews reviews,
            @Nullable JoinedLimits limits,
            RuleChange rules,
            LongPredicate holdsRowsUpAt) {
        super(rule, changes, judge);
        this.clock = clock;
        this.reviews = reviews;
        this.limits = limits;
        this.rules = rules;
        this.holdsRowsUpAt = holdsRowsUpAt;
        newest = new RecentStamps(clock);
        keyChanges = new KeyChanges(clock);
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
        return goesByNewest(readings) && newest.noteNewest(readings);
    }

    @Override
    boolean wantsQuietKeys(Readings readings) {
        return newest.sawOutdated() && clock.tellsOfSkippedReadings(readings.end());
    }

    @Override
    void take(Readings readings, int row, boolean raises) {
        Key key = readings.key(row);
        KeyState state = stateOf(key);
        long time = timeOf(readings, row);
        long end = readings.end();
        if (goesByNewest(readings)
                && (newest.isOutdated(readings, row) || (state != null && isBehind(state, time, end)))) {
            if (clock.tellsOfSkippedReadings(end)
                    && (keyChanges.changedAfter(Bytes.of(key.bytes), time)
                            || disagrees(state, readings, row, raises))) {
                noteMiss();
            }
            return;
        }
        if (state != null && state.onHold && time < state.since && goesByNewest(readings)) {
            // A stamp from a wrong clock began the hold.
            breakHold(state);
            keyChanges.note(Bytes.of(key.bytes), time, end);
            state = stateOf(key);
        }
        if (state != null && state.onHold && dueAt(state) < time) {
            keyChanges.note(Bytes.of(key.bytes), dueAt(state), end);
            state.holdHasGap |= isUnbelieved(time, end) || clock.mayLackReadingsAfter(state.since, end);
            change(state, dueAt(state));
            state.holdHasGap &= !rules.appliesToClose(Level7.COUNTDOWNS_KEEP_THEIR_OWN_MARKS, end);
            state = stateOf(key);
        }
        if (state != null || raises) {
            follow(state == null ? keep(key) : state, readings, row, raises);
        }
    }

    /** Takes a reading that is in order, for a key whose hold was not over before it. */
    private void follow(KeyState kept, Readings readings, int row, boolean raises) {
        long time = timeOf(readings, row);
        long end = readings.end();
        boolean wasOnHold = kept.onHold;
        boolean wasRaised = kept.isRaised();
        boolean awaited = isAwaited(kept, readings, row, raises);
        boolean tellsOfMisses = rule.measured() == null && rules.appliesToClose(Level5.MISSED_CHANGES_ARE_TOLD, end);
        // A hold outlasts its length only if its timer stood still.
        if (tellsOfMisses && wasOnHold && !awaited && (kept.beganLate || time - kept.since > holdMs(kept))) {
            noteMiss();
        }
        kept.holdHasGap |= wasOnHold
                && awaited
                && time >= dueAt(kept)
                && (isUnbelieved(time, end) || clock.mayLackReadingsAfter(kept.since, end));
        step(kept, awaited, readings, row);
        if (kept.onHold != wasOnHold || kept.isRaised() != wasRaised) {
            keyChanges.note(Bytes.of(kept.key.bytes), time, end);
        }
        if (rules.appliesToClose(Level7.COUNTDOWNS_KEEP_THEIR_OWN_MARKS, end)) {
            kept.holdHasGap &= kept.onHold;
            if (kept.onHold) {
                kept.reading = readings.copyOf(row);
                recount(kept);
            }
        }
        if (tellsOfMisses && !wasOnHold && kept.onHold) {
            kept.beganLate = holdsRowsUpAt.test(end);
        }
        if (!wasOnHold
                && kept.onHold
                && time > clock.horizon(end)
                && rules.appliesToClose(Level4.COUNTDOWNS_FROM_EARLY_STAMPS_ARE_DOUBTED, end)) {
            clock.dataReached(end).ifPresent(streamTime -> doubt(kept, streamTime));
        }
    }

    @Override
    public void judgeHoldsAgain(Readings block) {
        judgeHoldsAgain(block, resumedAt);
    }

    @Override
    void finish(long end) {
        if (reviews != null) {
            reviews.leaving(end, key -> stateOf(key) != null, this::keptKeys)
                    .forEach(key -> leave(key, clock.presentAt(end), Changes.SHUT_OUT));
        }
        if (limits != null && limits.nextEndAfter(end - 1) <= end) {
            // A hold that was over before the change, and only waits for the watermark, is left as it is.
            joinHoldsAgain(
                    keysOnHold().stream().filter(state -> dueAt(state) > clock.presentAt(end)), limits, end, end);
        }
        joinedThrough = end;
        newest.sweep(end);
        keyChanges.sweep(end);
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
            state.holdHasGap |= clock.mayLackReadingsAfter(state.since, end);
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
        long holdEnd = Math.min(doubtEnd, Math.min(nextEndOf(raising), nextEndOf(clearing)));
        if (limits != null && !(raising.isEmpty() && clearing.isEmpty())) {
            holdEnd = Math.min(holdEnd, limits.nextEndAfter(Math.max(resumedAt, joinedThrough)));
        }
        return Math.min(
                Math.max(resumedAt + 1, holdEnd),
                Math.min(newest.nextEnd(), reviews == null ? NEVER : reviews.nextEnd()));
    }

    @Override
    public boolean isSteady() {
        return rule.measured() == null && reviews == null && hasNoHolds();
    }

    @Override
    public int keyCount() {
        return Math.max(super.keyCount(), newest.size());
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + newest.retainedBytes() + keyChanges.retainedBytes();
    }

    @Override
    public void resumeAt(long time) {
        resumedAt = time;
        if (reviews != null) {
            reviews.passTime(time);
        }
    }

    @Override
    void writeOwn(ByteWriter out) {
        keyChanges.write(out);
        newest.write(out);
    }

    @Override
    void readOwn(ByteReader in) {
        newest.read(Math.toIntExact(keyChanges.readAndGetNext(in)), in);
    }

    /** Whether the reading would begin or break a hold, or change the key, if it came now. */
    private boolean disagrees(@Nullable KeyState state, Readings readings, int row, boolean raises) {
        return state == null ? raises : judge.uncounted(() -> isAwaited(state, readings, row, raises)) != state.onHold;
    }

    /** Such a stamp is no proof that a hold has lasted until then. */
    private boolean isUnbelieved(long stamp, long end) {
        return rules.appliesToClose(Level7.UNBELIEVED_STAMPS_MARK_A_COUNTDOWN, end) && stamp > clock.horizon(end);
    }

    /** A state from before {@link Edition#SECOND} has no stamp among the newest. */
    private boolean isBehind(KeyState state, long time, long end) {
        return time < timeOf(state) && !clock.yieldsTo(timeOf(state), time, end);
    }

    private boolean goesByNewest(Readings readings) {
        return rule.measured() != null && rules.appliesToClose(Level2.READINGS_GO_BY_THEIR_STAMPS, readings.end());
    }

    private long nextEndOf(NavigableSet<KeyState> onHold) {
        return onHold.isEmpty() ? NEVER : clock.endThatPasses(dueAt(onHold.first()));
    }
}
