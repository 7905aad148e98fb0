package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.expression.Evaluator;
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
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups of one window that passed HAVING, with what ORDER BY sorts them by. */
final class Standings {
    private final long limit;
    private final List<SortColumn> columns;
    private final IntArrayList groups = new IntArrayList();
    private final LongHeapPriorityQueue bestScores = new LongHeapPriorityQueue();

    Standings(@Nullable Ranking ranking) {
        limit = ranking == null ? Long.MAX_VALUE : ranking.limit();
        columns = ranking == null
                ? List.of()
                : ranking.keys().stream().map(SortColumn::new).toList();
    }

    /** Takes in each {@code rows[i]} of a block of group rows, whose groups are given by row. */
    void add(ColumnBatch block, int[] rowGroups, int[] rows, int count, Evaluator evaluator) {
        IntArrayList kept = IntArrayList.wrap(rows, count);
        for (int at = 0; at < columns.size(); at++) {
            SortColumn column = columns.get(at);
            ColumnVector values = evaluator.evaluate(column.key.value(), block, rows, count);
            if (at == 0 && !column.isText && limit > 0 && limit < groups.size() + count) {
                kept = contenders(column.key, values, rows, count);
            }
            column.add(values, kept.elements(), kept.size());
            evaluator.release();
        }
        for (int i = 0; i < kept.size(); i++) {
            groups.add(rowGroups[kept.getInt(i)]);
        }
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

    /** The groups to give, in order. No two have the same keys, so the order does not depend on how they came. */
    IntArrayList best(IntComparator byKeys) {
        if (columns.isEmpty() && limit >= groups.size()) {
            if (groups.size() > 1) {
                groups.sort(byKeys);
            }
            return groups;
        }
        IntComparator order = (one, other) -> compare(one, other, byKeys);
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
            best[place] = groups.getInt(worstFirst.dequeueInt());
        }
        return IntArrayList.wrap(best);
    }

    private int compare(int one, int other, IntComparator byKeys) {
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

        SortColumn(Ranking.SortKey key) {
            this.key = key;
            isText = key.value().type() == ColumnType.VARCHAR;
        }

        void add(ColumnVector values, int[] rows, int count) {
            for (int i = 0; i < count; i++) {
                nulls.set(numbers.size() + texts.size(), values.isNull(rows[i]));
                if (isText) {
                    texts.add(values.texts[rows[i]]);
                } else {
                    numbers.add(OrderedLongs.of(values, rows[i]));
                }
            }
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
