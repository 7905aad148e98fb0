package dev.millrace.engine.window;

import dev.millrace.engine.expression.TextBlocks;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a windowed query makes result rows of its groups. Only the keys that an expression needs are decoded. */
final class Projection {
    private static final int LARGE_NODES = 64;

    final @Nullable Rollup rollup;
    final GroupRows groupRows;
    final @Nullable Expr having;
    final @Nullable Ranking ranking;
    final List<Expr> outputs;
    final @Nullable ColumnVector[] keysToSelect;
    final @Nullable ColumnVector[] keysToWrite;

    /** For each output, the key that it is if that is text, or else -1. Such text goes from the key to the result as bytes. */
    final int[] textKeys;

    /** How many texts it makes for a row. */
    private final int textCount;

    /** It leaves an evaluator with much scratch space. */
    final boolean isLarge;

    Projection(@Nullable Rollup rollup, GroupRows groupRows, QueryPlan.Windowed plan) {
        this.rollup = rollup;
        this.groupRows = groupRows;
        having = plan.having().equals(Literals.TRUE) ? null : plan.having();
        ranking = plan.ranking();
        outputs = plan.outputs();
        List<Expr> selecting = new ArrayList<>(List.of(plan.having()));
        if (ranking != null) {
            ranking.keys().forEach(key -> selecting.add(key.value()));
        }
        keysToSelect = groupRows.keysReadBy(selecting);
        textKeys = outputs.stream().mapToInt(groupRows::textKeyOf).toArray();
        keysToWrite = groupRows.keysReadBy(outputs.stream()
                .filter(output -> groupRows.textKeyOf(output) < 0)
                .toList());
        textCount = Stream.concat(selecting.stream(), outputs.stream())
                .mapToInt(TextBlocks::textsMadeBy)
                .sum();
        isLarge = Stream.concat(selecting.stream(), outputs.stream())
                        .mapToInt(Projection::countNodes)
                        .sum()
                > LARGE_NODES;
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

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Projection that && parts().equals(that.parts());
    }

    @Override
    public int hashCode() {
        return Objects.hash(having, ranking, outputs);
    }

    private List<@Nullable Object> parts() {
        return Arrays.asList(rollup, groupRows, having, ranking, outputs);
    }
}
