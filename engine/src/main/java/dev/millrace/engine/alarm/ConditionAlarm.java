package dev.millrace.engine.alarm;

import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An alarm that raises on one condition and clears on another. It keeps no state for a quiet key.
 *
 * <pre>
 * quiet  --raise is TRUE-->  on hold  --the hold is over-->  raised
 * raised --clear is TRUE-->  on hold  --the hold is over-->  quiet
 * </pre>
 *
 * A reading that does not meet the awaited condition takes the key off hold, and back to where it was.
 */
abstract class ConditionAlarm implements Alarm {
    static final class KeyState {
        final Key key;

        /** The row that raised it, while it is raised. */
        @Nullable
        Bytes raisedBy;

        boolean onHold;

        /** The times of the hold's first and latest readings, and what the latest reports. */
        long since;

        long latest;
        Bytes report = Bytes.EMPTY;

        /** On records: that latest reading itself, for a new rule to judge. A hold from before the seventh edition has none. */
        Bytes reading = Bytes.EMPTY;

        /** How far the stream had come, if the hold's first stamp was too far ahead of that to be believed. Else 0. */
        long doubtedAt;

        /** On windows: how long the hold has stood still, and the end of the latest window with rows. */
        long pausedMs;

        long heardAt;

        /** Whether the hold and the raise rest on a gap, and on windows whether one is keeping the key as it is. */
        boolean holdHasGap;

        boolean raiseHasGap;
        boolean heldBack;

        /** Whether the hold might have begun sooner: its first record came while rows were held up, or its first window followed a marked one. */
        boolean beganLate;

        /** Of its key and values, as last counted. */
        int bytes;

        KeyState(Key key) {
            this.key = key;
        }

        boolean isRaised() {
            return raisedBy != null;
        }
    }

    /** Begins a saved state. One of release 0.1.0 begins with a key's length instead, which is never this. */
    private static final long SECOND_FORMAT = Integer.MAX_VALUE;

    private static final int ON_HOLD = 1;
    private static final int HOLD_HAS_GAP = 2;
    private static final int RAISE_HAS_GAP = 4;
    private static final int HELD_BACK = 8;
    private static final int DOUBTED = 16;
    private static final int BEGAN_LATE = 32;
    private static final int HAS_READING = 64;

    /** Its objects, and its entries in the map and the sets. */
    private static final int BYTES_BESIDE_A_KEY = 270;

    private static final int MOST_KEYS_AS_BITS = 16;

    private static final Comparator<KeyState> OLDEST_FIRST =
            Comparator.<KeyState>comparingLong(state -> state.since).thenComparing(state -> state.key);

    /** The keys on hold. Within each set, the oldest hold is the first to be over. */
    final NavigableSet<KeyState> raising = new TreeSet<>(OLDEST_FIRST);

    final NavigableSet<KeyState> clearing = new TreeSet<>(OLDEST_FIRST);

    /** Those of either whose first stamp is in doubt, in the order of {@link #doubtEndsAt}. */
    final NavigableSet<KeyState> doubted =
            new TreeSet<>(Comparator.comparingLong(this::doubtEndsAt).thenComparing(state -> state.key));

    final AlarmRule.OnCondition rule;
    final Judge judge;
    private final Map<Key, KeyState> states = new LinkedHashMap<>();
    private final KeySieve sieve = new KeySieve();
    private Changes changes;
    private long keyBytes;

    /** An older release may have saved a gap for a hold that was over. The key's next reading takes it away. */
    private boolean hasLeftoverGaps;

    ConditionAlarm(AlarmRule.OnCondition rule, Changes changes, Judge judge) {
        this.rule = rule;
        this.judge = judge;
        this.changes = changes;
    }

    abstract long timeOf(Readings readings, int row);

    /** When the key's hold is over. */
    abstract long dueAt(KeyState state);

    /** Comes before a block's rows are taken. Returns whether that alone needs a close. */
    abstract boolean begin(Readings readings);

