package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Aggregate;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A window's {@linkplain dev.millrace.engine.sharing.PackedRows packed rows}. Each says where it belongs, so merging only lays them end to end.
 * The fold writes them and the patterns read them, both without cells.
 */
final class RowPile implements AggregateState {
    private static final int BYTES_BESIDE_A_LAYER = 56;

    /** Copying so few costs less than the collector's work on another layer. */
    private static final int MOST_JOINED_BYTES = 2048;

    /** The length and the bytes are those of it and all that lie under it. */
    static final class Layer {
        final long bytes;
        private final long length;
        private final byte[] rows;
        private final @Nullable Layer under;

        private Layer(byte[] rows, @Nullable Layer under) {
            this.rows = rows;
            this.under = under;
            length = rows.length + (under == null ? 0 : under.length);
            bytes = (under == null ? 0 : under.bytes) + BYTES_BESIDE_A_LAYER + rows.length;
        }
    }

    @Override
    public int wordCount() {
        return 1;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        throw new IllegalStateException("rows are packed by a table of their own");
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            for (byte[] rows : layersOf(topOf(from, fromCells[i] + offset))) {
                add(Bytes.of(rows), into, cells[i] + offset);
            }
        }
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            Layer top = topOf(from, cells[i] + offset);
            out.putUnsigned(top == null ? 0 : top.length);
            layersOf(top).forEach(rows -> out.putRaw(Bytes.of(rows)));
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            add(in.getBytes(), into, cells[i] + offset);
        }
    }

    @Override
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        throw new IllegalStateException("rows have no value");
    }

    private static void add(Bytes rows, Cells into, int at) {
        Layer top = topOf(into, at);
        if (top == null || (long) top.rows.length + rows.length() > MOST_JOINED_BYTES) {
            into.attach(at, new Layer(rows.toArray(), top));
            return;
        }
        byte[] joined = Arrays.copyOf(top.rows, top.rows.length + rows.length());
        System.arraycopy(rows.array(), rows.offset(), joined, top.rows.length, rows.length());
        into.attach(at, new Layer(joined, top.under));
    }

    private static @Nullable Layer topOf(Cells cells, int at) {
        return (Layer) cells.attachment(at);
    }

    /** The lowest first, which keeps rows nearly in order. */
    private static Deque<byte[]> layersOf(@Nullable Layer top) {
        Deque<byte[]> layers = new ArrayDeque<>();
        for (Layer layer = top; layer != null; layer = layer.under) {
            layers.push(layer.rows);
        }
        return layers;
    }
}
