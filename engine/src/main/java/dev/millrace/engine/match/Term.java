package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** A filter as it stands in a {@link PredicateIndex}: its terms in the tree, or else its place in a route. */
public final class Term {
    final int id;
    final int template;
    final int slot;

    /** See {@link Dimensions#takeHeld}. */
    int[] held = IntArrays.EMPTY_ARRAY;

    /** See {@link Leads.Choice#hashes}. */
    int[] conditions = IntArrays.EMPTY_ARRAY;

    /** The chains of residuals that its terms have. */
    long[] residuals = LongArrays.EMPTY_ARRAY;

    /** What all its plannings have taken of their {@link Budget}s. */
    long steps;

    int[] ids = IntArrays.EMPTY_ARRAY;
    KeyRoute.@Nullable Place place;

    Term(int id, int template, int slot) {
        this.id = id;
        this.template = template;
        this.slot = slot;
    }
}
