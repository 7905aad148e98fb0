package dev.millrace.engine.sequence;

import dev.millrace.engine.alarm.Doubts;
import dev.millrace.engine.alarm.Key;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Map;

/** A sequence that has no timers, and keeps some bytes for each key that it has ever seen. */
abstract class KeptByKey extends Sequence {
    private final Map<Key, byte[]> kept = new Object2ObjectOpenHashMap<>();

    KeptByKey(QueryPlan.Sequence plan, KeyFormat keys, Doubts doubts) {
        super(plan, keys, doubts);
    }

    final byte[] keptFor(Key key, byte[] otherwise) {
        return kept.getOrDefault(key, otherwise);
    }

    final boolean has(Key key) {
        return kept.containsKey(key);
    }

    final void keep(Key key, byte[] values) {
        byte[] old = kept.put(key, values);
        keptBytes += values.length + (old == null ? BYTES_BESIDE_A_KEY + key.bytes.length : -old.length);
    }

    @Override
    public long nextEnd() {
        return NEVER;
    }

    @Override
    public int keyCount() {
        return kept.size();
    }

    @Override
    public void write(ByteWriter out) {
        kept.forEach((key, values) -> out.putBytes(Bytes.of(key.bytes)).putBytes(Bytes.of(values)));
    }

    @Override
    public void read(ByteReader in) {
        while (in.remaining() > 0) {
            keep(new Key(in.getBytes().toArray()), in.getBytes().toArray());
        }
    }
}
