package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Invariants;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Encodes each matching row as it will stand in the result, behind its offset. The rows lie in one buffer, and each entry has a chain of
 * links to its own.
 */
final class AlertTable extends FoldTable {
    /** For a row's offset and length. */
    private static final int ROW_BYTES = 7;

    /** A link is where its rows start, their length, and the entry's next link or 0. */
    private static final int START = 0;

    private static final int LENGTH = 1;
    private static final int NEXT = 2;
    private static final int LINK = 3;

    /** Larger buffers are not kept for the next partial. */
    private static final int KEPT_BYTES = 1 << 20;

    private ByteWriter encoded = new ByteWriter(0);
    private int[] links = IntArrays.EMPTY_ARRAY;
    private int linksEnd;

    /** By entry. Its first link has no row. */
    private int[] firstLinks = IntArrays.EMPTY_ARRAY;

    private int[] lastLinks = IntArrays.EMPTY_ARRAY;
    private long rowBytes;

    /** By entry, what was not written for lack of room. */
    private final Int2LongOpenHashMap refusedBytes = new Int2LongOpenHashMap(0);

    AlertTable(Template template, KeyRange keys) {
        super(template, keys);
    }

    @Override
    void open(int entry, int slot) {
        firstLinks = IntArrays.grow(firstLinks, entry + 1);
        lastLinks = IntArrays.grow(lastLinks, entry + 1);
        firstLinks[entry] = newLink(0, 0);
        lastLinks[entry] = firstLinks[entry];
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] slots, int count, FoldWorkspace work) {
        int[] entries = work.cells;
        findEntries(slots, count, entries, work);
        ColumnVector[] columns = evaluateColumns(block, rows, slots, count, work);
        long room = work.effort.isSpent() ? -1 : work.effort.roomBytes();
        long added = 0;
        long size = 0;
        int start = 0;
        for (int i = 0; i < count; i++) {
            boolean isNewRow = i == 0 || rows[i] != rows[i - 1];
            if (isNewRow && added > room) {
                size = ROW_BYTES + estimate(columns, rows[i]);
            } else if (isNewRow) {
                start = encoded.size();
                size = (long) ROW_BYTES + encode(block.offsetOf(rows[i]), columns, rows[i], work.limits.bytes());
            }
            added += size;
            if (added <= room) {
                append(entries[i], start, encoded.size() - start);
            } else {
                refusedBytes.addTo(entries[i], size);
            }
        }
        rowBytes += added;
        work.effort.add(added);
        // A row is held once here, and once for each match in the partial.
        mayHold(Math.max(rowBytes, encoded.size() + (long) Integer.BYTES * linksEnd), work);
    }

    @Override
    void drain(int entry, int looserEntry, ByteWriter out, FoldWorkspace work) {
        Invariants.check(looserEntry == NO_ENTRY, "an alert is on no ladder");
        byte[] bytes = encoded.view().array();
        for (int link = links[firstLinks[entry] + NEXT]; link != 0; link = links[link + NEXT]) {
            out.putRaw(bytes, links[link + START], links[link + LENGTH]);
        }
    }

    @Override
    long bytesOf(int entry, FoldWorkspace work) {
        long bytes = refusedBytes.get(entry);
        for (int link = links[firstLinks[entry] + NEXT]; link != 0; link = links[link + NEXT]) {
            bytes += links[link + LENGTH];
        }
        return bytes;
    }

    @Override
    long retainedBytes() {
        return super.retainedBytes() + bufferBytes() + 2L * Integer.BYTES * firstLinks.length;
    }

    @Override
    void clear() {
        if (bufferBytes() > KEPT_BYTES) {
            encoded = new ByteWriter(0);
            links = IntArrays.EMPTY_ARRAY;
        }
        encoded.truncate(0);
        linksEnd = 0;
        rowBytes = 0;
    }

    private long bufferBytes() {
        return encoded.view().array().length + (long) Integer.BYTES * links.length;
    }

    /** Returns the length of the values, and stops once that is past the limit. */
    private int encode(long offset, ColumnVector[] columns, int row, long limitBytes) {
        int from = Lengths.begin(encoded.putUnsigned(offset));
        for (int column = 0; column < columns.length && encoded.size() - from <= limitBytes; column++) {
            ResultValues.write(columns[column], row, encoded);
        }
        return Lengths.end(encoded, from);
    }

    /** Rows that lie together share a link, so an alert that takes every row holds little beside them. */
    private void append(int entry, int start, int length) {
        int last = lastLinks[entry];
        if (last != firstLinks[entry] && links[last + START] + links[last + LENGTH] == start) {
            links[last + LENGTH] += length;
        } else {
            lastLinks[entry] = newLink(start, length);
            links[last + NEXT] = lastLinks[entry];
        }
    }

    private int newLink(int start, int length) {
        int link = linksEnd;
        linksEnd += LINK;
        links = IntArrays.grow(links, linksEnd);
        links[link + START] = start;
        links[link + LENGTH] = length;
        links[link + NEXT] = 0;
        return link;
    }

    private static long estimate(ColumnVector[] columns, int row) {
        long bytes = 0;
        for (ColumnVector column : columns) {
            bytes += column.type == ColumnType.VARCHAR && !column.isNull(row) ? column.texts[row].length() : Long.BYTES;
        }
        return bytes;
    }
}
