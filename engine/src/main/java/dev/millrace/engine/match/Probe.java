package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;

/** What is looked up for a row: an expression's value, or so many chars of its text. */
record Probe(Expr value, Part part, int length) {
    enum Part {
        WHOLE,
        PREFIX,
        SUFFIX,

        /** Found by {@link Substrings}. It is the only probe of its route. */
        INSIDE
    }

    static Probe whole(Expr value) {
        return new Probe(value, Part.WHOLE, 0);
    }

    /** Text that is too short is returned as it is, and so equals no constant. */
    String partOf(String text) {
        if (part == Part.WHOLE || text.length() <= length) {
            return text;
        }
        return part == Part.PREFIX ? text.substring(0, length) : text.substring(text.length() - length);
    }
}
