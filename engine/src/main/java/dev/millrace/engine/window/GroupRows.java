package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.group.Groups;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A block of group rows: the window's start and end, the keys, then the aggregates. Like queries share one. */
final class GroupRows {
    static final int CAPACITY = 256;
    private static final int FIRST_KEY = 2;

    /** An aggregate, as computed from one state of a cell. */
    record Finisher(Aggregate.Kind kind, int state, ColumnType type) {}

    record Shape(List<ColumnType> keyTypes, List<StateKind> states, List<Finisher> finishers) {
        static Shape of(QueryPlan.Windowed plan, FoldShape fold) {
            List<ColumnType> keyTypes = new ArrayList<>();
            List<StateKind> states = new ArrayList<>();
            List<Finisher> finishers = new ArrayList<>();
            plan.keys().forEach(key -> keyTypes.add(key.type()));
            fold.states().forEach(state -> states.add(state.kind()));
            for (Aggregate aggregate : plan.aggregates()) {
                int state = fold.states().indexOf(FoldShape.State.of(aggregate));
                finishers.add(new Finisher(aggregate.kind(), state, aggregate.type()));
            }
            return new Shape(keyTypes, states, finishers);
        }
    }

    final ColumnBatch batch;
    final CellLayout layout;
    private final int keyCount;
    private final Finisher[] finishers;
    private final Cells total;
    private final byte[] keyScratch = new byte[Long.BYTES];

    GroupRows(Shape shape) {
        List<ColumnType> types = new ArrayList<>(Collections.nCopies(FIRST_KEY, ColumnType.TIMESTAMP));
        types.addAll(shape.keyTypes);
        shape.finishers.forEach(finisher -> types.add(finisher.type));
        batch = new ColumnBatch(types, CAPACITY);
        layout = new CellLayout(shape.states);
        keyCount = shape.keyTypes.size();
        finishers = shape.finishers.toArray(Finisher[]::new);
        total = new Cells(layout.wordCount());
    }

    /** Sets a row to the group in the query's oldest open window. Returns how many aggregates overflowed. */
    int set(int row, Groups groups, int group, StandingQuery query, IntArrayList scratch) {
        batch.column(0).longs[row] = query.nextEnd - query.sizeMs;
        batch.column(1).longs[row] = query.nextEnd;
        byte[] key = groups.key(group, keyScratch).array();
        int at = 0;
        for (int i = 0; i < keyCount; i++) {
            at = GroupKeys.read(key, at, batch.column(FIRST_KEY + i), row);
        }
        total.clear(0, layout.wordCount());
        groups.mergeSince(group, query.seesFrom(), total, scratch);
        int faults = 0;
        for (int i = 0; i < finishers.length; i++) {
            ColumnVector column = batch.column(FIRST_KEY + keyCount + i);
            faults += layout.finish(finishers[i].state, finishers[i].kind, total, 0, column, row) ? 0 : 1;
        }
        return faults;
    }
}
