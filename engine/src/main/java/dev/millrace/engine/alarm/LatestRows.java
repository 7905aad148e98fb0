package dev.millrace.engine.alarm;

import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A {@link QueryPlan.Latest}. Its shard runs it as it does an alarm that never changes. */
public final class LatestRows implements Alarm {
    /** An entry is the row's time, its length, and the row. It is written over in place, which leaves the collector nothing to do. */
    private static final VarHandle TIME = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private static final VarHandle LENGTH = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int ROW_AT = Long.BYTES + Integer.BYTES;

    /** An entry's header and padding, and its slot in a map that is half full. */
    private static final int BYTES_BESIDE_A_ROW = ROW_AT + 48;

    private final KeyFormat keys;
    private final int[] columns;
    private final KeyCodes codes = new KeyCodes();
    private final Long2ObjectOpenHashMap<byte[]> entries = new Long2ObjectOpenHashMap<>(0);
    private final ByteWriter row = new ByteWriter();
    private final Changes none;
    private long rowBytes;

    LatestRows(QueryPlan.Latest plan, KeyFormat keys) {
        this.keys = keys;
        columns = plan.columns().stream().mapToInt(Integer::intValue).toArray();
        none = new Changes(keys, false);
    }

    @Override
    public boolean take(Readings readings) {
        int before = keyCount();
        ColumnVector times = readings.batch.column(keys.types().size());
        for (int position = 0; position < readings.count(); position++) {
            row.truncate(0);
            for (int column : columns) {
                readings.write(column, position, row);
            }
            long time = times.isNull(position) ? Long.MIN_VALUE : times.longs[position];
            keep(keys.encode(readings.batch, position), time, row.view());
        }
        return keyCount() > before;
    }

    /** The rows come in no order. */
    public RaisedNow find(Lookup lookup) {
        List<byte[]> wanted =
                lookup instanceof Lookup.Parts parts ? entriesIn(parts) : entriesOf(((Lookup.Keys) lookup).values());
        ByteWriter found = new ByteWriter(0);
        wanted.forEach(entry -> found.putRaw(rowOf(entry)));
        return new RaisedNow(wanted.size(), found.view());
    }

    @Override
    public Changes close(long end) {
        return none;
    }

    @Override
    public long nextEnd() {
        return NEVER;
    }

    @Override
    public int keyCount() {
        return entries.size();
    }

    @Override
    public long retainedBytes() {
        return rowBytes + (long) BYTES_BESIDE_A_ROW * keyCount() + codes.retainedBytes();
    }

    @Override
    public RaisedNow raised() {
        return RaisedNow.NONE;
    }

    @Override
    public void write(ByteWriter out) {
        out.putUnsigned(keyCount());
        entries.long2ObjectEntrySet().fastForEach(entry -> {
            codes.write(entry.getLongKey(), out);
            out.putSigned((long) TIME.get(entry.getValue(), 0)).putBytes(rowOf(entry.getValue()));
        });
    }

    @Override
    public void read(ByteReader in) {
        // Keys come in the order of a table's slots, which would crowd one end of a table that grew as they came.
        entries.ensureCapacity(in.getCount());
        while (in.remaining() > 0) {
            keep(in.getBytes(), in.getSigned(), in.getBytes());
        }
    }

    private void keep(Bytes key, long time, Bytes values) {
        long code = codes.codeOf(key);
        byte[] entry = entries.get(code);
        if (entry != null && time < (long) TIME.get(entry, 0)) {
            return;
        }
        rowBytes += values.length() - (entry == null ? 0 : (int) LENGTH.get(entry, Long.BYTES));
        int size = (ROW_AT + values.length() + Long.BYTES - 1) & -Long.BYTES;
        if (entry == null || entry.length != size) {
            entry = new byte[size];
            entries.put(code, entry);
        }
        TIME.set(entry, 0, time);
        LENGTH.set(entry, Long.BYTES, values.length());
        System.arraycopy(values.array(), values.offset(), entry, ROW_AT, values.length());
    }

    private List<byte[]> entriesOf(Bytes values) {
        ColumnBatch wanted = new ColumnBatch(keys.types(), 1);
        Stream.Builder<byte[]> found = Stream.builder();
        for (ByteReader in = new ByteReader(values); in.remaining() > 0; wanted.clear()) {
            for (int column = 0; column < wanted.columnCount(); column++) {
                ResultValues.read(in, wanted.column(column), 0);
            }
            Bytes key = keys.encode(wanted, 0);
            Stream.ofNullable(entries.get(codes.find(key))).forEach(found);
        }
        // Two values can be one key, as 0.0 and -0.0 are.
        return found.build().distinct().toList();
    }

    /** A long key's code differs between replicas, so its part goes by its bytes. */
    private List<byte[]> entriesIn(Lookup.Parts parts) {
        List<byte[]> found = new ArrayList<>();
        entries.long2ObjectEntrySet().fastForEach(entry -> {
            int part = Math.floorMod(Key.hashOf(Bytes.of(codes.keyOf(entry.getLongKey()))), Lookup.PARTS);
            if (part >= parts.from() && part < parts.until()) {
                found.add(entry.getValue());
            }
        });
        return found;
    }

    private static Bytes rowOf(byte[] entry) {
        return Bytes.of(entry).slice(ROW_AT, (int) LENGTH.get(entry, Long.BYTES));
    }
}
