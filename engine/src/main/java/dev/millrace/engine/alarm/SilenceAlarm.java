package dev.millrace.engine.alarm;

import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Raises a key that has sent nothing for a time, and clears it at its next record.
 *
 * <p>A record only notes when its key was heard. Each key that is not raised has one timer, which is not moved by records. When
 * it runs out, the key is either raised or given a new timer from when it was last heard.
 */
public final class SilenceAlarm implements Alarm {
    private static final long UNKNOWN = HeardTimes.UNKNOWN;
    private static final long TABLE_ROW_WORK = 40;

    /** Its place in a timer's list, or among the raised or the departed; and a timer's own objects. */
    private static final int BYTES_OF_A_TIMED_KEY = 10;

    private static final int BYTES_OF_A_MAPPED_KEY = 24;
    private static final int BYTES_OF_A_TIMER = 96;

    /** Begins a saved state that has {@link EarlyStamps}. Any other begins with its number of keys, which is never this. */
    private static final long WITH_EARLY_STAMPS = Integer.MAX_VALUE;

    private final long holdMs;
    private final KeyFormat keys;
    private final HoldClock clock;
    private final Judge judge;
    private final @Nullable KeyReviews reviews;
    private final AlarmRule.@Nullable Roster roster;
    private final KeyCodes codes = new KeyCodes();
    private HeardTimes heardAt = new HeardTimes();
    private final Long2LongOpenHashMap raisedAt = new Long2LongOpenHashMap(0);

    /** The keys that are not raised, each under a time at or before the one at which it was last heard. */
    private final Long2ObjectMap<LongArrayList> timers = new Long2ObjectOpenHashMap<>(0);

    private final LongSortedSet timerTimes = new LongRBTreeSet();

    /** The keys that left the table, and whose timers have yet to run out. */
    private final LongSet departed = new LongOpenHashSet(0);

    private final EarlyStamps early = new EarlyStamps();
    private final KeyChanges keyChanges;
    private Changes changes;

    /** Less than the hold only if an earlier rule raised keys sooner. */
    private long shortestSilenceMs;

    /** A rule that has just been shortened finds timers that are overdue. */
    private long resumedAt = Long.MIN_VALUE;

    public SilenceAlarm(
            AlarmRule.OnSilence rule,
            KeyFormat keys,
            Changes changes,
            Judge judge,
            HoldClock clock,
            @Nullable KeyReviews reviews,
            long startsAt) {
        holdMs = shortestSilenceMs = rule.holdMs();
        this.keys = keys;
        roster = rule.roster();
        this.judge = judge;
        this.clock = clock;
        this.changes = changes;
        this.reviews = reviews;
        keyChanges = new KeyChanges(clock);

        if (rule.keyCount() == 0) {
            expect(codes.codeOf(Bytes.EMPTY), startsAt);
        }
    }

    @Override
    public boolean take(Readings readings) {
        long believed = clock.believedThrough(readings.end());
        if (early.keyCount() > 0
                || IntStream.range(0, readings.count()).anyMatch(row -> clock.timeOf(readings, row) > believed)) {
            takeOneByOne(readings, believed);
            return true;
        }
        codes.warm(keys, readings);
        long[] rowCodes = readings.scratch;
        for (int row = 0; row < readings.count(); row++) {
            Bytes key = keys.encode(readings.batch, row);
            rowCodes[row] = roster == null ? codes.codeOf(key) : codes.find(key);
        }
        heardAt.warm(rowCodes, 0, readings.count());
        boolean touched = false;
        for (int row = 0; row < readings.count(); row++) {
            if (roster == null || heardAt.get(rowCodes[row]) != UNKNOWN) {
                touched |= hear(rowCodes[row], clock.timeOf(readings, row), readings.end());
            }
        }
        return touched;
    }