    /** Whether to be given the rows that neither raise nor belong to a kept key. */
    boolean wantsQuietKeys(Readings readings) {
        return false;
    }

    abstract void take(Readings readings, int row, boolean raises);

    /** Does what needs no reading, once the result that ends here has had them all. */
    abstract void finish(long end);

    /** What a checkpoint needs beside the keys' states. */
    abstract void writeOwn(ByteWriter out);

    abstract void readOwn(ByteReader in);

    @Override
    public final boolean take(Readings readings) {
        int raisingCount = judge.find(rule.raise().condition(), readings.batch);
        boolean touched = begin(readings);
        boolean everyRow = wantsQuietKeys(readings);
        if (raisingCount == 0 && states.isEmpty() && !everyRow) {
            return touched;
        }
        boolean[] mayClear = isSteady() ? judge.mayMeetOrFault(rule.clear().condition(), readings.batch) : null;
        for (int row = 0, next = 0; row < readings.count(); row++) {
            boolean raises = next < raisingCount && judge.found[next] == row;
            boolean isIdle = mayClear != null && !mayClear[row] && isSteady();
            if (raises || everyRow || (!isIdle && sieve.mayHold(readings.hashes()[row]))) {
                take(readings, row, raises);
                next += raises ? 1 : 0;
                touched = true;
            }
        }
        return touched;
    }

    @Override
    public final Changes close(long end) {
        finish(end);
        Changes closed = changes;
        changes = closed.next();
        return closed;
    }

    @Override
    public final void breakHolds() {
        keysOnHold().forEach(this::breakHold);
    }

    @Override
    public int keyCount() {
        return states.size();
    }

    @Override
    public final long keyBits() {
        if (keyCount() > Math.min(states.size(), MOST_KEYS_AS_BITS)) {
            return -1;
        }
        long bits = 0;
        for (Key key : states.keySet()) {
            bits |= 1L << key.hashCode();
        }
        return bits;
    }

    /** Whether every key that it keeps is raised, and no more. */
    final boolean hasNoHolds() {
        return raising.isEmpty() && clearing.isEmpty() && !hasLeftoverGaps;
    }

    @Override
    public long retainedBytes() {
        return keyBytes + (long) BYTES_BESIDE_A_KEY * states.size() + changes.retainedBytes();
    }

    @Override
    public RaisedNow raised() {
        return raised(Lookup.Parts.ALL);
    }

    @Override
    public RaisedNow raised(Lookup.Parts parts) {
        Changes rows = changes.forRaised();
        states.values().stream()
                .filter(state -> state.isRaised() && parts.have(state.key.hashCode()))
                .sorted(Comparator.comparing(state -> state.key))
                .forEach(state -> {
                    rows.addAgain(Objects.requireNonNull(state.raisedBy));
                    if (state.raiseHasGap) {
                        rows.markGap();
                    }
                });
        return rows.asRaised();
    }

    /** For each key: its bytes, the row that raised it or none, its flags, and any hold's times, report and reading. */
    @Override
    public final void write(ByteWriter out) {
        writeOwn(out.putUnsigned(SECOND_FORMAT));
        for (KeyState state : states.values()) {
            out.putBytes(Bytes.of(state.key.bytes)).putBytes(Objects.requireNonNullElse(state.raisedBy, Bytes.EMPTY));
            out.putByte((state.onHold ? ON_HOLD : 0)
                    | (state.holdHasGap ? HOLD_HAS_GAP : 0)
                    | (state.raiseHasGap ? RAISE_HAS_GAP : 0)
                    | (state.heldBack ? HELD_BACK : 0)
                    | (state.doubtedAt > 0 ? DOUBTED : 0)
                    | (state.beganLate ? BEGAN_LATE : 0)
                    | (state.reading.length() > 0 ? HAS_READING : 0));
            if (state.onHold) {
                out.putSigned(state.since).putSigned(state.latest).putBytes(state.report);
                out.putUnsigned(state.pausedMs);
            }
            if (state.doubtedAt > 0) {
                out.putUnsigned(state.doubtedAt);
            }
            if (state.reading.length() > 0) {
                out.putBytes(state.reading);
            }
        }
    }

