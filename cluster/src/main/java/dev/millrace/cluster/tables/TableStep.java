package dev.millrace.cluster.tables;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.table.TableChange;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What some consecutive ticks do to one table. */
final class TableStep {
    private static final int[] NONE = {};

    /** A change whose rows are in its tick, or else in a batch that has yet to be fetched. */
    private record Entry(TableChange change, @Nullable BatchRef batch) {}

    private final int tableId;
    private final List<Entry> entries = new ArrayList<>();
    private Position through = new Position(0, 0);
    private long rowCount;

    TableStep(int tableId) {
        this.tableId = tableId;
    }

    void add(Tick tick) {
        for (int position = 0; position < tick.batches().size(); position++) {
            TickBatch batch = tick.batches().get(position);
            if (batch.streamId() == tableId && batch.rowCount() > 0) {
                entries.add(new Entry(
                        new TableChange(tick.time(), Bytes.EMPTY, batch.skipped(), NONE),
                        new BatchRef(tick.index(), position, tick.acceptedAt(), batch)));
                rowCount += batch.rowCount();
            }
        }
        for (Change change : tick.changes()) {
            if (change instanceof Change.RowsWritten written && written.tableId() == tableId) {
                entries.add(new Entry(new TableChange(tick.time(), written.rows(), NONE, written.kept()), null));
            }
        }
        through = new Position(tick.index(), tick.time());
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** In its batches. */
    long rowCount() {
        return rowCount;
    }

    Position through() {
        return through;
    }

    /** Gives every change in order, or none. */
    void load(BatchSource source, Consumer<List<TableChange>> then, Runnable otherwise) {
        List<BatchRef> batches =
                entries.stream().map(Entry::batch).filter(Objects::nonNull).toList();
        LoadedBatch.loadAll(
                batches, source, loaded -> then.accept(changesWith(loaded)), (batch, fetched) -> otherwise.run());
    }

    private List<TableChange> changesWith(List<LoadedBatch> loaded) {
        Iterator<LoadedBatch> batches = loaded.iterator();
        List<TableChange> changes = new ArrayList<>();
        for (Entry entry : entries) {
            TableChange change = entry.change();
            changes.add(
                    entry.batch() == null
                            ? change
                            : new TableChange(change.since(), batches.next().rows(), change.skipped(), NONE));
        }
        return changes;
    }
}
