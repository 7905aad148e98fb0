package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The {@link Codes} of one block's rows. Each scale is worked out when it is first needed, and only for the rows that visit leaves if those are few. */
final class BlockCodes {
    private static final int[] ZEROS = new int[ColumnBatch.MAX_ROWS];

    private final BlockKeys block;

    /** By scale and row, or null for a scale that is not known. */
    private int[][] codes = {};

    /** The scales that are known. Each has the buffer at its position. */
    private final IntArrayList known = new IntArrayList();

    /** Those that need no buffer. */
    private final IntArrayList zeroed = new IntArrayList();

    private final List<int[]> buffers = new ArrayList<>();

    /** So many of the first that are known cover every row. */
    private int wholeCount;

    private final int[] rows = new int[ColumnBatch.MAX_ROWS];
    private int count;

    BlockCodes(BlockKeys block) {
        this.block = block;
    }

    /** Follows {@link BlockKeys#begin}. */
    void begin() {
        wholeCount = 0;
        while (!zeroed.isEmpty()) {
            codes[zeroed.popInt()] = null;
        }
        codes = ObjectArrays.grow(codes, Codes.scaleOf(dimensions().limit(), false));
    }

    Dimensions dimensions() {
        return block.dimensions();
    }

    /** By scale, or null until it is {@linkplain #find found}. Until the next call, they cover at least these visits' rows. */
    int[][] of(WordList visits) {
        while (known.size() > wholeCount) {
            codes[known.popInt()] = null;
        }
        boolean areFew = visits.count < block.rowCount() / 2;
        count = areFew ? visits.count : block.rowCount();
        for (int i = 0; i < count; i++) {
            rows[i] = areFew ? WordList.row(visits.words[i]) : block.row(i);
        }
        return codes;
    }

    void find(int scale) {
        if (codes[scale] != null) {
            return;
        }
        int dimension = Codes.dimensionOf(scale);
        boolean isExact = scale == Codes.scaleOf(dimension, true);
        if (block.isAllTame(dimension) && (isExact || pivotOf(dimension) == 0)) {
            codes[scale] = ZEROS;
            zeroed.add(scale);
            return;
        }
        if (known.size() == buffers.size()) {
            buffers.add(new int[ColumnBatch.MAX_ROWS]);
        }
        codes[scale] = buffers.get(known.size());
        known.add(scale);
        wholeCount = count == block.rowCount() ? known.size() : wholeCount;
        if (isExact) {
            setExact(block.keys(dimension), codes[scale]);
        } else {
            setRounded(block.keys(dimension), pivotOf(dimension), codes[scale]);
        }
    }

    /** A dimension that has none gets the median of this block's values. */
    long pivotOf(int id) {
        Dimension dimension = dimensions().get(id);
        if (dimension.pivot == Keys.NULL) {
            long[] keys = block.keys(id);
            long[] values = IntStream.range(0, block.rowCount())
                    .mapToLong(position -> keys[block.row(position)])
                    .filter(key -> key >= Keys.LOWEST)
                    .sorted()
                    .toArray();
            dimension.pivot = values.length == 0 ? 0 : values[values.length / 2];
        }
        return dimension.pivot;
    }

    private void setExact(long[] keys, int[] into) {
        for (int i = 0; i < count; i++) {
            into[rows[i]] = Codes.exactOf(keys[rows[i]]);
        }
    }

    private void setRounded(long[] keys, long pivot, int[] into) {
        for (int i = 0; i < count; i++) {
            into[rows[i]] = Codes.of(keys[rows[i]], pivot);
        }
    }
}