    /** Only an alarm on measured time comes here, and that has no roster. */
    private void takeOneByOne(Readings readings, long believed) {
        for (int row = 0; row < readings.count(); row++) {
            Key key = readings.key(row);
            long time = clock.timeOf(readings, row);
            if (time > believed) {
                early.add(key, time, holdMs);
            } else {
                early.takeThrough(key, time, stretch -> hear(stretch, readings.end()));
                hear(codes.codeOf(Bytes.of(key.bytes)), time, readings.end());
            }
        }
    }

    private void hear(EarlyStamps.Stretch stretch, long end) {
        long code = codes.codeOf(Bytes.of(stretch.key().bytes));
        hear(code, stretch.first(), end);
        heardAt.put(code, Math.max(heardAt.get(code), stretch.last()));
    }

    /** Takes rows that the table had when the alarm started, so that there is no key to forget. */
    public void takeFirstRows(ColumnBatch rows, Schema table, long since) {
        int[] keyColumns = Objects.requireNonNull(roster).keyColumnsIn(table);
        int foundCount = judge.find(roster.filter(), rows);
        judge.effort.spend(TABLE_ROW_WORK * foundCount);
        for (int i = 0; i < foundCount; i++) {
            if (!isTrue(rows.column(table.deletedPlace()), judge.found[i])) {
                expect(codes.codeOf(keys.encode(rows, keyColumns, judge.found[i])), since);
            }
        }
    }

    /** Takes rows of the table that are in force from this time. A key is expected from then, or else no longer. */
    public void takeTableRows(ColumnBatch rows, Schema table, long since) {
        int[] keyColumns = Objects.requireNonNull(roster).keyColumnsIn(table);
        int foundCount = judge.find(roster.filter(), rows);
        judge.effort.spend(TABLE_ROW_WORK * (heardAt.size() + foundCount > 0 ? rows.rowCount() : 0));
        for (int row = 0, next = 0; row < rows.rowCount() && (next < foundCount || heardAt.size() > 0); row++) {
            boolean meets = next < foundCount && judge.found[next] == row;
            next += meets ? 1 : 0;
            Bytes key = keys.encode(rows, keyColumns, row);
            if (meets && !isTrue(rows.column(table.deletedPlace()), row)) {
                expect(codes.codeOf(key), since);
            } else {
                forget(codes.find(key), since - 1);
            }
        }
    }

    @Override
    public Changes close(long end) {
        if (reviews != null) {
            reviews.leaving(end, key -> heardAt.get(codeOf(key)) != UNKNOWN, this::keptKeys)
                    .forEach(key -> leave(codeOf(key), clock.presentAt(end), Changes.SHUT_OUT));
        }
        long reached = clock.reached(end);
        keyChanges.sweep(end);
        early.takeBefore(reached, stretch -> hear(stretch, end));
        if (firstDueAt() < reached) {
            runTimers(reached, end);
        }
        Changes closed = changes;
        changes = closed.next();
        return closed;
    }

    @Override
    public long nextEnd() {
        long first = Math.min(firstDueAt(), early.keyCount() == 0 ? NEVER : early.first());
        return Math.min(
                first == NEVER ? NEVER : Math.max(resumedAt + 1, clock.endThatPasses(first)),
                reviews == null ? NEVER : reviews.nextEnd());
    }

    @Override
    public void resumeAt(long time) {
        resumedAt = time;
        if (reviews != null) {
            reviews.passTime(time);
        }
    }

    /** A key that is watched only because it was heard is forgotten. Any other's silence begins again. */
    @Override
    public void clearByHand(Bytes key, long end) {
        long now = clock.lastPassed(end);
        leave(codes.find(key), now, Changes.BY_HAND);
        if (roster != null || key.length() == 0) {
            expect(codes.codeOf(key), now);
        }
    }

    @Override
    public int keyCount() {
        return Math.max(heardAt.size(), early.keyCount());
    }

