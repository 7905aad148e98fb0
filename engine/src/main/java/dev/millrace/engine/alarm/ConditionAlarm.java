package dev.millrace.engine.alarm;

import dev.millrace.engine.RaisedNow;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An alarm that raises on one condition and clears on another. It keeps nothing for a quiet key.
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

        KeyState(Key key) {
            this.key = key;
        }
    }

    private static final Comparator<KeyState> OLDEST_FIRST =
            Comparator.<KeyState>comparingLong(state -> state.since).thenComparing(state -> state.key);

    /** The keys on hold. Within each set, the oldest hold is the first to be over. */
    final NavigableSet<KeyState> raising = new TreeSet<>(OLDEST_FIRST);

    final NavigableSet<KeyState> clearing = new TreeSet<>(OLDEST_FIRST);

    private final AlarmRule.OnCondition rule;
    private final KeyFormat keys;
    private final Judge judge;
    private final Map<Key, KeyState> states = new LinkedHashMap<>();
    private final KeySieve sieve = new KeySieve();
    private Changes changes;

    ConditionAlarm(AlarmRule.OnCondition rule, KeyFormat keys, Judge judge) {
        this.rule = rule;
        this.keys = keys;
        this.judge = judge;
        changes = new Changes(keys);
    }

    abstract long timeOf(Readings readings, int row);

    /** When the key's hold is over. */
    abstract long dueAt(KeyState state);

    /** Does what became of a hold between its latest reading and the next, which has this time. */
    abstract void catchUp(KeyState state, long time);

    /** The same for every hold, once the result that ends here has had all its readings. */
    abstract void catchUpAll(long end);

    @Override
    public final boolean take(Readings readings) {
        int raisingCount = judge.find(rule.raise().condition(), readings.batch);
        if (raisingCount == 0 && states.isEmpty()) {
            return false;
        }
        int[] hashes = readings.hashes();
        boolean touched = false;
        for (int row = 0, next = 0; row < readings.count(); row++) {
            boolean raises = next < raisingCount && judge.found[next] == row;
            if (raises || sieve.mayHold(hashes[row])) {
                take(readings, row, raises);
                next += raises ? 1 : 0;
                touched = true;
            }
        }
        return touched;
    }

    @Override
    public final Changes close(long end) {
        catchUpAll(end);
        Changes closed = changes;
        changes = closed.next();
        return closed;
    }

    @Override
    public final int keyCount() {
        return states.size();
    }

    @Override
    public final RaisedNow raised() {
        Changes rows = new Changes(keys);
        states.values().stream()
                .sorted(Comparator.comparing(state -> state.key))
                .map(state -> state.raisedBy)
                .filter(Objects::nonNull)
                .forEach(rows::addAgain);
        return rows.asRaised();
    }

    /** For each key: its bytes, the row that raised it or none, and whether it is on hold, with the hold's times and report. */
    @Override
    public final void write(ByteWriter out) {
        for (KeyState state : states.values()) {
            out.putBytes(Bytes.of(state.key.bytes)).putBytes(Objects.requireNonNullElse(state.raisedBy, Bytes.EMPTY));
            out.putByte(state.onHold ? 1 : 0);
            if (state.onHold) {
                out.putSigned(state.since).putSigned(state.latest).putBytes(state.report);
            }
        }
    }

    @Override
    public final void read(ByteReader in) {
        while (in.remaining() > 0) {
            KeyState state = keep(new Key(in.getBytes().toArray()));
            Bytes raisedBy = in.getBytes();
            state.raisedBy = raisedBy.length() == 0 ? null : Bytes.of(raisedBy.toArray());

            if (in.getByte() != 0) {
                beginHold(state, in.getSigned());
                state.latest = in.getSigned();
                state.report = Bytes.of(in.getBytes().toArray());
            }
        }
    }

    final long holdMs(KeyState state) {
        return (state.raisedBy == null ? rule.raise() : rule.clear()).holdMs();
    }

    /** Raises or clears a key whose hold is over. */
    final void change(KeyState state, long at) {
        leaveHold(state);
        boolean raises = state.raisedBy == null;
        Bytes row = changes.add(state.key.bytes, raises, at, state.since, state.report);
        state.raisedBy = raises ? Bytes.of(row.toArray()) : null;
        forgetIfQuiet(state);
    }

    final void breakHold(KeyState state) {
        leaveHold(state);
        forgetIfQuiet(state);
    }

    private void take(Readings readings, int row, boolean raises) {
        Key key = readings.key(row);
        KeyState state = states.get(key);
        long time = timeOf(readings, row);
        if (state != null && state.onHold) {
            catchUp(state, time);
            state = states.get(key);
        }
        boolean raised = state != null && state.raisedBy != null;
        boolean awaited = raised ? !raises && judge.clears(rule, readings, row) : raises;
        if (!awaited) {
            if (state != null && state.onHold) {
                breakHold(state);
            }
            return;
        }
        state = state != null ? state : keep(key);
        if (!state.onHold) {
            beginHold(state, time);
        }
        state.latest = time;
        state.report = judge.report(rule, readings, row);
        if (holdMs(state) == 0 || time >= dueAt(state)) {
            change(state, time);
        }
    }

    private KeyState keep(Key key) {
        KeyState state = new KeyState(key);
        states.put(key, state);
        sieve.add(key, states.keySet());
        return state;
    }

    private void beginHold(KeyState state, long since) {
        state.onHold = true;
        state.since = since;
        (state.raisedBy == null ? raising : clearing).add(state);
    }

    private void leaveHold(KeyState state) {
        state.onHold = false;
        (state.raisedBy == null ? raising : clearing).remove(state);
    }

    private void forgetIfQuiet(KeyState state) {
        if (state.raisedBy == null) {
            states.remove(state.key);
        }
    }
}
