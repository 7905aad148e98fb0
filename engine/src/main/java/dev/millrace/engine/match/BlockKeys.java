package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.TextPool;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The keys and parts of one block's rows, by row. Each dimension is worked out when it is first needed. */
final class BlockKeys {
    private static final int UNKNOWN = -1;

    /** The keys of any wildness in a block that has no wild row. */
    private static final long[] TAME = new long[ColumnBatch.MAX_ROWS];

    private final RowEvaluator evaluator;
    private final List<long[]> keyBuffers = new ArrayList<>();
    private final List<int[]> partBuffers = new ArrayList<>();
    private final IntArrayList known = new IntArrayList();
    private final IntArrayList faults = new IntArrayList();
    private final RowEvaluator.FaultListener faultListener = (position, count) -> {
        faults.add(position);
        faults.add((int) count);
    };
    private int usedKeyBuffers;
    private int usedPartBuffers;
    private long[][] keys = new long[0][];

    private int[][] parts = {};
    private Dimensions dimensions = new Dimensions();
    private ColumnBatch batch = new ColumnBatch(List.of(), 0);
    private int[] blockRows = IntArrays.EMPTY_ARRAY;
    private int blockCount;
    /** The rows for which the dimension in hand is worked out. */
    private int[] rows = IntArrays.EMPTY_ARRAY;

    private int count;

    /** The rows whose texts are new to it, and pairs of any other such row and the first with its text. */
    private final int[] newRows = new int[ColumnBatch.MAX_ROWS];

    private final IntArrayList repeats = new IntArrayList();
    /** The dimensions that have been searched for wild rows, and those that have some. */
    private final BitSet searched = new BitSet();

    private final BitSet wild = new BitSet();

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
        evaluator.memos.beginBlock();
        known.clear();
        searched.clear();
        usedKeyBuffers = 0;
        usedPartBuffers = 0;
        if (keys.length < ofIndex.limit()) {
            keys = new long[2 * ofIndex.limit()][];

            parts = new int[keys.length][];
            works = new long[keys.length];
        }
        dimensions = ofIndex;
        batch = block;
        blockRows = selected;
        blockCount = selectedCount;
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

    Dimensions dimensions() {
        return dimensions;
    }

    /** Whether it is a wildness, and no row is wild for it. All its keys are then 0. */
    boolean isAllTame(int dimension) {
        return keys(dimension) == TAME;
    }

    long[] keys(int dimension) {
        long[] found = keys[dimension];
        return found != null ? found : findKeys(dimensions.get(dimension));
    }

    /**
     * Where the row's parts are listed in {@link #partLists}. A text is searched only if some row that has it gets
     * this far.
     */
    int parts(int dimension, int row) {
        int[] lists = parts[dimension];
        lists = lists != null ? lists : beginParts(dimensions.get(dimension));
        if (lists[row] == UNKNOWN) {
            newRows[0] = row;
            findParts(dimensions.get(dimension), 1, lists);
        }
        return lists[row];
    }

    /** By row, what {@link #parts} gives, for at least these rows. */
    int[] partsOf(int dimension, int[] selected, int selectedCount) {
        int[] lists = parts[dimension] != null ? parts[dimension] : beginParts(dimensions.get(dimension));
        int newCount = 0;
        for (int i = 0; i < selectedCount; i++) {
            newRows[newCount] = selected[i];
            newCount += lists[selected[i]] == UNKNOWN ? 1 : 0;
        }
        findParts(dimensions.get(dimension), newCount, lists);
        dimensions.get(dimension).memo.warmLists(lists, selected, selectedCount);
        return lists;
    }

    /** Lists the rows that are {@linkplain Hulls wild} for any term, and returns their number. */
    int selectWild(int[] into) {
        BitSet found = new BitSet(0);
        for (Dimension wildness : dimensions.wildnesses()) {
            if (wildness.uses > 0 && hasWildRows(wildness)) {
                long[] marks = keys(wildness.id);
                Arrays.stream(blockRows, 0, blockCount)
                        .filter(row -> marks[row] != 0)
                        .forEach(found::set);
            }
        }
        int wildCount = 0;
        for (int row = found.nextSetBit(0); row >= 0; row = found.nextSetBit(row + 1)) {
            into[wildCount++] = row;
        }
        return wildCount;
    }

