package dev.millrace.server.postgres.read;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.postgres.wire.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of what an alarm has raised. */
final class RaisedScan implements Source {
    private final Context context;
    private final QueryInfo alarm;
    private final MemoryBudget.Lease lease;
    private @Nullable ByteReader values;
    private long asOf;

    RaisedScan(Context context, QueryInfo alarm) {
        this.context = context;
        this.alarm = alarm;
        lease = context.memory().lease("what this alarm has raised");
    }

    @Override
    public int fill(ColumnBatch batch) {
        if (values == null) {
            values = fetch();
        }
        int last = batch.columnCount() - 1;
        int count = 0;
        for (; count < batch.capacity() && values.remaining() > 0; count++) {
            for (int column = 0; column < last; column++) {
                ResultValues.read(values, batch.column(column), count);
            }
            batch.column(last).longs[count] = asOf;
        }
        return count;
    }

    @Override
    public void close() {
        values = new ByteReader(Bytes.EMPTY);
        lease.release();
    }

    private ByteReader fetch() {
        ResultLine line = context.interruption()
                .await(context.node().raised(List.of(alarm.name().key())))
                .get(0);
        if (!(line instanceof ResultLine.Raised raised)) {
            throw Select.stopped((ResultLine.Stopped) line);
        } else if (raised.query().id() != alarm.id()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.because("the alarm has just been defined anew; ask again");
        }
        lease.grow(raised.keys().rows().length());
        asOf = raised.asOf();
        return new ByteReader(raised.keys().rows());
    }
}
