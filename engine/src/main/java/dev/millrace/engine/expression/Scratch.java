package dev.millrace.engine.expression;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Pooled vectors and selections, lent and taken back in stack order. The pool grows with depth, not with size. */
final class Scratch {
    private final Map<ColumnType, ArrayDeque<ColumnVector>> freeVectors = new EnumMap<>(ColumnType.class);
    private final ArrayDeque<int[]> freeSelections = new ArrayDeque<>();
    private final List<Object> lent = new ArrayList<>();

    /** For each vector of texts that is lent, its first row and the one after its last. To clear them all would cost more than a few rows do. */
    private final IntArrayList textSpans = new IntArrayList();

    /** A vector with no NULLs and unspecified values, to be written at these rows. */
    ColumnVector vector(ColumnType type, int[] rows, int count) {
        ColumnVector free = freeVectors(type).poll();
        ColumnVector vector = free != null ? free : new ColumnVector(type, ColumnBatch.MAX_ROWS);
        vector.mayHaveNulls = false;
        lent.add(vector);
        if (type == ColumnType.VARCHAR) {
            int first = count == 0 ? 0 : rows[0];
            int last = first;
            for (int i = 1; i < count; i++) {
                first = Math.min(first, rows[i]);
                last = Math.max(last, rows[i]);
            }
            textSpans.add(first);
            textSpans.add(last + 1);
        }
        return vector;
    }

    int[] rows() {
        int[] free = freeSelections.poll();
        int[] rows = free != null ? free : new int[ColumnBatch.MAX_ROWS];
        lent.add(rows);
        return rows;
    }

    int[] copyOf(int[] rows, int count) {
        int[] copy = rows();
        System.arraycopy(rows, 0, copy, 0, count);
        return copy;
    }

    int mark() {
        return lent.size();
    }

    /** Takes back everything that was lent since the mark. */
    void releaseTo(int mark) {
        for (int i = lent.size() - 1; i >= mark; i--) {
            Object item = lent.remove(i);
            if (item instanceof ColumnVector vector) {
                // Long texts must not outlive their use.
                if (vector.type == ColumnType.VARCHAR) {
                    int end = textSpans.popInt();
                    Arrays.fill(vector.texts, textSpans.popInt(), end, null);
                }
                freeVectors(vector.type).push(vector);
            } else {
                freeSelections.push((int[]) item);
            }
        }
    }

    private ArrayDeque<ColumnVector> freeVectors(ColumnType type) {
        return freeVectors.computeIfAbsent(type, unused -> new ArrayDeque<>());
    }
}
