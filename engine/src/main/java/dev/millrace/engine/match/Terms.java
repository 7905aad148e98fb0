package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;

/** An index's terms by id, with what inner loops need of them in arrays. */
final class Terms {
    final Slots<Term> all = new Slots<>();
    int[] templates = IntArrays.EMPTY_ARRAY;
    int[] slots = IntArrays.EMPTY_ARRAY;

    /** One more than the residual's id, or 0 for none. */
    int[] residuals = IntArrays.EMPTY_ARRAY;

    /** The terms that are their fold's whole filter, in one bucket. */
    final BitSet possibleRungs = new BitSet();

    void add(Term term, int template, int slot, boolean possibleRung) {
        int id = all.add(term);
        possibleRungs.set(id, possibleRung);
        templates = IntArrays.grow(templates, id + 1);
        slots = IntArrays.grow(slots, id + 1);
        residuals = IntArrays.grow(residuals, id + 1);
        templates[id] = template;
        slots[id] = slot;
        residuals[id] = term.residual == null ? 0 : term.residual.residual().id + 1;
    }
}
