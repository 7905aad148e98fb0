package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.match.Filters;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import org.jspecify.annotations.Nullable;

/** How one fold would be {@linkplain Sweep swept}: the addresses at which its rows can be found, and the {@link Steps} to take with them. */
final class SweepPlan {
    /**
     * Only rows whose keys are in these ranges can pass the filter. They need not take the steps from one place up to another.
     *
     * @param ranges the ends of closed ranges, rising and disjoint
     */
    record Address(Probe probe, long[] ranges, int settledFrom, int settledTo) {}

    final SharedFold fold;
    final Address[] addresses;

    /** Its tests, and from {@link #keysAt} its keys and states. */
    final long[] steps;

    final int keysAt;
    final Expr[] exprs;

    /** All that it reads. */
    final Expr.Input[] columns;

    final CellLayout layout;
    final boolean needsOrder;

    /** Null while the fold is left to the index. */
    @Nullable
    Lead lead;

    /** The one by which it is swept, while it has a lead. */
    @Nullable
    Address address;

    boolean isReviewed;

    /** Where its program starts in the lead's. */
    int at;

    /** It has cost so much for each row that it belongs in the index, where work is traced and blamed. */
    boolean isCostly;

    /** The filter is {@linkplain Filters normalised}. */
    SweepPlan(SharedFold fold, Expr filter, FoldShape shape, Expr.Input[] columns, StepWriter writer) {
        this.fold = fold;
        this.columns = columns;
        layout = fold.template.isMixed ? fold.template.layoutOfSlot[fold.slot] : fold.template.layout;
        writer.addTests(Filters.operandsOf(Operator.AND, filter));
        keysAt = writer.steps.size();
        writer.addKeys(shape.columns());
        for (int state = 0; state < shape.states().size(); state++) {
            writer.addState(shape.states().get(state), layout.offsetOf(state));
        }
        addresses = writer.addresses.toArray(Address[]::new);
        steps = writer.steps.toLongArray();
        exprs = writer.exprs.toArray(Expr[]::new);
        needsOrder = shape.states().stream().anyMatch(state -> state.kind().dependsOnOrder());
    }

    /** A ladder or a family does better, by sharing rows. */
    boolean maySweep() {
        return !isCostly
                && fold.isMatching
                && !fold.template.isOnLadder(fold.slot)
                && (fold.family == null || fold.family.size == 1);
    }
}
