package dev.millrace.engine.fold;

import static dev.millrace.sql.plan.OwnTime.STEP_MS;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.sharing.PackedRows;
import dev.millrace.engine.sharing.RowBuffer;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Invariants;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Makes {@link PackedRows} for patterns. All entries' rows gather in one buffer, so a match costs no cache miss. They are sorted out and encoded
 * once the entries have enough to pack well.
 */
final class RowTable extends FoldTable {
    private static final int ROWS_THAT_PACK_WELL = 64;
    private static final int BYTES_BESIDE_A_PIECE = 72;

    /** Some of an entry's rows of the step that ends here. */
    private record Piece(long end, Bytes rows) {}

    private final int keyCount;

    /** On measured time, the step's end comes before the key. */
    private final int firstKey;

    private final List<ColumnType> types;
    private final RowBuffer waiting;

    /** For each waiting row, its entry and about what it takes. */
    private final IntArrayList entries = new IntArrayList(0);

    private final IntArrayList sizes = new IntArrayList(0);

    /** By entry. */
    private List<List<Piece>> pieces = new ArrayList<>(0);

    /** By entry, what was not packed for lack of room. */
    private final Int2LongOpenHashMap refusedBytes = new Int2LongOpenHashMap(0);

    private long waitingBytes;
    private long packedBytes;

    RowTable(Template template, KeyRange keys) {
        super(template, keys);
        keyCount = template.shape.packedKeyCount();
        firstKey = template.cutoff == null ? 0 : 1;
        List<Expr> columns = template.shape.columns();
        types = PackedRows.typesWith(columns.subList(firstKey, columns.size() - 1).stream()
                .map(Expr::type)
                .toList());
        waiting = new RowBuffer(types.subList(0, types.size() - 1));
    }

