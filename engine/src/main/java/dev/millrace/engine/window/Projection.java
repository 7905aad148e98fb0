package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.expression.TextBlocks;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a windowed query makes result rows of its groups. Only the keys that an expression needs are decoded. */
final class Projection {
    private static final int LARGE_NODES = 64;

    /** Further ones stay in the expression. */
    private static final int MOST_BOUNDS = 8;

    /**
     * All that it depends on. The expressions read {@link GroupColumns}. The numbers that HAVING compares with, its <em>bounds</em>, are
     * columns after the aggregates, so that queries which differ only in those have one shape.
     */
    record Shape(
            Rollup.@Nullable Shape rollup,
            GroupRows.Shape rows,
            List<ColumnType> boundTypes,
            Expr having,
            @Nullable Ranking ranking,
            List<Expr> outputs) {
        /** Adds the bounds to the list, as {@link OrderedLongs}. */
        static Shape of(QueryPlan.Windowed plan, FoldShape fold, LongList bounds) {
            GroupRows.Shape rows = GroupRows.Shape.of(plan, fold);
            int firstBound = rows.types().size();
            List<ColumnType> types = new ArrayList<>();
            Expr having = rewrite(plan.having(), literal -> {
                if (types.size() == MOST_BOUNDS) {
                    return literal;
                }
                bounds.add(
                        literal instanceof Expr.DoubleLiteral real
                                ? OrderedLongs.of(real.value() + 0.0)
                                : ((Expr.LongLiteral) literal).value());
                types.add(literal.type());
                return column(firstBound + types.size() - 1, literal.type());
            });
            Ranking ranking = plan.ranking();
            return new Shape(
                    plan.keptValues().isEmpty() ? null : Rollup.Shape.of(plan, fold),
                    rows,
                    types,
                    having,
                    ranking == null
                            ? null
                            : new Ranking(
                                    ranking.keys().stream().map(Shape::rewrite).toList(), ranking.limit()),
                    plan.outputs().stream()
                            .map(output -> rewrite(output, UnaryOperator.identity()))
                            .toList());
        }

        private static Ranking.SortKey rewrite(Ranking.SortKey key) {
            return new Ranking.SortKey(
                    rewrite(key.value(), UnaryOperator.identity()), key.descending(), key.nullsFirst());
        }

        private static Expr rewrite(Expr expr, UnaryOperator<Expr> forBound) {
            if (expr instanceof Expr.Input input) {
                return column(input.index(), input.type());
            }
            if (!(expr instanceof Expr.Call call)) {
                return expr;
            }
            List<Expr> operands = new ArrayList<>();
            for (Expr operand : call.operands()) {
                boolean isNumber = operand instanceof Expr.DoubleLiteral || operand instanceof Expr.LongLiteral;
                operands.add(
                        isNumber && call.operator().isComparison()
                                ? forBound.apply(operand)
                                : rewrite(operand, forBound));
            }
            return new Expr.Call(call.operator(), List.copyOf(operands), call.type());
        }

        private static Expr column(int position, ColumnType type) {
            return new Expr.Input(GroupColumns.indexOf(position, type), type);
        }
    }

    final Shape shape;
    final @Nullable Rollup rollup;
    final GroupRows groupRows;
    final @Nullable Expr having;
    final Shortlists.@Nullable Lead lead;
    final @Nullable Ranking ranking;
    final Expr[] outputs;
    private final ColumnVector[] bounds;

    /** The outputs, if each is just a column. */
    final ColumnVector @Nullable [] plainColumns;

    final @Nullable ColumnVector[] keysToSelect;
    final @Nullable ColumnVector[] keysToWrite;

    /** For each output, the key that it is if that is text, or else -1. Such text goes from the key to the result as bytes. */
    final int[] textKeys;

    /** How many texts it makes for a row. */
    private final int textCount;

    /** It leaves an evaluator with much scratch space. */
    final boolean isLarge;

    Projection(Shape shape, @Nullable Rollup rollup, GroupRows groupRows, ColumnVector[] bounds) {
        this.shape = shape;
        this.rollup = rollup;
        this.groupRows = groupRows;
        this.bounds = bounds;
        having = shape.having.equals(Literals.TRUE) ? null : shape.having;
        lead = rollup == null
                ? Shortlists.Lead.of(shape.having, shape.rows.types().size())
                : null;
        ranking = shape.ranking;
        outputs = shape.outputs.toArray(Expr[]::new);
        List<Expr> selecting = new ArrayList<>(List.of(shape.having));
        if (ranking != null) {
            ranking.keys().forEach(key -> selecting.add(key.value()));
        }
        keysToSelect = groupRows.keysReadBy(selecting);
        textKeys = shape.outputs.stream().mapToInt(groupRows::textKeyOf).toArray();
        keysToWrite = groupRows.keysReadBy(shape.outputs.stream()
                .filter(output -> groupRows.textKeyOf(output) < 0)
                .toList());
        plainColumns = shape.outputs.stream().allMatch(Expr.Input.class::isInstance)
                ? shape.outputs.stream()
                        .map(output -> groupRows.batch.column(((Expr.Input) output).index()))
                        .toArray(ColumnVector[]::new)
                : null;
        textCount = Stream.concat(selecting.stream(), shape.outputs.stream())
                .mapToInt(TextBlocks::textsMadeBy)
                .sum();
        isLarge = Stream.concat(selecting.stream(), shape.outputs.stream())
                        .mapToInt(Projection::countNodes)
                        .sum()
                > LARGE_NODES;
    }

    /** Reads what a window will need, this many references away, and returns something of it. */
    long warm(int step) {
        return step == 0
                ? textCount
                : groupRows.warm(step - 1)
                        + textKeys.length
                        + bounds.length
                        + (plainColumns == null ? 0 : plainColumns.length);
    }

    /** Gives so many rows one query's bounds. */
    void setBounds(long[] values, int count) {
        for (int i = 0; i < bounds.length; i++) {
            bounds[i].mayHaveNulls = false;
            for (int row = 0; row < count; row++) {
                OrderedLongs.set(bounds[i], row, values[i]);
            }
        }
    }

    /** Fewer than usual, where texts could be long. */
    int rowsInBlock(WindowGroups window) {
        if (textCount == 0 && !foldRows().hasText) {
            return GroupRows.CAPACITY;
        }
        long groupBytes =
                (window.keys().retainedBytes() + window.totals().retainedBytes()) / Math.max(1, window.size());
        return Math.min(GroupRows.CAPACITY, TextBlocks.rowsAtOnce(textCount, groupBytes));
    }

    private static int countNodes(Expr expr) {
        int count = 1;
        if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                count += countNodes(operand);
            }
        }
        return count;
    }

    /** The groups as its fold keeps them. */
    GroupRows foldRows() {
        return rollup == null ? groupRows : rollup.fine;
    }

    boolean selects() {
        return having != null || ranking != null;
    }

    /** Otherwise it sorts only the groups that it has selected. */
    boolean readsInOrder() {
        return rollup != null || !selects();
    }
}
