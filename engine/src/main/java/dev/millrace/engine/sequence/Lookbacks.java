package dev.millrace.engine.sequence;

import dev.millrace.engine.alarm.Doubts;
import dev.millrace.engine.alarm.Key;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Limits;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.QueryPlan.Sequence.Look;
import dev.millrace.sql.plan.QueryPlan.Sequence.Lookback;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each record with what its key's earlier ones say of it. A line has the mark if the step to one of its records is in doubt: it
 * crosses a gap, comes from a partial window or from before the query, or is a fall that a {@link Counter} cannot explain.
 *
 * <pre>kept for a key = for each lookback: 0 if it has no record yet, or else 1 + its stamp | the value, or the counter</pre>
 */
public class Lookbacks extends KeptByKey {
    private final List<Lookback> lookbacks;
    private final boolean joinsLate;
    private final byte[] none;
    private final Counter integers = new Counter(ColumnType.BIGINT);
    private final Counter doubles = new Counter(ColumnType.DOUBLE);
    private final ByteWriter next = new ByteWriter();
    /** A key that is first heard before this may have had records that the query did not see. A later one is taken to be new. */
    private final long newKeysFrom;
    /** The rows before this are of partial windows. Before the eighth edition, no others counted as such. */
    private final long wholeFrom;

    /** Of the row that is being made. */
    boolean isInDoubt;

    public Lookbacks(QueryPlan.Sequence plan, QueryPlan.Sequence.Lookbacks addition, KeyFormat keys, Doubts doubts) {
        super(plan, keys, doubts);
        lookbacks = addition.all();
        joinsLate = addition.joinsLate();
        none = new byte[lookbacks.size()];
        newKeysFrom = addition.isSummed() && addition.joinsLate() ? doubts.startsFrom() + Limits.MAX_SIZE_MS : 0;
        wholeFrom = addition.readsResults() && addition.joinsLate() ? doubts.startsFrom() : 0;
    }

    @Override
    void take(Key key, long stamp, Readings readings, int position) {
        Bytes before = Bytes.of(keptFor(key, none));
        ByteReader in = new ByteReader(before);
        next.truncate(0);
        for (Lookback lookback : lookbacks) {
            ColumnVector values = readings.batch.column(lookback.column());
            boolean isSkipped = lookback.look() != Look.PREVIOUS && values.isNull(position);
            int from = before.length() - in.remaining();
            long since = in.getUnsigned() - 1;
            if (!isSkipped) {
                next.putUnsigned(stamp + 1);
                markIf(mayLackPast(since, stamp));
            }
            long end = readings.end();
            if (since < 0 || (isSkipped && lookback.look() == Look.BASE)) {
                markIf(doubts.marks().overlap(stamp, end) || (since < 0 && mayBeOldKey(stamp, end)));
            } else {
                markIf(doubts.cover(since, end));
            }
            if (lookback.look() == Look.BASE) {
                takeCounter(since < 0 ? null : in, stamp, values, position);
            } else {
                giveValue(since < 0 ? null : in, before);
                if (!isSkipped) {
                    readings.write(lookback.column(), position, next);
                }
            }
            if (isSkipped) {
                next.putRaw(before.slice(from, before.length() - in.remaining() - from));
            }
        }
        give();
        if (!lookbacks.isEmpty()) {
            keep(key, next.view().toArray());
        }
    }

    private boolean mayBeOldKey(long stamp, long end) {
        long since = stamp - Limits.MAX_SIZE_MS;
        return doubts.mayHideKey(since, end) || (joinsLate && doubts.isPartialAt(since, end));
    }

    /** @param since the stamp of the key's previous record, or -1 */
    final boolean mayLackPast(long since, long stamp) {
        return since < 0 ? stamp < newKeysFrom : since < wholeFrom;
    }

    /** Before the eighth edition, a plan with no {@link CounterCheck} marked only the steps that it could not know. */
    final boolean isUnusual(Counter counter, long end) {
        return !counter.roseAsUsual() && doubts.doubtsWhatItMayHaveMissed(end);
    }

    final Counter counterOf(ColumnVector values) {
        return values.type == ColumnType.DOUBLE ? doubles : integers;
    }

    private void giveValue(@Nullable ByteReader in, Bytes before) {
        if (in == null) {
            row.putByte(ResultValues.NULL);
        } else {
            int from = before.length() - in.remaining();
            ResultValues.skip(in);
            row.putRaw(before.slice(from, before.length() - in.remaining() - from));
        }
    }

    private void takeCounter(@Nullable ByteReader in, long stamp, ColumnVector values, int position) {
        Counter counter = counterOf(values);
        if (in != null) {
            counter.read(in);
        }
        if (values.isNull(position)) {
            row.putByte(ResultValues.NULL);
            return;
        }
        if (in == null) {
            row.putByte(ResultValues.NULL);
            counter.begin(values, position);
        } else {
            boolean hadOnlyZeros = counter.hasOnlyZeros();
            markIf(!counter.take(values, position, row) || isUnusual(counter, grid.firstEndAfter(stamp)));
            markIf(hadOnlyZeros && !counter.hasOnlyZeros() && stamp < newKeysFrom);
        }
        counter.write(next);
    }

    final void markIf(boolean hasCause) {
        isInDoubt |= hasCause;
    }

    /** Adds the row that has been made to the line. */
    void give() {
        given.addAgain(row.view());
        if (isInDoubt) {
            given.markGap();
        }
        isInDoubt = false;
    }
}
