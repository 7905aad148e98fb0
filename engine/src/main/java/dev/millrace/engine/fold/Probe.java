package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;

/**
 * An expression that cannot fault, and that filters confine to ranges. Rows can be sorted by its <em>key</em>, which is a number's ordered
 * long or a text's hash.
 */
final class Probe {
    final Expr expr;

    /** How many plans have an address on it. */
    int uses;

    Probe(Expr expr) {
        this.expr = expr;
    }

    static long keyOf(String text) {
        return text.hashCode();
    }

    /** Whether a row that has a value's key has that value. */
    boolean isExact() {
        return expr.type() != ColumnType.VARCHAR;
    }

    /** Gives the order the key of each {@code rows[i]} that has one, as that of row {@code first + i}. */
    void addKeys(ColumnBatch batch, int[] rows, int count, int first, Evaluator evaluator, KeyOrder into) {
        ColumnVector values = evaluator.evaluate(expr, batch, rows, count);
        into.makeRoom(count);
        boolean isExact = isExact();
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (!values.isNull(row)) {
                into.add(isExact ? OrderedLongs.of(values, row) : keyOf(values.texts[row]), first + i);
            }
        }
        evaluator.release();
    }
}
