package dev.millrace.cli.run;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Invariants;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the scratch file whose rows are in order of arrival, and a place in it. It holds one block in memory while it
 * is being read, and none before or after.
 *
 * <pre>(length of a block, 4 bytes | the block)*</pre>
 */
final class SortedRun {
    static final int BLOCK_ROWS = 1024;

    /** A table's change is in force for the records of the same instant. Other ties go by the order of the files' rows. */
    static final Comparator<SortedRun> BY_NEXT_ROW = (one, other) -> {
        if (one.nextTime != other.nextTime) {
            return Long.compare(one.nextTime, other.nextTime);
        }
        return one.isOfTable() != other.isOfTable()
                ? (one.isOfTable() ? -1 : 1)
                : Long.compare(one.position, other.position);
    };

    /** How many more bytes of rows are wanted. */
    static final class Room {
        private long bytes;

        Room(long bytes) {
            this.bytes = bytes;
        }

        boolean isLeft() {
            return bytes > 0;
        }

        /** Takes rows from the first on, at least one and none from the last on. Returns where it stopped. */
        private int take(ColumnBatch rows, int[] textColumns, int first, int last) {
            int row = first;
            do {
                bytes -= (long) Long.BYTES * rows.columnCount();
                for (int index : textColumns) {
                    bytes -= rows.column(index).isNull(row)
                            ? 0
                            : 3L * rows.column(index).texts[row].length();
                }
            } while (++row < last && isLeft());
            return row;
        }
    }

    final Arrivals arrivals;
    private final FileChannel scratch;
    private final int[] textColumns;
    private long position;
    private long end;
    private long lastTime;
    private long nextTime;
    private @Nullable ColumnBatch block;
    private int row;

    SortedRun(Arrivals arrivals, FileChannel scratch, long firstTime) throws IOException {
        this.arrivals = arrivals;
        this.scratch = scratch;
        List<ColumnType> types = arrivals.blockTypes();
        textColumns = IntStream.range(0, types.size())
                .filter(index -> types.get(index) == ColumnType.VARCHAR)
                .toArray();
        position = scratch.position();
        nextTime = firstTime;
    }

    boolean mayGoOnWith(Arrivals.Sorted rows) {
        return rows.first() >= lastTime;
    }

    /** Only the newest run can grow. */
    void append(Arrivals.Sorted rows) throws IOException {
        for (Bytes encoded : rows.blocks()) {
            ByteBuffer[] parts = {ByteBuffer.allocate(Integer.BYTES).putInt(0, encoded.length()), encoded.asBuffer()};
            while (parts[1].hasRemaining()) {
                scratch.write(parts);
            }
        }
        end = scratch.position();
        lastTime = rows.last();
    }

    boolean isSpent() {
        return block == null && position == end;
    }

    long nextTime() {
        return nextTime;
    }

    /** Moves at least one row, and at most a block, of those that arrive by this time. Returns when the last of them does. */
    long moveRows(long through, RowsWriter into, Room room) throws IOException {
        ColumnBatch rows = block != null ? block : readBlock(new ColumnBatch(arrivals.blockTypes(), BLOCK_ROWS));
        long[] times = rows.column(arrivals.arrivalColumn()).longs;
        int from = row;
        int due = from + 1;
        while (due < rows.rowCount() && times[due] <= through) {
            due++;
        }
        row = room.take(rows, textColumns, from, due);
        into.write(rows, from, row - from);
        long last = times[row - 1];
        block = row < rows.rowCount() ? rows : position < end ? readBlock(rows) : null;
        nextTime = block == null ? Long.MAX_VALUE : times[row];
        return last;
    }

    private boolean isOfTable() {
        return arrivals.source.schema().isTable();
    }

    private ColumnBatch readBlock(ColumnBatch into) throws IOException {
        RowsReader reader = new RowsReader(arrivals.blockTypes());
        reader.reset(Bytes.of(read(read(Integer.BYTES).getInt(0)).array()));
        boolean[] all = new boolean[into.columnCount()];
        Arrays.fill(all, true);
        reader.next(into, all);
        row = 0;
        return into;
    }

    private ByteBuffer read(int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            int count = scratch.read(bytes, position);
            Invariants.check(count > 0, "the scratch file keeps what was written to it");
            position += count;
        }
        return bytes;
    }
}
