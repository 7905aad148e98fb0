package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.FileFetch;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.engine.table.Table;
import dev.millrace.records.Schema;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private final DiskAccount disk;
    private final TableFiles files;
    private final LoadRoom room;
    private final WorkQueue io;
    private final WorkQueue serving;
    private long savedThrough;
    private long dueAtMs = Long.MIN_VALUE;
    private long rowsDueAtMs = Long.MIN_VALUE;
    private long rewriteAtMs = Long.MIN_VALUE;
    private TableFiles.Stored stored = new TableFiles.Stored(0, 0);
    private double fileBytesPerByte = 1;
    private long neededBytes;
    private long asideBytes;

    /** Since the file of rows was written. */
    private boolean changed = true;

    private boolean deleted;
    private boolean saving;

    /** {@code emptyThrough} is the last instant before the table was created, for which there is nothing to save. */
    TableSaver(Environment environment, int tableId, long emptyThrough, LoadRoom room) {
        this.room = room;
        clock = environment.clock();
        disk = environment.diskAccount();
        files = new TableFiles(environment.disk(), tableId);
        io = environment.newBackgroundIoQueue();
        serving = environment.newIoQueue();
        savedThrough = emptyThrough;
    }

    long savedThrough() {
        return savedThrough;
    }

    void read(Schema schema, Consumer<TableFiles.@Nullable SavedTable> then) {
        io.<Runnable>submit(
                () -> {
                    TableFiles.SavedTable saved = files.read(schema, room);
                    if (saved == null) {
                        return () -> then.accept(null);
                    }
                    TableFiles.Stored file = files.stored();
                    return () -> {
                        noteStored(file, saved.table());
                        changed = false;
                        then.accept(saved);
                    };
                },
                Runnable::run);
    }

    /** Beside the saves, since one may take minutes. */
    void serve(TableReplica.TableRequest request, Consumer<Piece> then) {
        if (serving.size() < MOST_ASKERS) {
            serving.submit(() -> files.serve(request), then);
        }
    }

    /** For a copy from another node, which comes by way of this disk. */
    FileFetch.Order<TableFiles.SavedTable> orderFor(
            Schema schema, Function<Piece.Wanted, Record> requestFor, Runnable makeRoom, BooleanSupplier isWanted) {
        return new FileFetch.Order<>(
                files.spool(),
                io,
                requestFor,
                makeRoom,
                (in, mark) -> TableFiles.decode(schema, in, mark, room),
                isWanted);
    }

    /** Call when the table has changed, or was replaced by another node's. */
    void noteChange() {
        changed = true;
        noteShrunk();
    }

    /** What is on disk counts for nothing, and is to be written over. */
    void disown(long emptyThrough) {
        savedThrough = emptyThrough;
        noteChange();
    }

    /** Call when it has only forgotten old versions. */
    void noteShrunk() {
        rewriteAtMs = Long.MIN_VALUE;
    }

    /** Whether it holds a value of the table, which may be an old one. */
    boolean isSaving() {
        return saving;
    }

    /** Whether its changes are waiting for room on the disk. */
    boolean lacksRoom() {
        return neededBytes > 0;
    }

    /**
     * A copy that the log has been cut past is of no use, so then it does not wait for the usual gap. Nor does a dropped table wait long,
     * since it keeps its memory until the cut has passed it.
     */
    void saveIfDue(Table table, Position through, long cutTime, boolean isDropped) {
        long nextBytes = Math.max(neededBytes, (long) (table.retainedBytes() * fileBytesPerByte));
        if (nextBytes != asideBytes) {
            asideBytes = nextBytes;
            disk.setAside(files.name(), stored.bytes(), nextBytes);
        }
        long nowMs = clock.steadyMs();
        boolean isUnchanged = nowMs < rewriteAtMs;
        if (saving
                || through.time() <= savedThrough
                || through.time() < cutTime
                || (nowMs < (isUnchanged || isDropped ? dueAtMs : rowsDueAtMs)
                        && (savedThrough >= cutTime || lacksRoom()))) {
            return;
        }
        saving = true;
        if (isUnchanged) {
            mark(through);
        } else {
            rewrite(table, through);
        }
    }

    void delete() {
        deleted = true;
        disk.setAside(files.name(), 0, 0);
        io.run(files::delete, room::handOver);
    }

    private void mark(Position through) {
        TableFiles.Mark mark = new TableFiles.Mark(stored.tickIndex(), through);
        io.run(() -> files.write(mark), () -> onSaved(through, 0));
    }

    /** With no room, a table that is as on disk makes do with a mark. */
    private void rewrite(Table table, Position through) {
        record Outcome(boolean written, long bytes) {}
        boolean hadChanged = changed;
        changed = false;
        rewriteAtMs = clock.steadyMs() + REWRITE_AFTER_MS;
        io.submit(
                () -> {
                    SealedFile.Write write = files.prepare(through, table);
                    return new Outcome(disk.trySave(write.fileBytes(), write.action()), write.fileBytes());
                },
                outcome -> {
                    if (deleted) {
                        return;
                    }
                    if (outcome.written()) {
                        noteStored(new TableFiles.Stored(through.tickIndex(), outcome.bytes()), table);
                        onSaved(through, outcome.bytes());
                    } else if (hadChanged) {
                        noteChange();
                        neededBytes = outcome.bytes();
                        restAfter(outcome.bytes());
                    } else {
                        mark(through);
                    }
                });
    }

    private void noteStored(TableFiles.Stored file, Table table) {
        stored = file;
        fileBytesPerByte = file.bytes() > DiskAccount.FEW_BYTES ? (double) file.bytes() / table.retainedBytes() : 1;
        neededBytes = 0;
        asideBytes = 0;
    }

    private void onSaved(Position through, long bytes) {
        savedThrough = through.time();
        restAfter(bytes);
    }

    private void restAfter(long bytes) {
        saving = false;
        dueAtMs = clock.steadyMs() + GAP_MS;
        rowsDueAtMs = Math.max(rowsDueAtMs, dueAtMs + GAP_MS * (bytes / BYTES_PER_GAP));
    }
}