    @Override
    public long retainedBytes() {
        return heardAt.retainedBytes()
                + codes.retainedBytes()
                + early.retainedBytes()
                + keyChanges.retainedBytes()
                + changes.retainedBytes()
                + (long) BYTES_OF_A_TIMED_KEY * heardAt.size()
                + (long) BYTES_OF_A_MAPPED_KEY * (raisedAt.size() + departed.size())
                + (long) BYTES_OF_A_TIMER * timers.size();
    }

    @Override
    public RaisedNow raised() {
        return raised(Lookup.Parts.ALL);
    }

    @Override
    public RaisedNow raised(Lookup.Parts parts) {
        LongArrayList raised = new LongArrayList(raisedAt.keySet());
        raised.removeIf((long code) -> !parts.have(Key.hashOf(codes.bytesOf(code))));
        codes.sort(raised);
        Changes rows = changes.forRaised();
        raised.forEach(code -> rows.add(codes.keyOf(code), true, raisedAt.get(code), heardAt.get(code), Bytes.EMPTY));
        return rows.asRaised();
    }

    /**
     * The number of keys, then for each: its bytes, when it was heard as a difference from the key before, and how long after
     * that it was raised, or 0.
     */
    @Override
    public void write(ByteWriter out) {
        keyChanges.write(out);
        if (early.keyCount() > 0) {
            early.write(out.putUnsigned(WITH_EARLY_STAMPS));
        }
        out.putUnsigned(heardAt.size());
        long[] previous = {0};
        heardAt.forEach((code, heard) -> {
            codes.write(code, out);
            out.putSigned(heard - previous[0]).putUnsigned(raisedAt.getOrDefault(code, heard) - heard);
            previous[0] = heard;
        });
    }

    @Override
    public void read(ByteReader in) {
        long count = keyChanges.readAndGetNext(in);
        if (count == WITH_EARLY_STAMPS) {
            early.read(in);
            count = in.getCount();
        }
        heardAt = new HeardTimes();
        timers.clear();
        timerTimes.clear();
        // Keys come in the order of a table's slots, which would crowd one end of a table that grew as they came.
        heardAt.makeRoomFor(Math.toIntExact(count));
        LongArrayList raised = new LongArrayList();
        for (long heard = 0; in.remaining() > 0; ) {
            long code = codes.read(in);
            heard += in.getSigned();
            heardAt.put(code, heard);
            long raisedAfterMs = in.getUnsigned();
            if (raisedAfterMs == 0) {
                setTimer(code, heard);
            } else {
                shortestSilenceMs = Math.min(shortestSilenceMs, raisedAfterMs);
                raised.add(code);
                raised.add(heard + raisedAfterMs);
            }
        }
        raisedAt.ensureCapacity(raised.size() / 2);
        for (int i = 0; i < raised.size(); i += 2) {
            raisedAt.put(raised.getLong(i), raised.getLong(i + 1));
        }
    }

    /** Returns false if it only noted the time. */
    private boolean hear(long code, long time, long end) {
        long before = heardAt.put(code, time);
        if (before == UNKNOWN) {
            if (!departed.remove(code)) {
                setTimer(code, time);
            }
            // An earlier reading would have shown a silence before this one.
            keyChanges.note(codes.bytesOf(code), time - holdMs, end);
        } else if (time < before && clock.yieldsTo(before, time, end)) {
            moveTimerBack(code, time);
        } else if (time < before) {
            heardAt.put(code, before);
            if (keyChanges.changedAfter(codes.bytesOf(code), time)) {
                changes.markMiss();
            }
        } else if (time - before >= shortestSilenceMs) {
            endSilence(code, before, time, end);
        } else {
            return false;
        }
        return true;
    }

    /** A record can be the first to show a silence, if the timers wait for a watermark. */
    private void endSilence(long code, long since, long time, long end) {
        if (raisedAt.containsKey(code)) {
            raisedAt.remove(code);
            setTimer(code, time);
        } else if (clock.dueAt(since, holdMs) < time) {
            changes.add(codes.keyOf(code), true, clock.dueAt(since, holdMs), since, Bytes.EMPTY);
        } else {
            return;
        }
        changes.add(codes.keyOf(code), false, time, since, Bytes.EMPTY);
        markIfUnproven(since, end);
        keyChanges.note(codes.bytesOf(code), time, end);
    }

