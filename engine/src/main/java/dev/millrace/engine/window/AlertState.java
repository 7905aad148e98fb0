package dev.millrace.engine.window;

import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** The rows that an alert has had in the current millisecond. */
final class AlertState extends FoldState {
    private record Row(long offset, Bytes values) {}

    private final int rowLimit;
    private List<Row> rows = new ArrayList<>();
    private boolean fedAlarms;

    AlertState(FoldIdentity identity, WindowLimits limits) {
        super(identity);
        rowLimit = limits.rows();
    }

    @Override
    boolean merge(PartialEntry entry, long time) {
        // One row past the limit is enough to stop the query when its window closes.
        for (ByteReader in = new ByteReader(entry.body());
                in.remaining() > 0 && (rows.size() <= rowLimit || feedsAlarms); ) {
            rows.add(new Row(in.getUnsigned(), in.getBytes()));
        }
        return false;
    }

    @Override
    void enforceLimits(Results results) {}

    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        if (query.alarm != null && fedAlarms) {
            return false;
        }
        rows.sort((one, other) -> Long.compare(one.offset, other.offset));
        if (query.alarm != null) {
            fedAlarms = true;
            results.alarms.takeRecords(
                    queries, query.nextEnd, rows.stream().map(Row::values).iterator());
            return false;
        }
        for (Row row : rows) {
            results.rows().putRaw(row.values);
        }
        results.endWindow(query, rows.size());
        return false;
    }

    @Override
    void clear() {
        fedAlarms = false;
        rows = new ArrayList<>();
    }

    @Override
    void write(ByteWriter out) {
        Invariants.check(rows.isEmpty(), "an alert holds no rows between epochs");
    }

    @Override
    void read(ByteReader in) {}
}
