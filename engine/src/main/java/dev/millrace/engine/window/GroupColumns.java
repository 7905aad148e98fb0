package dev.millrace.engine.window;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.List;

/**
 * The vectors in which a shard's windows become rows. There is one for each position and type, whatever the query, so they stay in the
 * cache however many shapes of query there are.
 */
final class GroupColumns {
    private static final List<ColumnType> TYPES = List.of(ColumnType.values());
    private static final ColumnVector UNUSED = new ColumnVector(ColumnType.BIGINT, 0);

    /** Its columns are at {@link #indexOf}. */
    final ColumnBatch batch = new ColumnBatch(List.of(), GroupRows.CAPACITY);

    private final Interner<Integer, ColumnVector> vectors = new Interner<>();

    static int positionOf(int index) {
        return index / TYPES.size();
    }

    static int indexOf(int position, ColumnType type) {
        return position * TYPES.size() + TYPES.indexOf(type);
    }

    /** Columns with these types, from this position on. Follow it with one {@link #release}. */
    ColumnVector[] share(int first, List<ColumnType> types) {
        ColumnVector[] columns = new ColumnVector[types.size()];
        for (int i = 0; i < types.size(); i++) {
            ColumnType type = types.get(i);
            int index = indexOf(first + i, type);
            columns[i] = vectors.share(index, absent -> new ColumnVector(type, GroupRows.CAPACITY));
            batch.attach(index, columns[i]);
        }
        return columns;
    }

    void release(int first, List<ColumnType> types) {
        for (int i = 0; i < types.size(); i++) {
            int index = indexOf(first + i, types.get(i));
            if (vectors.release(index)) {
                batch.attach(index, UNUSED);
            }
        }
    }
}