    @Override
    public final void read(ByteReader saved) {
        Bytes all = saved.getRaw(saved.remaining());
        ByteReader in = new ByteReader(all);
        boolean secondFormat = in.getUnsigned() == SECOND_FORMAT;
        if (secondFormat) {
            readOwn(in);
        } else {
            in = new ByteReader(all);
        }
        while (in.remaining() > 0) {
            KeyState state = keep(new Key(in.getBytes().toArray()));
            Bytes raisedBy = in.getBytes();
            state.raisedBy = raisedBy.length() == 0 ? null : Bytes.of(raisedBy.toArray());
            int flags = in.getByte();
            state.holdHasGap = (flags & HOLD_HAS_GAP) != 0;
            hasLeftoverGaps |= state.holdHasGap && (flags & ON_HOLD) == 0;
            state.raiseHasGap = (flags & RAISE_HAS_GAP) != 0;
            state.heldBack = (flags & HELD_BACK) != 0;
            state.beganLate = (flags & BEGAN_LATE) != 0;
            if ((flags & ON_HOLD) != 0) {
                beginHold(state, in.getSigned());
                state.latest = in.getSigned();
                state.report = Bytes.of(in.getBytes().toArray());
                state.pausedMs = secondFormat ? in.getUnsigned() : 0;
            }
            if ((flags & DOUBTED) != 0) {
                doubt(state, in.getUnsigned());
            }
            if ((flags & HAS_READING) != 0) {
                state.reading = Bytes.of(in.getBytes().toArray());
            }
            recount(state);
        }
    }

    final @Nullable KeyState stateOf(Key key) {
        return states.get(key);
    }

    final List<Key> keptKeys() {
        return List.copyOf(states.keySet());
    }

    final List<KeyState> keysOnHold() {
        return Stream.concat(raising.stream(), clearing.stream()).toList();
    }

    /** The latest time that the key's state rests on. */
    final long timeOf(KeyState state) {
        return state.onHold ? state.latest : state.raisedBy == null ? Long.MIN_VALUE : changes.timeOf(state.raisedBy);
    }

    final long holdMs(KeyState state) {
        return (state.raisedBy == null ? rule.raise() : rule.clear()).holdMs();
    }

    final void doubt(KeyState state, long streamTime) {
        state.doubtedAt = streamTime;
        doubted.add(state);
    }

    /** When the hold is over if it began where the stream was. */
    final long doubtEndsAt(KeyState state) {
        return state.doubtedAt + holdMs(state);
    }

    final void endDoubt(KeyState state) {
        if (state.doubtedAt > 0) {
            doubted.remove(state);
            state.doubtedAt = 0;
        }
    }

    /** Takes the hold to have begun where the stream was. That is a guess, so its change is marked. */
    final void backdate(KeyState state) {
        long since = state.doubtedAt;
        leaveHold(state);
        beginHold(state, since);
        state.holdHasGap = true;
    }

    /** Raises or clears a key whose hold is over. */
    final void change(KeyState state, long at) {
        leaveHold(state);
        boolean raises = state.raisedBy == null;
        Bytes row = changes.add(state.key.bytes, raises, at, state.since, state.report);
        state.raisedBy = raises ? Bytes.of(row.toArray()) : null;
        state.report = state.reading = Bytes.EMPTY;
        recount(state);
        state.raiseHasGap = state.holdHasGap;
        if (state.holdHasGap) {
            changes.markGap();
        }
        forgetIfQuiet(state);
    }

    /** A hold is being broken that might have lasted, had the cluster not held rows up, or a reading is being skipped that may have mattered. */
    final void noteMiss() {
        changes.markMiss();
    }

