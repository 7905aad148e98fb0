package dev.millrace.bench.mix;

import java.util.function.Function;

/** A condition. */
record Cond(String sql, Function<Row, Truth> truth) {
    boolean holds(Row row) {
        return truth.apply(row) == Truth.TRUE;
    }

    Cond and(Cond other) {
        return new Cond(sql + " AND " + other.sql, row -> combine(row, other, Truth.FALSE));
    }

    Cond or(Cond other) {
        return new Cond("(" + sql + " OR " + other.sql + ")", row -> combine(row, other, Truth.TRUE));
    }

    Cond not() {
        return new Cond("NOT (" + sql + ")", row -> truth.apply(row).not());
    }

    /** Another spelling that is TRUE where this is, and otherwise FALSE. This stands for its {@code %s}. */
    Cond asTwoValued(String form) {
        return new Cond(form.replace("%s", sql), row -> Truth.of(holds(row)));
    }

    /** Another spelling that means the same. */
    Cond spelt(String other) {
        return new Cond(other, truth);
    }

    Num choose(Num ifTrue, Num otherwise) {
        return new Num(choice(ifTrue.sql(), otherwise.sql()), row -> (holds(row) ? ifTrue : otherwise).in(row));
    }

    Text choose(String ifTrue, String otherwise) {
        return new Text(choice("'" + ifTrue + "'", "'" + otherwise + "'"), row -> holds(row) ? ifTrue : otherwise);
    }

    private String choice(String ifTrue, String otherwise) {
        return "CASE WHEN " + sql + " THEN " + ifTrue + " ELSE " + otherwise + " END";
    }

    private Truth combine(Row row, Cond other, Truth deciding) {
        Truth left = truth.apply(row);
        if (left == deciding) {
            return left;
        }
        Truth right = other.truth.apply(row);
        return right == deciding || left != Truth.UNKNOWN ? right : left;
    }
}
