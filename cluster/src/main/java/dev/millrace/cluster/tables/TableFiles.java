package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.engine.table.Table;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import org.jspecify.annotations.Nullable;

/** One table's copy on this disk. While the table does not change, only a small mark is rewritten. Calls block. */
final class TableFiles {
    private static final int FORMAT_VERSION = 2;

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
        ByteReader in = new ByteReader(bytes);
        Position through = Codec.of(Position.class).read(in);
        in.getUnsigned();
        SavedTable saved = new SavedTable(through, in.getRaw(in.remaining()));
        Bytes markBytes = mark.readIfIntact();
        Mark quiet = markBytes == null ? null : Codec.of(Mark.class).decode(markBytes);
        long tickIndex = saved.through().tickIndex();
        return quiet != null
                        && quiet.sinceTick() <= tickIndex
                        && tickIndex < quiet.through().tickIndex()
                ? new SavedTable(quiet.through(), saved.table())
                : saved;
    }

    /** A second copy of a table might not fit in memory, so it is encoded as it is written. Gives its size. */
    long write(Position through, Table table) {
        ByteWriter head = new ByteWriter();
        Codec.of(Position.class).write(through, head);
        // Release 0.1.0 had the table's length here.
        head.putUnsigned(0);
        return rows.writeFrom(sink -> {
            sink.accept(head.view());
            table.encode(sink);
        });
    }

    void write(Mark quiet) {
        mark.write(Codec.of(Mark.class).encode(quiet));
    }

    void delete() {
        rows.delete();
        mark.delete();
    }
}
