package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.RowPlace;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The rows that a fold with no window has had in the current millisecond, for its alerts and alarms. */
final class AlertState extends FoldState {
    private final List<Bytes> bodies = new ArrayList<>(1);
    private boolean fedAlarms;
    private long bodyBytes;

    AlertState(FoldIdentity identity) {
        super(identity);
    }

    @Override
    boolean merge(Bytes body, long time, StandingQuery named) {
        bodies.add(body);
        bodyBytes += body.length();
        return false;
    }

    @Override
    long retainedBytes() {
        return bodyBytes;
    }

    /** The first alarm to close feeds them all, so that the rows are decoded once. */
    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        if (query.alarm != null && fedAlarms) {
            return false;
        }
        TickRows rows = results.tickRows;
        rows.sort(bodies);
        if (query.alarm != null) {
            fedAlarms = true;
            results.alarms.takeRecords(queries, query.nextEnd, rows);
        } else {
            for (int row = 0; row < rows.count() && !results.isOverflowing(); row++) {
                results.rows().putRaw(rows.valuesOf(row));
            }
            results.endWindow(query, rows.count());
        }
        rows.clear();
        return false;
    }

    /** See {@link dev.millrace.engine.WindowShard#judgeBefore}. An alert needs all its rows at once. */
    void judgeBefore(long end, RowPlace place, Results results) {
        List<@Nullable StandingAlarm> readers = queries.stream()
                .filter(query -> !query.stopped && query.nextEnd == end && end <= query.endsAt)
                .map(query -> query.alarm)
                .toList();
        if (readers.isEmpty()
                || readers.stream()
                        .anyMatch(alarm -> alarm == null || alarm.stampColumn.isPresent() != place.goesByStamp())) {
            return;
        }
        OptionalInt stampColumn = Objects.requireNonNull(readers.get(0)).stampColumn;
        ByteWriter before = new ByteWriter();
        ByteWriter after = new ByteWriter();
        for (Bytes body : bodies) {
            for (ByteReader in = new ByteReader(body); in.remaining() > 0; ) {
                long offset = in.getUnsigned();
                Bytes values = in.getBytes();
                long stamp = stampColumn.isPresent() ? TickRows.timeIn(values, stampColumn.getAsInt()) : 0;
                (place.isAfter(stamp, offset) ? before : after)
                        .putUnsigned(offset)
                        .putBytes(values);
            }
        }
        bodies.clear();
        bodies.add(after.view());
        bodyBytes = after.size();
        results.tickRows.sort(List.of(before.view()));
        results.alarms.takeRecords(queries, end, results.tickRows);
        results.tickRows.clear();
    }

    @Override
    long warmForMerge(int step) {
        return step == 0 ? (long) queries.size() + bodies.size() : queries.get(0).id;
    }

    @Override
    long warmForClose(int step) {
        StandingAlarm alarm = queries.get(0).alarm;
        if (alarm == null || step > 2) {
            return 0;
        }
        return step == 0 ? alarm.bytes + alarm.streamId : step == 1 ? alarm.keys.keyCount() : alarm.retainedBytes();
    }

    @Override
    void clear() {
        fedAlarms = false;
        bodies.clear();
        bodyBytes = 0;
    }

    @Override
    void write(ByteWriter out) {
        Invariants.check(bodies.isEmpty(), "an alert holds no rows between epochs");
    }

    @Override
    void read(Bytes state, KeyRange keys) {}
}
