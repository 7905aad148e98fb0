package dev.millrace.engine.alarm;

import dev.millrace.engine.alarm.CountCourse.Revision;
import dev.millrace.engine.alarm.CountCourse.Turn;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Conditions on how many keys an alarm on records in measured time has raised. That alarm's changes come as their records arrive, and are judged
 * at once, each at its own {@code at}. What was given is final, so if later changes show that it should have been otherwise, that is told.
 */
public final class MeasuredCountAlarm extends RaisedCounts {
    /** How far behind the watermark a course is kept, since a hold that was shortened or backdated ends behind it. A stamp may also be this far ahead of the data and be believed. */
    private static final long SPARE_MS = 60_000;

    private static final int BYTES_BESIDE_A_TALLY = 250;

    private record Given(Tally tally, Turn turn, boolean hasGap) {}

    private final class Tally implements CountCourse.Rule {
        final Key key;
        final CountCourse course = new CountCourse(width);
        /** Of its last change that rests on a stamp. */
        long givenAt = Long.MIN_VALUE;
        /** With the changes of the result in hand. */
        boolean isRaised;
        /** Whether its latest change had a mark. */
        boolean hasGap;
        /** It is not judged again until a count changes. */
        boolean isClearedByHand;

        Tally(Key key) {
            this.key = key;
        }

        @Override
        public boolean isAwaited(boolean raised, long[] counts) {
            return wouldChange(key, raised, counts, 0);
        }

        @Override
        public long holdMs(boolean raised) {
            return (raised ? rule.clear() : rule.raise()).holdMs();
        }

        long holdEndsAt() {
            return course.dueAt(this);
        }

        long bytes() {
            return BYTES_BESIDE_A_TALLY + key.bytes.length + course.retainedBytes();
        }
    }

    private final Watermark watermark;
    private final int timeColumn;

    private final Map<Key, Tally> tallies = new TreeMap<>();
    private final NavigableSet<Tally> onHold =
            new TreeSet<>(Comparator.comparingLong(Tally::holdEndsAt).thenComparing(tally -> tally.key));
    /** Those that have something to forget. */
    private final NavigableSet<Tally> recent = new TreeSet<>(
            Comparator.<Tally>comparingLong(tally -> tally.course.lastTime()).thenComparing(tally -> tally.key));

    /** The changes of the counts in the result in hand, and those that it will give. */
    private final Map<Key, NavigableMap<Long, long[]>> taken = new TreeMap<>();

    private final List<Given> given = new ArrayList<>();

    /** Where the watermark has come. */
    private long reached;
    /** The latest change of any key that it no longer knows. */
    private long forgottenThrough = Long.MIN_VALUE;

    public MeasuredCountAlarm(AlarmRule.OnCondition rule, Readings buffer, Judge judge, Doubts doubts) {
        super(rule, Objects.requireNonNull(rule.measured()).column() - rule.keyCount(), buffer, judge, doubts);
        AlarmRule.Measured measured = Objects.requireNonNull(rule.measured());
        watermark = measured.watermark();
        timeColumn = measured.column();
    }

    @Override
    long timeOf(Readings readings, int row) {
        return readings.batch.column(timeColumn).longs[row];
    }

    @Override
    void takeChange(Readings readings, int row, long[] change) {
        if (readings.batch.column(timeColumn + 1).longs[row] != 0) {
            reached = Math.max(reached, timeOf(readings, row));
            return;
        }
        ColumnVector times = readings.batch.column(timeColumn);
        boolean isBelieved = !times.isNull(row) && timeOf(readings, row) <= readings.end() + watermark.delayMs();
        long time = isBelieved ? timeOf(readings, row) : readings.end();
        taken.computeIfAbsent(readings.key(row), key -> new TreeMap<>()).merge(time, change, CountCourse::sum);
    }

