package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.engine.table.Table;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import org.jspecify.annotations.Nullable;

/** One table's copy on this disk. While the table does not change, only a small mark is rewritten. Calls block. */
final class TableFiles {
    private static final int FORMAT_VERSION = 1;

    /** A table as {@link Table#encode} gives it, and how far it is known to be right. */
    record SavedTable(Position through, Bytes table) {
        static final Codec<SavedTable> CODEC = Codec.of(SavedTable.class);
    }

    /** The table did not change after one tick and through another, which is true whatever the other file holds. */
    record Mark(long sinceTick, Position through) {}

    private final SealedFile rows;
    private final SealedFile mark;

    TableFiles(Disk disk, int tableId) {
        rows = new SealedFile(disk, "tables/" + tableId + ".rows", FORMAT_VERSION);
        mark = new SealedFile(disk, "tables/" + tableId + ".mark", FORMAT_VERSION);
    }

    @Nullable
    SavedTable read() {
        Bytes bytes = rows.readIfIntact();
        if (bytes == null) {
            return null;
        }
        SavedTable saved = SavedTable.CODEC.decode(bytes);
        Bytes markBytes = mark.readIfIntact();
        Mark quiet = markBytes == null ? null : Codec.of(Mark.class).decode(markBytes);
        long tickIndex = saved.through().tickIndex();
        return quiet != null
                        && quiet.sinceTick() <= tickIndex
                        && tickIndex < quiet.through().tickIndex()
                ? new SavedTable(quiet.through(), saved.table())
                : saved;
    }

    void write(SavedTable saved) {
        rows.write(SavedTable.CODEC.encode(saved));
    }

    void write(Mark quiet) {
        mark.write(Codec.of(Mark.class).encode(quiet));
    }

    void delete() {
        rows.delete();
        mark.delete();
    }
}
