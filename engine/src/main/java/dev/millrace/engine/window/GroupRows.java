package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.CellLayout;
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
    private static final ColumnVector[] NO_KEYS = {};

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

        List<ColumnType> types() {
            List<ColumnType> types = new ArrayList<>(Collections.nCopies(FIRST_KEY, ColumnType.TIMESTAMP));
            types.addAll(keyTypes);
            finishers.forEach(finisher -> types.add(finisher.type));
            return types;
        }
    }

    final Shape shape;
    final boolean hasText;
    final ColumnBatch batch;
    final CellLayout layout;
    private final ColumnVector[] columns;
    private final int keyCount;
    private final Finisher[] finishers;

    /** The columns are among the {@link GroupColumns} that have this batch. */
    GroupRows(Shape shape, ColumnBatch batch, ColumnVector[] columns) {
        this.shape = shape;
        this.batch = batch;
        this.columns = columns;
        hasText = shape.types().contains(ColumnType.VARCHAR);
        layout = new CellLayout(shape.states);
        keyCount = shape.keyTypes.size();
        finishers = shape.finishers.toArray(Finisher[]::new);
    }

    /** Follows a window of so many groups. */
    void release(int groups) {
        for (int i = FIRST_KEY; hasText && i < columns.length; i++) {
            Arrays.fill(columns[i].texts, 0, Math.min(groups, columns[i].texts.length), null);
        }
    }

    /** Reads what {@link #set} will need, this many references away, and returns something of it. */
    long warm(int step) {
        if (step < 2) {
            return step == 0 ? keyCount : (long) columns.length + finishers.length + layout.wordCount();
        }
        return finishers.length == 0
                ? 0
                : (long) finishers[0].state + finishers[finishers.length - 1].state + layout.offsetOf(0);
    }

    int keyCount() {
        return keyCount;
    }

    ColumnVector key(int index) {
        return columns[FIRST_KEY + index];
    }

    ColumnVector aggregate(int index) {
        return columns[FIRST_KEY + keyCount + index];
    }

    /** The key columns that these expressions read, with null for the others. It is empty if they read none. */
    @Nullable
    ColumnVector[] keysReadBy(List<Expr> exprs) {
        @Nullable ColumnVector[] read = new ColumnVector[keyCount];
        exprs.forEach(expr -> Exprs.forEachInput(expr, index -> {
            int key = GroupColumns.positionOf(index) - FIRST_KEY;
            if (key >= 0 && key < keyCount) {
                read[key] = key(key);
            }
        }));
        return Arrays.stream(read).allMatch(Objects::isNull) ? NO_KEYS : read;
    }

    /** The position among the keys of an expression that is just a text key, or else -1. */
    int textKeyOf(Expr expr) {
        return expr instanceof Expr.Input input
                        && input.type() == ColumnType.VARCHAR
                        && GroupColumns.positionOf(input.index()) < FIRST_KEY + keyCount
                ? GroupColumns.positionOf(input.index()) - FIRST_KEY
                : -1;
    }

    /** Becomes the block's groups in the query's oldest open window, with only some keys. Returns how many aggregates overflowed. */
    int set(WindowGroups window, GroupBlock block, StandingQuery query, @Nullable ColumnVector[] wantedKeys) {
        int count = block.count;
        long[] starts = columns[0].longs;
        long[] ends = columns[1].longs;
        for (int row = 0; row < count; row++) {
            starts[row] = query.nextStart();
            ends[row] = query.nextEnd;
            block.cells[row] = window.cellOf(block.groups[row]);
        }
        if (wantedKeys.length > 0) {
            for (int key = 0; key < keyCount; key++) {
                key(key).mayHaveNulls = false;
            }
            for (int row = 0; row < count; row++) {
                window.keys().readKeys(block.groups[row], wantedKeys, row, block.keyScratch);
            }
        }
        int faults = 0;
        for (int i = 0; i < finishers.length; i++) {
            ColumnVector result = aggregate(i);
            result.mayHaveNulls = false;
            faults += layout.finish(finishers[i].state, finishers[i].kind, window.totals(), block.cells, count, result);
        }
        return faults;
    }
}