    /** A lost record may have ended the silence. */
    private void markIfUnproven(long since, long end) {
        if (clock.mayLackReadingsAfter(since, end)) {
            changes.markGap();
        }
    }

    private void expect(long code, long since) {
        if (heardAt.get(code) == UNKNOWN) {
            heardAt.put(code, since);
            if (!departed.remove(code)) {
                setTimer(code, since);
            }
        }
    }

    private void forget(long code, long time) {
        long heard = heardAt.remove(code);
        if (raisedAt.containsKey(code)) {
            raisedAt.remove(code);
            changes.add(codes.keyOf(code), false, time, heard, Bytes.EMPTY);
            codes.release(code);
        } else if (heard != UNKNOWN) {
            departed.add(code);
        }
    }

    private void leave(long code, long time, Bytes reason) {
        long heard = heardAt.remove(code);
        if (raisedAt.containsKey(code)) {
            long at = Math.max(raisedAt.remove(code), time);
            changes.addCleared(codes.keyOf(code), at, heard, 0, reason);
            codes.release(code);
        } else {
            departed.add(code);
        }
    }

    private long codeOf(Key key) {
        return codes.find(Bytes.of(key.bytes));
    }

    private List<Key> keptKeys() {
        List<Key> all = new ArrayList<>(heardAt.size());
        heardAt.forEach((code, heard) -> all.add(new Key(codes.keyOf(code).clone())));
        return all;
    }

    private void setTimer(long code, long since) {
        LongArrayList together = timers.get(since);
        if (together == null) {
            together = new LongArrayList(1);
            timers.put(since, together);
            timerTimes.add(since);
        }
        together.add(code);
    }

    /** Does nothing if the key's timer is not after this time. */
    private void moveTimerBack(long code, long time) {
        for (long since : timerTimes.tailSet(time + 1).toLongArray()) {
            LongArrayList together = timers.get(since);
            if (together.rem(code)) {
                if (together.isEmpty()) {
                    timers.remove(since);
                    timerTimes.remove(since);
                }
                setTimer(code, time);
                return;
            }
        }
    }

    private long firstDueAt() {
        return timers.isEmpty() ? NEVER : clock.dueAt(timerTimes.firstLong(), holdMs);
    }

    /** Raises the keys that are due at each instant together, in order. */
    private void runTimers(long reached, long end) {
        for (long dueAt = firstDueAt(); dueAt < reached; dueAt = firstDueAt()) {
            LongArrayList silent = new LongArrayList();
            while (firstDueAt() == dueAt) {
                long since = timerTimes.firstLong();
                timerTimes.remove(since);
                runOut(timers.remove(since), since, silent);
            }
            codes.sort(silent);
            for (int i = 0; i < silent.size(); i++) {
                long code = silent.getLong(i);
                raisedAt.put(code, dueAt);
                changes.add(codes.keyOf(code), true, dueAt, heardAt.get(code), Bytes.EMPTY);
                markIfUnproven(heardAt.get(code), end);
            }
        }
    }

    /** Of the keys whose timers were set at this time, finds those not heard since, and gives the others new timers. */
    private void runOut(LongArrayList timed, long since, LongArrayList silent) {
        for (int i = 0; i < timed.size(); i++) {
            if (i % Readings.CAPACITY == 0) {
                heardAt.warm(timed.elements(), i, Math.min(timed.size(), i + Readings.CAPACITY));
            }
            long code = timed.getLong(i);
            long heard = heardAt.get(code);
            if (heard == since) {
                silent.add(code);
            } else if (heard == UNKNOWN) {
                departed.remove(code);
                codes.release(code);
            } else {
                setTimer(code, heard);
            }
        }
    }

    private static boolean isTrue(ColumnVector flags, int row) {
        return !flags.isNull(row) && flags.longs[row] != 0;
    }
}
