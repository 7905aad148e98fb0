package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
            Object2IntMap<FoldShape.State> places = new Object2IntOpenHashMap<>();
            fold.states().forEach(state -> places.put(state, places.size()));
            for (Aggregate aggregate : plan.aggregates()) {
                if (aggregate.kind().keepsValues()) {
                    // The Rollup leaves its value there.
                    finishers.add(new Finisher(Aggregate.Kind.MAX, states.size(), aggregate.type()));
                    states.add(StateKind.NUMBER_MAX);
                } else {
                    int state = places.getInt(FoldShape.State.of(aggregate));
                    finishers.add(new Finisher(aggregate.kind(), state, aggregate.type()));
                }
            }
            return new Shape(keyTypes, states, finishers);
        }
    }

    final Shape shape;

    final boolean hasText;
    final ColumnBatch batch;
    final CellLayout layout;
    private final ColumnVector[] keys;
    private final Finisher[] finishers;

    /** Where the states of each row lie. */
    private final int[] totals = new int[CAPACITY];

    private final byte[] keyScratch = new byte[Long.BYTES];

    GroupRows(Shape shape) {
        List<ColumnType> types = new ArrayList<>(Collections.nCopies(FIRST_KEY, ColumnType.TIMESTAMP));
        types.addAll(shape.keyTypes);
        shape.finishers.forEach(finisher -> types.add(finisher.type));
        this.shape = shape;
        hasText = types.contains(ColumnType.VARCHAR);
        batch = new ColumnBatch(types, CAPACITY);
        layout = new CellLayout(shape.states);
        keys = new ColumnVector[shape.keyTypes.size()];
        Arrays.setAll(keys, key -> batch.column(FIRST_KEY + key));
        finishers = shape.finishers.toArray(Finisher[]::new);
    }

    /** Follows a window of so many groups. */
    void release(int groups) {
        if (hasText) {
            batch.releaseTexts(groups);
        }
    }

    int keyCount() {
        return keys.length;
    }

    ColumnVector key(int index) {
        return keys[index];
    }

    ColumnVector aggregate(int index) {
        return batch.column(FIRST_KEY + keys.length + index);
    }

    /** Merges the states of each row {@code i} into {@code cells[i]}, whose layout begins as this one does. */
    void mergeInto(WindowGroups window, Cells into, int[] cells, int count) {
        layout.merge(window.totals(), totals, cells, count, into);
    }

    /** The key columns that these expressions read, with null for the others. It is empty if they read none. */
    @Nullable
    ColumnVector[] keysReadBy(List<Expr> exprs) {
        @Nullable ColumnVector[] read = new ColumnVector[keys.length];
        exprs.forEach(expr -> Exprs.forEachInput(expr, column -> {
            if (column >= FIRST_KEY && column < FIRST_KEY + keys.length) {
                read[column - FIRST_KEY] = keys[column - FIRST_KEY];
            }
        }));
        return Arrays.stream(read).allMatch(Objects::isNull) ? new ColumnVector[0] : read;
    }

    /** The position among the keys of an expression that is just a text key, or else -1. */
    int textKeyOf(Expr expr) {
        return expr instanceof Expr.Input input
                        && input.type() == ColumnType.VARCHAR
                        && input.index() < FIRST_KEY + keys.length
                ? input.index() - FIRST_KEY
                : -1;
    }

    /** Becomes these groups in the query's oldest open window, with only some keys. Returns how many aggregates overflowed. */
    int set(WindowGroups window, int[] chosen, int count, StandingQuery query, @Nullable ColumnVector[] wantedKeys) {
        batch.clear();
        long start = query.nextStart();
        long[] starts = batch.column(0).longs;
        long[] ends = batch.column(1).longs;
        for (int row = 0; row < count; row++) {
            starts[row] = start;
            ends[row] = query.nextEnd;
            totals[row] = window.cellOf(chosen[row]);
        }
        for (int row = 0; wantedKeys.length > 0 && row < count; row++) {
            window.keys().readKeys(chosen[row], wantedKeys, row, keyScratch);
        }
        int faults = 0;
        for (int i = 0; i < finishers.length; i++) {
            faults +=
                    layout.finish(finishers[i].state, finishers[i].kind, window.totals(), totals, count, aggregate(i));
        }
        return faults;
    }
}
