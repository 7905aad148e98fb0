package dev.millrace.engine.sequence;

import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.HoldClock;
import dev.millrace.engine.alarm.Key;
import dev.millrace.engine.alarm.KeyCodes;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.engine.alarm.Surroundings;
import dev.millrace.engine.alarm.WatermarkMoves;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link QueryPlan.Latest}. Its shard runs it as it does an alarm that never changes.
 *
 * <p>A stamp past its stream's {@code max_ahead} is known to be wrong, so such a record takes its key's row and leaves the key's time as it was.
 * Any other time that lies ahead may be a forecast. It keeps its place, and look-ups say when it hides a record that came after it.
 * Nothing says which integers are possible, so look-ups say when a key seems to go on below the one that it has.
 */
public final class LatestRows implements Alarm {
    /** An entry is the row's time, its length, and the row. It is written over in place, which leaves the collector nothing to do. */
    private static final VarHandle TIME = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private static final VarHandle LENGTH = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final long NO_TIME = Long.MIN_VALUE;
    private static final int ROW_AT = Long.BYTES + Integer.BYTES;

    /** An entry's header and padding, and its slot in a map that is half full. */
    private static final int BYTES_BESIDE_A_ROW = ROW_AT + 48;

    /** Begins a saved state in which some keys hide records or keep them out. Any other begins with its number of keys, which is never this. */
    private static final long WITH_HIDING_KEYS = Integer.MAX_VALUE;

    private static final int BYTES_OF_A_HIDING_KEY = 16;

    /** An integer that is so many times one that came after it is more likely wrong, or from before a wrap, than newer. */
    private static final double LEAP = 100;

    /** How far ahead of its arrival a time may be, if no watermark speaks for it. It is the default of {@code max_ahead}. */
    private static final long USUAL_LEAD_MS = 60_000;

    private final KeyFormat keys;
    private final Expr timeOfRecord;
    private final Surroundings log;
    private final int[] columns;
    private final KeyCodes codes = new KeyCodes();
    private final Long2ObjectOpenHashMap<byte[]> entries = new Long2ObjectOpenHashMap<>(0);
    private final ByteWriter row = new ByteWriter();
    private final Changes none;
    private long rowBytes;

    /** The keys whose rows seem to be ahead, and have kept out a later record that was not. */
    private final LongSet hiding = new LongOpenHashSet(0);

    /** By key, the last integer that its present row has kept out. */
    private final Long2LongOpenHashMap keptOut = new Long2LongOpenHashMap(0);

    /** Null unless the time is the column of the stream's watermark. */
    private @Nullable HoldClock clock;

    private long maxAheadMs;

    public LatestRows(QueryPlan.Latest plan, KeyFormat keys, Surroundings log) {
        this.keys = keys;
        this.log = log;
        timeOfRecord = plan.outputs().get(plan.keyCount());
        columns = plan.columns().stream().mapToInt(Integer::intValue).toArray();
        none = new Changes(keys, false);
    }

    /** The plan does not have the stream's watermark, so this comes before any record. */
    public void useWatermark(Watermark watermark, WatermarkMoves moves) {
        if (timeOfRecord instanceof Expr.Input input && input.index() == watermark.column()) {
            clock = HoldClock.of(new AlarmRule.Measured(keys.types().size(), watermark), log, moves, 0);
            maxAheadMs = watermark.maxAheadMs();
        }
    }

    @Override
    public boolean take(Readings readings) {
        int before = keyCount();
        long end = readings.end();
        boolean tells = log.rules().appliesToClose(Level7.LATEST_ROWS_DOUBT_FUTURE_STAMPS, end);
        boolean doubts = tells && timeOfRecord.type() == ColumnType.TIMESTAMP;
        long possible = doubts && clock != null ? end - 1 + maxAheadMs : Long.MAX_VALUE;
        long believed = !doubts ? Long.MAX_VALUE : clock != null ? clock.horizon(end) : end + USUAL_LEAD_MS;
        ColumnVector times = readings.batch.column(keys.types().size());
        for (int position = 0; position < readings.count(); position++) {
            row.truncate(0);
            for (int column : columns) {
                readings.write(column, position, row);
            }
            long time = times.isNull(position) ? NO_TIME : times.longs[position];
            offer(codes.codeOf(keys.encode(readings.batch, position)), time, possible, believed, tells && !doubts);
        }
        return keyCount() > before;
    }

