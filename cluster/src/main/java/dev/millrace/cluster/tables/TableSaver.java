package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.engine.table.Table;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides when one table is saved, and knows how far the disk has it. */
final class TableSaver {
    private static final long GAP_MS = 5000;

    /** A large table is written less often, so that saving it stays a small share of the work. */
    private static final long BYTES_PER_GAP = 4 << 20;

    /** A table that never changes is still rewritten, since nothing else would find that its file had rotted. */
    private static final long REWRITE_AFTER_MS = 3_600_000;

    private final Clock clock;
    private final TableFiles files;
    private final WorkQueue io;
    private final WorkQueue encoder;
    private long savedThrough;
    private long dueAtMs = Long.MIN_VALUE;
    private long rewriteAtMs = Long.MIN_VALUE;
    private long writtenTick;
    private boolean saving;

    /** {@code emptyThrough} is the last instant before the table was created, for which there is nothing to save. */
    TableSaver(Environment environment, int tableId, long emptyThrough) {
        clock = environment.clock();
        files = new TableFiles(environment.disk(), tableId);
        io = environment.newIoQueue();
        encoder = environment.newBackgroundQueue();
        savedThrough = emptyThrough;
    }

    long savedThrough() {
        return savedThrough;
    }

    boolean isBusy() {
        return io.size() > 2;
    }

    void read(Consumer<TableFiles.@Nullable SavedTable> then) {
        io.<TableFiles.@Nullable SavedTable>submit(files::read, then);
    }

    /** Call when the table has changed, or was replaced. */
    void noteChange() {
        rewriteAtMs = Long.MIN_VALUE;
    }

    /** A copy that the log has been cut past is of no use, so then it does not wait for the usual gap. */
    void saveIfDue(Table table, Position through, long cutTime) {
        long nowMs = clock.steadyMs();
        if (saving
                || through.time() <= savedThrough
                || through.time() < cutTime
                || (nowMs < dueAtMs && savedThrough >= cutTime)) {
            return;
        }
        saving = true;
        if (nowMs < rewriteAtMs) {
            TableFiles.Mark mark = new TableFiles.Mark(writtenTick, through);
            io.run(() -> files.write(mark), () -> onSaved(through, 0));
        } else {
            rewriteAtMs = nowMs + REWRITE_AFTER_MS;
            writtenTick = through.tickIndex();
            encoder.submit(
                    table::encode,
                    parts -> io.submit(() -> files.write(through, parts), bytes -> onSaved(through, bytes)));
        }
    }

    void delete() {
        // Behind any save that is under way.
        encoder.run(() -> {}, () -> io.post(files::delete));
    }

    private void onSaved(Position through, int bytes) {
        saving = false;
        savedThrough = through.time();
        dueAtMs = clock.steadyMs() + GAP_MS * (1 + bytes / BYTES_PER_GAP);
    }
}
