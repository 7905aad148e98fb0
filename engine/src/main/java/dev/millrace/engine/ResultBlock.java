package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Whole windows, in parallel arrays. One with no rows tells that it may have lost them all. One query's windows are in order of their ends.
 *
 * @param windowEnds each window's <em>place</em>: the log's time at which it closed. That is its end, unless it is on
 *     measured time; then its note has its end, and several of a query's windows may share a place
 * @param rowsEnds where each window's rows end in {@code rows}; they start where the previous window's end
 * @param rows in the encoding of {@link ResultValues}, perhaps behind a {@link WindowNote}
 */
public record ResultBlock(long[] queryIds, long[] windowEnds, int[] rowCounts, int[] rowsEnds, Bytes rows) {
    public static final ResultBlock EMPTY =
            new ResultBlock(new long[0], new long[0], new int[0], new int[0], Bytes.EMPTY);

    public int windowCount() {
        return queryIds.length;
    }

    public Bytes rowsOf(int window) {
        Bytes stored = storedOf(window);
        if (!hasNote(window)) {
            return stored;
        }
        ByteReader in = new ByteReader(stored);
        WindowNote.read(in);
        return in.getRaw(in.remaining());
    }

    public @Nullable WindowNote noteOf(int window) {
        return hasNote(window) ? WindowNote.read(new ByteReader(storedOf(window))) : null;
    }

    /** The window's bounds and gap mark, given the size that its query's windows have unless they say otherwise. */
    public WindowNote describe(int window, long usualSizeMs) {
        WindowNote note = noteOf(window);
        return note != null ? note : new WindowNote(windowEnds[window] - usualSizeMs, windowEnds[window], false);
    }

    private boolean hasNote(int window) {
        int start = window == 0 ? 0 : rowsEnds[window - 1];
        return start < rowsEnds[window] && WindowNote.startsAt(rows, start);
    }

    /** The note, if any, and the rows: what a copy of the window must keep. */
    public Bytes storedOf(int window) {
        int start = window == 0 ? 0 : rowsEnds[window - 1];
        return rows.slice(start, rowsEnds[window] - start);
    }
}
