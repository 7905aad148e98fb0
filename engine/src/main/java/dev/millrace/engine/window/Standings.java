package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.StrictEvaluator;
import dev.millrace.engine.expression.TextBlocks;
import dev.millrace.engine.expression.TextOrder;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Ranking;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups of one window that passed HAVING, with what ORDER BY sorts them by. */
final class Standings {
    private final long limit;
    private final IntComparator byKeys;
    private final Effort effort;
    private List<SortColumn> columns;
    private IntArrayList groups = new IntArrayList();
    private final LongHeapPriorityQueue bestScores = new LongHeapPriorityQueue();

    /** The characters of the texts that it holds, and how many it may before the beaten entries are let go. */
    private long heldChars;

    private long weedAtChars = TextBlocks.BYTES / 2;

    /** No two groups are equal {@code byKeys}, so the order does not depend on how they came. */
    Standings(@Nullable Ranking ranking, IntComparator byKeys, Effort effort) {
        this.byKeys = byKeys;
        this.effort = effort;
        limit = ranking == null ? Long.MAX_VALUE : ranking.limit();
        columns = ranking == null
                ? List.of()
                : ranking.keys().stream().map(SortColumn::new).toList();
    }

    /** Takes in each {@code rows[i]} of a block of group rows, whose groups are given by row. */
    void add(ColumnBatch block, int[] rowGroups, int[] rows, int count, StrictEvaluator evaluator) {
        IntArrayList kept = IntArrayList.wrap(rows, count);
        for (int at = 0; at < columns.size(); at++) {
            SortColumn column = columns.get(at);
            ColumnVector values = evaluator.evaluate(column.key.value(), block, rows, count);
            if (at == 0 && !column.isText && limit > 0 && limit < groups.size() + count) {
                kept = contenders(column.key, values, rows, count);
            }
            column.add(values, kept.elements(), kept.size());
            evaluator.release();
            recount();
        }
        for (int i = 0; i < kept.size(); i++) {
            groups.add(rowGroups[kept.getInt(i)]);
        }
        if (heldChars > weedAtChars && limit < groups.size()) {
            weed();
        }
    }

    private void weed() {
        int[] best = bestEntries();
        columns = columns.stream().map(column -> column.only(best)).toList();
        groups = groupsOf(best);
        recount();
        weedAtChars = Math.max(weedAtChars, heldChars + heldChars / 2);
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

    /** Leaves out the rows that enough others have beaten on the first key alone. */
    private IntArrayList contenders(Ranking.SortKey key, ColumnVector values, int[] rows, int count) {
        IntArrayList contenders = new IntArrayList();
        long flip = key.descending() ? 0 : -1;
        long scoreOfNull = key.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            long score = values.isNull(rows[i]) ? scoreOfNull : OrderedLongs.of(values, rows[i]) ^ flip;
            if (bestScores.size() < limit || score >= bestScores.firstLong()) {
                contenders.add(rows[i]);
                bestScores.enqueue(score);
                if (bestScores.size() > limit) {
                    bestScores.dequeueLong();
                }
            }
        }
        return contenders;
    }

    /** The groups to give, in order. Nothing is added afterwards. */
    IntArrayList best() {
        effort.hold(-heldChars);
        if (columns.isEmpty() && limit >= groups.size()) {
            if (groups.size() > 1) {
                groups.sort(byKeys);
            }
            return groups;
        }
        return groupsOf(bestEntries());
    }

    private IntArrayList groupsOf(int[] entries) {
        return IntArrayList.wrap(Arrays.stream(entries).map(groups::getInt).toArray());
    }

    private int[] bestEntries() {
        IntComparator order = this::compare;
        IntHeapPriorityQueue worstFirst = new IntHeapPriorityQueue(order.reversed());
        for (int entry = 0; limit > 0 && entry < groups.size(); entry++) {
            if (worstFirst.size() < limit) {
                worstFirst.enqueue(entry);
            } else if (order.compare(entry, worstFirst.firstInt()) < 0) {
                worstFirst.dequeueInt();
                worstFirst.enqueue(entry);
            }
        }
        int[] best = new int[worstFirst.size()];
        for (int place = best.length - 1; place >= 0; place--) {
            best[place] = worstFirst.dequeueInt();
        }
        return best;
    }

    private int compare(int one, int other) {
        for (SortColumn column : columns) {
            int order = column.compare(one, other);
            if (order != 0) {
                return order;
            }
        }
        return byKeys.compare(groups.getInt(one), groups.getInt(other));
    }

    /** One sort key's value for each entry. */
    private static final class SortColumn {
        final Ranking.SortKey key;
        private final boolean isText;
        private final BitSet nulls = new BitSet();
        private final LongArrayList numbers = new LongArrayList();
        private final List<String> texts = new ArrayList<>();
        long chars;

        SortColumn(Ranking.SortKey key) {
            this.key = key;
            isText = key.value().type() == ColumnType.VARCHAR;
        }

        void add(ColumnVector values, int[] rows, int count) {
            for (int i = 0; i < count; i++) {
                nulls.set(numbers.size() + texts.size(), values.isNull(rows[i]));
                if (isText) {
                    addText(values.isNull(rows[i]) ? "" : values.texts[rows[i]]);
                } else {
                    numbers.add(OrderedLongs.of(values, rows[i]));
                }
            }
        }

        SortColumn only(int[] entries) {
            SortColumn kept = new SortColumn(key);
            for (int at = 0; at < entries.length; at++) {
                kept.nulls.set(at, nulls.get(entries[at]));
                if (isText) {
                    kept.addText(texts.get(entries[at]));
                } else {
                    kept.numbers.add(numbers.getLong(entries[at]));
                }
            }
            return kept;
        }

        private void addText(String text) {
            texts.add(text);
            chars += text.length();
        }

        int compare(int one, int other) {
            if (nulls.get(one) || nulls.get(other)) {
                int nullsLast = Boolean.compare(nulls.get(one), nulls.get(other));
                return key.nullsFirst() ? -nullsLast : nullsLast;
            }
            int rising = isText
                    ? TextOrder.compare(texts.get(one), texts.get(other))
                    : Long.compare(numbers.getLong(one), numbers.getLong(other));
            return key.descending() ? -rising : rising;
        }
    }
}
