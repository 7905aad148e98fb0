package dev.millrace.engine.sharing;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Records on their way to a pattern, in any order and in the log's own column encoding. A windowed body has one group for each step, whose
 * state is that step's rows.
 *
 * <pre>row = the key | the time | other values | order among equal times | accepted_at | how many columns the key has</pre>
 *
 * The last column takes no bits, and lets anyone cut them by key.
 */
public final class PackedRows {
    private static final Bytes LAYOUT = new CellLayout(List.of(StateKind.ROWS)).description();

    private PackedRows() {}

    /** All of a row's types, from those before the order. */
    public static List<ColumnType> typesWith(List<ColumnType> recordTypes) {
        return Stream.concat(recordTypes.stream(), Stream.of(ColumnType.BIGINT, ColumnType.TIMESTAMP, ColumnType.INT))
                .toList();
    }

    public static boolean areIn(Bytes layoutDescription) {
        return layoutDescription.equals(LAYOUT);
    }

    /** The rows of a body that has one step. */
    public static Bytes allIn(Bytes body) {
        ByteReader in = new ByteReader(body);
        // Its layout and its keys.
        in.getBytes();
        in.getBytes();
        return in.getBytes();
    }

    /** The body with only the rows of these keys. A step stays even if it is left empty. */
    public static Bytes cut(Bytes body, KeyRange range) {
        ByteReader in = new ByteReader(body);
        ByteWriter out = new ByteWriter().putBytes(in.getBytes()).putBytes(in.getBytes());
        while (in.remaining() > 0) {
            out.putBytes(within(in.getBytes(), range));
        }
        return out.view();
    }

    /** Each lasts only until the next. */
    public static void forEachKey(Bytes rows, Consumer<Bytes> action) {
        ByteWriter key = new ByteWriter();
        forEach(rows, (batch, row) -> action.accept(keyOf(batch, row, key)));
    }

    /** As a group's key is encoded. It lasts until the writer is used again. */
    public static Bytes keyOf(ColumnBatch batch, int keyCount, int row, ByteWriter key) {
        key.truncate(0);
        for (int column = 0; column < keyCount; column++) {
            GroupKeys.put(batch.column(column), row, key);
        }
        return key.view();
    }

    private static Bytes keyOf(ColumnBatch batch, int row, ByteWriter key) {
        return keyOf(batch, (int) batch.column(batch.columnCount() - 1).longs[row], row, key);
    }

    private static Bytes within(Bytes rows, KeyRange range) {
        ByteWriter key = new ByteWriter();
        if (allBlocks(rows, batch -> areAllIn(range, batch, key))) {
            return rows;
        }
        RowsWriter kept = new RowsWriter(RowsReader.typesOf(rows));
        forEach(rows, (batch, row) -> kept.write(batch, row, range.contains(keyOf(batch, row, key)) ? 1 : 0));
        return kept.finish().bytes();
    }

    /** A slice's live rows all are, so this must be quick. A key is in the range if its first number lies between those of two that are. */
    private static boolean areAllIn(KeyRange range, ColumnBatch batch, ByteWriter key) {
        ColumnVector first = batch.column(0);
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (first.type.heldAsLong() && !first.isNull(row)) {
                if (least < first.longs[row] && first.longs[row] < greatest) {
                    continue;
                }
                least = Math.min(least, first.longs[row]);
                greatest = Math.max(greatest, first.longs[row]);
            }
            if (!range.contains(keyOf(batch, row, key))) {
                return false;
            }
        }
        return true;
    }

    private static void forEach(Bytes rows, ObjIntConsumer<ColumnBatch> action) {
        allBlocks(rows, batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                action.accept(batch, row);
            }
            return true;
        });
    }

    private static boolean allBlocks(Bytes rows, Predicate<ColumnBatch> test) {
        if (rows.length() == 0) {
            return true;
        }
        List<ColumnType> types = RowsReader.typesOf(rows);
        ColumnBatch batch = new ColumnBatch(types, Math.min(ColumnBatch.MAX_ROWS, RowsReader.countRows(rows)));
        boolean[] wanted = new boolean[types.size()];
        Arrays.fill(wanted, true);
        RowsReader reader = new RowsReader(types);
        for (reader.reset(rows); reader.next(batch, wanted); ) {
            if (!test.test(batch)) {
                return false;
            }
        }
        return true;
    }
}
