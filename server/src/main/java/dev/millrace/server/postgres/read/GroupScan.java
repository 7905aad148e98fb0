package dev.millrace.server.postgres.read;

import dev.millrace.engine.Engine;
import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ReadPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The group rows of a SELECT. The engine works them out, as one window of a standing query of its own, so sums are exact and memory
 * grows with the groups and not with the rows.
 */
final class GroupScan implements Source {
    private static final long ENGINE_BYTES = 256 << 10;
    private static final long MOST_FOLD_BYTES = 1 << 20;

    private final Context context;
    private final Source source;
    private final ReadPlan.Groups groups;
    private final MemoryBudget.Lease lease;
    private @Nullable ByteReader values;

    GroupScan(Context context, Source source, ReadPlan.Groups groups) {
        this.context = context;
        this.source = source;
        this.groups = groups;
        lease = context.memory().lease("the groups of this SELECT");
    }

    @Override
    public int fill(ColumnBatch batch) {
        if (values == null) {
            Bytes rows = aggregate();
            lease.resize(rows.length());
            values = new ByteReader(rows);
        }
        int count = 0;
        for (; count < batch.capacity() && values.remaining() > 0; count++) {
            for (int column = 0; column < batch.columnCount(); column++) {
                ResultValues.read(values, batch.column(column), count);
            }
        }
        return count;
    }

    @Override
    public void close() {
        source.close();
        values = new ByteReader(Bytes.EMPTY);
        lease.release();
    }

    private Bytes aggregate() {
        QueryPlan.Windowed plan = groups.plan();
        Lane lane = Lane.of(plan);
        // A fold and a shard may each take twice their limits on the way.
        long room = context.memory().roomBytes() / 4;
        long fixedBytes = ENGINE_BYTES
                + 2 * Projection.VECTOR_BYTES * groups.rows().columns().size();
        lease.grow(fixedBytes);
        RegisteredQuery query = new RegisteredQuery(
                1, 0, lane, 0, 0, Codec.of(QueryPlan.class).encode(plan).toArray());
        MegaGraph graph = Engine.newGraph(1);
        graph.limitTo(new FoldLimits(
                Math.max(room, 2 * MOST_FOLD_BYTES), false, 0, FoldLimits.UNTIMED, context.interruption()::isDue));
        graph.add(query);
        WindowShard shard = Engine.newShard(lane);
        shard.limitTo(room, room);
        shard.limitWork(Long.MAX_VALUE, unused -> context.interruption().isDue());
        shard.add(query);

        ColumnBatch batch = new ColumnBatch(groups.rows().types());
        RowsWriter writer = new RowsWriter(groups.rows().types());
        MegaGraph.Fold fold = graph.open(lane, plan.sizeMs());
        long offset = 0;
        int count;
        do {
            batch.releaseTexts(batch.rowCount());
            batch.clear();
            count = source.fill(batch);
            batch.setRowCount(count);
            writer.write(batch);
            graph.fold(
                    new LoggedRows(0, groups.rows(), 0, offset, writer.finish().bytes(), new int[0]), List.of(fold));
            offset += count;
            checkWhole(fold, shard);
            lease.resize(fixedBytes + 2 * (fold.bytes() + shard.retainedBytes()) + graph.retainedBytes());
            if (count == 0 || fold.bytes() > MOST_FOLD_BYTES) {
                fold.finish().forEach(partial -> shard.merge(plan.sizeMs(), partial));
                checkWhole(fold, shard);
                fold = graph.open(lane, plan.sizeMs());
            }
        } while (count > 0);
        ResultBlock result = shard.advanceTo(plan.sizeMs());
        checkWhole(fold, shard);
        return result.windowCount() > 0 ? result.rowsOf(0) : plan.keys().isEmpty() ? ofNoRows(plan) : Bytes.EMPTY;
    }

    private void checkWhole(MegaGraph.Fold fold, WindowShard shard) {
        context.interruption().check();
        if (fold.overflow() != null
                || !shard.takeOutgrown().isEmpty()
                || !shard.stops().isEmpty()) {
            throw SqlState.OUT_OF_MEMORY.because(
                    "the groups of this SELECT do not fit in what this node's sessions may hold; use fewer, or narrow window_end");
        }
    }

    /** A window with no rows gives nothing, but a SELECT with no GROUP BY always gives a row. */
    private static Bytes ofNoRows(QueryPlan.Windowed plan) {
        ByteWriter row = new ByteWriter().putByte(ResultValues.NULL).putByte(ResultValues.NULL);
        for (Aggregate aggregate : plan.aggregates()) {
            if (aggregate.kind().isCount()) {
                row.putByte(ResultValues.INTEGER).putSigned(0);
            } else {
                row.putByte(ResultValues.NULL);
            }
        }
        return row.view();
    }
}
