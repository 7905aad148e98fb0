package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Gaps;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;

/** Gives each record with some values of its key's previous one. A line has the mark if a gap lies between the two. */
final class Lags extends Sequence {
    private final List<QueryPlan.Sequence.Lag> lags;
    private final byte[] none;
    private final ByteWriter next = new ByteWriter();

    /** The previous record's stamp, and then the values. */
    private final Map<Key, byte[]> previous = new Object2ObjectOpenHashMap<>();

    Lags(QueryPlan.Sequence plan, QueryPlan.Sequence.Lags addition, KeyFormat keys, Gaps gaps) {
        super(plan, keys, gaps);
        lags = addition.lags();
        next.putUnsigned(Long.MAX_VALUE);
        lags.forEach(lag -> next.putByte(ResultValues.NULL));
        none = next.view().toArray();
    }

    @Override
    void take(Key key, long stamp, Readings readings, int position) {
        byte[] before = previous.getOrDefault(key, none);
        ByteReader in = new ByteReader(Bytes.of(before));
        if (gaps.overlap(Math.min(in.getUnsigned(), stamp), readings.end())) {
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

    @Override
    public long nextEnd() {
        return NEVER;
    }

    @Override
    public int keyCount() {
        return previous.size();
    }

    @Override
    public void write(ByteWriter out) {
        previous.forEach((key, values) -> out.putBytes(Bytes.of(key.bytes)).putBytes(Bytes.of(values)));
    }

    @Override
    public void read(ByteReader in) {
        while (in.remaining() > 0) {
            keep(new Key(in.getBytes().toArray()), in.getBytes().toArray());
        }
    }

    private void keep(Key key, byte[] values) {
        byte[] old = previous.put(key, values);
        keptBytes += values.length + (old == null ? BYTES_BESIDE_A_KEY + key.bytes.length : -old.length);
    }
}
