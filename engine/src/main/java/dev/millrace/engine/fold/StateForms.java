package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.match.Residual;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A template's states, and the constants that each of its folds has in them. A state is either a {@link Band}, or is evaluated for each
 * match. Where the folds' constants differ, those become columns, so that all the matches still go through one vector pass.
 */
final class StateForms {
    /** The states that have one gauge. */
    record Gauged(Band.Gauge gauge, CellLayout layout, int[] states) {}

    /** A state that is evaluated for each match. */
    static final class Evaluated {
        final int state;

        /** What every fold evaluates, unless some {@link #differ}. */
        final Expr example;

        final @Nullable Residual lifted;
        final Aggregate.@Nullable Ordered ordered;
        int[] useOfSlot = IntArrays.EMPTY_ARRAY;
        private final BitSet differing = new BitSet();

        Evaluated(int state, Expr example) {
            this.state = state;
            this.example = example;
            ordered = Aggregate.Ordered.of(example);
            List<Expr> constants = new ArrayList<>();
            Residual.Shape shape = lift(example, constants);
            lifted = shape == null ? null : new Residual(0, shape, constants.size());
        }

        boolean differ() {
            return !differing.isEmpty();
        }
    }

    final List<Gauged> gauges = new ArrayList<>();
    final List<Evaluated> evaluated = new ArrayList<>();

    /** By slot: for each state in turn, the least and the greatest value of its band. */
    private long[][] boundsOfSlot = {};

    StateForms(FoldShape example) {
        Map<Band.Gauge, IntArrayList> statesByGauge = new LinkedHashMap<>();
        for (int state = 0; state < example.states().size(); state++) {
            Band band = Band.of(example.states().get(state));
            if (band == null) {
                evaluated.add(new Evaluated(state, example.states().get(state).argument()));
            } else {
                statesByGauge
                        .computeIfAbsent(band.gauge(), absent -> new IntArrayList())
                        .add(state);
            }
        }
        statesByGauge.forEach((gauge, states) ->
                gauges.add(new Gauged(gauge, new CellLayout(List.of(gauge.kind())), states.toIntArray())));
    }

    /** Equal for shapes that differ at most in their states' constants. It is the shape itself if there are none. */
    static Object skeletonOf(FoldShape shape) {
        List<Object> parts = new ArrayList<>(List.of(shape.columns()));
        boolean hasConstants = false;
        for (FoldShape.State state : shape.states()) {
            Band band = Band.of(state);
            Object form = band != null ? band.gauge() : lift(state.argument(), new ArrayList<>());
            parts.add(form == null ? state : List.of(state.kind(), form));
            hasConstants |= form != null;
        }
        return hasConstants ? parts : shape;
    }

    void add(int slot, FoldShape shape) {
        for (Evaluated form : evaluated) {
            if (form.lifted != null) {
                Expr argument = shape.states().get(form.state).argument();
                List<Expr> constants = new ArrayList<>();
                lift(argument, constants);
                form.useOfSlot = IntArrays.grow(form.useOfSlot, slot + 1);
                form.useOfSlot[slot] = form.lifted.addUse(constants);
                form.differing.set(slot, !argument.equals(form.example));
            }
        }
        if (!gauges.isEmpty()) {
            long[] bounds = new long[2 * shape.states().size()];
            for (int state = 0; state < shape.states().size(); state++) {
                Band band = Band.of(shape.states().get(state));
                bounds[2 * state] = band == null ? 0 : band.low();
                bounds[2 * state + 1] = band == null ? 0 : band.high();
            }
            boundsOfSlot = ObjectArrays.grow(boundsOfSlot, slot + 1);
            boundsOfSlot[slot] = bounds;
        }
    }

    void remove(int slot) {
        for (Evaluated form : evaluated) {
            if (form.lifted != null) {
                form.lifted.removeUse(form.useOfSlot[slot]);
                form.differing.clear(slot);
            }
        }
    }

    long lowOf(int slot, int state) {
        return boundsOfSlot[slot][2 * state];
    }

    long highOf(int slot, int state) {
        return boundsOfSlot[slot][2 * state + 1];
    }

    /** Equal for folds whose evaluated states are the same. */
    List<Expr> evaluatedIn(FoldShape shape) {
        return evaluated.stream()
                .map(form -> shape.states().get(form.state).argument())
                .toList();
    }

    /** Null if it has no constant that may become a column. A pattern may not, since it is compiled. */
    private static Residual.@Nullable Shape lift(Expr argument, List<Expr> constants) {
        Residual.Shape shape =
                argument instanceof Expr.Call && Aggregate.Ordered.of(argument) == null && !hasPattern(argument)
                        ? Residual.shapeOf(argument, constants)
                        : null;
        return constants.isEmpty() ? null : shape;
    }

    private static boolean hasPattern(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return false;
        }
        for (Expr operand : call.operands()) {
            if (hasPattern(operand)) {
                return true;
            }
        }
        return call.operator() == Operator.LIKE;
    }
}
