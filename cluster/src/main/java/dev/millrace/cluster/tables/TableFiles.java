package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.engine.table.Table;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;
import java.util.stream.Stream;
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

    /** Writes a {@link SavedTable} without joining the table's parts, and gives their size. */
    int write(Position through, List<Bytes> table) {
        int bytes = Math.toIntExact(table.stream().mapToLong(Bytes::length).sum());
        ByteWriter head = new ByteWriter();
        Codec.of(Position.class).write(through, head);
        rows.write(Stream.concat(Stream.of(head.putUnsigned(bytes).view()), table.stream())
                .toArray(Bytes[]::new));
        return bytes;
    }

    void write(Mark quiet) {
        mark.write(Codec.of(Mark.class).encode(quiet));
    }

    void delete() {
        rows.delete();
        mark.delete();
    }
}
