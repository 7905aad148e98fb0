package dev.millrace.engine.sequence;

import dev.millrace.engine.alarm.Doubts;
import dev.millrace.engine.alarm.Key;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;

/**
 * What {@link Lookbacks} is to a query of release 0.2.0. It keeps each key's previous stamp and values, and a line has the mark if a gap lies
 * between the two records.
 */
public final class Lags extends KeptByKey {
    private final List<QueryPlan.Sequence.Lag> lags;
    private final byte[] none;
    private final ByteWriter next = new ByteWriter();

    public Lags(QueryPlan.Sequence plan, QueryPlan.Sequence.Lags addition, KeyFormat keys, Doubts doubts) {
        super(plan, keys, doubts);
        lags = addition.lags();
        next.putUnsigned(Long.MAX_VALUE);
        lags.forEach(lag -> next.putByte(ResultValues.NULL));
        none = next.view().toArray();
    }

    @Override
    void take(Key key, long stamp, Readings readings, int position) {
        byte[] before = keptFor(key, none);
        ByteReader in = new ByteReader(Bytes.of(before));
        if (doubts.marks().overlap(Math.min(in.getUnsigned(), stamp), readings.end())) {
            given.markGap();
        }
        given.addAgain(row.putRaw(before, before.length - in.remaining(), in.remaining())
                .view());

        next.truncate(0);
        next.putUnsigned(stamp);
        for (QueryPlan.Sequence.Lag lag : lags) {
            int from = before.length - in.remaining();
            ResultValues.skip(in);
            ColumnVector values = readings.batch.column(lag.column());
            if (lag.skipsNull() && values.isNull(position)) {
                next.putRaw(before, from, before.length - in.remaining() - from);
            } else {
                readings.write(lag.column(), position, next);
            }
        }
        keep(key, next.view().toArray());
    }
}
