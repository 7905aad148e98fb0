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
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The measured times of one request's rows, kept from its parsing until its tick says which are late. */
public final class Stamps {
    /** Below every watermark. */
    private static final long NULL = -1;

    /** From parsing to acceptance, by when a row that was too far ahead may be on time. */
    private static final long LONGEST_WAIT_MS = 60_000;

    private final Watermark rule;
    private final long[] stamps;

    private Stamps(Watermark rule, long[] stamps) {
        this.rule = rule;
        this.stamps = stamps;
    }

    /** Null if the stream has no watermark. */
    public static @Nullable Stamps of(Schema schema, EncodedRows rows) {
        Watermark rule = schema.watermark();
        if (rule == null) {
            return null;
        }
        boolean[] wanted = new boolean[schema.columns().size()];
        wanted[rule.column()] = true;
        RowsReader reader = new RowsReader(schema.types());
        reader.reset(rows.bytes());
        ColumnBatch batch = new ColumnBatch(schema.types(), Math.min(rows.rowCount(), ColumnBatch.MAX_ROWS));
        ColumnVector column = batch.column(rule.column());
        long[] stamps = new long[rows.rowCount()];
        for (int count = 0; reader.next(batch, wanted); ) {
            for (int row = 0; row < batch.rowCount(); row++) {
                stamps[count++] = column.isNull(row) ? NULL : column.longs[row];
            }
        }
        return new Stamps(rule, stamps);
    }

    public Stamps without(BitSet rows) {
        if (rows.isEmpty()) {
            return this;
        }
        return new Stamps(
                rule,
                IntStream.range(0, stamps.length)
                        .filter(row -> !rows.get(row))
                        .mapToLong(row -> stamps[row])
                        .toArray());
    }

    /** In the rows' order. Do not change them. */
    public long[] all() {
        return stamps;
    }

    public Watermark rule() {
        return rule;
    }

    public long bytes() {
        return (long) Long.BYTES * stamps.length;
    }

    public int countLate(long acceptedAt, long watermark) {
        int late = 0;
        for (long stamp : stamps) {
            late += rule.isLate(stamp, acceptedAt, watermark) ? 1 : 0;
        }
        return late;
    }

    /** Over half of the last 100 stamps that are not NULL are at least this. It is negative if there are none. */
    public long tailMedian() {
        long[] tail = new long[Math.min(stamps.length, DataClock.WITNESSES)];
        int count = 0;
        for (int row = stamps.length - 1; row >= 0 && count < tail.length; row--) {
            if (stamps[row] >= 0) {
                tail[count++] = stamps[row];
            }
        }
        return count == 0 ? NULL : StampSummary.medianOf(tail, count);
    }

    /** How far the rows from this stamp on are below the watermark, if they are. */
    public LongStream lateByMs(long first, long watermark) {
        return Arrays.stream(stamps)
                .filter(stamp -> stamp >= first && stamp < watermark)
                .map(stamp -> watermark - stamp);
    }

    /** The stamps from this one on that are not too far ahead. */
    public LongStream from(long first, long acceptedAt) {
        return Arrays.stream(stamps).filter(stamp -> !rule.isLate(stamp, acceptedAt, first));
    }

    /** Whether only a hold of a watermark on the clock kept even the newest row from being over this much too late. */
    public boolean neededHold(long acceptedAt, long watermark, long byMs) {
        long unheld = rule.behind(acceptedAt - byMs);
        if (rule.followsData() || watermark >= unheld) {
            return false;
        }
        long newest = Arrays.stream(stamps).max().orElse(NULL);
        return newest >= watermark && newest < unheld;
    }

    /**
     * What these rows can tell a {@link DataClock}, or null if there is nothing or the stream has none.
     *
     * @param now no later than the rows' {@code accepted_at} will be
     */
    public @Nullable StampSummary summarize(long now) {
        if (!rule.followsData() || rule.isDerived()) {
            return null;
        }
        LongArrayList plausible = new LongArrayList(stamps.length);
        LongSummaryStatistics early = new LongSummaryStatistics();
        for (long stamp : stamps) {
            if (!rule.isLate(stamp, now, 0)) {
                plausible.add(stamp);
            } else if (!rule.isLate(stamp, now + LONGEST_WAIT_MS, 0)) {
                early.accept(stamp);
            }
        }
        StampSummary summary =
                plausible.isEmpty() ? null : StampSummary.of(plausible.elements(), plausible.size(), rule.maxJumpMs());
        return early.getCount() == 0 ? summary : StampSummary.noting(early.getMin(), early.getMax(), summary);
    }
}
