package dev.millrace.engine.sharing;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What a fold makes of the rows that pass its filter.
 *
 * @param columns an alert's outputs, or a windowed query's keys and then the arguments whose values it must keep
 * @param states distinct, and none for an alert
 */
public record FoldShape(List<Expr> columns, List<State> states) {
    /** What a fold counts for each key of a group, beside its text. */
    public static final int KEY_BYTES = 24;

    public record State(StateKind kind, Expr argument) {
        public static final State RECORD_COUNT = new State(StateKind.COUNT, Literals.TRUE);

        public static State of(Aggregate aggregate) {
            return new State(StateKind.of(aggregate), aggregate.argument());
        }
    }

    public static FoldShape of(QueryPlan plan) {
        if (!(plan instanceof QueryPlan.Windowed windowed)) {
            return new FoldShape(plan.outputs(), List.of());
        }
        Set<State> states = new LinkedHashSet<>();
        for (Aggregate aggregate : windowed.aggregates()) {
            if (aggregate.kind().isPercentile()) {
                states.add(State.RECORD_COUNT);
            } else if (!aggregate.kind().keepsValues()) {
                states.add(State.of(aggregate));
            }
        }
        List<Expr> kept = windowed.keptValues();
        List<Expr> columns = kept.isEmpty()
                ? windowed.keys()
                : Stream.concat(windowed.keys().stream(), kept.stream()).toList();
        return new FoldShape(columns, List.copyOf(states));
    }

    /** With each of its {@link #expressions} replaced. */
    public FoldShape map(UnaryOperator<Expr> replace) {
        return new FoldShape(
                columns.stream().map(replace).toList(),
                states.stream()
                        .map(state -> new State(state.kind(), replace.apply(state.argument())))
                        .toList());
    }

    /** As the graph folds it. On measured time, the first key is the end of the row's pane. */
    public static FoldShape inGraph(QueryPlan plan) {
        FoldShape shape = of(plan);
        Watermark rule = Timing.of(plan).watermark();
        if (rule == null) {
            return shape;
        }
        Expr paneEnd = WindowGrid.of(plan).panes().endOf(new Expr.Input(rule.column(), ColumnType.TIMESTAMP));
        return new FoldShape(
                Stream.concat(Stream.of(paneEnd), shape.columns.stream()).toList(), shape.states);
    }

    /** Whether it is a pattern's, so that its columns make {@link PackedRows} and no groups. */
    public boolean packsRows() {
        return states.size() == 1 && states.get(0).kind() == StateKind.ROWS;
    }

    /** Whether a column is the record's offset. Only its block knows that, so such a fold can take no row later or among others. */
    public boolean hasOffsetColumn() {
        return columns.stream().anyMatch(FoldShape::isOffset);
    }

    public static boolean isOffset(Expr column) {
        return column instanceof Expr.Call call && call.operator() == Operator.OFFSET;
    }

    /** How many columns the key of its packed rows has. */
    public int packedKeyCount() {
        return Math.toIntExact(((Expr.LongLiteral) states.get(0).argument()).value());
    }

    public CellLayout newLayout() {
        return new CellLayout(states.stream().map(State::kind).toList());
    }

    /** What a fold counts for a group, beside its texts. */
    public long groupBytes() {
        return (long) newLayout().wordCount() * Long.BYTES + (long) columns.size() * KEY_BYTES;
    }

    /** Every expression that it evaluates over a record row. */
    public List<Expr> expressions() {
        List<Expr> all = new ArrayList<>(columns);
        states.forEach(state -> all.add(state.argument()));
        return all;
    }

    /** The same in every JVM, for this shape under this filter. */
    public long hashWith(Expr filter) {
        long hash = Exprs.mix(0, filter);
        for (Expr expr : expressions()) {
            hash = Exprs.mix(hash, expr);
        }
        return hash;
    }
}