    @Override
    void finish(long end) {
        if (end <= firstEnd) {
            taken.forEach((key, changes) -> open(checkOut(key), changes, end));
            taken.clear();
        }
        if (end >= reviewAt && knowsPresent()) {
            boolean isFirst = reviewAt == firstEnd;
            reviewAt = NEVER;
            List<Key> keys = rule.keyCount() == 0 ? List.of(new Key(new byte[0])) : List.copyOf(tallies.keySet());
            keys.forEach(key -> review(checkOut(key), isFirst, end));
        }
        if (!taken.isEmpty()) {
            judgeTaken(end);
        }
        while (!onHold.isEmpty() && onHold.first().holdEndsAt() < reached) {
            endHold(checkOut(onHold.first().key), end);
        }
        given.sort(
                Comparator.<Given>comparingLong(change -> change.turn.at()).thenComparing(change -> change.tally.key));
        flush();
    }

    private void open(Tally tally, NavigableMap<Long, long[]> changes, long end) {
        changes.values().forEach(tally.course::open);
        tally.hasGap = doubts.marks().overlap(end - 1, end);
        checkIn(tally);
    }

    /** The first may have waited for the watermark, and some keys have been judged meanwhile. */
    private void review(Tally tally, boolean isFirst, long end) {
        if (!tally.isClearedByHand && !(isFirst && tally.course.hasPast())) {
            long now = Math.max(watermark.followsData() ? reached + watermark.delayMs() : end, tally.course.lastTime());
            tally.course.review(now, tally).forEach(turn -> give(tally, turn, false, end));
            // The key's next change may have an earlier time.
            flush();
        }
        checkIn(tally);
    }

    private void judgeTaken(long end) {

        for (Map.Entry<Key, NavigableMap<Long, long[]>> changes : taken.entrySet()) {
            long first = changes.getValue().firstKey();
            boolean mayBeForgotten = !tallies.containsKey(changes.getKey()) && first < forgottenThrough;
            Tally tally = checkOut(changes.getKey());
            boolean isTooOld = mayBeForgotten || first < tally.course.keptFrom();
            tally.hasGap = doubts.marks().overlap(end - 1, end);
            tally.isClearedByHand = false;
            // These changes were on time, so the stream has not believed the stamps that are so far ahead of them.
            pullBack(tally, changes.getValue().lastKey() + watermark.delayMs() + SPARE_MS, first, end);
            give(tally, tally.course.add(changes.getValue(), tally), isTooOld, end);
            if (tally.course.isImpossibleFrom(first)) {
                pullBack(tally, first, first, end);
            }
            checkIn(tally);
        }
        long horizon = reached - SPARE_MS;
        taken.keySet().forEach(key -> forgetBefore(horizon, checkOut(key)));
        taken.clear();
        while (!recent.isEmpty() && recent.first().course.lastTime() < horizon) {
            forgetBefore(horizon, checkOut(recent.first().key));
        }
    }

    /** Takes the key's changes after one time to have come at another, and tells of the guess. */
    private void pullBack(Tally tally, long after, long time, long end) {
        if (tally.course.hasPast() && tally.course.lastTime() > after) {
            long[] change = tally.course.undoAfter(after);
            // The changes so far must come first, whatever their times.
            flush();
            tally.givenAt = Math.min(tally.givenAt, time);
            give(tally, tally.course.add(new TreeMap<>(Map.of(time, change)), tally), true, end);
        }
    }

    private void endHold(Tally tally, long end) {
        long dueAt = Math.max(tally.holdEndsAt(), tally.course.lastTime());
        if (tally.course.hasPast()) {
            give(tally, tally.course.add(new TreeMap<>(Map.of(dueAt, new long[width])), tally), false, end);
        } else {
            tally.course.review(dueAt, tally).forEach(turn -> give(tally, turn, false, end));
        }
        checkIn(tally);
    }

    /** Gives the new turns that can follow those it has given, and leaves the key as it should be. */
    private void give(Tally tally, Revision revision, boolean isTooOld, long end) {
        int same = 0;
        while (same < Math.min(revision.before().size(), revision.after().size())
                && revision.before().get(same).isLike(revision.after().get(same))) {
            same++;
        }
        boolean wasWrong = isTooOld || same < revision.before().size();
        if (wasWrong) {
            noteMiss();
        }
        for (Turn turn : revision.after().subList(same, revision.after().size())) {
            if (turn.at() >= tally.givenAt && turn.raises() != tally.isRaised) {
                give(tally, turn, wasWrong, end);
                tally.givenAt = turn.at();
            }
        }
        Turn present = tally.course.turnToPresent(tally.givenAt);
        if (present.raises() != tally.isRaised) {
            give(tally, present, true, end);
        }
    }

