package dev.millrace.engine;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Copies chosen windows into a new {@link ResultBlock}. */
public final class BlockBuilder {
    private static final int BYTES_PER_WINDOW = 2 * Long.BYTES + 2 * Integer.BYTES;

    private final LongArrayList queryIds = new LongArrayList();
    private final LongArrayList windowEnds = new LongArrayList();
    private final IntArrayList rowCounts = new IntArrayList();
    private final IntArrayList rowsEnds = new IntArrayList();
    private final ByteWriter rows = new ByteWriter();

    /** The memory that the block keeps alive. */
    public static long bytesOf(ResultBlock block) {
        return block.rows().array().length + (long) BYTES_PER_WINDOW * block.windowCount();
    }

    public void add(ResultBlock source, int window) {
        add(
                source.queryIds()[window],
                source.windowEnds()[window],
                source.rowCounts()[window],
                source.storedOf(window));
    }

    /** A window whose place is not its end. */
    public void add(long queryId, long place, WindowNote note, int rowCount, Bytes windowRows) {
        note.write(rows);
        add(queryId, place, rowCount, windowRows);
    }

    public void add(long queryId, long windowEnd, int rowCount, Bytes windowRows) {
        queryIds.add(queryId);
        windowEnds.add(windowEnd);
        rowCounts.add(rowCount);
        rowsEnds.add(rows.putRaw(windowRows).size());
    }

    /** Adds the windows that end after the given time. */
    public BlockBuilder addAfter(ResultBlock source, long after) {
        for (int window = 0; window < source.windowCount(); window++) {
            if (source.windowEnds()[window] > after) {
                add(source, window);
            }
        }
        return this;
    }

    public int windowCount() {
        return queryIds.size();
    }

    public long bytes() {
        return rows.size() + (long) BYTES_PER_WINDOW * queryIds.size();
    }

    public ResultBlock build() {
        return new ResultBlock(
                queryIds.toLongArray(),
                windowEnds.toLongArray(),
                rowCounts.toIntArray(),
                rowsEnds.toIntArray(),
                rows.view());
    }
}
