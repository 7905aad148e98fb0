package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.engine.table.Table;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.records.wire.MalformedBytesException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table's copy on this disk. While the table does not change, only a small mark is rewritten. Calls block. */
final class TableFiles {
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,9})\\..+");
    private static final int FORMAT_VERSION = 2;

    /** A table, and how far it is known to be right. */
    record SavedTable(Position through, Table table) {}

    /** The table did not change after one tick and through another, which is true whatever the other file holds. */
    record Mark(long sinceTick, Position through) {}

    /** The file of rows: as of which tick, and how large. */
    record Stored(long tickIndex, long bytes) {}

    private final SealedFile rows;
    private final SealedFile mark;

    TableFiles(Disk disk, int tableId) {
        rows = new SealedFile(disk, "tables/" + tableId + ".rows", FORMAT_VERSION);
        mark = new SealedFile(disk, "tables/" + tableId + ".mark", FORMAT_VERSION);
    }

    static IntStream idsOn(Disk disk) {
        return disk.list("tables").stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .mapToInt(name -> Integer.parseInt(name.group(1)))
                .distinct();
    }

    /** Reads a file of rows, unless it does not fit. The mark is the content of the other file, or empty. */
    static @Nullable SavedTable decode(Schema schema, ByteReader in, Bytes mark, LoadRoom room) {
        Position through = readHead(in, mark);
        Table table = room.decode(schema, in);
        return table == null ? null : new SavedTable(through, table);
    }

    @Nullable
    SavedTable read(Schema schema, LoadRoom room) {
        room.forgetNeed();
        rows.spool().delete();
        Bytes markBytes = readMark();
        return rows.check().isIntact() ? rows.readWith(in -> decode(schema, in, markBytes, room)) : null;
    }

    /** The asker checks the file, and is spared one that does not reach far enough. */
    Piece serve(TableReplica.TableRequest request) {
        Piece piece = rows.piece(request.wanted());
        if (piece.isNone() || request.wanted().offset() > 0) {
            return piece;
        }
        Bytes markBytes = readMark();
        try {
            return rows.readWith(in -> readHead(in, markBytes)).time() < request.through()
                    ? Piece.NONE
                    : piece.withNote(markBytes);
        } catch (MalformedBytesException damaged) {
            return Piece.NONE;
        }
    }

    List<SealedFile> markAndRows() {
        return List.of(mark, rows);
    }

    String name() {
        return rows.path();
    }

    SealedFile spool() {
        return rows.spool();
    }

    /** Only after {@link #read} has given a table. */
    Stored stored() {
        return new Stored(
                rows.readWith(Codec.of(Position.class)::read).tickIndex(),
                rows.piece(new Piece.Wanted(0, 0, 1)).wholeBytes());
    }

    /** A second copy of a table might not fit in memory, so it is encoded as it is written. */
    SealedFile.Write prepare(Position through, Table table) {
        ByteWriter head = new ByteWriter();
        Codec.of(Position.class).write(through, head);
        // Release 0.1.0 had the table's length here.
        head.putUnsigned(0);
        return rows.prepare(sink -> {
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

    private Bytes readMark() {
        return Objects.requireNonNullElse(mark.readIfIntact(), Bytes.EMPTY);
    }

    private static Position readHead(ByteReader in, Bytes mark) {
        Position through = Codec.of(Position.class).read(in);
        in.getUnsigned();
        Mark quiet = mark.length() == 0 ? null : Codec.of(Mark.class).decode(mark);
        return quiet != null
                        && quiet.sinceTick() <= through.tickIndex()
                        && through.tickIndex() < quiet.through().tickIndex()
                ? quiet.through()
                : through;
    }
}