    /** Each list is its length and then its rising ids. Valid until the next call of {@link #parts}. */
    int[] partLists(int dimension) {
        return dimensions.get(dimension).memo.parts().elements();
    }

    boolean isInside(long[] box, int row) {
        for (int at = 0; at < box.length; at = Box.next(box, at)) {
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
        int list = parts(dimension, row);
        int[] lists = partLists(dimension);
        return list != TextMemo.NULL_TEXT
                && (Arrays.binarySearch(lists, list + 1, list + 1 + lists[list], Box.part(box, at)) >= 0)
                        == Box.wantsPart(box, at);
    }

    private long[] findKeys(Dimension dimension) {
        long[] found;
        if (dimension.uses == 0) {
            found = newKeys();
            Arrays.fill(found, Keys.NULL);
        } else if (dimension.source.kind() == Dimension.Kind.WILDNESS) {
            found = hasWildRows(dimension) ? findWildRows(dimension.watched, newKeys()) : TAME;
        } else {
            found = newKeys();
            long[] tags = tagsOf(dimension);
            rows = tags.length == 0 ? blockRows : newRows;
            count = tags.length == 0 ? blockCount : recall(dimension.memo, tags, found);
            ColumnVector values = evaluate(dimension);
            if (dimension.lowest > Keys.LOWEST
                    && dimension.source.value() instanceof Expr.Input
                    && !values.mayHaveNulls) {
                found = values.longs;
            } else {
                convert(dimension, values, found);
                markNulls(values, found);
                if (tags.length > 0) {
                    remember(dimension.memo, tags, found);
                }
            }
            evaluator.release();
        }
        known.add(dimension.id);

        keys[dimension.id] = found;
        return found;
    }

    private long[] newKeys() {
        if (usedKeyBuffers == keyBuffers.size()) {
            keyBuffers.add(new long[ColumnBatch.MAX_ROWS]);
        }
        return keyBuffers.get(usedKeyBuffers++);
    }

    /** Empty unless the dimension follows from one column of tagged texts. */
    private long[] tagsOf(Dimension dimension) {
        return dimension.textColumn == Dimension.NO_COLUMN
                ? LongArrays.EMPTY_ARRAY
                : batch.column(dimension.textColumn).tags;
    }

    /** Gives the rows whose texts are remembered their keys, and returns how many others must be worked out. */
    private int recall(TextMemo memo, long[] tags, long[] into) {
        memo.begin(tags, blockRows, blockCount, evaluator.memos);
        repeats.clear();
        int newCount = 0;
        for (int i = 0; i < blockCount; i++) {
            int row = blockRows[i];
            long tag = tags[row];
            if (memo.has(tag)) {
                into[row] = memo.keyOf(tag);
            } else if (memo.has(TextMemo.pending(tag))) {
                repeats.add(row);
                repeats.add((int) memo.keyOf(tag));
            } else {
                memo.put(TextMemo.pending(tag), row, evaluator.memos);
                newRows[newCount++] = row;
            }
        }
        return newCount;
    }

    private void remember(TextMemo memo, long[] tags, long[] found) {
        for (int at = 0; at < repeats.size(); at += 2) {
            found[repeats.getInt(at)] = found[repeats.getInt(at + 1)];
        }
        for (int i = 0; i < count; i++) {
            memo.put(tags[rows[i]], found[rows[i]], evaluator.memos);
        }
        if (evaluator.effort.isSpent()) {
            memo.forget();
        }
    }

    private boolean hasWildRows(Dimension wildness) {
        boolean any = false;
        for (int id : wildness.watched) {
            if (!searched.get(id)) {
                searched.set(id);
                wild.set(id, nextWild(id, 0) < blockCount);
            }
            any |= wild.get(id);
        }
        return any;
    }

    private long[] findWildRows(int[] watched, long[] into) {
        Arrays.fill(into, 0);
        for (int id : watched) {
            for (int at = nextWild(id, 0); at < blockCount; at = nextWild(id, at + 1)) {
                into[blockRows[at]] = 1;
            }
        }
        return into;
    }

    /** The first position from this one on whose key is wild, or else the number of rows. */
    private int nextWild(int dimension, int from) {
        long[] values = keys(dimension);
        long[] tame = Keys.tame(dimensions.get(dimension).holdsDoubles);
        for (int at = from; at < blockCount; at++) {
            long key = values[blockRows[at]];
            // Less one, NULL comes round to the highest key. So it takes no branch of its own.
            if (key - 1 < tame[0] - 1 || key > tame[1]) {
                return at;
            }
        }
        return blockCount;
    }

    private void convert(Dimension dimension, ColumnVector values, long[] into) {
        if (dimension.source.kind() == Dimension.Kind.FENCE) {
            fence(values, dimension.source.end(0), dimension.source.end(1), into);
        } else if (values.type == ColumnType.DOUBLE) {
            OrderedLongs.of(values, rows, count, into);
        } else if (values.type != ColumnType.VARCHAR) {
            long[] longs = values.longs;
            for (int i = 0; i < count; i++) {
                into[rows[i]] = Math.max(Keys.LOWEST, longs[rows[i]]);
            }
        } else if (dimension.texts != null) {
            dimension.texts.findIds(values, rows, count, into);
        } else {
            for (int i = 0; i < count; i++) {
                if (!values.isNull(rows[i])) {
                    into[rows[i]] = TextWords.of(values.texts[rows[i]], dimension.source.offset());
                }
            }
        }
    }

    private void fence(ColumnVector values, long first, long last, long[] into) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            long measure = values.isNull(row)
                    ? first
                    : values.type == ColumnType.VARCHAR
                            ? values.texts[row].length()
                            : values.type == ColumnType.DOUBLE
                                    ? OrderedLongs.of(values.doubles[row])
                                    : values.longs[row];
            into[row] = measure < first || measure > last ? Keys.FAULTS : 0;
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

    private int[] beginParts(Dimension dimension) {
        if (usedPartBuffers == partBuffers.size()) {
            partBuffers.add(new int[ColumnBatch.MAX_ROWS]);
        }
        int[] lists = partBuffers.get(usedPartBuffers++);
        long[] tags = dimension.uses == 0 ? LongArrays.EMPTY_ARRAY : tagsOf(dimension);
        TextMemo memo = dimension.memo;
        memo.begin(tags, blockRows, blockCount, evaluator.memos);
        for (int i = 0; i < blockCount; i++) {
            int row = blockRows[i];
            lists[row] = tags.length > 0 && memo.has(tags[row]) ? (int) memo.keyOf(tags[row]) : UNKNOWN;
        }
        known.add(dimension.id);
        parts[dimension.id] = lists;
        return lists;
    }

    /** For so many of the {@link #newRows}. */
    private void findParts(Dimension dimension, int newCount, int[] lists) {
        rows = newRows;
        count = newCount;
        if (dimension.uses == 0 || count == 0) {
            Arrays.stream(rows, 0, count).forEach(row -> lists[row] = TextMemo.NULL_TEXT);
            return;
        }
        long[] tags = tagsOf(dimension);
        ColumnVector values = evaluate(dimension);
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            lists[row] = values.isNull(row)
                    ? TextMemo.NULL_TEXT
                    : listOf(dimension, values.texts[row], tags.length == 0 ? TextPool.NO_TAG : tags[row]);
        }
        evaluator.release();
        charge(dimension);
    }

    private int listOf(Dimension dimension, String text, long tag) {
        TextMemo memo = dimension.memo;
        if (memo.has(tag)) {
            return (int) memo.keyOf(tag);
        }
        int list = memo.parts().size();
        if (memo.hasListThatHolds(tag, text, dimension.source.kind())) {
            list = (int) memo.keyOf(tag);
        } else {
            dimension.texts().listParts(text, evaluator.effort, memo.parts());
        }
        if (tag != TextPool.NO_TAG && !evaluator.effort.isSpent()) {
            memo.put(tag, list, evaluator.memos);
        }
        return list;
    }

    private void charge(Dimension dimension) {
        long spent = evaluator.effort.takeUncharged();
        works[dimension.id] += spent;
        work += spent;
    }

    /** Its faults are nobody's yet: a term meets them only if the row gets that far in its filter. */
    private ColumnVector evaluate(Dimension dimension) {
        faults.clear();
        evaluator.effort.takeUncharged();
        ColumnVector values =
                evaluator.evaluateDistinct(dimension.source.computed(), batch, rows, count, faultListener);
        charge(dimension);
        return values;
    }
}
