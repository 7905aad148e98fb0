package dev.millrace.engine;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Gathers windows into a new {@link ResultBlock}. */
public final class BlockBuilder {
    public static final int BYTES_PER_WINDOW = 2 * Long.BYTES + 2 * Integer.BYTES;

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
        rows.putRaw(windowRows);
        endWindow(queryId, windowEnd, rowCount);
    }

    /** Where a window's rows may be written in place, before {@link #endWindow}. */
    public ByteWriter rows() {
        return rows;
    }

    /** Where the rows of the window in hand begin. */
    public int windowStart() {
        return rowsEnds.isEmpty() ? 0 : rowsEnds.topInt();
    }

    public void endWindow(long queryId, long windowEnd, int rowCount) {
        queryIds.add(queryId);
        windowEnds.add(windowEnd);
        rowCounts.add(rowCount);
        rowsEnds.add(rows.size());
    }

    /** Adds the bytes of each query's windows to its total. */
    public void countBytes(Long2LongOpenHashMap byQuery) {
        for (int window = 0, start = 0; window < windowCount(); start = rowsEnds.getInt(window++)) {
            byQuery.addTo(queryIds.getLong(window), (long) BYTES_PER_WINDOW + rowsEnds.getInt(window) - start);
        }
    }

    /** A builder with all but these queries' windows. No window is in hand. */
    public BlockBuilder without(LongSet unwanted) {
        if (queryIds.longStream().noneMatch(unwanted::contains)) {
            return this;
        }
        BlockBuilder kept = new BlockBuilder();
        ResultBlock all = build();
        for (int window = 0; window < all.windowCount(); window++) {
            if (!unwanted.contains(all.queryIds()[window])) {
                kept.add(all, window);
            }
        }
        return kept;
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