    private void give(Tally tally, Turn turn, boolean isInDoubt, long end) {
        long heldMs = turn.since() < turn.at() ? turn.at() - turn.since() + watermark.delayMs() : 0;
        given.add(new Given(
                tally,
                turn,
                isInDoubt || tally.hasGap || doubts.marks().overlap(Math.max(firstEnd, end - heldMs) - 1, end)));
        tally.isRaised = turn.raises();
    }

    private void flush() {
        for (Given change : given) {
            KeyState state = keep(change.tally.key);
            buffer.showCounts(state.key, change.turn.counts(), 0);
            state.report = judge.report(rule, buffer, 0);
            state.since = change.turn.since();
            state.holdHasGap = change.hasGap;
            change(state, change.turn.at());
        }
        given.clear();
    }

    private void forgetBefore(long time, Tally tally) {
        tally.course.forgetBefore(time);
        if (isNeedless(tally) && tally.course.lastTime() < time) {
            forgottenThrough = Math.max(forgottenThrough, tally.course.lastTime());
        } else {
            checkIn(tally);
        }
    }

    private boolean isNeedless(Tally tally) {
        return rule.keyCount() > 0 && tally.course.isQuiet();
    }

    /** Takes a key out of every collection, so that it can change. */
    private Tally checkOut(Key key) {
        Tally tally = tallies.remove(key);
        if (tally == null) {
            return new Tally(key);
        }
        onHold.remove(tally);
        recent.remove(tally);
        tallyBytes -= tally.bytes();
        return tally;
    }

    private void checkIn(Tally tally) {
        tallies.put(tally.key, tally);
        if (tally.holdEndsAt() != CountCourse.NO_HOLD) {
            onHold.add(tally);
        }
        if (tally.course.hasPast() || isNeedless(tally)) {
            recent.add(tally);
        }
        tallyBytes += tally.bytes();
    }

    private boolean knowsPresent() {
        return reached > 0 || !watermark.followsData();
    }

    @Override
    public void clearByHand(Bytes key, long end) {
        Tally tally = checkOut(new Key(key.toArray()));
        leave(tally.key, Math.max(reached, tally.course.lastTime()), Changes.BY_HAND);
        tally.course.clear();
        tally.isRaised = false;
        tally.isClearedByHand = true;
        checkIn(tally);
    }

    @Override
    public long nextEnd() {
        return knowsPresent() ? Math.max(resumedAt + 1, reviewAt) : NEVER;
    }

    /** Only what has keys is saved. */
    @Override
    public int keyCount() {
        return Math.max(1, tallies.size());
    }

    @Override
    void writeOwn(ByteWriter out) {
        out.putSigned(reviewAt).putSigned(reached).putSigned(forgottenThrough).putUnsigned(tallies.size());
        for (Tally tally : tallies.values()) {
            out.putBytes(Bytes.of(tally.key.bytes)).putSigned(tally.givenAt);
            out.putByte(tally.isRaised ? 1 : 0).putByte(tally.hasGap ? 1 : 0).putByte(tally.isClearedByHand ? 1 : 0);
            tally.course.write(out);
        }
    }

    @Override
    void readOwn(ByteReader in) {
        reviewAt = in.getSigned();
        reached = in.getSigned();
        forgottenThrough = in.getSigned();
        for (int left = in.getCount(); left > 0; left--) {
            Tally tally = checkOut(new Key(in.getBytes().toArray()));
            tally.givenAt = in.getSigned();
            tally.isRaised = in.getByte() != 0;
            tally.hasGap = in.getByte() != 0;
            tally.isClearedByHand = in.getByte() != 0;
            tally.course.read(in);
            checkIn(tally);
        }
    }
}
