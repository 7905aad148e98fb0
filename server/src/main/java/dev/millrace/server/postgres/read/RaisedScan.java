package dev.millrace.server.postgres.read;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows of what an alarm has raised, or the latest ones that a query keeps. */
final class RaisedScan implements Source {
    interface Pages {
        /** Null after the last. */
        @Nullable
        CompletableFuture<List<ResultLine>> next(long bytesInLast);
    }

    private final Context context;
    private final QueryInfo query;
    private final MemoryBudget.Lease lease;
    private Pages pages;
    private Bytes page = Bytes.EMPTY;
    private ByteReader values = new ByteReader(page);
    private ByteReader handling = new ByteReader(page);
    private long asOf;
    private boolean toldOfGap;

    private RaisedScan(Context context, QueryInfo query, Pages pages) {
        this.context = context;
        this.query = query;
        this.pages = pages;
        lease = context.memory().lease("the rows of " + query.name().written());
    }

    static RaisedScan ofAlarm(Context context, QueryInfo alarm) {
        Iterator<String> name = List.of(alarm.name().key()).iterator();
        return new RaisedScan(
                context, alarm, bytes -> name.hasNext() ? context.node().raised(List.of(name.next())) : null);
    }

    static RaisedScan ofLatest(Context context, QueryInfo query, Expr filter) {
        Lookup.Keys keys =
                WantedKeys.of(filter, (QueryPlan.Latest) query.registration().wholePlan());
        return new RaisedScan(
                context, query, new LatestPages(context.node(), query.name().key(), keys));
    }

    @Override
    public int fill(ColumnBatch batch) {
        while (values.remaining() == 0) {
            CompletableFuture<List<ResultLine>> next = pages.next(page.length());
            if (next == null) {
                return 0;
            }
            take(context.interruption().await(next).get(0));
        }
        int ownCount = query.columnNames().size();
        int count = 0;
        for (; count < batch.capacity() && values.remaining() > 0; count++) {
            for (int column = 0; column < ownCount; column++) {
                ResultValues.read(values, batch.column(column), count);
            }
            batch.column(ownCount).longs[count] = asOf;
            for (int column = ownCount + 1; column < batch.columnCount(); column++) {
                if (handling.remaining() > 0) {
                    ResultValues.read(handling, batch.column(column), count);
                } else {
                    batch.column(column).setNull(count);
                }
            }
        }
        return count;
    }

    @Override
    public void close() {
        pages = bytes -> null;
        page = Bytes.EMPTY;
        values = handling = new ByteReader(page);
        lease.release();
    }

    private void take(ResultLine line) {
        if (!(line instanceof ResultLine.Raised raised)) {
            throw Select.stopped((ResultLine.Stopped) line);
        } else if (raised.query().id() != query.id()
                || (raised.query().isDropped()
                        && (!query.isDropped() || query.registration().keepsLatestRows()))) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.because(
                    query.name().written() + " has just been dropped or defined anew; ask again");
        }
        noteDoubts(raised.keys());
        page = raised.keys().rows();
        lease.release();
        lease.grow((long) page.length() + raised.keys().handling().length());
        handling = new ByteReader(raised.keys().handling());
        asOf = raised.asOf();
        values = new ByteReader(page);
    }

    /** No column could say this of an answer with no rows. */
    private void noteDoubts(RaisedNow keys) {
        String name = query.name().written();
        if (keys.gap() && !toldOfGap) {
            toldOfGap = true;
            context.notices()
                    .accept(
                            query.registration().keepsLatestRows()
                                    ? "records may have been lost since " + name
                                            + " was created, so a key's row may be old or missing"
                                    : "records were lost or made late, so the keys of " + name + " rest on a gap");
        }
        if (keys.heldBack() > 0 && query.registration().keepsLatestRows()) {
            context.notices()
                    .accept("rows of " + name
                            + " that are stamped in the future or numbered ahead, and hide a record that came after them: "
                            + keys.heldBack());
        } else if (keys.heldBack() > 0) {
            context.notices().accept(name + " is holding back; keys that a gap leaves in doubt: " + keys.heldBack());
        }
    }
}
