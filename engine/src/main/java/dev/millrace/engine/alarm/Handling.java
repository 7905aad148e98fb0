package dev.millrace.engine.alarm;

import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmAction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** What operators have done to one alarm's keys. It changes no result, but for the keys that they clear. */
public final class Handling {
    private final KeyFormat keys;
    private final int columnCount;
    private final Judge judge;
    private final ColumnBatch keyRow;
    private Notes notes = new Notes();
    private boolean clearsAny;

    public Handling(KeyFormat keys, int columnCount, Judge judge) {
        this.keys = keys;
        this.columnCount = columnCount;
        this.judge = judge;
        keyRow = new ColumnBatch(keys.types(), 1);
    }

    public long retainedBytes() {
        return notes.retainedBytes();
    }

    public boolean clearsAny() {
        return clearsAny;
    }

    /** It also forgets what is over. Doing it twice is as doing it once, since a restored shard may. */
    public void apply(AlarmAction action, long time, RaisedNow raised, RuleChange rules) {
        if (action.kind() == AlarmAction.Kind.SHELVE && time >= rules.time(Level8.A_SHELF_SHORTENS_EARLIER_ONES)) {
            shortenShelves(action, time);
        }
        Notes before = notes;
        notes = new Notes();
        before.forEach((key, note) -> {
            if (note.shelvedUntil() > time) {
                notes.put(key, note.about(Note.BLANK.raisedAt()));
            }
        });
        forEach(raised, (key, at) -> {
            Note note = before.get(key).about(at);
            boolean meets = judge.uncounted(() -> judge.find(action.keys(), keyRow) > 0);
            Note next = meets ? note.after(action, time) : note;
            if (next.saysAnythingAt(time)) {
                notes.put(key, next);
            } else {
                notes.remove(key);
            }
        });
        recount();
    }

    /** Whether the order would find a key to act on. It is true too if that takes too long to tell. */
    public boolean mayMeet(AlarmAction action, long time, RaisedNow raised) {
        List<Key> candidates = new ArrayList<>();
        forEach(raised, (key, at) -> candidates.add(key));
        if (action.kind() == AlarmAction.Kind.SHELVE) {
            candidates.addAll(shelvedPast(time + action.forMs()));
        }
        return judge.mayAnyMeet(
                action.keys(),
                IntStream.iterate(0, from -> from < candidates.size(), from -> from + ColumnBatch.MAX_ROWS)
                        .mapToObj(from -> keys.decode(
                                candidates.subList(from, Math.min(candidates.size(), from + ColumnBatch.MAX_ROWS)))));
    }

    /** Two raises of a key may have one stamp, so from the eighth edition an acknowledgment also ends with its key's next change. */
    public void onChanges(Changes changes, RuleChange rules) {
        if (notes.retainedBytes() == 0) {
            return;
        }
        Set<Key> changed = new TreeSet<>();
        forEach(new RaisedNow(changes.count(), changes.rows()), (key, at) -> changed.add(key));
        for (Key key : changed) {
            Note note = notes.get(key);
            if (note.acknowledgedAt() != Note.NONE
                    && note.acknowledgedAt() >= rules.time(Level8.A_CHANGE_ENDS_AN_ACKNOWLEDGMENT)) {
                notes.put(key, new Note(note.raisedAt(), Note.NONE, note.shelvedUntil(), note.clears()));
            }
        }
        notes.pack();
    }

    /** A key that has cleared keeps its shelf. An order may end that early, but only a raised key is shelved for longer. */
    private void shortenShelves(AlarmAction action, long time) {
        for (Key key : shelvedPast(time + action.forMs())) {
            if (judge.uncounted(() -> judge.find(action.keys(), keys.decode(List.of(key))) > 0)) {
                notes.put(key, notes.get(key).after(action, time));
            }
        }
    }

    private List<Key> shelvedPast(long time) {
        List<Key> shelved = new ArrayList<>();
        notes.forEach((key, note) -> {
            if (note.shelvedUntil() > time) {
                shelved.add(key);
            }
        });
        return shelved;
    }

    /** Clears the keys that wait for it, unless a reading has done so first. Call it just before the close. */
    public void clear(Alarm alarm, long end) {
        forEach(alarm.raised(), (key, at) -> {
            if (notes.get(key).about(at).clears()) {
                alarm.clearByHand(Bytes.of(key.bytes), end);
            }
        });
        Notes before = notes;
        notes = new Notes();
        before.forEach((key, note) -> notes.put(key, note.clears() ? note.about(Note.BLANK.raisedAt()) : note));
        recount();
    }

    /** Without the keys that wait to be cleared by hand. The next result clears them before it reads anything. */
    public RaisedNow lessCleared(RaisedNow raised) {
        if (!clearsAny) {
            return raised;
        }
        BitSet cleared = new BitSet();
        int[] row = {0};
        forEach(
                raised,
                (key, at) -> cleared.set(row[0]++, notes.get(key).about(at).clears()));
        return raised.without(cleared, columnCount);
    }

    /** See {@link RaisedNow#handling}. */
    public RaisedNow addTo(RaisedNow raised) {
        ByteWriter values = new ByteWriter(0);
        forEach(raised, (key, at) -> {
            Note note = notes.get(key).about(at);
            put(note.acknowledgedAt(), values);
            put(note.shelvedUntil(), values);
        });
        return raised.withHandling(values.view());
    }

    /** See {@link dev.millrace.engine.Lookup.Shelved}. */
    public RaisedNow shelved() {
        ByteWriter rows = new ByteWriter(0);
        int[] count = {0};
        notes.forEach((key, note) -> {
            if (note.shelvedUntil() != Note.NONE) {
                put(note.shelvedUntil(), rows);
                keys.writeValues(key.bytes, rows);
                count[0]++;
            }
        });
        return new RaisedNow(count[0], rows.view());
    }

    public void write(ByteWriter out) {
        notes.forEach((key, note) -> out.putBytes(Bytes.of(key.bytes))
                .putSigned(note.raisedAt())
                .putSigned(note.acknowledgedAt())
                .putSigned(note.shelvedUntil())
                .putByte(note.clears() ? 1 : 0));
    }

    public void read(ByteReader in) {
        while (in.remaining() > 0) {
            notes.put(
                    new Key(in.getBytes().toArray()),
                    new Note(in.getSigned(), in.getSigned(), in.getSigned(), in.getByte() != 0));
        }
        recount();
    }

    private void recount() {
        clearsAny = false;
        notes.forEach((key, note) -> clearsAny |= note.clears());
    }

    /** Gives each row's key and {@code at}, with the key's values in {@link #keyRow}. */
    private void forEach(RaisedNow raised, ObjLongConsumer<Key> action) {
        int keyCount = keys.types().size();
        ByteReader in = new ByteReader(raised.rows());
        for (int row = 0; row < raised.rowCount(); row++) {
            keyRow.clear();
            for (int column = 0; column < keyCount; column++) {
                ResultValues.read(in, keyRow.column(column), 0);
            }
            keyRow.setRowCount(1);
            ResultValues.read(in);
            long at = (Long) Objects.requireNonNull(ResultValues.read(in));
            for (int column = keyCount + 2; column < columnCount; column++) {
                ResultValues.read(in);
            }
            action.accept(new Key(keys.encode(keyRow, 0).toArray()), at);
        }
        notes.pack();
    }

    private static void put(long time, ByteWriter out) {
        if (time == Note.NONE) {
            out.putByte(ResultValues.NULL);
        } else {
            out.putByte(ResultValues.INTEGER).putSigned(time);
        }
    }
}
