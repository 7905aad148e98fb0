package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;

/** What is looked up for a row: an expression's value, or a part of it, such as so many chars of its text. */
record Probe(Expr value, Part part, int length) {
    enum Part {
        WHOLE,
        PREFIX,
        SUFFIX,

        /** Found by {@link Substrings}. It is the only probe of its route. */
        INSIDE,
        /** The ordered long without its last {@code length} bits. */
        CELL,
        /** A condition that clauses with nothing to look up have in common. It is the only probe of its route. */
        GATE
    }

    static Probe whole(Expr value) {
        return new Probe(value, Part.WHOLE, 0);
    }

    /** As {@link OrderedLongs#of(ColumnVector, int[], int, long[])}, for distinct rows. */
    long[] partOf(ColumnVector numbers, int[] rows, int count, long[] scratch) {
        long[] ordered = OrderedLongs.of(numbers, rows, count, scratch);
        if (part != Part.CELL) {
            return ordered;
        }
        for (int i = 0; i < count; i++) {
            scratch[rows[i]] = ordered[rows[i]] >> length;
        }
        return scratch;
    }

    /** Text that is too short is returned as it is, and so equals no constant. */
    String partOf(String text) {
        if (part == Part.WHOLE || text.length() <= length) {
            return text;
        }
        return part == Part.PREFIX ? text.substring(0, length) : text.substring(text.length() - length);
    }
}
