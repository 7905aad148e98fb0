package dev.millrace.engine.match;

/** An entry is a term's id in a leaf, above flags that say what is left to do for a row there. With none, the row matches. */
final class Entries {
    /** For a term that no row in the cell passes or meets a fault in. */
    static final int NONE = -1;

    /** Test the keys in the term's box, by the leaf's {@link Checklist}. */
    static final int BOUNDS = 1;

    /** Test its whole box, which has parts or a long list. */
    static final int LISTS = 2;

    static final int RESIDUAL = 4;

    /** Count one fault. It has no other flag. */
    static final int FAULT = 8;

    private static final int FLAG_BITS = 4;

    private Entries() {}

    static int of(int term, int flags) {
        return term << FLAG_BITS | flags;
    }

    static int term(int entry) {
        return entry >>> FLAG_BITS;
    }

    /** Whether a row must be tested. */
    static boolean isOpen(int entry) {
        return entry != NONE && (entry & (BOUNDS | LISTS | RESIDUAL)) != 0;
    }

    /** What that costs, in about nanoseconds. */
    static int cost(int entry) {
        return 16 * (entry & BOUNDS) + 10 * (entry & (LISTS | RESIDUAL));
    }
}