    /** For the record in {@link #row}. A time after {@code possible} is wrong, and one after {@code believed} may be. */
    private void offer(long code, long time, long possible, long believed, boolean judgesIntegers) {
        byte[] entry = entries.get(code);
        long known = entry == null ? NO_TIME : (long) TIME.get(entry, 0);
        if (known > possible && time != NO_TIME) {
            // It was kept before the seventh edition.
            known = NO_TIME;
        }
        if (time >= known) {
            keep(code, entry, time > possible ? known : time, row.view());
            if (!hiding.isEmpty()) {
                hiding.remove(code);
            }
            if (!keptOut.isEmpty()) {
                keptOut.remove(code);
            }
        } else if (time != NO_TIME
                && (judgesIntegers ? goesOnBelow(code, known, time) : known > believed && time <= believed)) {
            hiding.add(code);
        }
    }

    /** One record that is a little behind is only out of order. */
    private boolean goesOnBelow(long code, long known, long number) {
        long before = keptOut.getOrDefault(code, Long.MAX_VALUE);
        keptOut.put(code, number);
        return number > before || known > LEAP * Math.max(1, Math.abs(number));
    }

    /** The rows come in no order. Those that hide a later record are counted as held back. */
    public RaisedNow find(Lookup lookup) {
        LongList wanted =
                lookup instanceof Lookup.Parts parts ? codesIn(parts) : codesOf(((Lookup.Keys) lookup).values());
        ByteWriter found = new ByteWriter(0);
        wanted.forEach((long code) -> found.putRaw(rowOf(entries.get(code))));
        return new RaisedNow(wanted.size(), found.view())
                .holdingBack((int) wanted.longStream().filter(hiding::contains).count());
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
        return rowBytes
                + (long) BYTES_BESIDE_A_ROW * keyCount()
                + (long) BYTES_OF_A_HIDING_KEY * (hiding.size() + 2L * keptOut.size())
                + codes.retainedBytes();
    }

    @Override
    public RaisedNow raised() {
        return RaisedNow.NONE;
    }

    @Override
    public void write(ByteWriter out) {
        if (!hiding.isEmpty() || !keptOut.isEmpty()) {
            out.putUnsigned(WITH_HIDING_KEYS).putUnsigned(hiding.size());
            hiding.forEach((long code) -> codes.write(code, out));
            out.putUnsigned(keptOut.size());
            keptOut.long2LongEntrySet().fastForEach(entry -> {
                codes.write(entry.getLongKey(), out);
                out.putSigned(entry.getLongValue());
            });
        }
        out.putUnsigned(keyCount());
        entries.long2ObjectEntrySet().fastForEach(entry -> {
            codes.write(entry.getLongKey(), out);
            out.putSigned((long) TIME.get(entry.getValue(), 0)).putBytes(rowOf(entry.getValue()));
        });
    }

    @Override
    public void read(ByteReader in) {
        long count = in.getUnsigned();
        if (count == WITH_HIDING_KEYS) {
            for (int left = in.getCount(); left > 0; left--) {
                hiding.add(codes.read(in));
            }
            for (int left = in.getCount(); left > 0; left--) {
                keptOut.put(codes.read(in), in.getSigned());
            }
            count = in.getCount();
        }
        // Keys come in the order of a table's slots, which would crowd one end of a table that grew as they came.
        entries.ensureCapacity(Math.toIntExact(count));
        while (in.remaining() > 0) {
            keep(codes.read(in), null, in.getSigned(), in.getBytes());
        }
    }

    /** The entry is the one that the key has, if any. */
    private void keep(long code, byte @Nullable [] entry, long time, Bytes values) {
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

    private LongList codesOf(Bytes values) {
        ColumnBatch wanted = new ColumnBatch(keys.types(), 1);
        LongStream.Builder found = LongStream.builder();
        for (ByteReader in = new ByteReader(values); in.remaining() > 0; wanted.clear()) {
            for (int column = 0; column < wanted.columnCount(); column++) {
                ResultValues.read(in, wanted.column(column), 0);
            }
            found.add(codes.find(keys.encode(wanted, 0)));
        }
        // Two values can be one key, as 0.0 and -0.0 are.
        return LongArrayList.toList(found.build().filter(entries::containsKey).distinct());
    }

    /** A long key's code differs between replicas, so its part goes by its bytes. */
    private LongList codesIn(Lookup.Parts parts) {
        LongList found = new LongArrayList();
        entries.keySet().forEach((long code) -> {
            if (parts.have(Key.hashOf(codes.bytesOf(code)))) {
                found.add(code);
            }
        });
        return found;
    }

    private static Bytes rowOf(byte[] entry) {
        return Bytes.of(entry).slice(ROW_AT, (int) LENGTH.get(entry, Long.BYTES));
    }
}
