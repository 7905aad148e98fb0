package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A template's states, and the constants that each of its folds has in them. A state is either a {@link Band}, or is evaluated for each
 * match, as a {@link StateForm}.
 */
final class StateForms {
    /** The states that have one gauge. */
    record Gauged(Band.Gauge gauge, CellLayout layout, int[] states) {}

    /** A state that is evaluated for each match. */
    static final class Evaluated {
        final int state;

        /** Every fold evaluates its example, unless some {@link #differ}. */
        final StateForm form;

        int[] useOfSlot = IntArrays.EMPTY_ARRAY;
        private final BitSet differing = new BitSet();

        Evaluated(int state, FoldShape.State example) {
            this.state = state;
            form = new StateForm(example);
        }

        boolean differ() {
            return !differing.isEmpty();
        }
    }

    final List<Gauged> gauges = new ArrayList<>();
    final List<Evaluated> evaluated = new ArrayList<>();

    final BandTexts texts = new BandTexts();

    /** By slot, those of the texts that it has acquired. */
    private final Int2ObjectOpenHashMap<List<String>> textsOfSlot = new Int2ObjectOpenHashMap<>(0);

    /** By slot: for each state in turn, the least and the greatest value of its band. */
    private long[][] boundsOfSlot = {};

    StateForms(FoldShape example) {
        Map<Band.Gauge, IntArrayList> statesByGauge = new LinkedHashMap<>();
        for (int state = 0; state < example.states().size(); state++) {
            Band band = Band.of(example.states().get(state));
            if (band == null) {
                evaluated.add(new Evaluated(state, example.states().get(state)));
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
            Object form = band != null ? band.gauge() : StateForm.keyOf(state);
            parts.add(form);
            hasConstants |= !(form instanceof FoldShape.State);
        }
        return hasConstants ? parts : shape;
    }

    void add(int slot, FoldShape shape) {
        for (Evaluated each : evaluated) {
            if (each.form.lifted != null) {
                FoldShape.State state = shape.states().get(each.state);
                each.useOfSlot = IntArrays.grow(each.useOfSlot, slot + 1);
                each.useOfSlot[slot] = each.form.addUse(state);
                each.differing.set(slot, !state.equals(each.form.example));
            }
        }
        if (!gauges.isEmpty()) {
            long[] bounds = new long[2 * shape.states().size()];
            for (int state = 0; state < shape.states().size(); state++) {
                Band band = Band.of(shape.states().get(state));
                String text = band == null ? null : band.text();
                if (text != null) {
                    bounds[2 * state] = bounds[2 * state + 1] = texts.acquire(text);
                    textsOfSlot
                            .computeIfAbsent(slot, absent -> new ArrayList<>(1))
                            .add(text);
                } else if (band != null) {
                    bounds[2 * state] = band.low();
                    bounds[2 * state + 1] = band.high();
                }
            }
            boundsOfSlot = ObjectArrays.grow(boundsOfSlot, slot + 1);
            boundsOfSlot[slot] = bounds;
        }
    }

    void remove(int slot) {
        textsOfSlot.getOrDefault(slot, List.of()).forEach(texts::release);
        textsOfSlot.remove(slot);
        for (Evaluated each : evaluated) {
            if (each.form.lifted != null) {
                each.form.removeUse(each.useOfSlot[slot]);
                each.differing.clear(slot);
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
}
