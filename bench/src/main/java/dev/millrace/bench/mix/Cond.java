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

    private Truth combine(Row row, Cond other, Truth deciding) {
        Truth left = truth.apply(row);
        if (left == deciding) {
            return left;
        }
        Truth right = other.truth.apply(row);
        return right == deciding || left != Truth.UNKNOWN ? right : left;
    }
}
