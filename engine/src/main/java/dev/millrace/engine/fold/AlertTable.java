package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Invariants;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Encodes each matching row as it will stand in the result, behind its offset. */
final class AlertTable extends FoldTable {
    /** For a row's offset and length. */
    private static final int ROW_BYTES = 7;

    private final List<ByteWriter> bodies = new ArrayList<>();

    private long rowBytes;

    /** By entry, what was not written for lack of room. */
    private final Int2LongOpenHashMap refusedBytes = new Int2LongOpenHashMap(0);

    AlertTable(Template template, KeyRange keys) {
        super(template, keys);
    }

    @Override
    void open(int entry, int slot) {
        bodies.add(new ByteWriter());
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] slots, int count, FoldWorkspace work) {
        int[] entries = work.cells;
        findEntries(slots, count, entries);
        ColumnVector[] columns = evaluateColumns(block, rows, slots, count, work);
        ByteWriter values = work.item;
        long room = work.effort.isSpent() ? -1 : work.effort.roomBytes();
        long added = 0;
        long size = 0;
        for (int i = 0; i < count; i++) {
            boolean isNewRow = i == 0 || rows[i] != rows[i - 1];
            if (isNewRow && added > room) {
                size = ROW_BYTES + estimate(columns, rows[i]);
            } else if (isNewRow) {
                values.truncate(0);
                for (int column = 0; column < columns.length && values.size() <= work.limits.bytes(); column++) {
                    ResultValues.write(columns[column], rows[i], values);
                }
                size = (long) ROW_BYTES + values.size();
            }
            added += size;
            if (added <= room) {
                bodies.get(entries[i]).putUnsigned(block.offsetOf(rows[i])).putBytes(values.view());
            } else {
                refusedBytes.addTo(entries[i], size);
            }
        }
        rowBytes += added;
        work.effort.add(added);
        mayHold(rowBytes, work);
    }

    private static long estimate(ColumnVector[] columns, int row) {
        long bytes = 0;
        for (ColumnVector column : columns) {
            bytes += column.type == ColumnType.VARCHAR && !column.isNull(row) ? column.texts[row].length() : Long.BYTES;
        }
        return bytes;
    }

    @Override
    Bytes drain(int entry, int looserEntry, FoldWorkspace work) {
        Invariants.check(looserEntry == NO_ENTRY, "an alert is on no ladder");
        return bodies.get(entry).view();
    }

    @Override
    long bytesOf(int entry, FoldWorkspace work) {
        return bodies.get(entry).size() + refusedBytes.get(entry);
    }

    @Override
    void clear() {
        bodies.clear();
        rowBytes = 0;
    }
}
