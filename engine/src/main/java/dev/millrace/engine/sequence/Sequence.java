package dev.millrace.engine.sequence;

import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.Doubts;
import dev.millrace.engine.alarm.Key;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.QueryPlan;

/** A {@link QueryPlan.Sequence}. Its shard runs it as it does an alarm: it reads windows, keeps something for each key, and has timers. */
abstract class Sequence implements Alarm {
    /** A key's entry in a map, with the headers of its objects. */
    static final int BYTES_BESIDE_A_KEY = 96;

    final Doubts doubts;
    final WindowGrid grid;
    final ByteWriter row = new ByteWriter();
    Changes given;
    long keptBytes;
    private final int stampColumn;

    Sequence(QueryPlan.Sequence plan, KeyFormat keys, Doubts doubts) {
        this.doubts = doubts;
        grid = WindowGrid.of(plan);
        given = new Changes(keys, false);
        stampColumn = plan.keyCount();
    }

    /** Takes one record, whose values are in {@link #row}. */
    abstract void take(Key key, long stamp, Readings readings, int position);

    @Override
    public final boolean take(Readings readings) {
        int countColumn = readings.batch.columnCount() - 1;
        for (int position = 0; position < readings.count(); position++) {
            Key key = readings.key(position);
            for (long left = readings.batch.column(countColumn).longs[position]; left > 0; left--) {
                row.truncate(0);
                for (int column = 0; column < countColumn; column++) {
                    readings.write(column, position, row);
                }
                take(key, readings.batch.column(stampColumn).longs[position], readings, position);
            }
        }
        return true;
    }

    @Override
    public Changes close(long end) {
        Changes all = given;
        given = all.next();
        return all;
    }

    @Override
    public long retainedBytes() {
        return keptBytes + given.retainedBytes() + row.view().array().length;
    }

    @Override
    public final RaisedNow raised() {
        return RaisedNow.NONE;
    }
}
