package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.StrictEvaluator;
import dev.millrace.engine.expression.TextBlocks;
import dev.millrace.engine.expression.TextOrder;
import dev.millrace.engine.group.GroupRecords;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Ranking;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeaps;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongHeaps;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The groups of one window that passed HAVING, with what ORDER BY sorts them by. */
final class Standings {
    private static final SortColumn[] NO_COLUMNS = {};

    private final long limit;
    private final GroupRecords keys;
    private final Effort effort;
    private final SortColumn[] columns;
    private int[] groups = IntArrays.EMPTY_ARRAY;
    private int size;

    /** A heap of the best scores on the first sort key so far, as many as the limit, with the worst on top. */
    private long[] bestScores = LongArrays.EMPTY_ARRAY;

    private int scoreCount;

    /** The characters of the texts that it holds, and how many it may before the beaten entries are let go. */
    private long heldChars;

    private long weedAtChars = TextBlocks.BYTES / 2;

    /** Ties go by the groups' keys, so the order does not depend on how they came. */
    Standings(@Nullable Ranking ranking, GroupRecords keys, Effort effort) {
        this.keys = keys;
        this.effort = effort;
        limit = ranking == null ? Long.MAX_VALUE : ranking.limit();
        columns = ranking == null ? NO_COLUMNS : new SortColumn[ranking.keys().size()];
        for (int i = 0; ranking != null && i < columns.length; i++) {
            columns[i] = new SortColumn(ranking.keys().get(i));
        }
    }

    /** Takes in each {@code rows[i]} of a block of group rows, whose groups are given by row. */
    void add(ColumnBatch block, int[] rowGroups, int[] rows, int count, StrictEvaluator evaluator) {
        int[] kept = rows;
        int keptCount = count;
        for (int at = 0; at < columns.length; at++) {
            SortColumn column = columns[at];
            ColumnVector values = evaluator.evaluate(column.key.value(), block, rows, count);
            if (at == 0 && !column.isText && limit > 0 && limit < size + count) {
                kept = new int[count];
                keptCount = findContenders(column, values, rows, count, kept);
            }
            column.add(values, kept, keptCount, size);
            evaluator.release();
            recount();
        }
        groups = IntArrays.grow(groups, size + keptCount);
        for (int i = 0; i < keptCount; i++) {
            groups[size++] = rowGroups[kept[i]];
        }
        if (heldChars > weedAtChars && limit < size) {
            keepBest(true);
            recount();
            weedAtChars = Math.max(weedAtChars, heldChars + heldChars / 2);
        }
    }

    /** Puts the {@link #groups} to give in order, and returns how many they are. Nothing is added afterwards. */
    int choose() {
        effort.hold(-heldChars);
        if (size > 1 || limit == 0) {
            keepBest(false);
        }
        return size;
    }

    int[] groups() {
        return groups;
    }

    private void recount() {
        long chars = 0;
        for (SortColumn column : columns) {
            chars += column.chars;
        }
        effort.hold(chars - heldChars);
        heldChars = chars;
        effort.check();
    }

    /** Leaves out the rows that enough others have beaten on the first key alone. Returns how many are left. */
    private int findContenders(SortColumn first, ColumnVector values, int[] rows, int count, int[] contenders) {
        bestScores = LongArrays.grow(bestScores, (int) Math.min(limit, scoreCount + count));
        for (int i = 0; i < count; i++) {
            long score = first.score(values, rows[i]);
            if (scoreCount < limit) {
                bestScores[scoreCount++] = score;
                LongHeaps.upHeap(bestScores, scoreCount, scoreCount - 1, null);
            } else if (score > bestScores[0]) {
                bestScores[0] = score;
                LongHeaps.downHeap(bestScores, scoreCount, 0, null);
            }
        }
        int found = 0;
        for (int i = 0; i < count; i++) {
            contenders[found] = rows[i];
            found += 1 + OrderedLongs.maskIfLess(first.score(values, rows[i]), bestScores[0]);
        }
        return found;
    }

    /** Keeps as many entries as the limit allows, best first. */
    private void keepBest(boolean hasMore) {
        int kept = (int) Math.min(limit, size);
        int[] best = new int[kept];
        Arrays.setAll(best, entry -> entry);
        if (kept > 0 && kept < size) {
            IntComparator worstFirst = (worse, better) -> compare(better, worse);
            IntHeaps.makeHeap(best, kept, worstFirst);
            for (int entry = kept; entry < size; entry++) {
                if (compare(entry, best[0]) < 0) {
                    best[0] = entry;
                    IntHeaps.downHeap(best, kept, 0, worstFirst);
                }
            }
        }
        IntArrays.stableSort(best, this::compare);
        for (int i = 0; hasMore && i < columns.length; i++) {
            columns[i] = columns[i].only(best);
        }
        for (int i = 0; i < kept; i++) {
            best[i] = groups[best[i]];
        }
        groups = best;
        size = kept;
    }

    private int compare(int one, int other) {
        for (SortColumn column : columns) {
            int order = column.compare(one, other);
            if (order != 0) {
                return order;
            }
        }
        return keys.compareKeys(groups[one], groups[other]);
    }

    /** One sort key's value for each entry. */
    private static final class SortColumn {
        private static final String[] NO_TEXTS = {};

        final Ranking.SortKey key;
        final boolean isText;
        private boolean[] nulls = BooleanArrays.EMPTY_ARRAY;
        private long[] numbers = LongArrays.EMPTY_ARRAY;
        private String[] texts = NO_TEXTS;
        long chars;

        SortColumn(Ranking.SortKey key) {
            this.key = key;
            isText = key.value().type() == ColumnType.VARCHAR;
        }

        /** For a number. The better of two rows never has the lower one. */
        long score(ColumnVector values, int row) {
            if (values.isNull(row)) {
                return key.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
            }
            return OrderedLongs.of(values, row) ^ (key.descending() ? 0 : -1);
        }

        /** As the entries from {@code first} on. */
        void add(ColumnVector values, int[] rows, int count, int first) {
            makeRoom(first + count);
            for (int i = 0; i < count; i++) {
                nulls[first + i] = values.isNull(rows[i]);
                if (isText) {
                    setText(first + i, values.isNull(rows[i]) ? "" : values.texts[rows[i]]);
                } else {
                    numbers[first + i] = OrderedLongs.of(values, rows[i]);
                }
            }
        }

        SortColumn only(int[] entries) {
            SortColumn kept = new SortColumn(key);
            kept.makeRoom(entries.length);
            for (int at = 0; at < entries.length; at++) {
                kept.nulls[at] = nulls[entries[at]];
                if (isText) {
                    kept.setText(at, texts[entries[at]]);
                } else {
                    kept.numbers[at] = numbers[entries[at]];
                }
            }
            return kept;
        }

        int compare(int one, int other) {
            if (nulls[one] || nulls[other]) {
                int nullsLast = Boolean.compare(nulls[one], nulls[other]);
                return key.nullsFirst() ? -nullsLast : nullsLast;
            }
            int rising =
                    isText ? TextOrder.compare(texts[one], texts[other]) : Long.compare(numbers[one], numbers[other]);
            return key.descending() ? -rising : rising;
        }

        private void makeRoom(int entries) {
            nulls = BooleanArrays.grow(nulls, entries);
            if (isText) {
                texts = ObjectArrays.grow(texts, entries);
            } else {
                numbers = LongArrays.grow(numbers, entries);
            }
        }

        private void setText(int entry, String text) {
            texts[entry] = text;
            chars += text.length();
        }
    }
}