    @Override
    void open(int entry, int slot) {
        pieces.add(new ArrayList<>(1));
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] slots, int count, FoldWorkspace work) {
        findEntries(slots, count, work.cells, work);
        ColumnVector[] columns = evaluateColumns(block, rows, slots, count, work);
        int first = waiting.size();
        // The order stands in for accepted_at, until that is set.
        waiting.add(column -> columns[Math.min(firstKey + column, columns.length - 1)], rows, count);
        Arrays.fill(waiting.longsOf(types.size() - 2), first, first + count, block.acceptedAt);
        entries.addElements(first, work.cells, 0, count);
        weigh(columns, rows, count);
        if (!mayHold(packedBytes + waitingBytes, work)) {
            refuseWaiting();
        } else if (waiting.size() >= Math.max(ColumnBatch.MAX_ROWS, ROWS_THAT_PACK_WELL * pieces.size())
                || waitingBytes > work.effort.roomBytes()) {
            packWaiting();
            mayHold(packedBytes, work);
        }
    }

    @Override
    void drain(int entry, int looserEntry, ByteWriter out, FoldWorkspace work) {
        Invariants.check(looserEntry == NO_ENTRY, "a pattern is on no ladder");
        if (waiting.size() > 0) {
            packWaiting();
        }
        List<Piece> own = pieces.get(entry);
        if (own.isEmpty()) {
            return;
        }
        own.sort(Comparator.comparingLong(Piece::end));
        int from = Lengths.begin(out.putBytes(template.layout.description()));
        for (int first = 0; first < own.size(); first = nextStep(own, first)) {
            long end = own.get(first).end;
            if (firstKey == 0) {
                out.putBytes(Bytes.EMPTY);
            } else {
                GroupKeys.putNumber(end, out.putUnsigned(GroupKeys.lengthOfNumber(end)));
            }
        }
        Lengths.end(out, from);
        for (int first = 0; first < own.size(); ) {
            from = Lengths.begin(out);
            for (int next = nextStep(own, first); first < next; first++) {
                out.putRaw(own.get(first).rows);
            }
            Lengths.end(out, from);
        }
    }

    @Override
    long bytesOf(int entry, FoldWorkspace work) {
        refuseWaiting();
        return refusedBytes.get(entry)
                + pieces.get(entry).stream()
                        .mapToLong(piece -> BYTES_BESIDE_A_PIECE + piece.rows.length())
                        .sum();
    }

    @Override
    long retainedBytes() {
        return super.retainedBytes() + waiting.retainedBytes() + 2L * Integer.BYTES * entries.elements().length;
    }

    @Override
    void clear() {
        pieces = new ArrayList<>(0);
        packedBytes = 0;
    }

    private void weigh(ColumnVector[] columns, int[] rows, int count) {
        int first = sizes.size();
        sizes.ensureCapacity(entries.elements().length);
        sizes.size(first + count);
        int[] bytes = sizes.elements();
        Arrays.fill(bytes, first, first + count, Long.BYTES * types.size());
        waitingBytes += (long) count * Long.BYTES * types.size();
        for (ColumnVector column : columns) {
            for (int i = 0; column.type == ColumnType.VARCHAR && i < count; i++) {
                int length = column.isNull(rows[i]) ? 0 : column.texts[rows[i]].length();
                bytes[first + i] += Math.min(length, Integer.MAX_VALUE - bytes[first + i]);
                waitingBytes += length;
            }
        }
    }

    private void refuseWaiting() {
        for (int row = 0; row < waiting.size(); row++) {
            refusedBytes.addTo(entries.getInt(row), sizes.getInt(row));
        }
        packedBytes += waitingBytes;
        forgetWaiting();
    }

    private void packWaiting() {
        // A counting sort by entry, after which each entry's rows end where it says.
        int[] ends = new int[pieces.size() + 1];
        entries.forEach((int entry) -> ends[entry + 1]++);
        for (int entry = 0; entry < pieces.size(); entry++) {
            ends[entry + 1] += ends[entry];
        }
        int[] sorted = new int[waiting.size()];
        for (int row = 0; row < sorted.length; row++) {
            sorted[ends[entries.getInt(row)]++] = row;
        }
        RowsWriter writer = new RowsWriter(types);
        ColumnBatch batch = new ColumnBatch(types, Math.min(sorted.length, ColumnBatch.MAX_ROWS));
        Arrays.fill(batch.column(types.size() - 1).longs, keyCount);
        long[] times = waiting.longsOf(keyCount);
        int[] copy = sorted.clone();
        for (int entry = 0, first = 0; firstKey > 0 && entry < pieces.size(); first = ends[entry++]) {
            IntArrays.mergeSort(
                    sorted,
                    first,
                    ends[entry],
                    (one, other) -> Long.compare(endOf(times[one]), endOf(times[other])),
                    copy);
        }
        // Rows are fetched a batch at a time, whichever entries they are of, so that the cache misses overlap.
        int entry = 0;
        for (int fetched = 0; fetched < sorted.length; fetched += batch.rowCount()) {
            waiting.copy(sorted, fetched, Math.min(batch.capacity(), sorted.length - fetched), types.size() - 1, batch);
            long[] fetchedTimes = batch.column(keyCount).longs;
            for (int first = 0, row = 0; first < batch.rowCount(); first = row) {
                while (ends[entry] <= fetched + first) {
                    entry++;
                }
                long end = endOf(fetchedTimes[first]);
                while (row < Math.min(batch.rowCount(), ends[entry] - fetched) && fetchedTimes[row] < end) {
                    row++;
                }
                writer.write(batch, first, row - first);
                Piece piece = new Piece(end, Bytes.of(writer.finish().bytes().toArray()));
                pieces.get(entry).add(piece);
                packedBytes += BYTES_BESIDE_A_PIECE + piece.rows.length();
            }
        }
        forgetWaiting();
    }

    private void forgetWaiting() {
        waiting.clear(Integer.MAX_VALUE);
        entries.clear();
        sizes.clear();
        waitingBytes = 0;
    }

    private static long endOf(long time) {
        return time - Math.floorMod(time, STEP_MS) + STEP_MS;
    }

    /** The first of these sorted pieces that is of a later step than this one. */
    private static int nextStep(List<Piece> sorted, int first) {
        int next = first;
        while (next < sorted.size() && sorted.get(next).end == sorted.get(first).end) {
            next++;
        }
        return next;
    }
}