    final void breakHold(KeyState state) {
        leaveHold(state);
        if (state.reading.length() > 0) {
            state.reading = Bytes.EMPTY;
            recount(state);
        }
        forgetIfQuiet(state);
    }

    /** Forgets a key, and clears it for this reason if it is raised. */
    final void leave(Key key, long time, Bytes reason) {
        KeyState state = Objects.requireNonNull(states.get(key));
        if (state.isRaised()) {
            long at = Math.max(time, timeOf(state));
            changes.addCleared(key.bytes, at, at, rule.report().size(), reason);
        }
        leaveHold(state);
        forget(state);
    }

    /** Takes a reading that does or does not meet the condition which the key awaits. */
    final void step(KeyState state, boolean awaited, Readings readings, int row) {
        if (!awaited) {
            breakHold(state);
            return;
        }
        long time = timeOf(readings, row);
        if (!state.onHold) {
            beginHold(state, time);
        }
        state.latest = time;
        state.report = judge.report(rule, readings, row);
        recount(state);
        if (holdMs(state) == 0 || time >= dueAt(state)) {
            change(state, time);
        }
    }

    final boolean isAwaited(KeyState state, Readings readings, int row, boolean raises) {
        return state.isRaised() ? !raises && judge.meets(rule.clear(), readings, row) : raises;
    }

    /** A hold with no reading to judge goes on, and its change is marked. */
    final void judgeHoldsAgain(Readings block, long end) {
        for (KeyState state : keysOnHold()) {
            if (state.reading.length() == 0) {
                state.holdHasGap = true;
            } else {
                judgeHoldAgain(state, block, end);
            }
        }
    }

    /** Joins the holds' readings to the tables as they are at this time of the log's, and judges those that differ. */
    final void joinHoldsAgain(Stream<KeyState> holds, JoinedLimits limits, long time, long end) {
        List<KeyState> held = holds.filter(state -> state.reading.length() > 0).toList();
        List<Bytes> joined =
                limits.joinAgain(held.stream().map(state -> state.reading).toList(), time);
        for (int index = 0; index < held.size(); index++) {
            KeyState state = held.get(index);
            if (!state.reading.equals(joined.get(index))) {
                state.reading = joined.get(index);
                judgeHoldAgain(state, limits.block, end);
            }
        }
        limits.block.release();
    }

    private void judgeHoldAgain(KeyState state, Readings block, long end) {
        block.begin(end);
        block.add(new ByteReader(state.reading));
        if (isAwaited(state, block, 0, judge.meets(rule.raise(), block, 0))) {
            state.report = judge.report(rule, block, 0);
            recount(state);
        } else {
            breakHold(state);
            state.holdHasGap = false;
        }
        // They belong to no new record.
        judge.takeFaults();
    }

    /** The key's state, which is new if it had none. */
    KeyState keep(Key key) {
        KeyState state = states.get(key);
        if (state == null) {
            state = new KeyState(key);
            states.put(key, state);
            recount(state);
            sieve.add(key, states.keySet());
        }
        return state;
    }

    void forget(KeyState state) {
        if (states.remove(state.key) != null) {
            keyBytes -= state.bytes;
        }
    }

    final void recount(KeyState state) {
        keyBytes -= state.bytes;
        state.bytes = state.key.bytes.length
                + state.report.length()
                + state.reading.length()
                + (state.raisedBy == null ? 0 : state.raisedBy.length());
        keyBytes += state.bytes;
    }

    private void beginHold(KeyState state, long since) {
        state.onHold = true;
        state.since = since;
        state.pausedMs = 0;
        (state.raisedBy == null ? raising : clearing).add(state);
    }

    private void leaveHold(KeyState state) {
        endDoubt(state);
        state.beganLate = false;
        if (state.onHold) {
            state.onHold = false;
            (state.raisedBy == null ? raising : clearing).remove(state);
        }
    }

    void forgetIfQuiet(KeyState state) {
        if (state.raisedBy == null) {
            forget(state);
        }
    }
}
