package dev.millrace.cluster.definitions;

import dev.millrace.records.Name;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.RowTraits;
import java.util.IdentityHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Works out the traits of rows through queries over queries. Layers may share their inputs many times over, so each is worked out once. */
final class Layers {
    /**
     * One query.
     *
     * @param derivation null unless it reads results
     */
    record Layer(QueryPlan plan, @Nullable Derivation derivation) {}

    private final Function<Name, @Nullable Layer> byName;

    /** Never iterated. */
    private final IdentityHashMap<Derivation, RowTraits> traits = new IdentityHashMap<>();

    Layers(Function<Name, @Nullable Layer> byName) {
        this.byName = byName;
    }

    RowTraits traitsOf(Layer layer) {
        return RowTraits.of(layer.plan, traitsReadBy(layer));
    }

    /** Null unless it reads results. */
    @Nullable
    RowTraits traitsReadBy(Layer layer) {
        Derivation derivation = layer.derivation;
        if (derivation != null && !traits.containsKey(derivation)) {
            // The first entry ends a recursion through names that have been given to other queries meanwhile.
            traits.put(derivation, RowTraits.plain(derivation.inputs().get(0).cadence()));
            traits.put(
                    derivation,
                    RowTraits.of(
                            derivation,
                            derivation.inputs().stream().map(this::traitsOf).toList()));
        }
        return traits.get(derivation);
    }

    private RowTraits traitsOf(Derivation.Input input) {
        Layer layer = byName.apply(input.query());
        return layer == null ? RowTraits.plain(input.cadence()) : traitsOf(layer);
    }
}
