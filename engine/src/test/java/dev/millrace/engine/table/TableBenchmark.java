package dev.millrace.engine.table;

import dev.millrace.engine.LiveHeap;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Times a table of 2M meters, beside the plain alternative: a map from each key to a chain of versions. */
public final class TableBenchmark {
    public static final Schema METERS = ((Statement.CreateStream) SqlCompiler.compile(
                            "CREATE TABLE meters (meter_id BIGINT PRIMARY KEY, feeder_id INT, substation_id INT, region INT)",
                            name -> null)
                    .get(0))
            .schema();

    private static final int ROWS = 2_000_000;
    private static final int ROWS_IN_BATCH = 100_000;
    private static final int BLOCKS = 4000;

    private record Version(long since, long[] values, Version older) {}

    private TableBenchmark() {}

    /** Each feeder has 200 meters, as in the storm. */
    public static Table meters() {
        return load(batches(row -> row));
    }

    public static void main(String[] args) {
        for (int round = 0; round < 2; round++) {
            measure("consecutive ids", row -> row);
            measure("scattered ids", row -> new SplittableRandom(row).nextLong());
        }
    }

    private static void measure(String name, LongUnaryOperator idOf) {
        List<Bytes> batches = batches(idOf);
        long[] wanted = new Random(1)
                .longs((long) BLOCKS * ColumnBatch.MAX_ROWS, 0, ROWS)
                .map(idOf)
                .toArray();
        long before = LiveHeap.bytes();
        Table table = timed(name + ": load", 1e6, "ms", () -> load(batches));
        System.out.printf(
                "  heap %.0f MB, estimated %.0f MB%n", (LiveHeap.bytes() - before) / 1e6, table.retainedBytes() / 1e6);
        timed("  look up", wanted.length, "ns a key", () -> lookUp(table, wanted));
        Bytes saved = timed("  encode", 1e6, "ms", () -> Saved.bytesOf(table));
        Table restored = timed(
                "  decode " + saved.length() / 1000 + " kB",
                1e6,
                "ms",
                () -> Table.decode(METERS, new ByteReader(saved)));
        timed("  move 100 meters", 1e6, "us a change", () -> change(restored, idOf));
        measureMap("ConcurrentHashMap", new ConcurrentHashMap<>(), idOf, wanted);
        measureMap("fastutil, which would need a lock", new Long2ObjectOpenHashMap<>(), idOf, wanted);
    }

    private static void measureMap(String name, Map<Long, Version> map, LongUnaryOperator idOf, long[] wanted) {
        long before = LiveHeap.bytes();
        for (long row = 0; row < ROWS; row++) {
            map.put(idOf.applyAsLong(row), new Version(0, new long[] {row / 200, row / 1000, row / 50_000}, null));
        }
        LongFunction<Version> get = map instanceof Long2ObjectOpenHashMap<Version> unboxed ? unboxed::get : map::get;
        timed(
                "  %s: heap %.0f MB; look up".formatted(name, (LiveHeap.bytes() - before) / 1e6),
                wanted.length,
                "ns a key",
                () -> {
                    long sum = 0;
                    for (long id : wanted) {
                        Version version = get.apply(id);
                        sum += (version.since() <= 1 ? version : version.older()).values()[0];
                    }
                    return sum;
                });
    }

    private static long lookUp(Table table, long[] wanted) {
        ColumnVector[] key = {new ColumnVector(ColumnType.BIGINT, ColumnBatch.MAX_ROWS)};
        ColumnVector feeders = new ColumnVector(ColumnType.INT, ColumnBatch.MAX_ROWS);
        Matches matches = new Matches();
        long sum = 0;
        for (int from = 0; from < wanted.length; from += ColumnBatch.MAX_ROWS) {
            System.arraycopy(wanted, from, key[0].longs, 0, ColumnBatch.MAX_ROWS);
            table.find(1, key, TableCursor.EVERY_ROW, ColumnBatch.MAX_ROWS, matches);
            table.gather(1, matches, feeders);
            sum += feeders.longs[0];
        }
        return sum;
    }

    /** Makes a thousand changes. */
    private static Table change(Table before, LongUnaryOperator idOf) {
        Table table = before;
        for (int time = 1; time <= 1000; time++) {
            table = table.with(TableChange.of(time, rows(time * 1000, 100, idOf, 1)));
        }
        return table;
    }

    private static Table load(List<Bytes> batches) {
        Table table = Table.empty(METERS);
        for (Bytes batch : batches) {
            table = table.with(TableChange.of(0, batch));
        }
        return table;
    }

    private static List<Bytes> batches(LongUnaryOperator idOf) {
        return IntStream.range(0, ROWS / ROWS_IN_BATCH)
                .mapToObj(batch -> rows(batch * ROWS_IN_BATCH, ROWS_IN_BATCH, idOf, 0))
                .toList();
    }

    private static Bytes rows(int first, int count, LongUnaryOperator idOf, int feedersOver) {
        RowsWriter writer = new RowsWriter(METERS.types());
        for (int row = first; row < first + count; row++) {
            int feeder = row / 200 + feedersOver;
            writer.putLong(0, idOf.applyAsLong(row));
            writer.putLong(1, feeder);
            writer.putLong(2, feeder / 5);
            writer.putLong(3, feeder / 250);
            writer.endRow();
        }
        return writer.finish().bytes();
    }

    /** In this thread's CPU time, which other work on the machine disturbs less. */
    private static <T> T timed(String what, double divisor, String unit, Supplier<T> task) {
        java.lang.management.ThreadMXBean threads = java.lang.management.ManagementFactory.getThreadMXBean();
        long started = threads.getCurrentThreadCpuTime();
        T result = task.get();
        System.out.printf("%s: %.0f %s%n", what, (threads.getCurrentThreadCpuTime() - started) / divisor, unit);
        return result;
    }
}
