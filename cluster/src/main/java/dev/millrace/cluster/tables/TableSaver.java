package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.FileFetch;
import dev.millrace.engine.table.Table;
import dev.millrace.records.Schema;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Decides when one table is saved, and knows how far the disk has it. */
final class TableSaver {
    private static final long GAP_MS = 5000;

    /** A large table that keeps changing is written less often, so that saving it stays a small share of the work. */
    private static final long BYTES_PER_GAP = 32 << 20;

    /** A table that never changes is still rewritten, since nothing else would find that its file had rotted. */
    private static final long REWRITE_AFTER_MS = 3_600_000;

    private static final int MOST_ASKERS = 16;

    private final Clock clock;
    private final TableFiles files;
    private final WorkQueue io;
    private final WorkQueue serving;
    private long savedThrough;
    private long dueAtMs = Long.MIN_VALUE;
    private long rowsDueAtMs = Long.MIN_VALUE;
    private long rewriteAtMs = Long.MIN_VALUE;
    private long writtenTick;
    private boolean saving;

    /** {@code emptyThrough} is the last instant before the table was created, for which there is nothing to save. */
    TableSaver(Environment environment, int tableId, long emptyThrough) {
        clock = environment.clock();
        files = new TableFiles(environment.disk(), tableId);
        io = environment.newBackgroundIoQueue();
        serving = environment.newIoQueue();
        savedThrough = emptyThrough;
    }

    long savedThrough() {
        return savedThrough;
    }

    void read(Schema schema, Consumer<TableFiles.@Nullable SavedTable> then) {
        io.<TableFiles.@Nullable SavedTable>submit(() -> files.read(schema), then);
    }

    /** Beside the saves, since one may take minutes. */
    void serve(TableReplica.TableRequest request, Consumer<FileFetch.Reply> then) {
        if (serving.size() < MOST_ASKERS) {
            serving.submit(() -> files.serve(request), then);
        }
    }

    /** For a copy from another node, which comes by way of this disk. */
    FileFetch.Order<TableFiles.SavedTable> orderFor(
            Schema schema, LongFunction<Record> requestAt, BooleanSupplier isWanted) {
        return new FileFetch.Order<>(
                files.spool(), io, requestAt, (in, mark) -> TableFiles.decode(schema, in, mark), isWanted);
    }

    /** Call when the table has changed, or was replaced. */
    void noteChange() {
        rewriteAtMs = Long.MIN_VALUE;
    }

    /**
     * A copy that the log has been cut past is of no use, so then it does not wait for the usual gap. Nor does a dropped table wait long,
     * since it keeps its memory until the cut has passed it.
     */
    void saveIfDue(Table table, Position through, long cutTime, boolean isDropped) {
        long nowMs = clock.steadyMs();
        boolean isUnchanged = nowMs < rewriteAtMs;
        if (saving
                || through.time() <= savedThrough
                || through.time() < cutTime
                || (nowMs < (isUnchanged || isDropped ? dueAtMs : rowsDueAtMs) && savedThrough >= cutTime)) {
            return;
        }
        saving = true;
        if (isUnchanged) {
            TableFiles.Mark mark = new TableFiles.Mark(writtenTick, through);
            io.run(() -> files.write(mark), () -> onSaved(through, 0));
        } else {
            rewriteAtMs = nowMs + REWRITE_AFTER_MS;
            writtenTick = through.tickIndex();
            io.submit(() -> files.write(through, table), bytes -> onSaved(through, bytes));
        }
    }

    void delete() {
        io.post(files::delete);
    }

    private void onSaved(Position through, long bytes) {
        saving = false;
        savedThrough = through.time();
        dueAtMs = clock.steadyMs() + GAP_MS;
        rowsDueAtMs = Math.max(rowsDueAtMs, dueAtMs + GAP_MS * (bytes / BYTES_PER_GAP));
    }
}
