package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.LoggedRows;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A batch with its bytes. */
public record LoadedBatch(BatchRef ref, Bytes rows) {
    /** Gets the batches from memory, disk or their holders. Unless all are found, it says what became of one. */
    public static void loadAll(
            List<BatchRef> refs,
            BatchSource source,
            Consumer<List<LoadedBatch>> then,
            BiConsumer<BatchRef, BatchSource.Fetched> otherwise) {
        new Loading(refs, source, then, otherwise).goOn();
    }

    public LoggedRows toLoggedRows(Catalog catalog) {
        TickBatch batch = ref.batch();
        Schema schema = catalog.stream(batch.streamId()).schema();
        return new LoggedRows(
                batch.streamId(),
                schema,
                ref.acceptedAt(),
                batch.firstOffset(),
                rows,
                batch.skipped(),
                batch.watermark());
    }
}
