package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys and parts of one block's rows, by row. Each dimension is worked out when it is first needed. */
final class BlockKeys {
    private final RowEvaluator evaluator;
    private final List<long[]> keyBuffers = new ArrayList<>();
    private final List<BlockParts> partBuffers = new ArrayList<>();
    private final IntArrayList known = new IntArrayList();
    private final IntArrayList faults = new IntArrayList();
    private final RowEvaluator.FaultListener faultListener = (position, count) -> {
        faults.add(position);
        faults.add((int) count);
    };
    private int usedKeyBuffers;
    private int usedPartBuffers;
    private long[][] keys = new long[0][];
    private BlockParts[] parts = {};
    private Dimensions dimensions = new Dimensions();
    private ColumnBatch batch = new ColumnBatch(List.of(), 0);
    private int[] blockRows = IntArrays.EMPTY_ARRAY;
    private int blockCount;
    private final DistinctTexts distinct = new DistinctTexts();
    private int distinctColumn;

    /** The rows for which the dimension in hand is worked out. The others repeat their texts. */
    private int[] rows = IntArrays.EMPTY_ARRAY;

    private int count;
    private long[] works = LongArrays.EMPTY_ARRAY;
    private long work;

    BlockKeys(RowEvaluator evaluator) {
        this.evaluator = evaluator;
    }

    void begin(Dimensions ofIndex, ColumnBatch block, int[] selected, int selectedCount) {
        for (int i = 0; i < known.size(); i++) {
            keys[known.getInt(i)] = null;
            parts[known.getInt(i)] = null;
            works[known.getInt(i)] = 0;
        }
        work = 0;
        known.clear();
        usedKeyBuffers = 0;
        usedPartBuffers = 0;
        if (keys.length < ofIndex.limit()) {
            keys = new long[2 * ofIndex.limit()][];
            parts = new BlockParts[keys.length];
            works = new long[keys.length];
        }
        dimensions = ofIndex;
        batch = block;
        blockRows = selected;
        blockCount = selectedCount;
        distinctColumn = Dimension.NO_COLUMN;
    }

    /** What the dimensions have cost in this block, in the units of {@link dev.millrace.engine.expression.Effort}. */
    long work() {
        return work;
    }

    long workOn(int dimension) {
        return works[dimension];
    }

    ColumnBatch batch() {
        return batch;
    }

    int rowCount() {
        return blockCount;
    }

    int row(int position) {
        return blockRows[position];
    }

    long[] keys(int dimension) {
        long[] found = keys[dimension];
        return found != null ? found : findKeys(dimensions.get(dimension));
    }

    /** Null for a NULL text. A text is searched only if some row that has it gets this far. */
    int @Nullable [] parts(int dimension, int row) {
        BlockParts found = parts[dimension];
        found = found != null ? found : findParts(dimensions.get(dimension));
        long before = evaluator.effort.work();
        int[] ids = found.of(row, evaluator.effort);
        long searched = evaluator.effort.work() - before;
        if (searched > 0) {
            evaluator.effort.takeUncharged();
            works[dimension] += searched;
            work += searched;
        }
        return ids;
    }

    /** Whether it satisfies the constraints from some place on. */
    boolean isInside(long[] box, int from, int row) {
        for (int at = from; at < box.length; at = Box.next(box, at)) {
            if (!satisfies(box, at, row)) {
                return false;
            }
        }
        return true;
    }

    boolean satisfies(long[] box, int at, int row) {
        int dimension = Box.dimension(box, at);
        if (keys[dimension] != null || !dimensions.get(dimension).hasParts) {
            return Box.contains(box, at, keys(dimension)[row]);
        }
        int[] ids = parts(dimension, row);
        return ids != null && (Arrays.binarySearch(ids, Box.part(box, at)) >= 0) == Box.wantsPart(box, at);
    }

    private long[] findKeys(Dimension dimension) {
        if (usedKeyBuffers == keyBuffers.size()) {
            keyBuffers.add(new long[ColumnBatch.MAX_ROWS]);
        }
        long[] found = keyBuffers.get(usedKeyBuffers++);
        if (dimension.uses == 0) {
            Arrays.fill(found, Keys.NULL);
        } else {
            ColumnVector values = evaluate(dimension);
            if (dimension.lowest > Keys.LOWEST
                    && dimension.source.value() instanceof Expr.Input
                    && !values.mayHaveNulls) {
                found = values.longs;
            } else {
                convert(dimension, values, found);
                markNulls(values, found);
                for (int i = 0; count < blockCount && i < blockCount; i++) {
                    found[blockRows[i]] = found[distinct.firsts[blockRows[i]]];
                }
            }
            evaluator.release();
        }
        known.add(dimension.id);
        keys[dimension.id] = found;
        return found;
    }

    private void convert(Dimension dimension, ColumnVector values, long[] into) {
        if (values.type == ColumnType.DOUBLE) {
            OrderedLongs.of(values, rows, count, into);
        } else if (values.type != ColumnType.VARCHAR) {
            long[] longs = values.longs;
            for (int i = 0; i < count; i++) {
                into[rows[i]] = Math.max(Keys.LOWEST, longs[rows[i]]);
            }
        } else {
            TextIds texts = dimension.texts;
            for (int i = 0; i < count; i++) {
                if (!values.isNull(rows[i])) {
                    String text = values.texts[rows[i]];
                    into[rows[i]] = texts != null ? texts.idOf(text) : TextWords.of(text, dimension.source.offset());
                }
            }
        }
    }

    private void markNulls(ColumnVector values, long[] into) {
        for (int i = 0; values.mayHaveNulls && i < count; i++) {
            into[rows[i]] = values.nulls[rows[i]] ? Keys.NULL : into[rows[i]];
        }
        for (int at = 0; at < faults.size(); at += 2) {
            int row = rows[faults.getInt(at)];
            into[row] = faults.getInt(at + 1) == 1 && values.isNull(row) ? Keys.FAULT : Keys.FAULTS;
        }
    }

    private BlockParts findParts(Dimension dimension) {
        if (usedPartBuffers == partBuffers.size()) {
            partBuffers.add(new BlockParts());
        }
        BlockParts found = partBuffers.get(usedPartBuffers++);
        found.begin(dimension.texts());
        if (dimension.uses > 0 && dimension.source.value() instanceof Expr.Input input) {
            found.read(batch.column(input.index()));
        } else if (dimension.uses > 0) {
            ColumnVector values = evaluate(dimension);
            found.copy(values, blockRows, blockCount, count < blockCount ? distinct.firsts : null);
            evaluator.release();
        }
        known.add(dimension.id);
        parts[dimension.id] = found;
        return found;
    }

    /** Its faults are nobody's yet: a term meets them only if the row gets that far in its filter. */
    private ColumnVector evaluate(Dimension dimension) {
        faults.clear();
        boolean followsText = dimension.textColumn != Dimension.NO_COLUMN;
        if (followsText && distinctColumn != dimension.textColumn) {
            distinctColumn = dimension.textColumn;
            distinct.find(batch.column(distinctColumn), blockRows, blockCount);
        }
        rows = followsText ? distinct.rows : blockRows;
        count = followsText ? distinct.count : blockCount;
        evaluator.effort.takeUncharged();
        ColumnVector values = evaluator.evaluate(dimension.source.value(), batch, rows, count, faultListener);
        works[dimension.id] = evaluator.effort.takeUncharged();
        work += works[dimension.id];
        return values;
    }
}
