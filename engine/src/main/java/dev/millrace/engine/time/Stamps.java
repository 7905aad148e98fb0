package dev.millrace.engine.time;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.encoding.RowsReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The measured times of one request's rows, from its parsing until its tick says which are late. A row may be encoded in one bit or none. So the
 * stamps are kept only if they take about as much as the rows do, and are otherwise decoded again for each question.
 */
public final class Stamps {
    /** Below every watermark. */
    private static final long NULL = -1;

    /** From parsing to acceptance, by when a row that was too far ahead may be on time. */
    private static final long LONGEST_WAIT_MS = 60_000;

    private static final int MOST_KEPT_FOR_A_BYTE = 4;
    private static final int FREE_BYTES = 4 << 10;

    /** The first so many. They last until the next block is asked for. */
    private record Block(long[] stamps, int count) {}

    private final Watermark rule;
    private final int count;
    private final long keptBytes;

    /** Each reading gives null after its last block. */
    private final Supplier<Supplier<@Nullable Block>> readings;

    private Stamps(Watermark rule, int count, long keptBytes, Supplier<Supplier<@Nullable Block>> readings) {
        this.rule = rule;
        this.count = count;
        this.keptBytes = keptBytes;
        this.readings = readings;
    }

    /** Null if the stream has no watermark. */
    public static @Nullable Stamps of(Schema schema, EncodedRows rows) {
        Watermark rule = schema.watermark();
        if (rule == null) {
            return null;
        }
        Stamps encoded = new Stamps(rule, rows.rowCount(), 0, () -> decode(schema, rule, rows));
        long mostBytes = (long) MOST_KEPT_FOR_A_BYTE * rows.bytes().length() + FREE_BYTES;
        return (long) Long.BYTES * rows.rowCount() > mostBytes ? encoded : keep(rule, encoded.all());
    }

    public Stamps without(BitSet rows) {
        if (rows.isEmpty()) {
            return this;
        }
        long[] stamps = all();
        return keep(
                rule,
                IntStream.range(0, stamps.length)
                        .filter(row -> !rows.get(row))
                        .mapToLong(row -> stamps[row])
                        .toArray());
    }

    /** A copy, in the rows' order. */
    public long[] all() {
        long[] all = new long[count];
        int filled = 0;
        Supplier<@Nullable Block> blocks = readings.get();
        for (Block block = blocks.get(); block != null; block = blocks.get()) {
            System.arraycopy(block.stamps, 0, all, filled, block.count);
            filled += block.count;
        }
        return all;
    }

    public Watermark rule() {
        return rule;
    }

    /** Beside the rows. */
    public long bytes() {
        return keptBytes;
    }

    public int countLate(long acceptedAt, long watermark) {
        int late = 0;
        Supplier<@Nullable Block> blocks = readings.get();
        for (Block block = blocks.get(); block != null; block = blocks.get()) {
            long[] stamps = block.stamps;
            for (int row = 0; row < block.count; row++) {
                late += rule.isLate(stamps[row], acceptedAt, watermark) ? 1 : 0;
            }
        }
        return late;
    }

    /** Over half of the last 100 stamps that are not NULL are at least this. It is negative if there are none. */
    public long tailMedian() {
        long[] tail = tailOf(stamp -> stamp >= 0);
        return tail.length == 0 ? NULL : StampSummary.medianOf(tail, tail.length);
    }

    /** How far the rows from this stamp on are below the watermark, if they are. */
    public LongStream lateByMs(long first, long watermark) {
        return stream().filter(stamp -> stamp >= first && stamp < watermark).map(stamp -> watermark - stamp);
    }

    /** The stamps from this one on that are not too far ahead. */
    public LongStream from(long first, long acceptedAt) {
        return stream().filter(stamp -> !rule.isLate(stamp, acceptedAt, first));
    }

    /** Whether only a hold of a watermark on the clock kept even the newest row from being over this much too late. */
    public boolean neededHold(long acceptedAt, long watermark, long byMs) {
        long unheld = rule.behind(acceptedAt - byMs);
        if (rule.followsData() || watermark >= unheld) {
            return false;
        }
        long newest = stream().max().orElse(NULL);
        return newest >= watermark && newest < unheld;
    }

