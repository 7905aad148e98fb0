package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.sql.plan.Aggregate;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** A run of a body's groups whose keys end in the values that their fold keeps. It takes the keys apart from the front. */
final class FineRun {
    private static final int RUN = CellLayout.RUN;

    /** What {@link #findNext} has found for each. */
    final int[] found = new int[RUN];

    /** How many records each has, once the cells are merged. */
    final ColumnVector counts = new ColumnVector(ColumnType.BIGINT, RUN);

    int size;

    private byte[] array = ByteArrays.EMPTY_ARRAY;

    /** What is left of each key. */
    private final int[] starts = new int[RUN];

    private final int[] ends = new int[RUN];
    private final int[] lengths = new int[RUN];
    private final long[] probes = new long[RUN];
    private final long[] guessedCodes = new long[RUN];
    private final Cells written = new Cells(0);
    private final int[] writtenCells = new int[RUN];
    private final int[] cells = new int[RUN];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    void readKeys(ByteReader keys, byte[] keysArray) {
        array = keysArray;
        for (size = 0; size < RUN && keys.remaining() > 0; size++) {
            int length = keys.getCount();
            starts[size] = keys.advance(length);
            ends[size] = starts[size] + length;
        }
    }

    /** Finds the record whose key is the next so many values of each. It takes them all through each step, so their misses overlap. */
    void findNext(int valueCount, GroupRecords in) {
        for (int i = 0; i < size; i++) {
            int end = starts[i];
            for (int value = 0; value < valueCount && end < ends[i]; value++) {
                end = GroupKeys.endOfValue(array, end);
            }
            lengths[i] = Math.min(end, ends[i]) - starts[i];
            probes[i] = GroupRecords.probeOf(array, starts[i], lengths[i]);
        }
        Arrays.fill(found, 0, size, GroupRecords.ABSENT);
        if (in.size() > GroupRecords.SCANNED) {
            guess(in);
        }
        for (int i = 0; i < size; i++) {
            boolean right = found[i] >= 0 && guessedCodes[i] == probes[i] && lengths[i] <= Long.BYTES;
            found[i] = right ? found[i] : in.find(probes[i], array, starts[i], lengths[i]);
            starts[i] += lengths[i];
        }
    }

    boolean isNextNull(int i) {
        return GroupKeys.isNullAt(array, starts[i], ends[i]);
    }

    /** The next value is a number, or else NULL, which gives 0. */
    long takeNumber(int i) {
        if (starts[i] == ends[i]) {
            return 0;
        }
        long number = isNextNull(i) ? 0 : GroupKeys.numberAt(array, starts[i], ends[i]);
        starts[i] = Math.min(ends[i], GroupKeys.endOfValue(array, starts[i]));
        return number;
    }

    /**
     * Merges the run's cells into the groups that were last found.
     *
     * @param countState the state that counts records, or -1 if each may count as one
     */
    void mergeCells(ByteReader body, int countState, Groups into) {
        CellLayout layout = into.layout;
        if (written.capacity() < size * layout.wordCount()) {
            written.resize(RUN * layout.wordCount());
        }
        into.coverAllTiles();
        for (int i = 0; i < size; i++) {
            into.noteRows(found[i]);
            cells[i] = into.cellOf(found[i]);
            writtenCells[i] = i * layout.wordCount();
        }
        written.clear(0, size * layout.wordCount());
        layout.mergeWritten(body, writtenCells, size, written);
        layout.merge(written, writtenCells, cells, size, into);
        if (countState < 0) {
            Arrays.fill(counts.longs, 0, size, 1);
        } else {
            layout.finish(countState, Aggregate.Kind.COUNT, written, writtenCells, size, counts);
        }
    }

    /** Lets go of the body. */
    void release() {
        array = ByteArrays.EMPTY_ARRAY;
        written.detachAll();
    }

    private void guess(GroupRecords in) {
        for (int i = 0; i < size; i++) {
            found[i] = in.guess(probes[i]);
        }
        for (int i = 0; i < size; i++) {
            guessedCodes[i] = in.codeOf(Math.max(0, found[i]));
        }
        long read = 0;
        for (int i = 0; i < size; i++) {
            read += in.warmKey(guessedCodes[i], lengths[i]);
        }
        warmed = read;
    }
}