    /**
     * What these rows can tell a {@link DataClock}, or null if there is nothing or the stream has none.
     *
     * @param now no later than the rows' {@code accepted_at} will be
     */
    public @Nullable StampSummary summarize(long now) {
        return summarize(now, Long.MAX_VALUE);
    }

    /** The same, unless they are so far apart that it takes more than so many bytes to sort them out. That is past a limit. */
    public @Nullable StampSummary summarize(long now, long mostBytes) {
        if (!rule.followsData() || rule.isDerived()) {
            return null;
        }
        LongSummaryStatistics plausible = new LongSummaryStatistics();
        LongSummaryStatistics early = new LongSummaryStatistics();
        Supplier<@Nullable Block> blocks = readings.get();
        for (Block block = blocks.get(); block != null; block = blocks.get()) {
            for (int row = 0; row < block.count; row++) {
                long stamp = block.stamps[row];
                if (!rule.isLate(stamp, now, 0)) {
                    plausible.accept(stamp);
                } else if (!rule.isLate(stamp, now + LONGEST_WAIT_MS, 0)) {
                    early.accept(stamp);
                }
            }
        }
        StampSummary summary = plausible.getCount() == 0
                ? null
                : summarize(plausible, stamp -> !rule.isLate(stamp, now, 0), mostBytes);
        return early.getCount() == 0 ? summary : StampSummary.noting(early.getMin(), early.getMax(), summary);
    }

    private StampSummary summarize(LongSummaryStatistics plausible, LongPredicate isPlausible, long mostBytes) {
        if (StampSummary.isOneRun(plausible, rule.maxJumpMs())) {
            return StampSummary.ofOneRun(plausible, tailOf(isPlausible));
        }
        StampSummary.checkRoom(plausible.getCount(), 0, mostBytes);
        LongArrayList stamps = new LongArrayList((int) plausible.getCount());
        stream().filter(isPlausible).forEach(stamps::add);
        return StampSummary.of(stamps.elements(), stamps.size(), rule.maxJumpMs(), mostBytes);
    }

    /** The last {@link DataClock#WITNESSES} that pass, or all of fewer, newest first. */
    private long[] tailOf(LongPredicate test) {
        LongArrayList tail = new LongArrayList(0);
        Supplier<@Nullable Block> blocks = readings.get();
        for (Block block = blocks.get(); block != null; block = blocks.get()) {
            LongArrayList newer = new LongArrayList(Math.min(count, DataClock.WITNESSES));
            for (int row = block.count - 1; row >= 0 && newer.size() < DataClock.WITNESSES; row--) {
                if (test.test(block.stamps[row])) {
                    newer.add(block.stamps[row]);
                }
            }
            newer.addElements(
                    newer.size(), tail.elements(), 0, Math.min(tail.size(), DataClock.WITNESSES - newer.size()));
            tail = newer;
        }
        return tail.toLongArray();
    }

    private LongStream stream() {
        return Stream.generate(readings.get())
                .takeWhile(Objects::nonNull)
                .flatMapToLong(block -> Arrays.stream(block.stamps, 0, block.count));
    }

    private static Stamps keep(Watermark rule, long[] stamps) {
        List<Block> whole = List.of(new Block(stamps, stamps.length));
        return new Stamps(rule, stamps.length, (long) Long.BYTES * stamps.length, () -> {
            Iterator<Block> blocks = whole.iterator();
            return () -> blocks.hasNext() ? blocks.next() : null;
        });
    }

    private static Supplier<@Nullable Block> decode(Schema schema, Watermark rule, EncodedRows rows) {
        boolean[] wanted = new boolean[schema.columns().size()];
        wanted[rule.column()] = true;
        RowsReader reader = new RowsReader(schema.types());
        reader.reset(rows.bytes());
        ColumnBatch batch = new ColumnBatch(schema.types(), Math.min(rows.rowCount(), ColumnBatch.MAX_ROWS));
        ColumnVector column = batch.column(rule.column());
        return () -> {
            if (!reader.next(batch, wanted)) {
                return null;
            }
            for (int row = 0; column.mayHaveNulls && row < batch.rowCount(); row++) {
                column.longs[row] = column.isNull(row) ? NULL : column.longs[row];
            }
            return new Block(column.longs, batch.rowCount());
        };
    }
}
